package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/boxo/ipns"
	"github.com/ipfs/boxo/path"
	"github.com/libp2p/go-libp2p/core/crypto"
	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/upstream"
)

const (
	upstreamID     = "QmbWqxBEKC3P8tqsKc98xmWNzrzDtRLMiMPL8wBuTGsMnR"
	upstreamRecord = `{"Schema":"peer","ID":"` + upstreamID + `","Addrs":["/dns4/a.example/tcp/443/https","/nonsense"],"Protocols":["transport-ipfs-gateway-http"],"Metadata":"AA==","unverified":false}`
	// markedRecord is upstreamRecord as a gateway passes it on.
	markedRecord = `{"Addrs":["/dns4/a.example/tcp/443/https"],"ID":"` + upstreamID + `","Metadata":"AA==","Protocols":["transport-ipfs-gateway-http"],"Schema":"peer","Unverified":true}`
)

// newRouter returns a router that answers every request alike. headers alternates names and values.
func newRouter(status int, contentType, body string, headers ...string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", contentType)
		for index := 0; index < len(headers); index += 2 {
			w.Header().Set(headers[index], headers[index+1])
		}
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	})
}

var silentRouter = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })

// newGateway starts routers on loopback.
func newGateway(t *testing.T, mock *mockPeer, timeout time.Duration, routers ...http.Handler) http.Handler {
	t.Helper()
	var baseURLs []*url.URL
	for _, router := range routers {
		baseURLs = append(baseURLs, startServer(t, router).target)
	}
	settings := mock.newConfig(config.RoleClient)
	settings.Upstreams = upstream.NewRouters(baseURLs, timeout, prometheus.NewRegistry())
	t.Cleanup(settings.Upstreams.Close)
	return NewPeerServer(mock, settings).Handler
}

func requestList(handler http.Handler, path, accept string) *httptest.ResponseRecorder {
	request := newLocalRequest(http.MethodGet, path, "")
	request.Header.Set("Accept", accept)
	return serve(handler, request)
}

func TestFailedUpstreamNeverGivesAnEmptyList(t *testing.T) {
	t.Parallel()
	emptyRouter := newRouter(200, jsonType, `{"Providers":null}`)
	for name, router := range map[string]http.Handler{
		"server error":     newRouter(500, jsonType, `{"Providers":[]}`),
		"rate limit":       newRouter(429, "text/plain", ""),
		"not implemented":  newRouter(501, "text/plain", ""),
		"redirect":         newRouter(302, "text/plain", "", "Location", startServer(t, emptyRouter).baseURL+providersPath),
		"web page":         newRouter(200, "text/html", "<html>"),
		"error object":     newRouter(200, jsonType, `{"error":"later"}`),
		"no body":          newRouter(200, jsonType, ""),
		"cut record":       newRouter(200, ndjsonType, upstreamRecord[:50]),
		"cut response":     newRouter(200, ndjsonType, "", "Content-Length", "10"),
		"bad peer id":      newRouter(200, ndjsonType, `{"Schema":"peer","ID":"nobody"}`),
		"partial list":     newRouter(200, jsonType, `{"Providers":[]}`, partialHeader, "true"),
		"endless response": newRouter(200, ndjsonType, strings.Repeat("\n", 5<<20)),
		"silence":          silentRouter,
	} {
		timeout, expectedText := time.Hour, "upstream router 2"
		if name == "silence" { // on a slow machine, the first router may time out too
			timeout, expectedText = time.Second, "upstream router "
		}
		for _, accept := range []string{jsonType, ndjsonType} {
			response := requestList(newGateway(t, newFinder(lookup.NotFound), timeout, emptyRouter, router), providersPath, accept)
			if response.Code != http.StatusServiceUnavailable || response.Header().Get("Cache-Control") != "no-store" || !strings.Contains(response.Body.String(), expectedText) {
				t.Errorf("%s: got %d %v %q, expected an uncacheable 503 that names the router", name, response.Code, response.Header(), response.Body)
			}
		}
	}
}

