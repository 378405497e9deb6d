package httpapi

import (
	"context"
	"net"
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

// mockConn has only addresses, and records Close.
type mockConn struct {
	net.Conn
	remoteIP string
	isClosed bool
}

func (c *mockConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.remoteIP), Port: 1} }
func (*mockConn) LocalAddr() net.Addr    { return &net.TCPAddr{IP: net.ParseIP("192.0.2.7"), Port: 4180} }

func (c *mockConn) Close() error {
	c.isClosed = true
	return nil
}

func TestConnectionLimitAppliesOnlyToOtherHosts(t *testing.T) {
	onState := newConnectionLimiter(1)
	connect := func(remoteIP string) *mockConn {
		conn := &mockConn{remoteIP: remoteIP}
		for _, state := range []http.ConnState{http.StateNew, http.StateActive, http.StateIdle} {
			onState(conn, state)
		}
		return conn
	}
	first, second, local := connect("192.0.2.1"), connect("192.0.2.1"), connect("127.0.0.1")
	if first.isClosed || !second.isClosed || local.isClosed {
		t.Errorf("got %+v, %+v and %+v, expected only the second to be closed", first, second, local)
	}
	onState(second, http.StateClosed)
	onState(first, http.StateClosed)
	if connect("192.0.2.1").isClosed {
		t.Error("a connection was refused although none is open")
	}
}
