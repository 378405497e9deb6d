package cli_test

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/transport/udp/udptest"
)

// process is a running serve command.
type process struct {
	command *exec.Cmd
	lines   *bufio.Scanner
	log     strings.Builder
	apiURL  string
}

func startProcess(t *testing.T, directory string, flags ...string) *process {
	t.Helper()
	return startCommand(t, exec.CommandContext(t.Context(), os.Args[0], append([]string{"serve", "--data-dir", directory, "--log-level=debug"}, flags...)...))
}

func startCommand(t *testing.T, command *exec.Cmd) *process {
	t.Helper()
	p := &process{command: command}
	p.command.Env = append(os.Environ(), mainVariable+"=1")
	stderr, err := p.command.StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := p.command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = p.command.Wait() })
	p.lines = bufio.NewScanner(stderr)
	_, p.apiURL, _ = strings.Cut(p.readUntil(t, "msg=started role="), "api=")
	return p
}

// readUntil returns the next log line that contains text.
func (p *process) readUntil(t *testing.T, text string) string {
	t.Helper()
	for p.lines.Scan() {
		if fmt.Fprintln(&p.log, p.lines.Text()); strings.Contains(p.lines.Text(), text) {
			return p.lines.Text()
		}
	}
	t.Fatalf("the log ended without %q:\n%s", text, &p.log)
	return ""
}

func (p *process) sendSignal(t *testing.T, signal os.Signal) {
	t.Helper()
	if err := p.command.Process.Signal(signal); err != nil {
		t.Fatal(err)
	}
}

func (p *process) expectExit(t *testing.T, expected int) {
	t.Helper()
	for p.lines.Scan() {
		fmt.Fprintln(&p.log, p.lines.Text())
	}
	if err := p.command.Wait(); p.command.ProcessState.ExitCode() != expected {
		t.Errorf("Wait = %v, expected exit code %d:\n%s", err, expected, &p.log)
	}
}

func (p *process) waitUntilReady(t *testing.T) {
	t.Helper()
	if expectRun(t, 0, `"is_ready":true`, "status", "--json", "--api", p.apiURL, "--wait", nodetest.ReadyTimeout.String()); t.Failed() {
		t.FailNow()
	}
}

// initServer returns the data directory and id of a new server on loopback.
func initServer(t *testing.T, networkFile string) (directory, id string) {
	t.Helper()
	directory = filepath.Join(t.TempDir(), "server")
	return directory, expectRun(t, 0, "12D3KooW", "init", "--data-dir", directory, "--network", networkFile,
		"--listen=127.0.0.1:0", "--api=127.0.0.1:0", "--provider-address=/dns/example.com/tcp/443/https")
}

func TestServerProvidesFindsAndLeavesOnSIGTERM(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	directory, id := initServer(t, network.File)
	expectRun(t, cli.ExitError, "already initialized", "init", "--data-dir", directory, "--role=client")
	server := startProcess(t, directory)
	expectRun(t, cli.ExitError, "in use by another process", "serve", "--data-dir", directory)
	server.waitUntilReady(t)

	api := "--api=" + server.apiURL
	expectRun(t, 0, "stored 1, unconfirmed 0, invalid 0\nkeyspace v1: ", "provide", api, cidV0)
	expectRun(t, 0, `"providers":[{"id":"`+id+`","addrs":["/dns/example.com/tcp/443/https"],"expires_at":"`, "find", api, "--json", cidV1)
	expectRun(t, cli.ExitNotFound, "not found", "find", api, otherCID)
	expectRun(t, 0, "1 record with 1 new provider", "find", api, "--trace", cidV1)
	expectRun(t, cli.ExitNotFound, "proves absence", "find", api, "--trace", otherCID)
	expectRun(t, cli.ExitNotFound, `"is_authoritative":true`, "find", api, "--trace", "--json", otherCID)
	expectRun(t, 0, "leased true", "status", api)
	expectRun(t, 0, `{"withdrawn":1,"not_provided":1,"invalid":0}`, "unprovide", api, "--json", cidV1, otherCID)
	expectRun(t, 0, "ready to downgrade", "prepare-downgrade", api)

	server.sendSignal(t, syscall.SIGTERM)
	server.expectExit(t, 0)
	status, err := network.Coordinator.GetNetworkStatus(t.Context())
	if err != nil || status.Keyspaces[0].MemberCount != nodetest.ServerCount {
		t.Errorf("GetNetworkStatus = %+v, %v, expected the server to have left", status, err)
	}
	for _, secret := range []string{cidV0, cidV1, otherCID, hex.EncodeToString(cid.MustParse(cidV0).Hash()[2:10])} {
		if strings.Contains(server.log.String(), secret) {
			t.Errorf("the log contains %s:\n%s", secret, &server.log)
		}
	}
}

