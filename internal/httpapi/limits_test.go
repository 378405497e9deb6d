package httpapi

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"github.com/wayfern/wayfern/internal/lookup"
)

func TestLookupsBeyondTheLimitAreRefusedAndBlockNothingElse(t *testing.T) {
	var started, finished sync.WaitGroup
	release := make(chan struct{})
	handler := (&mockPeer{find: func(context.Context, lookup.Options) lookup.Result {
		started.Done()
		<-release
		return lookup.Result{Outcome: lookup.NotFound}
	}}).newHandler()
	for range maxRequestCounts[accessLookup] {
		started.Add(1)
		finished.Go(func() { serve(handler, newLocalRequest(http.MethodGet, providersPath, "")) })
	}
	started.Wait()
	for _, path := range []string{providersPath, findPath + testCID} {
		response := serve(handler, newLocalRequest(http.MethodGet, path, ""))
		if header := response.Header(); response.Code != http.StatusTooManyRequests || header.Get("Retry-After") == "" || header.Get("Cache-Control") != "no-store" {
			t.Errorf("GET %s = %d %v, expected an uncacheable 429", path, response.Code, header)
		}
	}
	for _, request := range []*http.Request{newLocalRequest(http.MethodGet, statusPath, ""), newLocalRequest(http.MethodPost, stopPath, "")} {
		if response := serve(handler, request); response.Code != http.StatusOK {
			t.Errorf("%s = %d, expected 200", request.URL.Path, response.Code)
		}
	}
	close(release)
	finished.Wait()
	started.Add(1)
	if response := serve(handler, newLocalRequest(http.MethodGet, providersPath, "")); response.Code != http.StatusOK {
		t.Errorf("a lookup after the load = %d, expected 200", response.Code)
	}
}
