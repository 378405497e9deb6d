package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
)

// startKuboRouter starts two Kubo nodes that share a DHT on loopback, and returns the first with the URL of its Delegated Routing server.
func startKuboRouter(t *testing.T) (router, neighbor *kuboNode, baseURL string) {
	t.Helper()
	router, neighbor = newKubo(t), newKubo(t)
	for _, k := range []*kuboNode{router, neighbor} {
		k.peerID = k.run("config", "Identity.PeerID")
		k.run("config", "Routing.Type", "dhtserver")
		k.run("config", "--json", "Routing.LoopbackAddressesOnLanDHT", "true")
		k.run("config", "--json", "Gateway.ExposeRoutingAPI", "true")
		k.startDaemon()
	}
	router.run("swarm", "connect", neighbor.getListenAddress()+"/p2p/"+neighbor.peerID)
	address, err := os.ReadFile(filepath.Join(router.repository, "gateway"))
	requireNoError(t, err)
	return router, neighbor, string(address)
}

// startSwitchedProxy forwards to targetURL, but closes each connection while isDown is set.
func startSwitchedProxy(t *testing.T, targetURL string, isDown *atomic.Bool) string {
	t.Helper()
	target, err := url.Parse(targetURL)
	requireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isDown.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestOneRouterServesKuboBoxoAndHelia(t *testing.T) {
	prepareClients(t)
	network := startNetwork(t, "--servers 8 --clients 0 --coordinators 1 --upgraded 1 --hold")
	_, outsider, routerURL := startKuboRouter(t)
	var isDown atomic.Bool
	upstreamURL, user := startSwitchedProxy(t, routerURL, &isDown), newKubo(t)
	gateway, peerID := startClient(network, newVersion, "--identity", filepath.Join(user.repository, "config"), "--upstream-router", upstreamURL)
	user.peerID = peerID
	user.setRouter(gateway)
	user.startDaemon()

	var inDHT string
	waitUntil(t, func() error { // Kubo does not repeat an announce that preceded its first DHT contact
		inDHT = outsider.addFile()
		_, err := runProgram(newCommandContext(t), outsider.getCommand("routing", "provide", inDHT)...)
		return err
	})
	inWayfern := user.addFile()
	user.waitForOutcome(inWayfern, lookup.Found)
	requireNotFound(t, inDHT, gateway)
	own := user.peerID + " " + user.getListenAddress()
	checkRoutingClients(t, gateway, routingRequest{endpoint: "providers", cid: inDHT}, outsider.peerID+" "+outsider.getListenAddress(), "")
	checkRoutingClients(t, gateway, routingRequest{endpoint: "providers", cid: inWayfern}, own, "")
	checkRoutingClients(t, gateway, routingRequest{endpoint: "providers", cid: newCID()}, "", "")
	fetched := outsider.addFile()
	outsider.run("routing", "provide", fetched)
	user.run("block", "stat", fetched) // Kubo finds the provider, fetches from it, and then provides the block too

	user.run("name", "publish", inWayfern)
	outsider.waitForOutput("/ipfs/"+inWayfern, "name", "resolve", "--nocache", user.peerID)
	outsider.run("name", "publish", inDHT)
	user.waitForOutput("/ipfs/"+inDHT, "name", "resolve", "--nocache", outsider.peerID)

	isDown.Store(true)
	checkRoutingClients(t, gateway, routingRequest{endpoint: "providers", cid: inDHT}, "", "503")
	checkRoutingClients(t, gateway, routingRequest{endpoint: "providers", cid: inWayfern}, own, "")
	user.waitForWarning("upstream router 1")
	isDown.Store(false)
	network.killPeers(network.getPeers(roleServer)...)
	checkRoutingClients(t, gateway, routingRequest{endpoint: "providers", cid: inDHT}, outsider.peerID+" "+outsider.getListenAddress(), "")
}

func TestNginxCachesTheRepliesToBoxoAndHelia(t *testing.T) {
	prepareClients(t)
	requireTools(t, "nginx")
	network, id := startNetwork(t, "--servers 4 --clients 0 --coordinators 1 --upgraded 1 --hold"), newCID()
	address := "/ip4/127.0.0.1/tcp/4001"
	gateway, peerID := startClient(network, newVersion, "--provider-address", address)
	provideCIDs(t, gateway, id)
	nginx := startNginx(t, gateway.API)
	var hitClientCount, requestCount atomic.Int64
	var hitAgents sync.Map
	// The clients cannot dial nginx's Unix socket.
	front := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: "localhost"}) }, Transport: nginx.Transport,
		ModifyResponse: func(response *http.Response) error {
			if requestCount.Add(1); response.Header.Get("Cache-Status") == "HIT" {
				if _, isKnown := hitAgents.LoadOrStore(response.Request.UserAgent(), true); !isKnown {
					hitClientCount.Add(1)
				}
			}
			body, err := io.ReadAll(response.Body)
			if response.Body = io.NopCloser(strings.NewReader(string(body))); !strings.Contains(response.Header.Get("Content-Type"), "ndjson") {
				return fmt.Errorf("the content type is %s, expected NDJSON", response.Header.Get("Content-Type"))
			}
			return err
		},
	})
	defer front.Close()
	// A lookup that becomes a stream, as on a slow machine, is not cached.
	waitUntil(t, func() error {
		checkRoutingClients(t, devnet.Peer{API: front.URL}, routingRequest{endpoint: "providers", cid: id}, peerID+" "+address, "")
		if hitClientCount.Load() < 2 {
			return fmt.Errorf("%d clients had a cache hit in %d requests, expected both", hitClientCount.Load(), requestCount.Load())
		}
		return nil
	})
}
