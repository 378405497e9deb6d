package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
)

// startMockPeer serves the API of a client that confirms every announce, and
// that reports every record as missing while hasLostRecords is true.
func startMockPeer(t *testing.T, id identity.PeerID, hasLostRecords *atomic.Bool) string {
	var stored sync.Map
	expiry := time.Now().Add(time.Hour).Format(time.RFC3339)
	mux := http.NewServeMux()
	mux.HandleFunc("/api/v1/status", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"version": 2, "pid": 7, "address": "127.0.0.1:4001", "is_leader": true}`)
	})
	mux.HandleFunc("/api/v1/network", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{}`) })
	mux.HandleFunc("/api/v1/provide", func(w http.ResponseWriter, r *http.Request) {
		var request struct{ CIDs []string }
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			t.Error(err)
			return
		}
		stored.Store(request.CIDs[0], true)
		fmt.Fprintf(w, `{"stored": 1, "results": [{"is_stored": true, "expires_at": %q}]}`, expiry)
	})
	mux.HandleFunc("/api/v1/find/{cid}", func(w http.ResponseWriter, r *http.Request) {
		if _, isStored := stored.Load(r.PathValue("cid")); !isStored || hasLostRecords.Load() {
			fmt.Fprint(w, `{"outcome": "not_found"}`)
			return
		}
		fmt.Fprintf(w, `{"outcome": "found", "providers": [{"id": %q, "addrs": ["/ip4/127.0.0.1/udp/4001"], "expires_at": %q}]}`, id, expiry)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestVerifyAndCheckerDetectLostRecords(t *testing.T) {
	t.Chdir(t.TempDir())
	var hasLostRecords atomic.Bool
	id := identity.GenerateKey().ID()
	peerList := fmt.Sprintf(`{"peers": [{"name": "client-0", "role": "client", "peer_id": %q, "api": %q}]}`, id, startMockPeer(t, id, &hasLostRecords))
	if err := os.WriteFile("peers.json", []byte(peerList), 0o600); err != nil {
		t.Fatal(err)
	}
	network := fmt.Sprintf("id = %q\ncoordinators = [\"%s@127.0.0.1:4000\"]\n", identity.NewNetworkID(), id)
	if err := os.WriteFile("network.toml", []byte(network), 0o600); err != nil {
		t.Fatal(err)
	}
	origin := fmt.Sprint(time.Now().Unix())
	runProbe := func(duration time.Duration, output string, arguments ...string) error {
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		command := newRootCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(append(arguments, "--peers=peers.json", "--network=network.toml", "--clock-uncertainty=0", "--origin", origin, "--output", output))
		return command.ExecuteContext(ctx)
	}
	checkHistories := func() checker.Report {
		paths, _ := filepath.Glob("*.jsonl")
		events, err := history.MergeFiles(paths...)
		if err != nil {
			t.Fatal(err)
		}
		return checker.Check(events)
	}

	err := errors.Join(
		runProbe(time.Second, "watch.jsonl", "watch"),
		runProbe(time.Second, "load.jsonl", "load", "client-0", "--announce-interval=20ms", "--lookup-interval=10ms"),
		runProbe(time.Minute, "verify.jsonl", "verify", "--readers=client-0", "load.jsonl"))
	if report := checkHistories(); err != nil || !report.Passed {
		t.Fatalf("expected a correct peer to pass, got error %v and report %+v", err, report)
	}
	if runProbe(time.Second, "load.jsonl", "watch") == nil {
		t.Error("expected an error for an existing --output")
	}

	hasLostRecords.Store(true)
	err = runProbe(time.Minute, "lost.jsonl", "verify", "--readers=client-0", "load.jsonl")
	if report := checkHistories(); err == nil || report.WrongAnswerCount == 0 {
		t.Fatalf("expected lost records to fail verify and the checker, got error %v and report %+v", err, report)
	}

	origin = "1"
	if err := runProbe(time.Minute, "other.jsonl", "verify", "--readers=client-0", "load.jsonl"); err == nil || !strings.Contains(err.Error(), "--origin") {
		t.Errorf("expected an error about --origin for a history of another run, got %v", err)
	}
}
