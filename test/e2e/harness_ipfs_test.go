package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// daemonScript runs its arguments until its input ends, which also happens when
// the test binary is killed.
const daemonScript = `"$@" </dev/null & cat >/dev/null; kill $!; wait`

// kuboRouting makes the HTTP endpoint %q the only router.
const kuboRouting = `{"Type": "custom",
	"Routers": {"wayfern": {"Type": "http", "Parameters": {"Endpoint": %q}}},
	"Methods": {"provide": {"RouterName": "wayfern"}, "find-providers": {"RouterName": "wayfern"},
		"find-peers": {"RouterName": "wayfern"}, "get-ipns": {"RouterName": "wayfern"}, "put-ipns": {"RouterName": "wayfern"}}}`

var (
	apiPattern = regexp.MustCompile(`http://127\.0\.0\.1:\d+`)

	buildClients = sync.OnceValue(func() error {
		if output, err := exec.Command("make", "-C", "../..", "build-clients").CombinedOutput(); err != nil {
			return fmt.Errorf("make build-clients: %w\n%s", err, output)
		}
		return nil
	})
)

// prepareClients builds Kubo and the other clients in test/clients, and then
// calls t.Parallel. In that order, the build starves no network of another test.
func prepareClients(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("builds Kubo")
	}
	requireNoError(t, buildClients())
	t.Parallel()
}

// runProgram returns the standard output of a command, and its standard error in the error.
func runProgram(ctx context.Context, arguments ...string) (string, error) {
	var stderr strings.Builder
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%q: %w: %s", arguments, err, &stderr)
	}
	return strings.TrimSpace(string(output)), err
}

// startDaemon runs a command until the end of the test, and returns the first
// match of readyPattern in its output.
func startDaemon(t *testing.T, readyPattern *regexp.Regexp, arguments ...string) (match string) {
	t.Helper()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "output.log"))
	requireNoError(t, err)
	defer logFile.Close()
	command := exec.Command("sh", append([]string{"-c", daemonScript, "daemon"}, arguments...)...)
	command.Stdout, command.Stderr = logFile, logFile
	input, err := command.StdinPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		_, _ = input.Close(), command.Wait()
		if output, _ := os.ReadFile(logFile.Name()); t.Failed() || stackTracePattern.Match(output) {
			t.Errorf("output of %q:\n%.4000s", arguments, output)
		}
	})
	waitUntil(t, func() error {
		output, _ := os.ReadFile(logFile.Name())
		if match = string(readyPattern.Find(output)); match == "" {
			return fmt.Errorf("%q has not printed %q", arguments, readyPattern)
		}
		return nil
	})
	return match
}

// startClient adds a client to network with "init" and "serve", as an operator does.
func startClient(network *testNetwork, version keyspace.Version, initFlags ...string) (client devnet.Peer, peerID string) {
	network.t.Helper()
	directory, peerID := initClient(network, version, initFlags...)
	client.Version = version
	client.API = startDaemon(network.t, apiPattern, workspace.Binaries.GetPath(version), "serve", "--data-dir", directory)
	return client, peerID
}

func initClient(network *testNetwork, version keyspace.Version, initFlags ...string) (directory, peerID string) {
	t := network.t
	t.Helper()
	directory = t.TempDir()
	result, err := workspace.Binaries.RunChecked(newCommandContext(t), version, append([]string{
		"init", "--data-dir", directory, "--role", "client", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0",
		"--network", filepath.Join(network.Directory, config.NetworkFileName),
	}, initFlags...)...)
	requireNoError(t, err)
	return directory, strings.TrimSpace(result.Stdout)
}

// kuboNode is a Kubo daemon on loopback, whose only router is a Wayfern client
// with the same identity.
type kuboNode struct {
	t          *testing.T
	repository string
	peerID     string
	router     devnet.Peer
}

func startKubo(network *testNetwork, version keyspace.Version) *kuboNode {
	network.t.Helper()
	k := initKubo(network, version)
	k.startDaemon()
	return k
}

// initKubo creates the repository and starts its router.
func initKubo(network *testNetwork, version keyspace.Version) *kuboNode {
	network.t.Helper()
	k := newKubo(network.t)
	router, peerID := startClient(network, version, "--identity", filepath.Join(k.repository, "config"))
	k.peerID = peerID
	k.setRouter(router)
	return k
}

// newKubo creates a repository whose daemon dials nothing.
func newKubo(t *testing.T) *kuboNode {
	t.Helper()
	k := &kuboNode{t: t, repository: t.TempDir()}
	// The profile listens on loopback, and turns off the bootstrap peers, mDNS,
	// port mapping, AutoTLS and AutoConf.
	k.run("init", "--profile", "test", "--empty-repo")
	k.run("config", "--json", "HTTPRetrieval.Enabled", "false")
	k.run("config", "AutoNAT.ServiceMode", "disabled")
	return k
}

func (k *kuboNode) setRouter(router devnet.Peer) {
	k.t.Helper()
	k.router = router
	k.run("config", "--json", "Routing", fmt.Sprintf(kuboRouting, router.API))
}

func (k *kuboNode) startDaemon() {
	k.t.Helper()
	startDaemon(k.t, regexp.MustCompile("Daemon is ready"), k.getCommand("daemon")...)
}

func (k *kuboNode) getCommand(arguments ...string) []string {
	return append([]string{"env", "IPFS_TELEMETRY=off", "IPFS_PATH=" + k.repository, "../../.tools/clients/ipfs"}, arguments...)
}

// run runs an ipfs command, which must succeed.
func (k *kuboNode) run(arguments ...string) string {
	k.t.Helper()
	output, err := runProgram(newCommandContext(k.t), k.getCommand(arguments...)...)
	requireNoError(k.t, err)
	return output
}

// getListenAddress returns the only address of the node, and checks its peer id.
func (k *kuboNode) getListenAddress() string {
	k.t.Helper()
	var identity struct {
		ID        string
		Addresses []string
	}
	requireNoError(k.t, json.Unmarshal([]byte(k.run("id")), &identity))
	if identity.ID != k.peerID || len(identity.Addresses) != 1 || !strings.HasPrefix(identity.Addresses[0], "/ip4/127.0.0.1/") {
		k.t.Fatalf("Kubo is %+v, expected %s with one loopback address", identity, k.peerID)
	}
	return strings.TrimSuffix(identity.Addresses[0], "/p2p/"+k.peerID)
}
