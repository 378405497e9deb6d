package e2e

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
)

// nginxConfiguration has only the defaults of nginx 1.31 in its location, and a cache.
const nginxConfiguration = `user root root; daemon off; master_process off; pid nginx.pid; error_log stderr notice; events {}
http {
	access_log off;
	client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
	proxy_cache_path cache keys_zone=cache:1m;
	proxy_cache cache;
	add_header Cache-Status $upstream_cache_status;
	server { listen unix:%s; location / { proxy_http_version 1.1; proxy_pass %s; } }
}`

// startNginx returns a client whose requests all go to an nginx in front of targetURL.
func startNginx(t *testing.T, targetURL string) *http.Client {
	t.Helper()
	directory, err := os.MkdirTemp("", "nginx") //nolint:usetesting // t.TempDir is too long for a socket's path
	requireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	socket, path := filepath.Join(directory, "socket"), filepath.Join(directory, "nginx.conf")
	requireNoError(t, os.WriteFile(path, fmt.Appendf(nil, nginxConfiguration, socket, targetURL), 0o600))
	startDaemon(t, regexp.MustCompile("getrlimit"), "nginx", "-p", directory, "-c", path, "-e", "stderr") // logged after it listens
	return &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}}}
}

func TestProxyOnThePeersHostGrantsNoAdminAccess(t *testing.T) {
	t.Parallel()
	requireTools(t, "nginx")
	client, id := startNetwork(t, "--servers 4 --clients 1 --coordinators 1 --upgraded 1 --hold").getPeers(roleClient)[0], newCID()
	provideCIDs(t, client, id)
	proxy := startNginx(t, client.API)
	expectStatus := func(expected int, method, path, body, token string) {
		t.Helper()
		request, err := http.NewRequestWithContext(newCommandContext(t), method, "http://localhost"+path, strings.NewReader(body))
		requireNoError(t, err)
		if token != "" {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		response, err := proxy.Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != expected {
			t.Errorf("%s %s through nginx = %d, expected %d", method, path, response.StatusCode, expected)
		}
	}
	expectStatus(http.StatusForbidden, http.MethodPost, "/api/v1/withdraw", `{"cids": ["`+id+`"]}`, "")
	expectStatus(http.StatusForbidden, http.MethodPut, "/api/v1/provided", newCID(), "")
	expectStatus(http.StatusForbidden, http.MethodGet, "/api/v1/provided", "", "")
	expectStatus(http.StatusForbidden, http.MethodGet, "/debug/pprof/heap", "", "")
	expectStatus(http.StatusForbidden, http.MethodPost, "/api/v1/stop", "", "")
	expectStatus(http.StatusOK, http.MethodGet, "/routing/v1/providers/"+id, "", "")
	requireOutcome(t, client, id, lookup.Found, client)

	token, err := config.LoadToken(filepath.Join(client.DataDirectory, config.TokenFileName))
	requireNoError(t, err)
	expectStatus(http.StatusOK, http.MethodGet, "/api/v1/provided", "", token)
	checkExit(t, runCommand(t, newVersion, "unprovide", "--api", client.API, id), 0, "")
}
