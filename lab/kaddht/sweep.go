package main

import (
	"time"

	"github.com/ipfs/go-datastore"
	"github.com/ipfs/go-datastore/namespace"
	"github.com/libp2p/go-libp2p-kad-dht/provider"
	"github.com/libp2p/go-libp2p-kad-dht/provider/keystore"
	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/lab/world"
)

const (
	// sweepWorkerCount is four times Kubo's default, as its manual advises for large
	// providers. With 1,000 servers, all regions are then swept at once.
	sweepWorkerCount = 64
	// sweepPollInterval is the resolution of the end of a sweep.
	sweepPollInterval = 20 * time.Millisecond
)

func newMultihashes(contents []world.Content) (multihashes []multihash.Multihash) {
	for _, content := range contents {
		multihashes = append(multihashes, world.NewMultihash(content))
	}
	return multihashes
}

// startSweeper returns once the node's sweeping provider is online. It then
// reprovides all that its keystore has from earlier starts.
func (n *node) startSweeper() error {
	if n.sweeper != nil {
		return nil
	}
	keys, err := keystore.NewKeystore(namespace.Wrap(n.store, datastore.NewKey("keystore")))
	if err != nil {
		return err
	}
	n.closers = append(n.closers, keys)
	if n.sweeper, err = provider.New(
		provider.WithHost(n.host), provider.WithRouter(n.dht), provider.WithMessageSender(n.dht.MessageSender()), provider.WithSelfAddrs(n.dht.FilteredAddrs),
		provider.WithKeystore(keys), provider.WithDatastore(namespace.Wrap(n.store, datastore.NewKey("sweep"))), provider.WithResumeCycle(false),
		provider.WithMaxWorkers(sweepWorkerCount),
	); err != nil {
		return err
	}
	n.closers = append(n.closers, n.sweeper)
	return n.waitUntil("the size of the sweep's regions", func() bool {
		stats, err := n.sweeper.Stats(n.context)
		return err == nil && stats.Connectivity.Status == "online" && stats.Schedule.AvgPrefixLength >= 0
	})
}

// waitForSweep returns once the sweeper is idle and, unless keyCount is 0, has sent keys since the previous call.
func (n *node) waitForSweep(keyCount int64) error {
	for idleCount := 0; idleCount < 2; time.Sleep(sweepPollInterval) {
		stats, err := n.sweeper.Stats(n.context)
		if err != nil {
			return err
		}
		isIdle := stats.Workers.Active == 0 && stats.Queues.PendingKeyProvides == 0 && stats.Queues.PendingRegionReprovides == 0
		if past := stats.Operations.Past; isIdle && (keyCount == 0 || past.KeysProvided > n.providedCount) {
			if idleCount++; idleCount == 2 {
				n.providedCount = past.KeysProvided
			}
		} else {
			idleCount = 0
		}
	}
	return nil
}

func (n *node) provideAll(contents []world.Content) error {
	if err := n.startSweeper(); err != nil {
		return err
	}
	if err := n.sweeper.StartProviding(false, newMultihashes(contents)...); err != nil {
		return err
	}
	return n.waitForSweep(int64(len(contents)))
}

func (n *node) renew() error {
	if err := n.startSweeper(); err != nil {
		return err
	}
	stats, err := n.sweeper.Stats(n.context)
	if err != nil {
		return err
	}
	return n.waitForSweep(stats.Schedule.Keys)
}
