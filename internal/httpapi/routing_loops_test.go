package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
)

const ipnsPath = routingPath + "ipns/" + upstreamID

// newTopology returns the first of count gateways without records, and counts the requests between them.
// The last one also has lastRouters.
func newTopology(t *testing.T, count int, isLinked func(from, to int) bool, lastRouters ...http.Handler) (first http.Handler, requestCount *atomic.Int64) {
	t.Helper()
	gateways, requestCount := make([]http.Handler, count), new(atomic.Int64)
	for from := range gateways {
		var routers []http.Handler
		for to := range gateways {
			if from != to && isLinked(from, to) {
				routers = append(routers, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					requestCount.Add(1)
					gateways[to].ServeHTTP(w, r)
				}))
			}
		}
		if from == count-1 {
			routers = append(routers, lastRouters...)
		}
		gateways[from] = newGateway(t, newFinder(lookup.NotFound), time.Minute, routers...)
	}
	return gateways[0], requestCount
}

func TestLookupUsesEachLinkOfAMeshOnce(t *testing.T) {
	t.Parallel()
	const gatewayCount = 7
	first, requestCount := newTopology(t, gatewayCount, func(int, int) bool { return true })
	for range 2 {
		requestCount.Store(0)
		if response := requestList(first, providersPath, jsonType); response.Code != http.StatusOK || requestCount.Load() != gatewayCount*(gatewayCount-1) {
			t.Errorf("got %d %s after %d requests, expected an empty list after one for each link", response.Code, response.Body, requestCount.Load())
		}
	}
}

func TestLongChainOfGatewaysNeverReportsAbsence(t *testing.T) {
	t.Parallel()
	for count, expectedStatus := range map[int]int{12: http.StatusOK, 70: http.StatusServiceUnavailable} {
		first, _ := newTopology(t, count, func(from, to int) bool { return to == from+1 }, newRouter(200, ndjsonType, upstreamRecord))
		if response := requestList(first, providersPath, jsonType); response.Code != expectedStatus || expectedStatus == http.StatusOK && !strings.Contains(response.Body.String(), upstreamID) {
			t.Errorf("%d gateways: got %d %s, expected %d", count, response.Code, response.Body, expectedStatus)
		}
	}
}

func TestRequestThatAProxyRetriesIsServedAgain(t *testing.T) {
	t.Parallel()
	second := newGateway(t, newFinder(lookup.NotFound), time.Minute, newRouter(200, ndjsonType, upstreamRecord))
	first := newGateway(t, newFinder(lookup.NotFound), time.Minute, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		serve(second, r)
		second.ServeHTTP(w, r)
	}))
	if body := requestList(first, providersPath, jsonType).Body.String(); !strings.Contains(body, upstreamID) {
		t.Errorf("got %s, expected the record", body)
	}
}

func TestIPNSAnswerThatLacksTheRestOfARingIsNotCached(t *testing.T) {
	t.Parallel()
	var first http.Handler
	toFirst := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { first.ServeHTTP(w, r) })
	second := newGateway(t, &mockPeer{}, time.Minute, newGateway(t, &mockPeer{}, time.Minute, toFirst), newRouter(404, "text/plain", ""))
	var cacheControl atomic.Value
	first = newGateway(t, &mockPeer{}, time.Minute, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response := serve(second, r)
		cacheControl.Store(response.Header().Get("Cache-Control"))
		w.WriteHeader(response.Code)
	}))
	if response := requestList(first, ipnsPath, ""); response.Code != http.StatusNotFound || !strings.Contains(fmt.Sprint(cacheControl.Load()), "max-age=0,") {
		t.Errorf("got %d, and %q from the second gateway, expected 404 and max-age=0", response.Code, cacheControl.Load())
	}
}

func TestRingWithoutAnIPNSRouterDoesNotServeIPNS(t *testing.T) {
	t.Parallel()
	first, _ := newTopology(t, 3, func(from, to int) bool { return to == (from+1)%3 })
	if response := requestList(first, ipnsPath, ""); response.Code != http.StatusNotImplemented {
		t.Errorf("got %d %s, expected 501", response.Code, response.Body)
	}
}

func TestLoopThroughARouterThatDropsHeadersEndsEarly(t *testing.T) {
	t.Parallel()
	var gateway http.Handler
	var requestCount atomic.Int64
	gateway = newGateway(t, newFinder(lookup.NotFound), time.Minute, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requestCount.Add(1)
		serve(gateway, httptest.NewRequest(r.Method, r.URL.Path, nil))
		w.WriteHeader(http.StatusNotFound) // Kubo discards its routers' errors
	}))
	// It is 3, unless the probe's return takes longer than its timeout.
	if response := requestList(gateway, providersPath, jsonType); response.Code != http.StatusOK || requestCount.Load() > 512 {
		t.Errorf("got %d %s after %d requests, expected an empty list after a few", response.Code, response.Body, requestCount.Load())
	}
	requestCount.Store(0)
	if response := requestList(gateway, providersPath, jsonType); response.Code != http.StatusOK || requestCount.Load() > 3 {
		t.Errorf("the second lookup got %d %s after %d requests, expected an empty list after at most 3", response.Code, response.Body, requestCount.Load())
	}
}

func TestConcurrentLookupsOfOneKeyAllReachARouterWithoutALoop(t *testing.T) {
	t.Parallel()
	const callerCount = 20
	var arrivalCount atomic.Int64
	hasAll := make(chan struct{})
	gateway := newGateway(t, newFinder(lookup.NotFound), time.Minute, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == providersPath && arrivalCount.Add(1) == callerCount {
			close(hasAll)
		}
		select {
		case <-hasAll:
			w.Header().Set("Content-Type", ndjsonType)
			_, _ = io.WriteString(w, upstreamRecord)
		case <-r.Context().Done():
		}
	}))
	var callers sync.WaitGroup
	statuses := make([]int, callerCount)
	for index := range statuses {
		callers.Go(func() { statuses[index] = requestList(gateway, providersPath, jsonType).Code })
	}
	if callers.Wait(); slices.Max(statuses) != http.StatusOK {
		t.Errorf("the statuses are %v, expected 200", statuses)
	}
}
