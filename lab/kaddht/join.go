package main

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	pebbleds "github.com/ipfs/go-ds-pebble"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p-kad-dht/amino"
	"github.com/libp2p/go-libp2p-kad-dht/fullrt"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/compare/peernet"
)

const (
	// readyTimeout bounds a bootstrap, a refresh or a crawl.
	readyTimeout = 3 * time.Minute
	// pollInterval is short, because it adds to the latency of a cold client.
	pollInterval = 2 * time.Millisecond
	// idleRefreshPeriod keeps the refreshes of nodes that started together out of a measurement.
	idleRefreshPeriod = 24 * time.Hour
	// steadyRefreshPeriod is twice the default period, because every second
	// refresh finds its buckets slightly too young and skips them.
	steadyRefreshPeriod = 20 * time.Minute
)

func (n *node) join(join peernet.Join) error {
	var contacts []peer.AddrInfo
	for _, endpoint := range join.Contacts {
		contact, err := convertEndpoint(endpoint)
		if err != nil {
			return err
		}
		contacts = append(contacts, contact)
	}
	store, err := pebbleds.NewDatastore(n.directory)
	if err != nil {
		return err
	}
	n.store, n.closers = store, append(n.closers, store)
	if n.host, err = newHost(n.spec.Key, n.socket, join.Kind != peernet.WarmFullTableClient); err != nil {
		return err
	}
	n.closers = append(n.closers, n.host)
	for _, protected := range join.Protected {
		id, err := peer.Decode(protected.String())
		if err != nil {
			return err
		}
		n.host.ConnManager().Protect(id, "warm-gateway")
	}
	if join.Kind == peernet.StandardClient {
		return n.startStandardDHT(contacts, join)
	}
	return n.startFullTableClient(contacts)
}

func (n *node) warmUp() error {
	ctx, cancel := context.WithTimeout(n.context, readyTimeout)
	defer cancel()
	return n.settle(ctx)
}

func (n *node) waitUntil(description string, condition func() bool) error {
	ctx, cancel := context.WithTimeout(n.context, readyTimeout)
	defer cancel()
	for ; !condition(); time.Sleep(pollInterval) {
		if ctx.Err() != nil {
			return fmt.Errorf("node %d: wait for %s: %w", n.spec.ID, description, ctx.Err())
		}
	}
	return nil
}

func (n *node) startFullTableClient(contacts []peer.AddrInfo) error {
	// The lab's addresses share a few /16 subnets, of which the filter admits 3 peers each.
	client, err := fullrt.NewFullRT(n.host, amino.ProtocolPrefix, fullrt.WithIPDiversityFilterLimit(0),
		fullrt.DHTOption(dht.Datastore(n.store), dht.BucketSize(amino.DefaultBucketSize), dht.BootstrapPeers(contacts...)))
	if err != nil {
		return err
	}
	n.router, n.closers, n.settle = client, append(n.closers, client), func(context.Context) error { return nil }
	return n.waitUntil("the first crawl", client.Ready)
}

func (n *node) startStandardDHT(contacts []peer.AddrInfo, join peernet.Join) error {
	mode := dht.ModeClient
	if n.spec.Role == config.RoleServer {
		mode = dht.ModeServer
	}
	router, err := dht.New(n.host, dht.Mode(mode), dht.Datastore(n.store), dht.EnableOptimisticProvide(), dht.RoutingTableRefreshPeriod(idleRefreshPeriod))
	if err != nil {
		return err
	}
	n.router, n.dht, n.closers = router, router, append(n.closers, router)
	if join.HasSteadyRefresh {
		go n.refreshSteadily()
	}
	if join.IsSeeded {
		n.seedTable(contacts)
		return nil
	}
	n.settle = func(ctx context.Context) error { return refreshTable(ctx, router) }
	// Like Kubo, dial all bootstrap peers at once. The DHT refreshes its table after the first.
	go n.connectAll(n.context, contacts)
	return n.waitUntil("a bootstrap peer", func() bool { return router.RoutingTable().Size() > 0 })
}

// seedTable fills every bucket with live servers, which is the best state that
// refreshes can reach. The warm-up then opens connections to some of them; with
// the inbound ones, a node is between the watermarks.
func (n *node) seedTable(contacts []peer.AddrInfo) {
	<-n.dht.RefreshRoutingTable() //nolint:errcheck // the refresh at start must fail on the empty table, not walk the full one
	var added []peer.AddrInfo
	for _, contact := range contacts {
		if n.addContact(contact) {
			added = append(added, contact)
		}
	}
	neighbors := slices.Clone(added[:min(len(added), lowWatermark)])
	n.settle = func(ctx context.Context) error {
		n.connectAll(ctx, neighbors)
		return ctx.Err()
	}
}

func (n *node) addContact(contact peer.AddrInfo) bool {
	isAdded, _ := n.dht.RoutingTable().TryAddPeer(contact.ID, true, false) // a full bucket is an error
	if isAdded {
		n.host.Peerstore().AddAddrs(contact.ID, contact.Addrs, peerstore.RecentlyConnectedAddrTTL)
	}
	return isAdded
}

// refreshSteadily stands for the DHT's own timer, which all nodes that start together share.
func (n *node) refreshSteadily() {
	for delay := mathrand.N(steadyRefreshPeriod); ; delay = steadyRefreshPeriod {
		select {
		case <-time.After(delay):
			n.dht.ForceRefresh()
		case <-n.context.Done():
			return
		}
	}
}

func (n *node) connectAll(ctx context.Context, contacts []peer.AddrInfo) {
	var group sync.WaitGroup
	for _, contact := range contacts {
		group.Go(func() { _ = n.host.Connect(ctx, contact) }) // any contact may be down
	}
	group.Wait()
}

// refreshTable waits for a refresh, and for the estimate of the network's size
// without which an announce is not optimistic.
func refreshTable(ctx context.Context, router *dht.IpfsDHT) error {
	<-router.RefreshRoutingTable() //nolint:errcheck // a bucket whose walk failed leaves the table usable
	for _, err := router.NetworkSize(); err != nil && router.RoutingTable().Size() >= amino.DefaultBucketSize; _, err = router.NetworkSize() {
		if _, err := router.GetClosestPeers(ctx, rand.Text()); err != nil {
			return fmt.Errorf("estimate the network's size: %w", err)
		}
	}
	return nil
}
