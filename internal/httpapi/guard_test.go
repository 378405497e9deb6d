package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
)

func TestWriteEndpointsRefuseCallersWithoutAToken(t *testing.T) {
	for name, change := range map[string]func(*http.Request){
		"HTTP/1.1 proxy":        func(*http.Request) {},
		"proxy with a password": func(r *http.Request) { r.SetBasicAuth("user", testToken) },
		"other host":            func(r *http.Request) { r.RemoteAddr = "192.0.2.1:50000" },
		"cross-origin":          func(r *http.Request) { r.Header.Set("Origin", "https://example.com") },
		"same-origin page":      func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "same-origin") },
		"rebound name":          func(r *http.Request) { r.Host = "localhost.example.com:4180" },
		"image in a page":       func(r *http.Request) { r.Host, r.Header["User-Agent"] = "0.0.0.0:4180", []string{"Mozilla/5.0"} },
		"HTTP/1.0 proxy":        func(r *http.Request) { r.ProtoMinor = 0 },
		"reverse proxy":         func(r *http.Request) { r.Header.Set("X-Forwarded-For", "192.0.2.1") },
	} {
		mock := newFinder(lookup.NotFound)
		handler := mock.newHandler()
		for _, path := range []string{providePath, provideListPath, withdrawPath, stopPath, prepareDowngradePath, commandPath} {
			request := newLocalRequest(http.MethodPost, path, "")
			request.Header.Del("Authorization")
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
			request.Header.Del("Authorization")
			change(request)
			if response := serve(handler, request); response.Code != http.StatusOK {
				t.Errorf("%s: GET %s = %d, expected 200", name, path, response.Code)
			}
		}
	}
}

func TestTokenAdmitsAnyCallerToAdminRoutes(t *testing.T) {
	const local, remote = "127.0.0.1:1", "192.0.2.1:1"
	localToken := (&Config{Token: "secret"}).getLocalToken()
	for _, test := range []struct {
		token                        string
		isTokenRequired              bool
		remoteAddress, authorization string
		expected                     int
	}{
		{"secret", false, remote, "Bearer secret", 200},
		{"secret", false, remote, "bearer secret", 200},
		{"secret", false, remote, "", 403},
		{"secret", false, remote, "Bearer secre", 401},
		{"secret", false, remote, "Basic secret", 403},
		{"", false, remote, "Bearer ", 401},
		{"secret", false, local, "", 403},
		{"secret", false, local, "Bearer " + localToken, 200},
		{"secret", true, local, "Bearer " + localToken, 401},
		{"changed", false, local, "Bearer " + localToken, 401},
		{"secret", true, local, "", 403},
		{"secret", true, local, "Bearer secret", 200},
	} {
		mock := &mockPeer{}
		settings := mock.newConfig(config.RoleServer)
		settings.Token, settings.IsTokenRequired = test.token, test.isTokenRequired
		settings.Admin = map[string]http.Handler{"/admin": http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
		for _, request := range []*http.Request{newLocalRequest(http.MethodPost, stopPath, ""), newLocalRequest(http.MethodGet, "/admin", "")} {
			request.RemoteAddr = test.remoteAddress
			request.Header.Set("Authorization", test.authorization)
			if response := serve(NewPeerServer(mock, settings).Handler, request); response.Code != test.expected {
				t.Errorf("%+v: %s = %d", test, request.URL.Path, response.Code)
			}
		}
	}
}

func TestClientSendsItsToken(t *testing.T) {
	mock := &mockPeer{}
	settings := mock.newConfig(config.RoleServer)
	settings.Token, settings.IsTokenRequired = "secret", true
	client := startServer(t, NewPeerServer(mock, settings).Handler)
	client.Token = ""
	if err := client.Stop(t.Context(), false); err == nil || mock.stopCount.Load() != 0 {
		t.Error("Stop without the token succeeded")
	}
	client.Token = "secret"
	if err := client.Stop(t.Context(), false); err != nil {
		t.Error(err)
	}
}

func TestOnlyGetRoutesAreOpenToEveryCaller(t *testing.T) {
	mock := &mockPeer{}
	for _, route := range (&api{process: mock, peer: mock}).getRoutes() {
		if route.access != accessAdmin && !strings.HasPrefix(route.pattern, "GET ") {
			t.Errorf("%q has access class %d, expected accessAdmin", route.pattern, route.access)
		}
	}
}
