package kubo

import (
	"context"
	"encoding/base32"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

var selfID = identity.NewKey([32]byte{1}).ID()

// newCID returns the CID of the block that a test calls name.
func newCID(name rune) cid.Cid {
	hash, _ := multihash.Sum([]byte{byte(name)}, multihash.SHA2_256, -1)
	return cid.NewCidV1(cid.Raw, hash)
}

// mockPeer has a catalog, and counts the ids of its writes.
type mockPeer struct {
	catalog       map[string]bool
	addresses     []multiaddr.Multiaddr
	writeCount    int
	callTimestamp int64
}

func newMockPeer(names string) *mockPeer {
	p := &mockPeer{catalog: map[string]bool{}}
	for _, name := range names {
		p.catalog[string(newCID(name).Hash())] = true
	}
	return p
}

func (p *mockPeer) listNames() (names string) {
	for name := 'a'; name <= 'z'; name++ {
		if p.catalog[string(newCID(name).Hash())] {
			names += string(name)
		}
	}
	return names
}

func (*mockPeer) Endpoint() identity.Endpoint { return identity.Endpoint{ID: selfID} }
func (p *mockPeer) HasContentAddress() bool   { return len(p.addresses) > 0 }

func (p *mockPeer) ReportProviderAddresses(_ context.Context, addresses []multiaddr.Multiaddr) error {
	p.addresses = addresses
	return nil
}

func (p *mockPeer) ListProvided(context.Context) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(p.catalog)) {
			if !yield([][]byte{[]byte(key)}, nil) {
				return
			}
		}
	}
}

func (p *mockPeer) ProvideStream(_ context.Context, multihashes iter.Seq2[[]byte, error], _ time.Duration, _ func(announce.Progress)) (announce.Progress, error) {
	for key, err := range multihashes {
		if err != nil {
			return announce.Progress{}, err
		}
		p.catalog[string(key)] = true
		p.writeCount++
	}
	return announce.Progress{}, nil
}

func (p *mockPeer) GetProvideCallTimestamp() int64 { return p.callTimestamp }

func (p *mockPeer) WithdrawProvided(_ context.Context, multihashes [][]byte) (int, error) {
	for _, key := range multihashes {
		delete(p.catalog, string(key))
		p.writeCount++
	}
	return len(multihashes), nil
}

func writeListing(w http.ResponseWriter, field, names string) {
	for _, name := range names {
		fmt.Fprintf(w, "{%q: %q}\n", field, newCID(name))
	}
}

