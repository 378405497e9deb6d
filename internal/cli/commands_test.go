package cli_test

import (
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node/nodetest"
)

func TestUsageErrorsExitWith2(t *testing.T) {
	api := startMockAPI(t, func(r *http.Request) any {
		t.Errorf("an invalid command sent %s %s", r.Method, r.URL)
		return nil
	})
	missing := filepath.Join(t.TempDir(), "missing")
	for expected, arguments := range map[string][]string{
		"a command is required":                        {"migration"},
		`unknown command "fnd"`:                        {"fnd"},
		`unknown command "hald"`:                       {"migration", "hald"},
		"unknown flag: --jsn":                          {"status", api, "--jsn"},
		"expected either CID arguments or --from-file": {"find", api},
		`invalid CID "Qm"`:                             {"find", api, "Qm"},
		"expected a positive duration":                 {"find", api, cidV0, "--timeout=0s"},
		"must have the form http://HOST:PORT":          {"find", "--api=ftp://", cidV0},
		"either CID arguments or --from-file":          {"provide", api, cidV0, "--from-file=-"},
		"no such file":                                 {"provide", api, "--from-file", missing},
		"is a directory":                               {"unprovide", api, "--from-file", t.TempDir()},
		"--data-dir is required":                       {"serve"},
		"is not initialized":                           {"serve", "--data-dir", missing},
		"set advertise":                                {"init", "--data-dir", missing},
		"kubo_api is invalid":                          {"init", "--data-dir", missing, "--role=client", "--kubo-api=/ip4/127.0.0.1/tcp/5001"},
		`role is "relay"`:                              {"init", "--data-dir", missing, "--role=relay"},
		"coordinators has 0 entries":                   {"init", "network", "--output", missing},
		`--coordinator: endpoint "x"`:                  {"init", "network", "--output", missing, "--coordinator=x"},
		"--operator-key is required":                   {"migration", "hold", api},
		"not a libp2p Ed25519 private key":             {"migration", "hold", api, "--operator-key", writeFile(t, "text")},
		"store it in plain form":                       {"migration", "resume-v1-writes", api},
		`required flag(s) "provider"`:                  {"migration", "waive-provider", api},
		"binary digits":                                {"membership", "waive", api, "--prefix=12"},
		`or "*" for the whole keyspace`:                {"membership", "waive", api, "--prefix="},
		"upgrade needs either --to SHARE or peer":      {"devnet", "upgrade", "--dir", missing},
	} {
		expectRun(t, cli.ExitUsage, expected, arguments...)
	}
	expectRun(t, cli.ExitSuccess, "(protocol version 2)", "--version")
	expectRun(t, cli.ExitSuccess, "step-back", "migration", "--help")
}

func TestInitNetworkStartsInNewOnlyOnRequest(t *testing.T) {
	coordinator := identity.GenerateKey().ID().String() + "@127.0.0.1:4100"
	for _, isNewOnly := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), config.NetworkFileName)
		expectRun(t, cli.ExitSuccess, "", "init", "network", "--coordinator", coordinator, "--output", path, fmt.Sprint("--new-only=", isNewOnly))
		if network, err := config.LoadNetwork(path); err != nil || network.StartNewOnly != isNewOnly {
			t.Errorf("with --new-only=%t, the file is %+v (error %v)", isNewOnly, network, err)
		}
	}
}

func TestFindExitsWithItsOutcome(t *testing.T) {
	for outcome, exitCode := range map[lookup.Outcome]int{lookup.Found: 0, lookup.NotFound: 3, lookup.Unavailable: 4, lookup.VersionRefused: 5, "new": 1} {
		api := startMockAPI(t, func(*http.Request) any {
			return httpapi.FindResponse{Outcome: outcome, Providers: []httpapi.Provider{}}
		})
		expected := fmt.Sprintf(`{"cid":"ipfs://%s","outcome":"%s","providers":[]}`, cidV1, outcome)
		if stdout := expectRun(t, exitCode, "", "find", api, "--json", "ipfs://"+cidV1); stdout != expected {
			t.Errorf("output = %s, expected %s", stdout, expected)
		}
	}
}

