package e2e

import (
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/cli/migrationcli"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/statuspage"
)

// waitForPage opens url and waits until its document matches every pattern.
func waitForPage(t *testing.T, url string, patterns ...string) {
	t.Helper()
	p := openPage(t, url)
	defer p.close()
	p.waitFor(patterns...)
}

// serveMockPage serves the page of the new software. respond returns the body of a path under /api/v1.
func serveMockPage(t *testing.T, respond func(w http.ResponseWriter, r *http.Request, path string) string) (url string) {
	mux := http.NewServeMux()
	for pattern, handler := range statuspage.NewRoutes(statuspage.Config{Panel: migrationcli.NewProgram().StatusPanel}) {
		if !strings.Contains(pattern, "/api/") {
			mux.Handle(pattern, handler)
		}
	}
	mux.HandleFunc("GET /api/v1/{path...}", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, respond(w, r, r.PathValue("path"))) })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestStatusPageShowsPeersTextAsText(t *testing.T) {
	t.Parallel()
	const markup = `"><img id=injected src=x><script>document.write(1)</script>`
	quoted, err := json.Marshal(markup)
	requireNoError(t, err)
	var statusCount atomic.Int64
	bodies := map[string]string{
		"status": `{"role": TEXT, "version": 2, "peer_id": "poll COUNT", "address": TEXT, "is_ready": false, "unready_reasons": [TEXT]}`,
		"network": `{"keyspaces": [], "governor": {"phase": TEXT, "waiting_for": TEXT, "adoption": 0, "server_share": 0, "server_count": 0,
			"upgraded_server_count": 0, "client_share": null, "client_count": 0, "next_gate": null, "step_back_gate": null, "keyspaces": [],
			"v1_writes_stopped": {"resume_needed": true, "description": TEXT},
			"sample": {"done_share": 0.5, "checked_count": 8, "missing_share": 0.125, "blocking_providers": [{"id": TEXT, "missing_count": 1}]},
			"thresholds": {TEXT: 0.5}, "timeline": [{"age_seconds": 60, "phase": TEXT, "server_share": 0, "client_share": 1}]}}`,
		"survey":               `{"keyspaces": [{"keyspace": TEXT, "cells": []}]}`,
		"activity":             `{"error": TEXT}`,
		"network/coordinators": `{"coordinators": [{"endpoint": TEXT, "state": TEXT}]}`,
		"network/servers":      `{"counts": {"active": 1, "silent": 1}, "unreplaced_count": 0, "servers": [{"id": TEXT, "address": TEXT, "age_seconds": 1}]}`,
	}
	p := openPage(t, serveMockPage(t, func(w http.ResponseWriter, _ *http.Request, path string) string {
		switch path {
		case "status":
			statusCount.Add(1)
		case "activity":
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return strings.NewReplacer("TEXT", string(quoted), "COUNT", fmt.Sprint(min(statusCount.Load(), 2))).Replace(bodies[path])
	}))
	document := p.waitFor(">poll 2<")
	text := strings.ReplaceAll(html.EscapeString(markup), "&#34;", `"`)
	// The second poll has replaced the content of the first.
	for _, expected := range []string{">poll 2<", text + " at " + text, `degraded">` + text, "Waiting for </strong>" + text, text + " gate, 50%", ">v" + text + " replicas", "Not updated: " + text,
		"v1 writes are </strong>" + text, "v2 lacks 12.5000% of 8", `<td><span class="breakable">` + text + "</span></td><td>1<", text + ", " + text, text + "@" + text, "1 of 1 coordinators not ready"} {
		if !strings.Contains(document, expected) {
			t.Errorf("the page lacks %s", expected)
		}
	}
	if strings.Contains(document, `id="injected"`) || t.Failed() {
		t.Errorf("expected no injected element:\n%s", document)
	}
}

// checkNoWarnings waits until every panel has loaded without a warning.
func (p *page) checkNoWarnings() {
	p.t.Helper()
	p.waitFor(`id="verdict"[^>]*><span class="badge healthy">no faults<`)
}

func listIDPatterns(peers ...devnet.Peer) (patterns []string) {
	for _, peer := range peers {
		patterns = append(patterns, `class="name">`+peer.PeerID.String()+"@")
	}
	return patterns
}

func TestStatusPageFollowsItsProcess(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 24 --upgraded 0.25 --clients 2 --upgraded-clients 0.5")
	newClient, oldClient := network.getPeers(roleClient)[0], network.getPeers(roleClient)[1]
	p := openPage(t, newClient.API)
	p.waitFor(`v2 replicas: not required`, `v2 coverage: not required`, `v1 replicas: all ranges healthy`)
	p.checkNoWarnings()

	// The announce ends between two samples of the backlog.
	provideCIDs(t, newClient, newCIDs(2000)...)
	requireNotFound(t, newCID(), newClient)
	p.waitFor(`Peak</dt><dd>2,000<`, `Stored</dt><dd>2,000<`, `Backlog</dt><dd>0<`, `>not found<`)

	p.evaluate(`getSelection().selectAllChildren(document.querySelector("#process .muted"))`)
	p.send("Emulation.setDeviceMetricsOverride", map[string]any{"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": false})
	waitUntil(t, func() error {
		if scale := p.evaluate(`Math.min(...[...document.querySelectorAll(".chart")].map((chart) => chart.clientWidth / chart.viewBox.baseVal.width)).toFixed(1)`); scale != "1.0" {
			return fmt.Errorf("a chart's labels are scaled by %s", scale)
		}
		return nil
	})
	if overflow := p.evaluate(`document.documentElement.scrollWidth > innerWidth`); overflow != "false" {
		t.Error("the page is wider than 390 px")
	}
	p.send("Emulation.setDeviceMetricsOverride", map[string]any{"width": 360, "height": 800, "deviceScaleFactor": 1, "mobile": false})
	const listBrokenWords = `[...document.querySelectorAll("td")].filter((cell) => {
		const range = new Range();
		range.selectNodeContents(cell);
		return cell.children.length === 0 && range.getClientRects().length > cell.textContent.split(" ").length;
	}).map((cell) => cell.textContent).join() + (document.documentElement.scrollWidth > innerWidth ? " overflow" : "")`
	if broken := p.evaluate(listBrokenWords); broken != "" {
		t.Errorf("at 360 px, these cells break within a word: %s", broken)
	}

	network.sendSignal(syscall.SIGSTOP, newClient)
	document := p.waitFor(`badge failing">stale<`)
	if seconds := regexp.MustCompile(`no answer for (\d+) s`).FindStringSubmatch(document); seconds == nil || p.evaluate(`document.querySelector("#process .badge").checkVisibility()`) != "false" {
		t.Errorf("a stopped process still looks ready:\n%s", document)
	}
	network.sendSignal(syscall.SIGCONT, newClient)
	p.checkNoWarnings()
	if selection := p.evaluate(`getSelection().toString()`); selection != newClient.PeerID.String() {
		t.Errorf("after several polls the selection is %q, expected the peer id", selection)
	}

	p = openPage(t, oldClient.API)
	p.waitFor(`Servers in v1</dt><dd>24<`)
	network.runDevnet("upgrade", oldClient.Name)
	p.waitFor(`aria-current="step">serve-both<`, `version 2`)
}

func TestStatusPageNamesWhatIsMissing(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 24 --upgraded 1 --clients 4 --upgraded-clients 1")
	clients, servers, coordinator := network.getPeers(roleClient), network.getPeers(roleServer), network.getPeers(roleCoordinator)[2]
	network.waitForPhase(devnet.PhaseNewOnly)
	p := openPage(t, clients[0].API)
	p.waitFor(`steps back below 95%`)
	p.checkNoWarnings()

	network.runOperatorCommand("migration", "hold")
	network.runDevnet("downgrade", clients[3].Name)
	p.waitFor(`below the step-back gate of 95%`, `notice degraded"><strong>Waiting for`)
	waitForPage(t, clients[3].API, `>lookups refused<`, `Upgrade this peer`, `badge failing">faults<`)

	network.runDevnet("stop", servers[0].Name, servers[1].Name)
	network.killPeers(coordinator)
	lostPatterns := append(listIDPatterns(servers[0], servers[1], coordinator), `degraded">2 servers stopped or lost`, `degraded">1 of 3 coordinators down`)
	p.waitFor(lostPatterns...)
	selection := p.evaluate(`{ const text = document.querySelector("#servers .name").firstChild; getSelection().setBaseAndExtent(text, 0, text, 52); getSelection().toString() }`)
	network.killPeers(servers[2:7]...)
	p.waitFor(append(listIDPatterns(servers[2:7]...), `5 servers removed in a suspected split`, `17 upgraded, 0 old, 5 silent`)...)
	if later := p.evaluate(`getSelection().toString()`); later != selection || len(later) != 52 {
		t.Errorf("the selection of a lost server's id changed from %q to %q", selection, later)
	}
	network.runOperatorCommand("membership", "declare-crashed", "--yes")
	p.waitFor(`degraded">7 servers stopped or lost`, `and 1 more: wayfern membership list --lost`, `v2 coverage: all ranges healthy`)

	network.killPeers(servers[7:20]...)
	p.waitFor(`4 upgraded, 0 old, 13 silent`, `degraded">13 servers silent. Coordinators remove none`, `v2 replicas: 64 of 64 cannot confirm writes`)
}

// A large network always has some servers that are silent or lost, and a survey of
// it may wait for a request timeout of production length.
func TestStatusPageDoesNotAlarmAtTheChurnOfALargeNetwork(t *testing.T) {
	t.Parallel()
	var unreplacedCount, adoptionLoss, surveyCount atomic.Int64
	p := openPage(t, serveMockPage(t, func(_ http.ResponseWriter, _ *http.Request, path string) string {
		switch path {
		case "status":
			return `{"role": "coordinator", "version": 2, "peer_id": "id", "address": "", "is_ready": true}`
		case "network":
			return `{"keyspaces": [], "governor": {"phase": "prefer-new", "waiting_for": "", "adoption": 0.` + fmt.Sprint(80-adoptionLoss.Load()) + `, "step_back_adoption": 0.8, "reading_valid": true,
				"server_share": 0.8, "server_count": 60000, "upgraded_server_count": 48000, "unknown_server_count": 25, "client_share": 0.9, "client_count": 600000,
				"next_gate": {"threshold": 0.95, "dwell_seconds": 86400}, "step_back_gate": {"threshold": 0.7}, "v1_writes_stopped": null, "sample": null,
				"keyspaces": [], "thresholds": {}, "timeline": []}}`
		case "network/coordinators":
			return `{"coordinators": [{"state": "leader"}]}`
		case "network/servers":
			return fmt.Sprintf(`{"counts": {"active": 59975, "silent": 25, "suspected": 0, "lost": 18000}, "unreplaced_count": %d, "servers": []}`, unreplacedCount.Load())
		case "survey":
			if surveyCount.Add(1) == 2 {
				time.Sleep(2 * config.NewProductionParameters().RequestTimeout)
			}
			return `{"keyspaces": [{"keyspace": 1, "is_required": true, "cells": [{"prefix": "0", "replica_count": 20, "live_count": 19, "authoritative_count": 19, "replicas": "degraded", "coverage": "degraded"}]}]}`
		}
		return `{"intervals": [{"age_seconds": 0, "lookups": {}, "backlog_count": 0, "announced_count": 0}], "lookups": {}, "lookup_totals": {}, "announce_totals": {}, "peak_backlog_count": 0, "provided_count": 0}`
	}))
	p.waitFor(`48,000 upgraded, 11,975 old, 25 silent`, `18,000 servers stopped or lost`, `needs 95% for 24 h; steps back below 70%`)
	for p.checkNoWarnings(); surveyCount.Load() < 3; time.Sleep(100 * time.Millisecond) {
		if title := p.evaluate("document.title"); title != "Wayfern: no faults" {
			t.Fatalf("the title is %q:\n%s", title, p.waitFor())
		}
	}
	unreplacedCount.Store(6000)
	p.waitFor(`badge degraded">warnings<`, `6,000 not replaced`)

	unreplacedCount.Store(0)
	p.checkNoWarnings()
	adoptionLoss.Store(20)
	p.waitFor(`badge degraded">warnings<`, `may be below the step-back gate of 70%; 80% counting the silent`)
	p.evaluate(`Object.defineProperty(document, "hidden", {value: true}), 0`)
	p.waitFor(`<title>Wayfern: paused<`)
}
