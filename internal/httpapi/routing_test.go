package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
)

func TestRoutingMapsEveryOutcome(t *testing.T) { synctest.Test(t, checkEveryOutcome) }

// checkEveryOutcome needs a clock on which no lookup takes streamStartDelay.
func checkEveryOutcome(t *testing.T) {
	provider := newProvider(time.Hour, "/ip4/127.0.0.1/tcp/4001")
	record := fmt.Sprintf(`{"Schema":"peer","ID":"%s","Addrs":["/ip4/127.0.0.1/tcp/4001"]}`, provider.ID)
	const streamAccept = "application/x-ndjson, application/json"
	refusal := `{"error":"version refused, so upgrade this peer: "}` + "\n"
	for _, test := range []struct {
		peer                     *mockPeer
		accept                   string
		status                   int
		contentType, cache, body string
	}{
		{newFinder(lookup.Found, provider), "", 200, jsonType, "max-age=300,", `{"Providers":[` + record + "]}\n"},
		{newFinder(lookup.Found, provider), ndjsonType + ";q=0, */*", 200, jsonType, "max-age=300,", `{"Providers":[` + record + "]}\n"},
		{newFinder(lookup.Found, provider, provider), streamAccept, 200, ndjsonType, "max-age=15,", record + "\n" + record + "\n"},
		{newFinder(lookup.NotFound), "*/*", 200, jsonType, "max-age=15,", `{"Providers":[]}` + "\n"},
		{newFinder(lookup.NotFound), streamAccept, 200, ndjsonType, "max-age=15,", ""},
		{newFinder(lookup.Unavailable), "", 503, jsonType, "no-store", `{"error":"unavailable: "}` + "\n"},
		{newFinder(lookup.Unavailable), streamAccept, 503, jsonType, "no-store", `{"error":"unavailable: "}` + "\n"},
		{newFinder(lookup.VersionRefused), "", 426, jsonType, "no-store", refusal},
		{newFinder(lookup.VersionRefused), streamAccept, 426, jsonType, "no-store", refusal},
	} {
		request := newLocalRequest(http.MethodGet, providersPath, "")
		request.Header.Set("Accept", test.accept)
		response := serve(test.peer.newHandler(), request)
		header := response.Header()
		if response.Code != test.status || response.Body.String() != test.body || header.Get("Content-Type") != test.contentType ||
			!strings.Contains(header.Get("Cache-Control"), test.cache) || header.Get("Vary") != "Accept" || header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("got %d %v %q, expected %+v", response.Code, header, response.Body, test)
		}
	}
}

func TestStreamRepeatsAProviderWithNewerAddresses(t *testing.T) {
	old, unchanged := newProvider(time.Hour, "/ip4/127.0.0.1/tcp/1"), newProvider(time.Hour, "/ip4/127.0.0.1/tcp/2")
	current := newProvider(time.Hour, "/ip4/127.0.0.1/udp/3")
	current.ID = old.ID
	handler := (&mockPeer{find: func(_ context.Context, options lookup.Options) lookup.Result {
		options.OnProvider(old)
		options.OnProvider(unchanged)
		return lookup.Result{Outcome: lookup.Found, Providers: []lookup.Provider{current, unchanged}}
	}}).newHandler()
	for query, expected := range map[string][]string{"": {"tcp/1", "tcp/2", "udp/3"}, "?filter-addrs=udp": {"udp/3"}} {
		request := newLocalRequest(http.MethodGet, providersPath+query, "")
		request.Header.Set("Accept", ndjsonType)
		if lines := strings.Fields(serve(handler, request).Body.String()); !slices.EqualFunc(lines, expected, strings.Contains) {
			t.Errorf("query %q gave %q, expected lines with %q", query, lines, expected)
		}
	}
}