func TestFindSaysThatAListMayBePartial(t *testing.T) {
	api := startMockAPI(t, func(*http.Request) any {
		return httpapi.FindResponse{Outcome: lookup.Found, Providers: []httpapi.Provider{{}}, IsPartial: true}
	})
	expectRun(t, cli.ExitSuccess, "warning: the list may be partial", "find", api, cidV0)
	expectRun(t, cli.ExitSuccess, `"partial":true`, "find", api, "--json", cidV0)
}

func TestFindEscapesControlCharacters(t *testing.T) {
	api := startMockAPI(t, func(*http.Request) any {
		return httpapi.FindResponse{Outcome: lookup.Found, Providers: []httpapi.Provider{{Addresses: []string{"/dns/a\nb"}}}}
	})
	expectRun(t, cli.ExitSuccess, `  /dns/a\nb`+"\n", "find", api, cidV0)
}

func TestTraceShowsEachRequestAndTheReason(t *testing.T) {
	server := identity.Endpoint{ID: identity.NewKey([32]byte{1}).ID(), Address: netip.MustParseAddrPort("[::1]:4100")}
	api := startMockAPI(t, func(*http.Request) any {
		return httpapi.FindResponse{Outcome: lookup.Unavailable, Reason: "no\x1b[2J quorum", Trace: &lookup.Trace{
			HopCount: 2, Duration: time.Second, Reason: "no\x1b[2J quorum", Requests: []lookup.TracedRequest{
				{Server: server, Keyspace: 1, HopCount: 1, Status: lookup.StatusReplied, RoundTrip: 1500 * time.Microsecond, ContactCount: 20, HasView: true, Reason: "no lease"},
				{Server: server, Keyspace: 1, HopCount: 2, Status: lookup.StatusFailed, SendTime: 2 * time.Millisecond, RoundTrip: time.Millisecond, Reason: "busy\n\tfound"},
				{Server: server, Keyspace: 2, HopCount: 2, Status: lookup.StatusPending, SendTime: 3 * time.Millisecond, IsDelegated: true},
			},
		}}
	})
	expected := strings.ReplaceAll(`HOP  KEYSPACE   SENT    RTT     SERVER     ADDRESS     REPLY
1    v1         0.0 ms  1.5 ms  *ID  [::1]:4100  no record, 20 contacts, the replica set; no proof: no lease
2    v1         2.0 ms  1.0 ms  *ID  [::1]:4100  failed: busy\n\tfound
2    v2 bridge  3.0 ms  -       *ID  [::1]:4100  none before the outcome
unavailable after 1000.0 ms, 2 hops and 3 requests: no\x1b[2J quorum`, "ID", server.ID.String()[44:])
	if stdout := expectRun(t, cli.ExitUnavailable, `wayfern: unavailable: no\x1b[2J quorum`, "find", api, "--trace", cidV0); stdout != expected {
		t.Errorf("output:\n%s\nexpected:\n%s", stdout, expected)
	}
}

func TestPeerThatHangsIsUnavailable(t *testing.T) {
	t.Parallel()
	api := startMockAPI(t, func(r *http.Request) any {
		_, _ = io.Copy(io.Discard, r.Body) // the server notices a disconnect only after the body
		<-r.Context().Done()
		return nil
	})
	expectRun(t, cli.ExitUnavailable, `"outcome":"unavailable","providers":[]`, "find", api, "--json", "--timeout=1ms", cidV0)
	expectRun(t, cli.ExitUnavailable, `{"stored":0,"unconfirmed":0,"invalid":0,"holders":[],"unsaved":1,`, "provide", api, "--json", "--timeout=1ms", cidV0)
}

// startMockProvider confirms every content id but otherCID, and passes on each line of a list.
func startMockProvider(t *testing.T) (apiFlag string, lines chan string) {
	lines = make(chan string, 2*httpapi.MaxCIDCount)
	return startMockAPI(t, func(r *http.Request) any {
		response, seen := httpapi.ProvideProgress{IsFinal: true}, map[string]bool{}
		for id, err := range contentid.ReadList(r.Body) {
			if err != nil || seen[string(id.Hash())] {
				continue
			}
			seen[string(id.Hash())] = true
			if lines <- id.String(); id.String() == otherCID {
				response.Unconfirmed, response.UnconfirmedCIDs = 1, []string{otherCID}
				response.Holders = []httpapi.HolderRange{{Keyspace: 1, Max: 15}, {Keyspace: 2, Min: 8, Max: 8}}
			}
		}
		response.Accepted, response.Processed, response.Stored = len(seen), len(seen), len(seen)-response.Unconfirmed
		return response
	}), lines
}

