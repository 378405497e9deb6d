package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
)

// supervisedClient is a client whose API socket belongs to the test, as it does to systemd.
type supervisedClient struct {
	t         *testing.T
	directory string
	socket    *os.File
	command   *exec.Cmd
}

// initSupervisedKubo is initKubo, with a client that the test starts and stops.
func initSupervisedKubo(network *testNetwork) (*kuboNode, *supervisedClient) {
	t := network.t
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	k, c := newKubo(t), &supervisedClient{t: t}
	c.socket, err = listener.File()
	requireNoError(t, err)
	c.directory, k.peerID = initClient(network, newVersion, "--identity", filepath.Join(k.repository, "config"))
	k.setRouter(devnet.Peer{Version: newVersion, API: "http://" + listener.Addr().String()})
	t.Cleanup(func() {
		c.stopProcess(syscall.SIGKILL)
		_ = c.socket.Close()
		inspectLog(t, "the client", c.directory+".log")
	})
	return k, c
}

func (c *supervisedClient) startProcess(flags ...string) {
	c.t.Helper()
	logFile, err := os.OpenFile(c.directory+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	requireNoError(c.t, err)
	defer logFile.Close()
	arguments := []string{"-c", `LISTEN_PID=$$ LISTEN_FDS=1 exec "$@"`, "client", workspace.Binaries.GetPath(newVersion), "serve", "--data-dir", c.directory}
	c.command = exec.Command("sh", append(arguments, flags...)...)
	c.command.Stderr, c.command.ExtraFiles = logFile, []*os.File{c.socket}
	requireNoError(c.t, c.command.Start())
}

func (c *supervisedClient) stopProcess(signal syscall.Signal) {
	if c.command != nil {
		_, _, c.command = c.command.Process.Signal(signal), c.command.Wait(), nil
	}
}

// getRPCURL returns the RPC API of a running daemon.
func (k *kuboNode) getRPCURL() *url.URL {
	k.t.Helper()
	address, err := os.ReadFile(filepath.Join(k.repository, "api"))
	requireNoError(k.t, err)
	return &url.URL{Scheme: "http", Host: "127.0.0.1:" + filepath.Base(strings.TrimSpace(string(address)))}
}

// waitForCatalog waits until the client provides exactly the repository's blocks and its address record.
func (k *kuboNode) waitForCatalog() {
	k.t.Helper()
	blocks := strings.Fields(k.run("refs", "local"))
	waitUntil(k.t, func() error {
		var list strings.Builder
		requireNoError(k.t, k.router.NewClient().ListProvided(newCommandContext(k.t), &list))
		missingCount := 0
		for _, id := range blocks {
			if !strings.Contains(list.String(), id) {
				missingCount++
			}
		}
		if count := strings.Count(list.String(), "\n"); missingCount > 0 || count != len(blocks)+1 {
			return fmt.Errorf("the catalog has %d ids, and lacks %d of the %d blocks", count, missingCount, len(blocks))
		}
		return nil
	})
}

// A proxy drops Kubo's connections, as a client that restarts without an inherited socket does.
func TestBlockThatKuboAddsDuringARestartOfItsClientIsFound(t *testing.T) {
	prepareClients(t)
	provider, client := initSupervisedKubo(startNetwork(t, "--servers 8 --clients 0 --coordinators 1 --upgraded 1 --hold"))
	var droppedCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		droppedCount.Add(1)
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(proxy.Close)
	provider.run("config", "--json", "Routing", fmt.Sprintf(kuboRouting, proxy.URL))
	provider.startDaemon()
	id := provider.addFile()
	waitUntil(t, func() error {
		if droppedCount.Load() == 0 {
			return fmt.Errorf("no provide call for %s has arrived", id)
		}
		return nil
	})
	client.startProcess("--kubo-api", provider.getRPCURL().String())
	provider.waitForOutcome(id, lookup.Found)
	response, err := provider.router.NewClient().Find(newCommandContext(t), id, findTimeout)
	if expected := "[" + provider.getListenAddress() + "]"; len(response.Providers) != 1 || fmt.Sprint(response.Providers[0].Addresses) != expected {
		t.Errorf("Find = %+v, %v, expected Kubo's address %s", response, err, expected)
	}
}

func TestKuboCallsWaitForTheNextProcessOnAnInheritedSocket(t *testing.T) {
	prepareClients(t)
	provider, client := initSupervisedKubo(startNetwork(t, "--servers 8 --clients 0 --coordinators 1 --upgraded 1 --hold"))
	client.startProcess()
	provider.startDaemon()
	provider.waitForOutcome(provider.addFile(), lookup.Found)
	client.stopProcess(syscall.SIGTERM)
	id := provider.addFile()
	time.Sleep(time.Second) // Kubo calls in the background
	client.startProcess()
	provider.waitForOutcome(id, lookup.Found)
}

func TestConnectorFollowsKuboThroughCrashesAndFailedListings(t *testing.T) {
	prepareClients(t)
	provider, client := initSupervisedKubo(startNetwork(t, "--servers 8 --clients 0 --coordinators 1 --upgraded 1 --hold"))
	// Only the connector announces.
	provider.run("config", "--json", "Routing", `{"Type": "none"}`)
	provider.startDaemon()
	var isListingCut atomic.Bool
	rpc := httputil.NewSingleHostReverseProxy(provider.getRPCURL())
	statStarted := make(chan struct{})
	reportStat := sync.OnceFunc(func() { close(statStarted) })
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/block/stat") {
			reportStat()
		}
		if !isListingCut.Load() || !strings.HasSuffix(r.URL.Path, "/refs/local") {
			rpc.ServeHTTP(w, r)
			return
		}
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(proxy.Close)

	const fileCount = 200
	kept, directory := provider.addFile(), t.TempDir()
	for index := range fileCount {
		requireNoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), fmt.Append(nil, index), 0o600))
	}
	collected := provider.run("add", "--recursive", "--quieter", "--pin=false", directory)
	client.startProcess("--kubo-api", proxy.URL)
	provider.waitForCatalog()
	provider.waitForOutcome(collected, lookup.Found)

	client.stopProcess(syscall.SIGKILL)
	isListingCut.Store(true)
	provider.run("repo", "gc")
	client.startProcess("--kubo-api", proxy.URL)
	provider.waitForWarning("cannot follow Kubo", "refs/local")
	if count := getPeerStatus(t, provider.router).ProvidedCount; count <= fileCount {
		t.Errorf("after a failed listing, the client provides %d ids, expected more than %d", count, fileCount)
	}

	isListingCut.Store(false)
	select {
	case <-statStarted:
	case <-time.After(commandTimeout):
		t.Fatal("the connector has not repeated its pass")
	}
	client.stopProcess(syscall.SIGKILL)
	client.startProcess("--kubo-api", proxy.URL)
	provider.waitForCatalog()
	provider.waitForOutcome(collected, lookup.NotFound)
	provider.waitForOutcome(kept, lookup.Found)

	// A collected block that returns is found again, and a strategy keeps other blocks unannounced.
	client.stopProcess(syscall.SIGTERM)
	provider.run("config", "Provide.Strategy", "pinned+mfs")
	provider.run("add", "--recursive", "--quieter", directory)
	inFiles, unpinned := provider.addFile(), provider.addFile()
	provider.run("files", "cp", "/ipfs/"+inFiles, "/file")
	provider.run("pin", "rm", inFiles, unpinned)
	client.startProcess("--kubo-api", proxy.URL)
	provider.waitForOutcome(collected, lookup.Found)
	provider.waitForOutcome(inFiles, lookup.Found)
	provider.waitForOutcome(unpinned, lookup.NotFound)
}