// newMockKubo has the blocks a to e. It pins a, which links to b, and its file system is c, which links to d.
func newMockKubo(overrides map[string]http.HandlerFunc) http.Handler {
	handlers := map[string]http.HandlerFunc{
		"id": func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"ID": "%s", "Addresses": ["/ip4/127.0.0.1/tcp/1/p2p/%[1]s", "/future-transport"]}`, selfID)
		},
		"config/show": respondWith(`{"Addresses": {"Swarm": []}}`),
		"pubsub/ls":   respondWith(`{"Type": "error", "Message": "experimental pubsub feature not enabled"}`),
		"refs/local":  func(w http.ResponseWriter, _ *http.Request) { writeListing(w, "Ref", "abcde") },
		"refs":        func(w http.ResponseWriter, _ *http.Request) { writeListing(w, "Ref", "d") },
		"files/stat":  func(w http.ResponseWriter, _ *http.Request) { writeListing(w, "Hash", "c") },
		"pin/verify":  respondWith(""),
		"pin/ls": func(w http.ResponseWriter, r *http.Request) {
			writeListing(w, "Cid", map[string]string{"all": "ab", "recursive": "a"}[r.FormValue("type")])
		},
		"block/stat": func(w http.ResponseWriter, r *http.Request) {
			if strings.ContainsFunc("abcde", func(name rune) bool { return newCID(name).String() == r.FormValue("arg") }) {
				fmt.Fprint(w, `{"Size": 1}`)
			} else {
				http.Error(w, `{"Type": "error", "Message": "block was not found locally (offline): ipld: could not find"}`, http.StatusInternalServerError)
			}
		},
	}
	maps.Copy(handlers, overrides)
	mux := http.NewServeMux()
	for command, handler := range handlers {
		mux.Handle("POST /api/v0/"+command, handler)
	}
	return mux
}

func respondWith(body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, body) }
}

func newTestConnector(t *testing.T, peer *mockPeer, overrides map[string]http.HandlerFunc) *Connector {
	t.Helper()
	server := httptest.NewServer(newMockKubo(overrides))
	t.Cleanup(server.Close)
	baseURL, err := url.Parse(server.URL)
	storetest.RequireNoError(t, err)
	connector := NewConnector(peer, baseURL, slog.New(slog.DiscardHandler))
	connector.calls = peer
	return connector
}

func TestPassAnnouncesOnlyWhatTheStrategyDoes(t *testing.T) {
	for settings, expected := range map[string]string{
		`{"Provide": {"Strategy": null}}`:                  "abcde",
		`{"Provide": {"Strategy": "pinned"}}`:              "abe",
		`{"Provide": {"Strategy": "roots"}}`:               "ae",
		`{"Reprovider": {"Strategy": "roots"}}`:            "ae",
		`{"Provide": {"Strategy": "mfs+unique"}}`:          "cde",
		`{"Provide": {"Strategy": "pinned+mfs+entities"}}`: "ace",
		`{"Provider": {"Enabled": false}}`:                 "e",
		`{"Provide": {"Enabled": false}}`:                  "e",
	} {
		peer := newMockPeer("ex")
		connector := newTestConnector(t, peer, map[string]http.HandlerFunc{"config/show": respondWith(settings)})
		storetest.RequireNoError(t, connector.runPass(t.Context()))
		if peer.listNames() != expected || peer.catalog[string(selfID.Multihash())] != (expected != "e") || fmt.Sprint(peer.addresses) != "[/ip4/127.0.0.1/tcp/1]" {
			t.Errorf("with %s, the peer provides %q at %v, expected %q", settings, peer.listNames(), peer.addresses, expected)
		}
		peer.writeCount = 0
		if err := connector.runPass(t.Context()); err != nil || peer.writeCount > 0 {
			t.Errorf("with %s, a repeated pass wrote %d ids with error %v, expected none", settings, peer.writeCount, err)
		}
	}
}

func TestFailedPassWithdrawsNothing(t *testing.T) {
	listThen := func(end http.HandlerFunc) map[string]http.HandlerFunc {
		return map[string]http.HandlerFunc{"refs/local": func(w http.ResponseWriter, r *http.Request) {
			writeListing(w, "Ref", "a")
			_ = http.NewResponseController(w).Flush()
			end(w, r)
		}}
	}
	abort := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	for message, overrides := range map[string]map[string]http.HandlerFunc{
		"refs/local: read the response: unexpected EOF": listThen(abort),
		"trailer": listThen(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(http.TrailerPrefix+"X-Stream-Error", "trailer")
		}),
		"read error":            listThen(respondWith(`{"Err": "read error"}`)),
		"unexpected EOF":        listThen(respondWith(`{"Ref": "`)),
		"invalid character":     listThen(respondWith(`<html>`)),
		"without a valid CID":   listThen(respondWith(`{"Ref": "nonsense"}`)),
		"read the response":     listThen(respondWith(strings.Repeat(" ", 2*maxValueSize))),
		"the status is 404":     {"refs/local": http.NotFound},
		"block/stat":            {"block/stat": abort},
		"pubsub/ls: the status": {"pubsub/ls": http.NotFound},
		"in no multibase":       {"pubsub/ls": respondWith(`{"Strings": ["?"]}`)},
		"has 0 values":          {"config/show": respondWith("")},
		`unknown part "new"`:    {"config/show": respondWith(`{"Provide": {"Strategy": "new"}}`)},
		"no usable address":     {"id": respondWith(`{"ID": "` + selfID.String() + `"}`)},
		`"other", expected this peer's id ` + selfID.String(): {"id": respondWith(`{"ID": "other"}`)},
	} {
		peer := newMockPeer("abx")
		if err := newTestConnector(t, peer, overrides).runPass(t.Context()); err == nil || !strings.Contains(err.Error(), message) || !strings.HasPrefix(peer.listNames(), "ab") || !strings.HasSuffix(peer.listNames(), "x") {
			t.Errorf("the pass returned %v and left %q, expected %q and no withdrawal", err, peer.listNames(), message)
		}
	}
}