func TestProvideReadsEveryFile(t *testing.T) {
	api, lines := startMockProvider(t)
	first, second := writeFile(t, cidV0), writeFile(t, "nonsense\n"+otherCID)
	expectRun(t, cli.ExitUsage, second+`: line 1: invalid CID "nonsense"`, "provide", api, "--from-file", first, "--from-file", second)
	if batch := []string{<-lines, <-lines}; !slices.Equal(batch, []string{cidV0, otherCID}) {
		t.Errorf("announced %v", batch)
	}
}

func TestProvideAnnouncesTheGoodLinesOnce(t *testing.T) {
	api, lines := startMockProvider(t)
	path := writeFile(t, "\ufeff# list\r\n/ipfs/"+cidV0+"\r\nnonsense\r\n"+strings.ToUpper(cidV1)+"\r\n\r\n "+otherCID)
	stdout := expectRun(t, cli.ExitUsage, path+`: line 3: invalid CID "nonsense"`, "provide", api, "--json", "--from-file", path)
	expected := `{"stored":1,"unconfirmed":1,"invalid":1,"holders":[{"keyspace":1,"min":0,"max":15},{"keyspace":2,"min":8,"max":8}],"unconfirmed_cids":["` + otherCID + `"]}`
	if stdout != expected {
		t.Errorf("output = %s, expected %s", stdout, expected)
	}
	if batch := []string{<-lines, <-lines}; !slices.Equal(batch, []string{cidV0, otherCID}) {
		t.Errorf("announced %v", batch)
	}
	expectRun(t, cli.ExitUnavailable, "stored 1, unconfirmed 1, invalid 0\nkeyspace v1: 0 to 15 holders\nkeyspace v2: 8 holders\n", "provide", api, cidV1, otherCID)
	expectRun(t, cli.ExitSuccess, `{"stored":0,"unconfirmed":0,"invalid":0,"holders":[],"unconfirmed_cids":[]}`, "provide", api, "--json", "--from-file=-")
	expectRun(t, cli.ExitSuccess, "\r["+strings.Repeat("#", 30)+"] 100%  saved 1, announced 1\n", "provide", api, "--progress", cidV0)
	expectRun(t, cli.ExitSuccess, "warning: standard input has no CIDs", "provide", api, "--from-file=-")
}

func TestProvideStreamsStandardInput(t *testing.T) {
	api, lines := startMockProvider(t)
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		fmt.Fprintln(writer, cidV0)
		select {
		case <-lines:
		case <-time.After(time.Minute):
			t.Error("nothing was announced before the end of the input")
		}
		for index := range httpapi.MaxCIDCount + 1 {
			fmt.Fprintln(writer, nodetest.NewCID(fmt.Sprint(index)))
		}
		fmt.Fprintln(writer, cidV1)
	}()
	result := runWithInput(t.Context(), reader, "provide", api, "--from-file", "-")
	if expected := fmt.Sprintf("stored %d,", httpapi.MaxCIDCount+2); result.exitCode != 0 || !strings.HasPrefix(result.stdout, expected) {
		t.Errorf("provide = %+v, expected %q", result, expected)
	}
}

func TestUnprovideCountsDuplicatesOnce(t *testing.T) {
	api := startMockAPI(t, func(*http.Request) any { return map[string]int{"withdrawn": 1} })
	expectRun(t, cli.ExitSuccess, "withdrawn 1, not provided 1, invalid 0", "unprovide", api, cidV0, cidV1, otherCID, otherCID)
}

func TestProvideStatusFailsWhenRecordsAreAtRisk(t *testing.T) {
	for isAtRisk, exitCode := range map[bool]int{false: cli.ExitSuccess, true: cli.ExitUnavailable} {
		api := startMockAPI(t, func(*http.Request) any {
			return httpapi.Status{ProvidedCount: 9, Provider: announce.Status{UnconfirmedCount: 2, EarliestExpiry: time.Unix(60, 0).UTC(), IsAtRisk: isAtRisk}}
		})
		expectRun(t, exitCode, "earliest expiry  1970-01-01T00:01:00Z (0s left)", "provide", "status", api)
		expectRun(t, exitCode, `{"provided_count":9,"unconfirmed_count":2,`, "provide", "status", api, "--json")
	}
}
