// Command gateway measures the HTTP API against a development network of real
// processes, or against a running network. It checks every answer, and sends its load open-loop.
//
// The overhead stage alternates Go and HTTP lookups on one peer in this process.
// The burst stage starts many Go lookups at once on such a peer.
// The throughput stage sends HTTP lookups to one wayfern process.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/node"
	software "github.com/wayfern/wayfern/internal/software/v2"
	"github.com/wayfern/wayfern/lab/driver"
)

const emptyPath = "/empty"

var (
	binaryDirectory = flag.String("bin-dir", "bin", "`directory` with wayfern and wayfern-v1")
	devnetFlags     = flag.String("devnet", "--servers 40 --upgraded 1 --hold", "flags of devnet up")
	clientVersion   = flag.String("client-version", "2", "software of the provider and the gateway: 1 reads one keyspace, and 2 reads both")
	recordCount     = flag.Int("records", 50_000, "number of provided CIDs")
	overheadRate    = flag.Int("overhead-rate", 400, "lookups/s in the overhead stage; 0 skips it")
	burstCount      = flag.Int("burst", 20_000, "concurrent Go lookups in the burst stage; 0 skips it")
	throughputRates = flag.String("rates", "5000,10000", "comma-separated lookups/s of the throughput stage")
	duration        = flag.Duration("duration", 10*time.Second, "length of each measurement")
	warmUpDuration  = flag.Duration("warm-up", 2*time.Second, "load before each measurement")
	gatewayURL      = flag.String("gateway", "", "`URL` of a running peer's API: runs only the throughput stage there, and starts no network")
	providerURL     = flag.String("provider", "http://127.0.0.1:4180", "with --gateway, the API `URL` of a running peer on this host, which announces the records")
	profilePath     = flag.String("profile", "", "`file` for the gateway's CPU profile at the last rate")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if *gatewayURL != "" {
		load, err := provideWorkload(ctx, *providerURL, *recordCount)
		if err != nil {
			return err
		}
		return measureThroughput(ctx, *gatewayURL, nil, load)
	}
	binaries, err := filepath.Abs(*binaryDirectory)
	if err != nil {
		return err
	}
	workspace, err := driver.NewWorkspace(driver.Binaries(binaries), false)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, workspace.Close()) }()
	network, err := workspace.NewNetwork()
	if err != nil {
		return err
	}
	if err := startNetwork(ctx, network); err != nil {
		return err
	}
	status, err := network.GetStatus(ctx)
	if err != nil {
		return err
	}
	clients := status.Peers.WithRole(config.RoleClient)
	load, err := provideWorkload(ctx, clients[0].API, *recordCount)
	if err != nil {
		return err
	}
	if *overheadRate > 0 {
		if err := measureOverhead(ctx, network, load); err != nil {
			return err
		}
	}
	if *burstCount > 0 {
		if err := measureBurst(ctx, network, load); err != nil {
			return err
		}
	}
	var serverURLs []string
	for _, server := range status.Peers.WithRole(config.RoleServer) {
		serverURLs = append(serverURLs, server.API)
	}
	return measureThroughput(ctx, clients[1].API, serverURLs, load)
}

// startNetwork starts the servers with one thread each, as if each had one core
// of its own, and then two clients with the default.
func startNetwork(ctx context.Context, network driver.Network) error {
	if err := os.Setenv("GOMAXPROCS", "1"); err != nil {
		return err
	}
	_, err := network.RunDevnet(ctx, "up", append(strings.Fields(*devnetFlags), "--clients", "0")...)
	if err := errors.Join(err, os.Unsetenv("GOMAXPROCS")); err != nil {
		return err
	}
	_, err = network.RunDevnet(ctx, "add", "--clients", "2", "--version", *clientVersion)
	return err
}

func startClient(network driver.Network) (*node.Node, error) {
	networkConfig, err := config.LoadNetwork(filepath.Join(network.Directory, config.NetworkFileName))
	if err != nil {
		return nil, err
	}
	settings := config.NewPeer(config.RoleClient)
	settings.Listen = netip.MustParseAddrPort("127.0.0.1:0")
	return node.Start(node.Config{Network: networkConfig, Settings: settings, Key: identity.GenerateKey(), Software: software.NewSoftware()})
}

func measureBurst(ctx context.Context, network driver.Network, load *workload) error {
	peer, err := startClient(network)
	if err != nil {
		return err
	}
	defer peer.Close()
	find := newGoFinder(peer, false)
	load.run(ctx, 10, *warmUpDuration, find)
	const arrivalDuration = time.Millisecond
	burst := load.run(ctx, *burstCount*int(time.Second/arrivalDuration), arrivalDuration, find)[0]
	fmt.Printf("burst of %d: %s\n", len(burst.found)+len(burst.absent), &burst)
	return ctx.Err()
}

func measureOverhead(ctx context.Context, network driver.Network, load *workload) error {
	peer, err := startClient(network)
	if err != nil {
		return err
	}
	defer peer.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	timed := &timedPeer{Node: peer}
	server := httpapi.NewPeerServer(timed, httpapi.Config{
		Logger: slog.Default(), Public: map[string]http.Handler{"GET " + emptyPath: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})},
	})
	go func() { _ = server.Serve(listener) }() // a failure shows as failed lookups
	defer server.Close()
	url := "http://" + listener.Addr().String()
	for _, client := range []struct {
		name      string
		transport http.RoundTripper
	}{{"http.Transport", standardTransport}, {"a direct client", &directTransport{}}} {
		finders := []finder{
			newGoFinder(peer, false), timed.wrapFinder(newHTTPFinder(client.transport, url, false)),
			newGoFinder(peer, true), timed.wrapFinder(newHTTPFinder(client.transport, url, true)),
			timed.newControlFinder(client.transport, url+emptyPath),
		}
		load.run(ctx, *overheadRate, *warmUpDuration, finders...)
		timed.addedTimes, timed.emptyTimes = nil, nil
		results := load.run(ctx, *overheadRate, *duration, finders...)
		for i, name := range []string{"Go, whole result", "HTTP, JSON", "Go, first provider", "HTTP, first NDJSON line"} {
			fmt.Printf("overhead %d/s, %s: %s\n", *overheadRate, name, &results[i])
		}
		fmt.Printf("overhead %d/s, added by HTTP to each lookup with %s: %s; an empty handler takes %s\n",
			*overheadRate, client.name, formatQuantiles(timed.addedTimes), formatQuantiles(timed.emptyTimes))
	}
	return ctx.Err()
}