func TestListingThatEndsEarlyWithoutAnErrorWithdrawsNoHeldBlock(t *testing.T) {
	peer := newMockPeer("abx")
	storetest.RequireNoError(t, newTestConnector(t, peer, map[string]http.HandlerFunc{"refs/local": respondWith("")}).runPass(t.Context()))
	if peer.listNames() != "ab" {
		t.Errorf("the peer provides %q, expected ab", peer.listNames())
	}
}

func TestBlockThatReturnsJustBeforeItsWithdrawalIsProvidedAgain(t *testing.T) {
	var hasReturned atomic.Bool
	peer := newMockPeer("axy")
	storetest.RequireNoError(t, newTestConnector(t, peer, map[string]http.HandlerFunc{
		"refs/local": func(w http.ResponseWriter, _ *http.Request) {
			writeListing(w, "Ref", map[bool]string{false: "a", true: "ax"}[hasReturned.Load()])
		},
		"block/stat": func(w http.ResponseWriter, _ *http.Request) {
			hasReturned.Store(true)
			http.Error(w, `{"Type": "error", "Message": "ipld: could not find"}`, http.StatusInternalServerError)
		},
	}).runPass(t.Context()))
	if peer.listNames() != "ax" {
		t.Errorf("the peer provides %q, expected ax", peer.listNames())
	}
}

func TestWarningHasNoCID(t *testing.T) {
	flatfsKey := base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(newCID('a').Hash())
	connector := newTestConnector(t, newMockPeer(""), map[string]http.HandlerFunc{"refs/local": respondWith(`{"Err": "cannot read ` + newCID('a').String() + ` at blocks/` + flatfsKey + `.data"}`)})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go connector.Run(ctx, connector.calls)
	for connector.GetWarning() == "" {
		time.Sleep(time.Millisecond)
	}
	if warning := connector.GetWarning(); !strings.HasSuffix(warning, `refs/local: "cannot read CID at blocks/CID.data"`) {
		t.Errorf("the warning is %q", warning)
	}
}

// roundTripper implements http.RoundTripper without a socket.
type roundTripper struct{ handler http.Handler }

func (r roundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	r.handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func FuzzResponseWithdrawsNoHeldBlock(f *testing.F) {
	for _, body := range []string{"", `{"Ref": "bafkqaaa"}`, `{"Ref": "` + newCID('a').String() + `"}`, `{"Provide": {"Strategy": "pinned+"}}`} {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		for _, command := range []string{"id", "config/show", "refs/local", "pubsub/ls"} {
			peer := newMockPeer("abcde")
			connector := NewConnector(peer, &url.URL{Scheme: "http", Host: "localhost", Path: "/"}, slog.New(slog.DiscardHandler))
			connector.calls = peer
			connector.rpc.client.Transport = roundTripper{newMockKubo(map[string]http.HandlerFunc{command: respondWith(body)})}
			if err := connector.runPass(t.Context()); !strings.HasPrefix(peer.listNames(), "abcde") {
				t.Errorf("with %q from %s, the peer provides %q after error %v", body, command, peer.listNames(), err)
			}
		}
	})
}

