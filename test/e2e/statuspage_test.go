package e2e

import (
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/wayfern/wayfern/internal/cli/migrationcli"
	"github.com/wayfern/wayfern/internal/statuspage"
)

// renderPage returns the document at url after Chromium has run it for a few
// polls. A script error or a violation of the page's security policy fails the test.
func renderPage(t *testing.T, url string) string {
	t.Helper()
	requireTools(t, "chromium")
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--no-proxy-server", "--user-data-dir=" + t.TempDir(),
		"--enable-logging=stderr", "--virtual-time-budget=3000", "--dump-dom", url,
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium does not start as root otherwise
	}
	var log strings.Builder
	command := exec.CommandContext(newCommandContext(t), "chromium", arguments...)
	command.Stderr = &log
	document, err := command.Output()
	if err != nil {
		t.Fatalf("chromium: %v\n%s", err, &log)
	}
	for _, line := range regexp.MustCompile(`.*:CONSOLE.*`).FindAllString(log.String(), -1) {
		t.Errorf("the browser logged: %s", line)
	}
	return string(document)
}

// waitForPage waits until the document at url matches every pattern.
func waitForPage(t *testing.T, url string, patterns ...string) {
	t.Helper()
	var document string
	waitUntil(t, func() error {
		document = renderPage(t, url)
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(document) {
				return fmt.Errorf("the page does not match %s:\n%s", pattern, regexp.MustCompile(`<span class="\w+" title=.*?</span>`).ReplaceAllString(document, ""))
			}
		}
		return nil
	})
	if strings.Contains(document, "NaN") || strings.Contains(document, "undefined") {
		t.Errorf("the page has a missing value:\n%s", document)
	}
}

func TestStatusPageShowsPeersTextAsText(t *testing.T) {
	t.Parallel()
	const markup = `"><img id=injected src=x><script>document.write(1)</script>`
	quoted, err := json.Marshal(markup)
	requireNoError(t, err)
	routes := statuspage.NewRoutes(statuspage.Config{Panel: migrationcli.NewProgram().StatusPanel})
	var statusCount atomic.Int64
	for path, body := range map[string]string{
		"status": `{"role": TEXT, "version": 2, "peer_id": "poll COUNT", "address": TEXT, "is_ready": false, "unready_reasons": [TEXT]}`,
		"network": `{"keyspaces": [], "governor": {"phase": TEXT, "waiting_for": TEXT, "adoption": 0, "server_share": 0, "server_count": 0,
			"upgraded_server_count": 0, "client_share": null, "client_count": 0, "next_gate": null, "step_back_gate": null, "keyspaces": [],
			"v1_writes_stopped": {"resume_needed": true, "description": TEXT},
			"sample": {"checked_count": 8, "missing_share": 0.125, "blocking_providers": [{"id": TEXT, "missing_count": 1}]},
			"thresholds": {TEXT: 0.5}, "timeline": [{"age_seconds": 60, "phase": TEXT, "server_share": 0, "client_share": 1}]}}`,
		"survey":   `{"keyspaces": [{"keyspace": TEXT, "cells": []}]}`,
		"activity": `{"error": TEXT}`,
	} {
		routes["GET /api/v1/"+path] = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			switch path {
			case "status":
				statusCount.Add(1)
			case "activity":
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			fmt.Fprint(w, strings.NewReplacer("TEXT", string(quoted), "COUNT", fmt.Sprint(statusCount.Load())).Replace(body))
		})
	}
	mux := http.NewServeMux()
	for pattern, handler := range routes {
		mux.Handle(pattern, handler)
	}
	server := httptest.NewServer(mux)
	defer server.Close()

	document := renderPage(t, server.URL)
	text := strings.ReplaceAll(html.EscapeString(markup), "&#34;", `"`)
	// The second poll has replaced the content of the first.
	for _, expected := range []string{">poll 2<", text + " at " + text, `degraded">` + text, "Waiting for </strong>" + text, text + " gate, 50%", ">v" + text + " replicas", "Not updated: " + text,
		"v1 writes are </strong>" + text, "v2 lacks 12.5000% of 8", "<td>" + text + "</td><td>1<"} {
		if !strings.Contains(document, expected) {
			t.Errorf("the page lacks %s", expected)
		}
	}
	if strings.Contains(document, `id="injected"`) || t.Failed() {
		t.Errorf("expected no injected element:\n%s", document)
	}
}