func TestPartialListIsMarkedAndNotCached(t *testing.T) {
	for _, isPartial := range []bool{false, true} {
		found := newFinder(lookup.Found, newProvider(time.Hour))
		hasStreamStarted := make(chan struct{}, 1)
		baseURL := startServer(t, (&mockPeer{find: func(ctx context.Context, options lookup.Options) lookup.Result {
			result := found.find(ctx, options)
			if result.IsPartial = isPartial; options.Limit == searchLimit {
				<-hasStreamStarted
			}
			return result
		}}).newHandler()).baseURL
		get := func(path, accept string) (header, trailer http.Header, body []byte) {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, baseURL+path, nil)
			request.Header.Set("Accept", accept)
			response, err := httpClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if accept == ndjsonType {
				hasStreamStarted <- struct{}{}
			}
			body, _ = io.ReadAll(response.Body)
			return response.Header, response.Trailer, body
		}
		header, _, _ := get(providersPath, jsonType)
		_, trailer, _ := get(providersPath, ndjsonType)
		_, _, body := get(findPath+testCID, jsonType)
		for name, isMarked := range map[string]bool{
			"header": header.Get(partialHeader) == "true", "cache lifetime": strings.Contains(header.Get("Cache-Control"), "max-age=0,"),
			"trailer": trailer.Get(partialHeader) == "true", "field": strings.Contains(string(body), `"partial":true`),
		} {
			if isMarked != isPartial {
				t.Errorf("the %s says partial=%t, expected %t", name, isMarked, isPartial)
			}
		}
	}
}

func TestPartialNDJSONThatIsSentWholeIsMarkedAndNotCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := &mockPeer{find: func(context.Context, lookup.Options) lookup.Result {
			return lookup.Result{Outcome: lookup.Found, Providers: []lookup.Provider{newProvider(time.Hour)}, IsPartial: true}
		}}
		response := requestList(peer.newHandler(), providersPath, ndjsonType)
		if header := response.Header(); response.Flushed || header.Get(partialHeader) != "true" || !strings.Contains(header.Get("Cache-Control"), "max-age=0,") {
			t.Errorf("got the headers %v, expected a whole response with %s and max-age=0", header, partialHeader)
		}
	})
}

func TestRoutingIsNotCachedBeyondTheFirstExpiry(t *testing.T) {
	for lifetime, limit := range map[time.Duration]int{time.Minute: 59, -time.Minute: 0} {
		handler := newFinder(lookup.Found, newProvider(time.Hour), newProvider(lifetime), newProvider(time.Hour)).newHandler()
		cacheControl := serve(handler, newLocalRequest(http.MethodGet, providersPath, "")).Header().Get("Cache-Control")
		var maxAge int
		if _, err := fmt.Sscanf(cacheControl, "public, max-age=%d, must-revalidate", &maxAge); err != nil || maxAge < 0 || maxAge > limit {
			t.Errorf("Cache-Control = %q, expected a max-age from 0 to %d", cacheControl, limit)
		}
	}
}

func TestRoutingFlushesTheFirstProviderAndStopsOnDisconnect(t *testing.T) {
	canceled := make(chan struct{})
	mock := &mockPeer{find: func(ctx context.Context, options lookup.Options) lookup.Result {
		options.OnProvider(newProvider(time.Hour))
		<-ctx.Done()
		close(canceled)
		return lookup.Result{}
	}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, startServer(t, mock.newHandler()).baseURL+providersPath, nil)
	request.Header.Set("Accept", ndjsonType)
	response, err := httpClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if line, err := bufio.NewReader(response.Body).ReadString('\n'); err != nil || !strings.Contains(line, `"Addrs":[]`) {
		t.Errorf("first line = %q, %v, expected a provider while the lookup runs", line, err)
	}
	cancel()
	<-canceled
}

func TestRoutingAnswersOtherRequestsAsSpecified(t *testing.T) {
	handler := newFinder(lookup.NotFound).newHandler()
	for request, expected := range map[string]int{
		"GET /routing/v1/providers/nonsense":                                   422,
		"GET /routing/v1/providers/bafkqaaa":                                   422, // an empty digest
		"GET /routing/v1/providers/":                                           400,
		"GET /routing/v1/unknown":                                              400,
		"GET " + providersPath + "?timeout=":                                   200,
		"GET " + providersPath + "?timeout=5":                                  400,
		"GET /routing/v1/peers/" + testCID:                                     422, // not the libp2p-key codec
		"GET /routing/v1/peers/1nonsense":                                      422,
		"GET /routing/v1/peers/QmbWqxBEKC3P8tqsKc98xmWNzrzDtRLMiMPL8wBuTGsMnR": 200,
		"POST /routing/v1/peers/" + testCID:                                    501,
		"GET /routing/v1/ipns/" + testCID:                                      501,
		"PUT /routing/v1/ipns/" + testCID:                                      501,
		"GET /routing/v1/dht/closest/peers/" + testCID:                         501,
		"PUT /routing/v1/providers":                                            400, // an empty body
		"POST /routing/v1/providers":                                           501,
		"DELETE " + providersPath:                                              501,
		"OPTIONS " + providersPath:                                             204,
	} {
		method, path, _ := strings.Cut(request, " ")
		if response := serve(handler, newLocalRequest(method, path, "")); response.Code != expected || response.Header().Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s = %d %v, expected %d for every origin", request, response.Code, response.Header(), expected)
		}
	}
}