func TestGatewayMergesItsSources(t *testing.T) {
	t.Parallel()
	provider := newProvider(time.Hour, "/ip4/127.0.0.1/tcp/4001")
	verified := fmt.Sprintf(`{"Schema":"peer","ID":"%s","Addrs":["/ip4/127.0.0.1/tcp/4001"]}`, provider.ID)
	listing := newRouter(200, ndjsonType, strings.Join([]string{verified, `{"Schema":"future","ID":7}`, upstreamRecord}, "\n"), "Cache-Control", "max-age=100", "Age", "10")
	empty, failing := newRouter(404, "text/plain", ""), newRouter(500, "text/plain", "")
	found, absent := newFinder(lookup.Found, provider), newFinder(lookup.NotFound)
	onlyHTTP := "?filter-protocols=transport-ipfs-gateway-http"
	for name, test := range map[string]struct {
		peer             *mockPeer
		routers          []http.Handler
		query            string
		status           int
		records, maxAge  string
		expectsIsPartial bool
	}{
		"no duplicates":       {found, []http.Handler{listing, listing}, "", 200, verified + "," + markedRecord, "0", false},
		"all are empty":       {absent, []http.Handler{empty}, "", 200, "", "15", false},
		"a router fails":      {found, []http.Handler{failing}, "", 200, verified, "15", true},
		"a router hangs":      {found, []http.Handler{silentRouter}, "", 200, verified, "15", true},
		"the lookup fails":    {newFinder(lookup.Unavailable), []http.Handler{listing}, onlyHTTP, 200, markedRecord, "0", true},
		"nothing but failure": {newFinder(lookup.Unavailable), []http.Handler{empty}, "", 503, "", "", false},
		"a refused version":   {newFinder(lookup.VersionRefused), []http.Handler{empty}, "", 426, "", "", false},
		"a protocol filter":   {found, []http.Handler{listing}, onlyHTTP, 200, markedRecord, "0", false},
		"an address filter":   {found, []http.Handler{listing}, "?filter-addrs=ip4", 200, verified, "90", false},
		"a filtered failure":  {found, []http.Handler{failing}, onlyHTTP, 503, "", "", false},
	} {
		response := requestList(newGateway(t, test.peer, time.Hour, test.routers...), providersPath+test.query, jsonType)
		isExpected := response.Body.String() == `{"Providers":[`+test.records+"]}\n" && strings.Contains(response.Header().Get("Cache-Control"), "max-age="+test.maxAge+",") &&
			(response.Header().Get(partialHeader) != "") == test.expectsIsPartial
		if response.Code != test.status || test.status == 200 && !isExpected {
			t.Errorf("%s: got %d %v %s, expected %+v", name, response.Code, response.Header(), response.Body, test)
		}
	}
	gateway := newGateway(t, absent, time.Hour, listing)
	if body := requestList(gateway, "/routing/v1/peers/"+upstreamID, ndjsonType).Body.String(); body != markedRecord+"\n" {
		t.Errorf("the peer's records are %s, expected only its own", body)
	}
}

func TestUpstreamSeesOnlyTheKeyAndTheFilters(t *testing.T) {
	t.Parallel()
	var requests []string
	gateway := newGateway(t, newFinder(lookup.NotFound), time.Minute, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests = append(requests, fmt.Sprint(r.URL, r.Header))
		w.WriteHeader(http.StatusNotFound)
	}))
	for _, path := range []string{providersPath + "?filter-addrs=tcp&key=" + testToken, findPath + testCID, "/routing/v1/providers/nonsense"} {
		request := newLocalRequest(http.MethodGet, path, "")
		request.Header.Set("Cdn-Loop", testToken)
		serve(gateway, request)
	}
	if len(requests) != 1 || !strings.HasPrefix(requests[0], providersPath+"?filter-addrs=tcp ") || strings.Contains(requests[0], testToken) {
		t.Errorf("the router got %q, expected one request with the filter", requests)
	}
}

func TestGatewaysThatNameEachOtherAnswerOnce(t *testing.T) {
	t.Parallel()
	var first http.Handler
	var requestCount atomic.Int64
	second := newGateway(t, newFinder(lookup.NotFound), time.Minute, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requestCount.Add(1)
		first.ServeHTTP(w, r)
	}))
	first = newGateway(t, newFinder(lookup.NotFound), time.Minute, second)
	if response := requestList(first, providersPath, jsonType); response.Code != http.StatusOK || requestCount.Load() != 1 {
		t.Errorf("got %d %s after %d repeated requests, expected an empty list after one", response.Code, response.Body, requestCount.Load())
	}
}

func TestUpstreamsLeaveAStreamRoomForVerifiedRecords(t *testing.T) {
	t.Parallel()
	var lines []string
	for port := range 100 {
		lines = append(lines, fmt.Sprintf(`{"Schema":"peer","ID":"%s","Addrs":["/ip4/127.0.0.1/tcp/%d"],"Metadata":"%s"}`, upstreamID, port, strings.Repeat("A", 20_000)))
	}
	hasAnswered, provider := make(chan struct{}), newProvider(time.Hour)
	signalAnswer := sync.OnceFunc(func() { close(hasAnswered) }) // a probe follows a request that was late
	gateway := newGateway(t, &mockPeer{find: func(context.Context, lookup.Options) lookup.Result {
		<-hasAnswered
		time.Sleep(200 * time.Millisecond)
		return lookup.Result{Outcome: lookup.Found, Providers: []lookup.Provider{provider}}
	}}, time.Minute, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer signalAnswer()
		newRouter(200, ndjsonType, strings.Join(lines, "\n")).ServeHTTP(w, r)
	}))
	if body := requestList(gateway, providersPath, ndjsonType).Body.String(); len(body) > maxRecordsSize*3/4 || !strings.Contains(body, provider.ID.String()) {
		t.Errorf("the stream has %d bytes, expected about half of %d, and the verified record", len(body), maxRecordsSize)
	}
}

