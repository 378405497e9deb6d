package httpapi

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestLocalClientGetsATokenUnlessOneIsRequired(t *testing.T) {
	for _, test := range []struct {
		listenAddress, host string
		isTokenRequired     bool
	}{
		{"127.0.0.1:0", "127.0.0.1", false},
		{"127.0.0.1:0", "LOCALHOST", false},
		{"0.0.0.0:0", "127.0.0.1", false},
		{"0.0.0.0:0", "", false},
		{"127.0.0.1:0", "127.0.0.1", true},
	} {
		mock := &mockPeer{}
		settings := mock.newConfig(config.RoleServer)
		settings.IsTokenRequired = test.isTokenRequired
		listener, err := net.Listen("tcp", test.listenAddress)
		storetest.RequireNoError(t, err)
		server := &httptest.Server{Listener: listener, Config: NewPeerServer(mock, settings).Server}
		server.Start()
		stop, err := ServeLocalToken(listener.Addr(), settings)
		storetest.RequireNoError(t, err)
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		client, err := NewClient(test.host + ":" + port)
		storetest.RequireNoError(t, err)
		err = client.Stop(t.Context(), false)
		if failure, isFailure := errors.AsType[*Error](err); test.isTokenRequired && (!isFailure || failure.StatusCode != http.StatusForbidden) || !test.isTokenRequired && err != nil {
			t.Errorf("%+v: Stop returned %v", test, err)
		}
		stop()
		server.Close()
	}
}

func TestOtherHostsGetNoLocalToken(t *testing.T) {
	for _, text := range []string{"http://192.0.2.1:4180", "http://localhost.example.com:4180", "https://127.0.0.1:4180"} {
		target, err := url.Parse(text)
		storetest.RequireNoError(t, err)
		if names := listTokenSockets(target); len(names) > 0 {
			t.Errorf("a client of %s would read a token from %q", text, names)
		}
	}
}

// Systems other than Linux have no abstract socket names.
func TestTokenSocketReplacesTheFileOfACrashedProcess(t *testing.T) {
	t.Chdir(t.TempDir()) // a socket's path is limited to about 100 bytes
	name := filepath.Join(".", "socket")
	storetest.RequireNoError(t, os.WriteFile(name, nil, 0o600))
	listener, err := listenOnTokenSocket(name)
	storetest.RequireNoError(t, err)
	defer listener.Close()
	if info, err := os.Stat(name); err != nil || info.Mode() != os.ModeSocket|0o666 {
		t.Errorf("Stat = %+v, %v, expected a socket for every user", info, err)
	}
}
