package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
)

// A proxy drops Kubo's connections, as a client that restarts does.
func TestBlockThatKuboAddsDuringARestartOfItsClientIsFound(t *testing.T) {
	prepareClients(t)
	network := startNetwork(t, "--servers 8 --clients 0 --coordinators 1 --upgraded 1 --hold")
	provider := initKubo(network, newVersion)
	target, err := url.Parse(provider.router.API)
	requireNoError(t, err)
	var isUp atomic.Bool
	var droppedCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isUp.Load() {
			droppedCount.Add(1)
			panic(http.ErrAbortHandler)
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	provider.run("config", "--json", "Routing", fmt.Sprintf(kuboRouting, proxy.URL))
	provider.startDaemon()
	path := filepath.Join(t.TempDir(), "file")
	requireNoError(t, os.WriteFile(path, []byte("content"), 0o600))
	id := provider.run("add", "--quieter", path)
	waitUntil(t, func() error {
		if droppedCount.Load() == 0 {
			return fmt.Errorf("no provide call for %s has arrived", id)
		}
		return nil
	})
	time.Sleep(3 * time.Second) // the calls for the other blocks
	isUp.Store(true)
	time.Sleep(10 * time.Second)
	before := runCommand(t, newVersion, "find", "--api", provider.router.API, id)

	// The remedy of docs/ipfs.md works.
	requireNoError(t, os.WriteFile(path, []byte(provider.run("refs", "local")), 0o600))
	checkExit(t, runCommand(t, newVersion, "provide", "--api", provider.router.API, "--from-file", path), 0, "")
	checkExit(t, runCommand(t, newVersion, "find", "--api", provider.router.API, id), 0, "")

	knownbug.AllowFailure(t, 120, func(t testing.TB) {
		if before.ExitCode != 0 {
			t.Errorf("find exited %d, 10 s after the client's return", before.ExitCode)
		}
	})
}