func TestUnverifiedRecordFollowsTheSignedOneAndIsNotCached(t *testing.T) {
	t.Parallel()
	const signedAddress, oldAddress = "/ip4/127.0.0.2/tcp/1", "/ip4/127.0.0.3/tcp/1"
	provider := newProvider(time.Hour, signedAddress)
	hasAnswered := make(chan struct{})
	signalAnswer := sync.OnceFunc(func() { close(hasAnswered) })
	gateway := newGateway(t, &mockPeer{find: func(context.Context, lookup.Options) lookup.Result {
		<-hasAnswered
		time.Sleep(5 * streamStartDelay)
		return lookup.Result{Outcome: lookup.Found, Providers: []lookup.Provider{provider}}
	}}, time.Minute, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		newRouter(200, ndjsonType, fmt.Sprintf(`{"Schema":"peer","ID":"%s","Addrs":["%s"]}`, provider.ID, oldAddress), "Cache-Control", "max-age=15").ServeHTTP(w, r)
		signalAnswer()
	}))
	response := requestList(gateway, routingPath+"peers/"+provider.ID.String(), ndjsonType)
	expected := []string{`["` + signedAddress + `"]`, `["` + signedAddress + `","` + oldAddress + `"]`}
	if !slices.EqualFunc(strings.Fields(response.Body.String()), expected, strings.Contains) || !strings.Contains(response.Header().Get("Cache-Control"), "max-age=0,") {
		t.Errorf("got %v %s, expected lines with %s, and max-age=0", response.Header(), response.Body, expected)
	}
}

func TestGatewayForwardsTheNewestValidIPNSRecord(t *testing.T) {
	t.Parallel()
	key, _, _ := crypto.GenerateKeyPair(crypto.Ed25519, 0)
	otherKey, _, _ := crypto.GenerateKeyPair(crypto.Ed25519, 0)
	id, _ := libp2ppeer.IDFromPrivateKey(key)
	value, _ := path.NewPath("/ipfs/" + testCID)
	sign := func(key crypto.PrivKey, sequence uint64, lifetime time.Duration) string {
		record, err := ipns.NewRecord(key, value, sequence, time.Now().Add(lifetime), time.Hour)
		encoded, marshalErr := ipns.MarshalRecord(record)
		if err := cmp.Or(err, marshalErr); err != nil {
			t.Fatal(err)
		}
		return string(encoded)
	}
	hold := func(record string) http.Handler {
		return newRouter(200, upstream.IPNSType, record, "Cache-Control", "max-age=3600")
	}
	older, newer, forged := sign(key, 1, time.Hour), sign(key, 2, 119*time.Second), sign(otherKey, 9, time.Hour)
	slow := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(2500 * time.Millisecond) // a list would not wait for it
		hold(newer).ServeHTTP(w, r)
	})
	absent, failing, notServing := newRouter(200, "text/plain", "not found"), newRouter(500, "text/plain", ""), newRouter(501, "text/plain", "")
	for name, test := range map[string]struct {
		method, body   string
		routers        []http.Handler
		status         int
		record, maxAge string
	}{
		"newest":          {"GET", "", []http.Handler{hold(older), hold(newer), notServing}, 200, newer, "max-age=2"},
		"newest is slow":  {"GET", "", []http.Handler{hold(older), slow}, 200, newer, "max-age="},
		"partial":         {"GET", "", []http.Handler{newRouter(200, upstream.IPNSType, older, "Cache-Control", "max-age=3600", partialHeader, "true")}, 200, older, "max-age=15,"},
		"forged":          {"GET", "", []http.Handler{hold(forged), hold(older)}, 200, older, "max-age=15,"},
		"only forged":     {"GET", "", []http.Handler{hold(forged)}, 503, "", "no-store"},
		"expired":         {"GET", "", []http.Handler{hold(sign(key, 1, -time.Hour)), absent, notServing}, 404, "", "max-age=15,"},
		"failure":         {"GET", "", []http.Handler{absent, failing}, 503, "", "no-store"},
		"not served":      {"GET", "", []http.Handler{notServing}, 501, "", "no-store"},
		"published":       {"PUT", newer, []http.Handler{failing, newRouter(200, "text/plain", "")}, 200, "", "no-store"},
		"not published":   {"PUT", newer, []http.Handler{failing, notServing, newRouter(404, "text/plain", "")}, 503, "", "no-store"},
		"forged, by PUT":  {"PUT", forged, []http.Handler{absent}, 400, "", "no-store"},
		"oversized, PUT":  {"PUT", newer + strings.Repeat("x", 1<<20), []http.Handler{absent}, 400, "", "no-store"},
		"no record, PUT ": {"PUT", "", []http.Handler{absent}, 400, "", "no-store"},
	} {
		response := serve(newGateway(t, &mockPeer{}, time.Minute, test.routers...), newLocalRequest(test.method, "/routing/v1/ipns/"+ipns.NameFromPeer(id).String(), test.body))
		if response.Code != test.status || test.record != "" && response.Body.String() != test.record || !strings.Contains(response.Header().Get("Cache-Control"), test.maxAge) ||
			(response.Header().Get(partialHeader) == "true") != (test.record == older) {
			t.Errorf("%s: got %d %v %q, expected %d and %s", name, response.Code, response.Header(), response.Body, test.status, test.maxAge)
		}
	}
}
