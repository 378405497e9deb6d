package e2e

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// serveClientPage mocks a client whose 3 ids were stored by a retry, in a network
// whose census has no client. beforeStatus runs before each reply of the status.
func serveClientPage(t *testing.T, beforeStatus func()) (url string) {
	return serveMockPage(t, func(_ http.ResponseWriter, _ *http.Request, path string) string {
		switch path {
		case "status":
			beforeStatus()
			return `{"role": "client", "version": 2, "peer_id": "id", "address": "", "is_ready": true}`
		case "network":
			return `{"keyspaces": [], "governor": {"phase": "serve-both", "waiting_for": "", "adoption": 0.5, "step_back_adoption": 0.5, "reading_valid": true,
				"server_share": 0.5, "server_count": 8, "upgraded_server_count": 4, "unknown_server_count": 0, "client_share": null, "client_count": 0,
				"next_gate": null, "step_back_gate": null, "v1_writes_stopped": null, "sample": null, "keyspaces": [], "thresholds": {},
				"timeline": [{"age_seconds": 60, "phase": "serve-both", "server_share": 0.5, "client_share": 1}]}}`
		case "network/coordinators":
			return `{"coordinators": [{"state": "leader"}]}`
		case "network/servers":
			return `{"counts": {"active": 8, "silent": 0, "suspected": 0, "lost": 0}, "unreplaced_count": 0, "servers": []}`
		case "survey":
			return `{"keyspaces": []}`
		}
		return `{"intervals": [{"age_seconds": 0, "lookups": {}, "backlog_count": 0, "announced_count": 3}], "lookups": {}, "lookup_totals": {},
			"announce_totals": {"stored": 0, "unconfirmed": 3}, "peak_backlog_count": 3, "provided_count": 3}`
	})
}

func TestStatusPageCountsRetriedAnnouncesAndNoAbsentClients(t *testing.T) {
	t.Parallel()
	document := openPage(t, serveClientPage(t, func() {})).waitFor(`Provided</dt><dd>3<`, `class="series second thin"`)
	if !strings.Contains(document, `Stored</dt><dd>3<`) {
		t.Error("the page does not count the 3 ids as stored")
	}
	if strings.Contains(document, `class="series third thin"`) {
		t.Error("the page draws a share of clients, although there is none")
	}
}

// The page's clock advances by an hour while it is hidden. The next reply then takes 1.5 s.
func TestStatusPageIsNotStaleOnReturningToItsTab(t *testing.T) {
	t.Parallel()
	var isSlow atomic.Bool
	var slowReplyCount atomic.Int64
	p := openPage(t, serveClientPage(t, func() {
		if isSlow.Load() {
			time.Sleep(1500 * time.Millisecond)
			slowReplyCount.Add(1)
		}
	}))
	p.waitFor(`>ready<`)
	p.evaluate(`Object.defineProperty(document, "hidden", {value: true, configurable: true}), 0`)
	p.waitFor(`<title>Wayfern: paused<`)
	time.Sleep(3 * time.Second) // every source has paused
	isSlow.Store(true)
	p.evaluate(`{
		const laterTime = Date.now() + 3600_000;
		Date.now = () => laterTime;
		window.hasBeenStale = false;
		new MutationObserver(() => { hasBeenStale ||= document.body.classList.contains("unreachable"); }).observe(document.body, { attributes: true });
		Object.defineProperty(document, "hidden", {value: false});
		document.dispatchEvent(new Event("visibilitychange"));
	}`)
	waitUntil(t, func() error {
		if slowReplyCount.Load() == 0 {
			return errors.New("the page has not polled again")
		}
		return nil
	})
	if wasStale := p.evaluate("hasBeenStale"); wasStale != "false" {
		t.Errorf("hasBeenStale is %s, expected false", wasStale)
	}
}
