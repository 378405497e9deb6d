package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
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

func waitForLog(t *testing.T, peer devnet.Peer, text string) {
	t.Helper()
	waitUntil(t, func() error {
		log, err := os.ReadFile(peer.LogFile)
		if err == nil && !strings.Contains(string(log), text) {
			err = fmt.Errorf("the log of %s lacks %q:\n%s", peer.Name, text, log)
		}
		return err
	})
}

func TestIsolatedProcessesAreHealthyButNotReady(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 4 --clients 1 --upgraded 1 --hold")
	coordinators, servers, client := network.getPeers(roleCoordinator), network.getPeers(roleServer), network.getPeers(roleClient)[0]
	for _, peer := range (devnet.Peers{coordinators[0], servers[0], client}) {
		waitForResponse(t, peer, "/readyz", http.StatusOK, "")
		if profile, err := peer.NewClient().FetchProfile(newCommandContext(t), "goroutine?debug=1"); !strings.Contains(string(profile), "eventloop") {
			t.Errorf("the goroutine profile of %s is %.300q with error %v, expected the event loop", peer.Name, profile, err)
		}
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
	waitForLog(t, client, `level=WARN msg="not ready" reasons="isolated`)
	waitForResponse(t, client, "/healthz", http.StatusOK, "")
	waitForResponse(t, coordinators[0], "/healthz", http.StatusOK, "")

	network.sendSignal(syscall.SIGCONT, slices.Concat(coordinators[1:], servers)...)
	for _, peer := range (devnet.Peers{coordinators[0], servers[0], client}) {
		waitForResponse(t, peer, "/readyz", http.StatusOK, "")
	}
	waitForLog(t, client, "level=INFO msg=ready")
}

func TestFullStoresAreNamedByServersAndProviders(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 3 --clients 1 --upgraded 1 --hold")
	servers, client := network.getPeers(roleServer), network.getPeers(roleClient)[0]
	restartWithQuota := func(maxEntries int) {
		for _, server := range servers {
			path := filepath.Join(server.DataDirectory, config.PeerFileName)
			settings, err := config.LoadPeer(path)
			settings.MaxEntries = maxEntries
			requireNoError(t, errors.Join(err, config.SavePeer(path, settings)))
		}
		network.killPeers(network.getPeers(roleServer)...)
		network.runDevnet("up")
	}
	restartWithQuota(5)
	const cause = "exceed the limit of 5 entries (max_entries)"
	checkExit(t, runCommand(t, newVersion, append([]string{"provide", "--api", client.API, "--timeout", "5s"}, newCIDs(20)...)...), 4, cause)
	for _, peer := range (devnet.Peers{servers[0], client}) {
		waitForLog(t, peer, cause)
	}
	waitForPage(t, client.API, `badge degraded">warnings<`, regexp.QuoteMeta(cause))

	restartWithQuota(20)
	waitForLog(t, client, `msg="no longer degraded"`)
	waitForResponse(t, servers[0], "/metrics", http.StatusOK, `wayfern_store_quota_used_ratio{keyspace="1"} 1`)
	waitForPage(t, network.getPeers(roleCoordinator)[0].API, `v1 replicas: 64 of 64 cannot confirm writes`, `3 are full`)
}

func TestAlertRulesFireAsSpecified(t *testing.T) {
	t.Parallel()
	requireTools(t, "promtool")
	runTool(t, filepath.Join(repositoryRoot, "deploy"), "promtool", "test", "rules", "alerts_test.yml")
}

var (
	selectorPattern = regexp.MustCompile(`(wayfern_\w+)(?:\{(\w+)=~?"([^"]*)"\})?`)
	groupingPattern = regexp.MustCompile(`by \(keyspace\) \((\w+)`)
)

// checkAlertMetrics reports each selector of the alert rules that matches no
// series in exposition.
func checkAlertMetrics(t *testing.T, exposition string) {
	t.Helper()
	rules, err := os.ReadFile(filepath.Join(repositoryRoot, "deploy", "alerts.yml"))
	requireNoError(t, err)
	var patterns []string
	for _, match := range selectorPattern.FindAllStringSubmatch(string(rules), -1) {
		if match[2] == "" {
			patterns = append(patterns, match[1]+`[{ ]`)
			continue
		}
		for value := range strings.SplitSeq(match[3], "|") {
			patterns = append(patterns, fmt.Sprintf(`%s\{.*%s="%s"`, match[1], match[2], value))
		}
	}
	for _, match := range groupingPattern.FindAllStringSubmatch(string(rules), -1) {
		patterns = append(patterns, match[1]+`\{keyspace=`)
	}
	if len(patterns) < 10 {
		t.Errorf("the alert rules have only the selectors %q", patterns)
	}
	for _, pattern := range patterns {
		if !regexp.MustCompile(`(?m)^` + pattern).MatchString(exposition) {
			t.Errorf("no process exports %s", pattern)
		}
	}
}

func TestStatusPageAndMetricsDescribeTheNetwork(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 12 --upgraded 0.75 --upgraded-clients 0.75 --coordinators 1")
	clients, servers := network.getPeers(roleClient), network.getPeers(roleServer)
	newClient, oldClient, coordinator := clients[0], clients[3], network.getPeers(roleCoordinator)[0]
	network.waitForPhase(devnet.PhasePreferNew)
	requireFound(t, provideRecords(t, 7, newClient), newClient)
	requireNotFound(t, newCID(), newClient)
	waitForResponse(t, coordinator, "/metrics", http.StatusOK, "wayfern_migration_adoption_ratio 0.75")
	checkAlertMetrics(t, fetchPath(t, coordinator, "/metrics").body+fetchPath(t, newClient, "/metrics").body+fetchPath(t, servers[0], "/metrics").body)

	waitForPage(t, newClient.API, newClient.PeerID.String(), `>ready<`, `aria-current="step">prefer-new<`, `Waiting for </strong>more servers to upgrade`,
		`>9 of 12 upgraded<`, `>new-only gate, 95%<`, `class="series first" d="M[\d.,HV]+"`, `v2 coverage: all ranges healthy`,
		`>found</span></td><td>7</td><td>[\d.]+ m?s<`, `>not found</span></td><td>1<`, `Provided</dt><dd>7<`, `Backlog</dt><dd>0<`)
	waitForPage(t, coordinator.API, `leading coordinator`, `aria-current="step">prefer-new<`, `v1 replicas: all ranges healthy`, `id="lookups" hidden`)
	waitForPage(t, oldClient.API, `Servers in v2</dt><dd>9<`, `writes need v1 and v2`, `v2 replicas: all ranges healthy`)
	if script := fetchPath(t, oldClient, "/status/panel.js").body; strings.Contains(script, devnet.PhasePreferNew) {
		t.Error("the old software serves the script that draws phases")
	}

	// Without the coordinator, the replica sets keep these servers.
	network.killPeers(append(servers[:5:5], coordinator)...)
	waitForPage(t, newClient.API, `Not updated: no coordinator could answer`, `last known replica sets`,
		`v1 replicas: 64 of 64 ranges degraded`, `7 of 12 replicas answer`, `v1 coverage: 64 of 64 cannot prove absence`)
	network.killPeers(servers[5])
	runCommand(t, newVersion, "provide", "--api", newClient.API, "--timeout", "1s", newCID(), newCID())
	waitForPage(t, newClient.API, `v1 replicas: 64 of 64 cannot confirm writes`, `Backlog</dt><dd>2<`)
}