func TestTopicIsProvidedWhileKuboSubscribesToIt(t *testing.T) {
	key, _ := multihash.Sum([]byte("floodsub:news"), multihash.SHA2_256, -1)
	for topics, isExpected := range map[string]bool{`["ubmV3cw"]`: true, `["ub3RoZXI"]`: false, "null": false} {
		peer := newMockPeer("x")
		peer.catalog[string(key)] = true
		storetest.RequireNoError(t, newTestConnector(t, peer, map[string]http.HandlerFunc{"pubsub/ls": respondWith(`{"Strings": ` + topics + `}`)}).runPass(t.Context()))
		if peer.catalog[string(key)] != isExpected || peer.listNames() != "abcde" {
			t.Errorf("with the topics %s, the peer provides %q, and the topic: %t", topics, peer.listNames(), !isExpected)
		}
	}
}

func TestUnreadableBlockStopsNoOtherAnnounceOrWithdrawal(t *testing.T) {
	// The root c links to a, m and d. Kubo cannot read m.
	root := cid.NewCidV1(cid.DagProtobuf, newCID('c').Hash()).String()
	for _, strategy := range []string{"mfs", "pinned"} {
		for message, expectsWarning := range map[string]bool{"ipld: could not find": false, "data in file did not match": true} {
			peer := newMockPeer("x")
			err := newTestConnector(t, peer, map[string]http.HandlerFunc{
				"config/show": respondWith(`{"Provide": {"Strategy": "` + strategy + `"}}`),
				"files/stat":  respondWith(`{"Hash": "` + root + `"}`),
				"pin/ls": func(w http.ResponseWriter, r *http.Request) {
					fmt.Fprint(w, map[string]string{"all": `{"Type": "error", "Message": "` + message + `"}`, "recursive": `{"Cid": "` + root + `"}`}[r.FormValue("type")])
				},
				"refs": func(w http.ResponseWriter, r *http.Request) {
					fmt.Fprint(w, map[string]string{root: `{"Err": "failed to fetch all nodes"}`, newCID('m').String(): `{"Err": "` + message + `"}`}[r.FormValue("arg")])
				},
				"dag/get": respondWith(fmt.Sprintf(`{"Links": [{"Hash": {"/": "%s"}}, {"Hash": {"/": "%s"}}, {"Hash": {"/": "%s"}}]}`, newCID('a'), newCID('m'), newCID('d'))),
			}).runPass(t.Context())
			if peer.listNames() != "acd" || (err != nil) != expectsWarning {
				t.Errorf("with %s and %q, the peer provides %q after error %v, expected acd", strategy, message, peer.listNames(), err)
			}
		}
	}
}

func TestBrokenPinIsNoticedBehindAProxyThatDropsTrailers(t *testing.T) {
	// The pins are m, which Kubo has lost, and c. Only a direct connection would show the error of pin/ls.
	for server, expected := range map[string]string{"nginx/1.22.1": "cd", "kubo/0.43.1": ""} {
		peer := newMockPeer("")
		storetest.RequireNoError(t, newTestConnector(t, peer, map[string]http.HandlerFunc{
			"config/show": respondWith(`{"Provide": {"Strategy": "pinned"}}`),
			"pin/ls": func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Server", server)
				writeListing(w, "Cid", map[string]string{"recursive": "mc"}[r.FormValue("type")])
			},
			"pin/verify": func(w http.ResponseWriter, _ *http.Request) { writeListing(w, "Cid", "m") },
			"refs": func(w http.ResponseWriter, r *http.Request) {
				if r.FormValue("arg") == newCID('m').String() {
					fmt.Fprint(w, `{"Err": "ipld: could not find"}`)
				} else {
					writeListing(w, "Ref", "d")
				}
			},
		}).runPass(t.Context()))
		if peer.listNames() != expected {
			t.Errorf("with the Server header %q, the peer provides %q, expected %q", server, peer.listNames(), expected)
		}
	}
}