// fetchRecords requests path as JSON and as NDJSON, and returns both lists.
func fetchRecords(t *testing.T, handler http.Handler, path string) (listed, streamed []peerRecord) {
	t.Helper()
	request := newLocalRequest(http.MethodGet, path, "")
	response := serve(handler, request)
	var body struct{ Providers, Peers []peerRecord }
	if err := json.Unmarshal(response.Body.Bytes(), &body); err != nil || response.Code != http.StatusOK {
		t.Fatalf("GET %s = %d %s", path, response.Code, response.Body)
	}
	request.Header.Set("Accept", ndjsonType)
	for line := range strings.Lines(serve(handler, request).Body.String()) {
		var record peerRecord
		if err := json.Unmarshal([]byte(line), &record); err != nil {
			t.Fatal(err)
		}
		streamed = append(streamed, record)
	}
	if strings.Contains(path, "/peers/") {
		return body.Peers, streamed
	}
	return body.Providers, streamed
}

func TestRoutingFiltersRecords(t *testing.T) {
	const tcp, quic, ip6 = "/ip4/127.0.0.1/tcp/1", "/ip4/127.0.0.1/udp/1/quic-v1", "/ip6/::1/tcp/1"
	handler := newFinder(lookup.Found, newProvider(time.Hour, tcp, quic, ip6), newProvider(time.Hour)).newHandler()
	all := [][]string{{tcp, quic, ip6}, {}}
	for query, expected := range map[string][][]string{
		"":                                           all,
		"filter-addrs=&filter-protocols=":            all,
		"filter-addrs=TCP":                           {{tcp, ip6}},
		"filter-addrs=quic-v1%2Cip6":                 {{quic, ip6}},
		"filter-addrs=!ip6,!quic-v1":                 {{tcp}},
		"filter-addrs=tcp,!ip6,unknown":              {{tcp}, {}},
		"filter-addrs=unknown":                       {{}},
		"filter-addrs=quic,no-such-name":             nil,
		"filter-protocols=transport-bitswap":         nil,
		"filter-protocols=transport-bitswap,Unknown": all,
		"filter-protocols=unknown&filter-addrs=udp":  {{quic}},
	} {
		listed, streamed := fetchRecords(t, handler, providersPath+"?"+query)
		for _, records := range [][]peerRecord{listed, streamed} {
			if !slices.EqualFunc(records, expected, func(record peerRecord, addresses []string) bool { return slices.Equal(record.Addrs, addresses) }) {
				t.Errorf("%q returned %v, expected the addresses %v", query, records, expected)
			}
		}
	}
}

func TestRoutingOmitsNonPortableAddressesUnlessRequested(t *testing.T) {
	const tcp, unix, plaintext = "/ip4/127.0.0.1/tcp/1", "/unix/run/ipfs.sock", "/ip4/127.0.0.1/tcp/2/plaintextv2"
	handler := newFinder(lookup.Found, newProvider(time.Hour, unix, tcp, plaintext), newProvider(time.Hour, unix)).newHandler()
	for query, expected := range map[string][][]string{
		"":                         {{tcp}, {}},
		"filter-addrs=tcp":         {{tcp}},
		"filter-addrs=!tcp":        {},
		"filter-addrs=unix,tcp":    {{unix, tcp}, {unix}},
		"filter-addrs=plaintextv2": {{plaintext}},
	} {
		listed, streamed := fetchRecords(t, handler, providersPath+"?"+query)
		for _, records := range [][]peerRecord{listed, streamed} {
			if !slices.EqualFunc(records, expected, func(record peerRecord, addresses []string) bool { return slices.Equal(record.Addrs, addresses) }) {
				t.Errorf("%q returned %v, expected the addresses %v", query, records, expected)
			}
		}
	}
}

