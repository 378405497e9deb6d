package httpapi

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/wayfern/wayfern/internal/lookup"
)

func TestWriteEndpointsRefuseAllButLocalPrograms(t *testing.T) {
	for name, change := range map[string]func(*http.Request){
		"other host":       func(r *http.Request) { r.RemoteAddr = "192.0.2.1:50000" },
		"cross-origin":     func(r *http.Request) { r.Header.Set("Origin", "https://example.com") },
		"same-origin page": func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "same-origin") },
		"rebound name":     func(r *http.Request) { r.Host = "localhost.example.com:4180" },
		"reverse proxy":    func(r *http.Request) { r.Header.Set("X-Forwarded-For", "192.0.2.1") },
	} {
		mock := newFinder(lookup.NotFound)
		handler := mock.newHandler()
		for _, path := range []string{providePath, withdrawPath, stopPath, prepareDowngradePath, commandPath} {
			request := newLocalRequest(http.MethodPost, path, "")
			change(request)
			if response := serve(handler, request); response.Code != http.StatusForbidden {
				t.Errorf("%s: POST %s = %d, expected 403", name, path, response.Code)
			}
			if response := serve(handler, newLocalRequest(http.MethodGet, path, "")); response.Code != http.StatusMethodNotAllowed {
				t.Errorf("GET %s = %d, expected 405", path, response.Code)
			}
		}
		if mock.writeCount.Load()+mock.stopCount.Load() != 0 {
			t.Errorf("%s: a refused request reached the peer", name)
		}
		for _, path := range []string{providersPath, "/metrics", statusPath} {
			request := newLocalRequest(http.MethodGet, path, "")
			change(request)
			if response := serve(handler, request); response.Code != http.StatusOK {
				t.Errorf("%s: GET %s = %d, expected 200", name, path, response.Code)
			}
		}
	}
}

func TestWriteEndpointsAdmitLocalPrograms(t *testing.T) {
	handler := (&mockPeer{}).newHandler()
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP("192.0.2.7"), Port: 4180})
	for host, remoteAddress := range map[string]string{"LOCALHOST:4180": "127.0.0.1:1", "[::1]:4180": "[::1]:1", "192.0.2.7": "192.0.2.7:1"} {
		request := newLocalRequest(http.MethodPost, stopPath, "").WithContext(ctx)
		request.Host, request.RemoteAddr = host, remoteAddress
		if response := serve(handler, request); response.Code != http.StatusOK {
			t.Errorf("Host %s from %s = %d, expected 200", host, remoteAddress, response.Code)
		}
	}
}