func TestSecondSignalInterruptsTheHandoff(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	directory, _ := initServer(t, network.File)
	server := startProcess(t, directory)
	server.waitUntilReady(t)
	// Without a coordinator the handoff lasts until its timeout.
	if err := network.Coordinator.Close(); err != nil {
		t.Fatal(err)
	}
	server.sendSignal(t, os.Interrupt)
	server.readUntil(t, "a second signal exits at once")
	server.sendSignal(t, os.Interrupt)
	server.expectExit(t, cli.ExitError)
}

func TestOperatorCreatesAndControlsANetwork(t *testing.T) {
	t.Parallel()
	conn := udptest.ListenOnStablePort(t, udptest.CLIPorts)
	address, directory, operatorDirectory := conn.LocalAddr().String(), t.TempDir(), t.TempDir()
	id := expectRun(t, 0, "copy the network file", "init", "--role=coordinator", "--data-dir", directory, "--listen", address, "--api=127.0.0.1:0")
	operator := expectRun(t, 0, "", "init", "--role=operator", "--data-dir", operatorDirectory)
	expectRun(t, cli.ExitUsage, "copy the network file", "serve", "--data-dir", directory)
	namedAddress := strings.Replace(address, "127.0.0.1", "localhost", 1)
	initNetwork := []string{"init", "network", "--development", "--coordinator", id + "@" + namedAddress, "--operator", operator, "--output", filepath.Join(directory, config.NetworkFileName)}
	expectRun(t, 0, "", initNetwork...)
	expectRun(t, cli.ExitError, "would be a different network", initNetwork...)
	if err := conn.Close(); err != nil {
		t.Fatal(err)
	}
	coordinator := startProcess(t, directory)
	coordinator.waitUntilReady(t)

	api, key := "--api="+coordinator.apiURL, "--operator-key="+filepath.Join(operatorDirectory, config.KeyFileName)
	expectRun(t, cli.ExitError, "operator", "migration", "hold", api, "--operator-key", filepath.Join(directory, config.KeyFileName))
	expectRun(t, 0, "committed as command 1", "migration", "hold", api, key)
	expectRun(t, 0, `"held":true`, "migration", "status", "--json", api)
	expectRun(t, 0, "committed as command 2", "migration", "resume", api, key)
	expectRun(t, 0, `"held":false`, "migration", "status", "--json", api)
	expectRun(t, 0, "serve-both", "migration", "status", api)
	expectRun(t, cli.ExitError, "serve-both", "migration", "step-back", api, key)
	expectRun(t, 0, "committed as command 4", "membership", "declare-crashed", api, key, "--yes", "--prefix=01")
	expectRun(t, 0, "committed as command 5", "membership", "waive", api, key, "--yes")
	expectRun(t, cli.ExitUsage, "Prefix 01* is 25% of all keys, and has 0 suspected servers", "membership", "declare-crashed", api, key, "--prefix=01")
	expectRun(t, cli.ExitUsage, "a script passes --yes", "membership", "waive", api, key)
	if result := runWithInput(t.Context(), strings.NewReader("yes\n"), "membership", "waive", api, key); !strings.Contains(result.stdout, "committed as command 6") || !strings.Contains(result.stderr, "64 of its 64 sampled ranges") {
		t.Errorf("a confirmed waive = %+v", result)
	}
	expectRun(t, 0, id+"  "+namedAddress+"  leader\n\nservers: 0 active", "membership", "list", api)
	expectRun(t, cli.ExitUsage, `unknown parameter "dwel"`, "network", "set", api, key, "dwel=1h")
	expectRun(t, cli.ExitError, "must not exceed new_only_gate", "network", "set", api, key, "new_only_gate=0.5")
	expectRun(t, 0, "revision 2 is in force: dwell=1h", "network", "set", api, key, "dwell=1h")
	expectRun(t, 0, `"dwell_seconds":3600`, "migration", "status", "--json", api)
	expectRun(t, 0, "dwell is 1h in the network, not 3s as in the network file", "status", api)
	if shown, err := config.LoadNetwork(writeFile(t, expectRun(t, 0, namedAddress, "network", "show", api))); err != nil || shown.Revision != 2 || shown.Dwell != time.Hour {
		t.Errorf("network show printed %+v, error %v", shown, err)
	}
	expectRun(t, cli.ExitError, "use the API of a server or client", "find", api, cidV0)

	client, _ := httpapi.NewClient(coordinator.apiURL)
	if err := client.Stop(t.Context(), true); err != nil {
		t.Fatal(err)
	}
	coordinator.expectExit(t, 0)
	for _, expected := range []string{"command=hold", `refused an operator's command" command=step-back`, "command=declare-crashed", "prefix=01*", `change="dwell=1h"`} {
		if !strings.Contains(coordinator.log.String(), expected) {
			t.Errorf("the log lacks %s:\n%s", expected, &coordinator.log)
		}
	}
}
