package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/wayfern/wayfern/internal/devnet"
)

// waitForResponse waits until path has statusCode and a body that contains text.
func waitForResponse(t *testing.T, peer devnet.Peer, path string, statusCode int, text string) {
	t.Helper()
	waitUntil(t, func() error {
		if response := fetchPath(t, peer, path); response.statusCode != statusCode || !strings.Contains(response.body, text) {
			return fmt.Errorf("%s of %s = %.300v, expected status %d and %q", path, peer.Name, response, statusCode, text)
		}
		return nil
	})
}

func TestIsolatedProcessesAreHealthyButNotReady(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 4 --clients 1 --upgraded 1 --hold")
	coordinators, servers, client := network.getPeers(roleCoordinator), network.getPeers(roleServer), network.getPeers(roleClient)[0]
	for _, peer := range (devnet.Peers{coordinators[0], servers[0], client}) {
		waitForResponse(t, peer, "/readyz", http.StatusOK, "")
		waitForResponse(t, peer, "/debug/pprof/goroutine?debug=1", http.StatusOK, "eventloop")
	}
	waitForResponse(t, client, "/api/v1/survey", http.StatusOK, `"is_stale":false`)

	network.sendSignal(syscall.SIGSTOP, coordinators[1:]...)
	waitForResponse(t, coordinators[0], "/readyz", http.StatusServiceUnavailable, "knows no leader")
	waitForResponse(t, servers[0], "/readyz", http.StatusServiceUnavailable, "no membership lease")
	waitForResponse(t, client, "/api/v1/survey", http.StatusOK, `"live_count":4,"authoritative_count":0,"replicas":"healthy","coverage":"failing"}]}],"is_stale":true`)
	waitForResponse(t, client, "/readyz", http.StatusOK, "")
	network.sendSignal(syscall.SIGSTOP, servers...)
	waitForResponse(t, client, "/readyz", http.StatusServiceUnavailable, "isolated")
	checkExit(t, runCommand(t, newVersion, "status", "--api", client.API, "--wait", "2s"), 4, "not ready: isolated")
	waitForResponse(t, client, "/healthz", http.StatusOK, "")
	waitForResponse(t, coordinators[0], "/healthz", http.StatusOK, "")

	network.sendSignal(syscall.SIGCONT, slices.Concat(coordinators[1:], servers)...)
	for _, peer := range (devnet.Peers{coordinators[0], servers[0], client}) {
		waitForResponse(t, peer, "/readyz", http.StatusOK, "")
	}
}

func TestAlertRulesFireAsSpecified(t *testing.T) {
	t.Parallel()
	requireTools(t, "promtool")
	runTool(t, filepath.Join(repositoryRoot, "deploy"), "promtool", "test", "rules", "alerts_test.yml")
}
