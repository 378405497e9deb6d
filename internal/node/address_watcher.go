package node

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/config"
)

// maxAddressCheckInterval limits the probe interval of the network file, which may no longer be in force.
const maxAddressCheckInterval = 10 * time.Second

// addressWatcher keeps the addresses in a node's records current as those of its host change.
type addressWatcher struct {
	// getAddresses is the argument of FollowProviderAddresses.
	getAddresses atomic.Pointer[func() []multiaddr.Multiaddr]
	cancel       func()
	running      sync.WaitGroup
}

// FollowProviderAddresses passes the result of getAddresses to SetProviderAddresses
// every probe interval, on another goroutine, until Close.
func (n *Node) FollowProviderAddresses(getAddresses func() []multiaddr.Multiaddr) {
	n.addressWatcher.getAddresses.Store(&getAddresses)
}

// startAddressWatcher takes the addresses with which the peer has started.
func (n *Node) startAddressWatcher(settings config.Peer, interval time.Duration, addresses [][]byte) {
	if len(settings.ProviderAddresses) > 0 {
		return
	}
	w := &n.addressWatcher
	ctx, cancel := context.WithCancel(context.Background())
	w.cancel, n.resources = cancel, append(n.resources, w)
	w.running.Go(func() {
		ticker := time.NewTicker(min(interval, maxAddressCheckInterval))
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			var err error
			if getAddresses := w.getAddresses.Load(); getAddresses != nil {
				err = n.SetProviderAddresses(ctx, (*getAddresses)())
			} else {
				addresses, err = n.updateDefaultAddresses(ctx, addresses)
			}
			if err != nil && ctx.Err() == nil && !errors.Is(err, ErrClosed) {
				n.logger.Warn("cannot update the provider addresses", "error", err)
			}
		}
	})
}

// updateDefaultAddresses returns the default addresses that are in use afterwards.
func (n *Node) updateDefaultAddresses(ctx context.Context, previous [][]byte) ([][]byte, error) {
	reported := &n.reportedAddresses
	reported.mutex.Lock()
	defer reported.mutex.Unlock()
	if len(reported.list) > 0 {
		n.updateSourceIPs() // the next report may be from an outage that has ended by then
		return previous, reported.save(reported.list)
	}
	// A host that has no route is offline, and may return with the same address.
	if current, _ := n.getDefaultAddresses(); len(current) > 0 && !slices.EqualFunc(current, previous, bytes.Equal) {
		n.logger.Info("the local address has changed; renewing all records", "address", multiaddr.Cast(current[0]).String())
		return current, n.replaceAddresses(ctx, current)
	}
	return previous, nil
}

func (w *addressWatcher) Close() error {
	w.cancel()
	w.running.Wait()
	return nil
}