func TestBrokenPinIsNoticedBehindAProxyThatKeepsTheServerHeader(t *testing.T) {
	peer := newMockPeer("")
	storetest.RequireNoError(t, newTestConnector(t, peer, map[string]http.HandlerFunc{
		"config/show": respondWith(`{"Provide": {"Strategy": "pinned"}}`),
		"pin/ls": func(w http.ResponseWriter, r *http.Request) { // the listing of all blocks ends at m, without its trailer
			w.Header().Set("Server", "kubo/0.43.1")
			writeListing(w, "Cid", map[string]string{"all": "mc", "recursive": "mc"}[r.FormValue("type")])
		},
		"pin/verify": func(w http.ResponseWriter, _ *http.Request) { writeListing(w, "Cid", "m") },
	}).runPass(t.Context()))
	knownbug.ExpectFailure(t, 450, func(t testing.TB) {
		if !strings.Contains(peer.listNames(), "d") {
			t.Errorf("the peer provides %q, expected d, which the intact pin c links to", peer.listNames())
		}
	})
}

func TestProxyTimeoutOfPinVerifyStopsNoAnnounce(t *testing.T) {
	peer := newMockPeer("")
	err := newTestConnector(t, peer, map[string]http.HandlerFunc{
		"config/show": respondWith(`{"Provide": {"Strategy": "pinned+mfs"}}`),
		"pin/verify":  func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGatewayTimeout) },
	}).runPass(t.Context())
	if err != nil || peer.listNames() != "abcd" {
		t.Errorf("the peer provides %q after the error %v, expected abcd and none", peer.listNames(), err)
	}
}

func TestAddressesFollowKuboUnlessALaterProvideCallHasSetThem(t *testing.T) {
	const public, private, named, ofCall = "/dns4/kubo.example.org/tcp/1", "/ip4/10.0.0.1/tcp/1", "/ip4/10.0.0.2/tcp/1", "/ip4/10.0.0.3/tcp/1"
	var current atomic.Value
	peer := newMockPeer("")
	connector := newTestConnector(t, peer, map[string]http.HandlerFunc{
		"config/show": respondWith(`{"Addresses": {"AppendAnnounce": ["` + named + `"]}}`),
		"id": func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"ID": "%s", "Addresses": ["%s"]}`, selfID, strings.Join(current.Load().([]string), `", "`))
		},
	})
	for index, step := range []struct {
		addresses, expected []string
		followsCall         bool
	}{
		{[]string{private}, []string{private}, true},
		{[]string{named, private}, []string{private, named}, false},
		{[]string{private, named}, []string{ofCall}, true},
		{[]string{public, private, named}, []string{named, public}, false},
	} {
		if current.Store(step.addresses); step.followsCall {
			peer.addresses = []multiaddr.Multiaddr{multiaddr.StringCast(ofCall)}
			peer.callTimestamp++
		}
		storetest.RequireNoError(t, connector.runPass(t.Context()))
		if fmt.Sprint(peer.addresses) != fmt.Sprint(step.expected) {
			t.Errorf("step %d: the addresses are %v, expected %v", index, peer.addresses, step.expected)
		}
	}
}

func TestPinnedBlockThatKuboHasLostStaysWithdrawnUntilItReturns(t *testing.T) {
	var hasReturned atomic.Bool
	peer := newMockPeer("ax")
	connector := newTestConnector(t, peer, map[string]http.HandlerFunc{
		"config/show": respondWith(`{"Provide": {"Strategy": "roots"}}`),
		"pin/ls":      func(w http.ResponseWriter, _ *http.Request) { writeListing(w, "Cid", "ax") },
		"block/stat": func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, map[bool]string{false: `{"Type": "error", "Message": "ipld: could not find"}`, true: `{"Size": 1}`}[hasReturned.Load()])
		},
	})
	for index, expected := range []string{"a", "a", "a", "ax"} {
		hasReturned.Store(expected == "ax")
		storetest.RequireNoError(t, connector.runPass(t.Context()))
		if peer.listNames() != expected {
			t.Errorf("after pass %d, the peer provides %q, expected %q", index, peer.listNames(), expected)
		}
	}
}