func TestRoutingFiltersBeforeItLimits(t *testing.T) {
	providers := slices.Repeat([]lookup.Provider{newProvider(time.Hour, "/ip4/127.0.0.1/tcp/1")}, 150)
	handler := newFinder(lookup.Found, append(providers, newProvider(time.Hour, "/ip6/::1/tcp/1"))...).newHandler()
	for query, expected := range map[string][2]int{"": {100, 151}, "filter-addrs=ip4": {100, 150}, "filter-addrs=ip6": {1, 1}} {
		if listed, streamed := fetchRecords(t, handler, providersPath+"?"+query); len(listed) != expected[0] || len(streamed) != expected[1] {
			t.Errorf("%q returned %d records as JSON and %d as NDJSON, expected %v", query, len(listed), len(streamed), expected)
		}
	}
}

func TestPeersReturnsOnlyThePeersOwnRecord(t *testing.T) {
	own, other := newProvider(time.Hour, "/ip4/127.0.0.1/tcp/1"), newProvider(time.Hour, "/ip4/127.0.0.1/tcp/2")
	other.ID = identity.NewKey([32]byte{2}).ID()
	id := cid.NewCidV1(cid.Libp2pKey, own.ID.Multihash())
	base36, _ := id.StringOfBase('k')
	for _, text := range []string{own.ID.String(), id.String(), base36} {
		listed, streamed := fetchRecords(t, newFinder(lookup.Found, other, own).newHandler(), "/routing/v1/peers/"+text)
		if expected := fmt.Sprintf("[{peer %s [/ip4/127.0.0.1/tcp/1]}]", own.ID); fmt.Sprint(listed) != expected || fmt.Sprint(streamed) != expected {
			t.Errorf("%s returned %v and %v, expected %s", text, listed, streamed, expected)
		}
	}
	for _, test := range []struct {
		peer       *mockPeer
		statusCode int
		body       string
	}{
		{newFinder(lookup.Found, other), 200, `{"Peers":[]}`},
		{newFinder(lookup.NotFound), 200, `{"Peers":[]}`},
		{newFinder(lookup.Found, slices.Repeat([]lookup.Provider{other}, searchLimit)...), 503, "other peers"},
		{newFinder(lookup.Unavailable), 503, "unavailable"},
		{newFinder(lookup.VersionRefused), 426, "upgrade"},
	} {
		response := serve(test.peer.newHandler(), newLocalRequest(http.MethodGet, "/routing/v1/peers/"+own.ID.String(), ""))
		if response.Code != test.statusCode || !strings.Contains(response.Body.String(), test.body) {
			t.Errorf("got %d %s, expected %d with %s", response.Code, response.Body, test.statusCode, test.body)
		}
	}
}

func TestAddressFilterKeepsADNSAddrProviderUnlessItIsExcluded(t *testing.T) {
	handler := newFinder(lookup.Found, newProvider(time.Hour, "/dnsaddr/example.com")).newHandler()
	for filter, isExpected := range map[string]bool{"tcp": true, "tcp,!ip6": true, "!dnsaddr": false, "tcp,!dnsaddr": false} {
		if response := serve(handler, newLocalRequest(http.MethodGet, providersPath+"?filter-addrs="+filter, "")); strings.Contains(response.Body.String(), "/dnsaddr/") != isExpected {
			t.Errorf("with filter-addrs=%s, the body is %s", filter, response.Body)
		}
	}
}

func TestResponsesFitTheLimitOfBoxo(t *testing.T) {
	// JSON has 6 bytes for each "<".
	providers := slices.Repeat([]lookup.Provider{newProvider(time.Hour, slices.Repeat([]string{"/dns/" + strings.Repeat("<", 200)}, 16)...)}, searchLimit-1)
	for _, accept := range []string{jsonType, ndjsonType} {
		request := newLocalRequest(http.MethodGet, providersPath, "")
		request.Header.Set("Accept", accept)
		response := serve(newFinder(lookup.Found, providers...).newHandler(), request)
		if size := response.Body.Len(); size >= 1<<20 || size < 1<<19 || response.Header().Get(partialHeader) != "true" {
			t.Errorf("the %s response has %d bytes and the headers %v, expected a partial list of almost 1 MiB", accept, size, response.Header())
		}
	}
}
