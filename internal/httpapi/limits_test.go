package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/store/storetest"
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

func TestListsBeyondTheLimitAreRefusedAndBlockNothingElse(t *testing.T) {
	peer := &listPeer{}
	handler := NewPeerServer(peer, peer.newConfig(config.RoleClient)).Handler
	server := startServer(t, handler)
	openList := func(method, path string) (*http.Response, io.Closer, error) {
		body, input := io.Pipe()
		t.Cleanup(func() { _ = input.Close() })
		go fmt.Fprintln(input, testCID)
		response, err := server.openStream(t.Context(), method, path, body)
		if err == nil {
			t.Cleanup(func() { _ = response.Body.Close() })
		}
		return response, input, err
	}
	var response *http.Response
	var input io.Closer
	var err error
	for range maxListCount {
		response, input, err = openList(http.MethodPost, findListPath) //nolint:bodyclose // the cleanup closes it
		storetest.RequireNoError(t, err)
	}
	for _, route := range [][2]string{{http.MethodPost, findListPath}, {http.MethodPost, provideListPath}, {http.MethodPut, providedPath}, {http.MethodPut, groupPath + "?name=a"}} {
		if code := serve(handler, newLocalRequest(route[0], route[1], testCID)).Code; code != http.StatusTooManyRequests {
			t.Errorf("%s = %d, expected 429", route, code)
		}
	}
	_, _, err = openList(http.MethodPost, findListPath) //nolint:bodyclose // the cleanup closes it
	if failure, isFailure := errors.AsType[*Error](err); !isFailure || failure.StatusCode != http.StatusTooManyRequests {
		t.Errorf("an open pipe got the error %v, expected 429", err)
	}
	if code := serve(handler, newLocalRequest(http.MethodGet, providedPath, "")).Code; code != http.StatusOK {
		t.Errorf("GET %s = %d, expected 200", providedPath, code)
	}
	storetest.RequireNoError(t, input.Close())
	_, err = io.Copy(io.Discard, response.Body)
	storetest.RequireNoError(t, err)
	_, _, err = openList(http.MethodPost, findListPath) //nolint:bodyclose // the cleanup closes it
	storetest.RequireNoError(t, err)
}
