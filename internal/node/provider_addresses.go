package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/disk"
	"github.com/wayfern/wayfern/internal/store/memory"
)

const addressesName = "addresses.state"

// addressList is binary multiaddrs.
type addressList [][]byte

func (list *addressList) Code(c *codec.Codec) {
	c.FormatVersion("provider addresses", 1)
	codec.SliceFunc(c, (*[][]byte)(list), record.MaxAddressCount, func(address *[]byte) { codec.Bytes(c, address, record.MaxAddressLength) })
}

// reportedAddresses is the latest argument of SetProviderAddresses. It is saved,
// because a restart renews every record before the next report arrives.
type reportedAddresses struct {
	mutex sync.Mutex
	// state is nil if the configuration fixes the addresses.
	state store.State
	list  addressList
}

// loadProviderAddresses returns the configured addresses, or else the reported
// ones, or else the default.
func (n *Node) loadProviderAddresses(c Config) ([][]byte, error) {
	reported := &n.reportedAddresses
	if len(c.Settings.ProviderAddresses) == 0 {
		reported.state = memory.NewState()
		if c.DataDirectory != "" {
			reported.state = disk.NewStateFileOn(c.Hooks.getFileSystem(), filepath.Join(c.DataDirectory, addressesName))
		}
		if err := store.Load(reported.state, &reported.list); err != nil {
			n.logger.Warn("ignoring the saved provider addresses", "error", err)
		} else if len(reported.list) > 0 {
			return reported.list, nil
		}
		reported.list = nil
	}
	addresses, err := n.getProviderAddresses(c.Settings)
	if errors.Is(err, errNoRoute) {
		n.logger.Warn("records will have no address until there is a route; set advertise or provider_addresses", "error", err)
		return nil, nil
	}
	return addresses, err
}

// SetProviderAddresses puts the current addresses of the software that serves
// the content into all of this peer's records. It does nothing if the
// configuration has provider addresses, or if no address is usable.
func (n *Node) SetProviderAddresses(ctx context.Context, addresses []multiaddr.Multiaddr) error {
	reported, list := &n.reportedAddresses, selectAddresses(addresses)
	reported.mutex.Lock()
	defer reported.mutex.Unlock()
	if reported.state == nil || len(list) == 0 || slices.EqualFunc(list, reported.list, bytes.Equal) {
		return nil
	}
	// After an error either list may be in use, so no later call can be skipped.
	reported.list = nil
	if err := reported.state.SaveState(codec.Encode(&list)); err != nil {
		return fmt.Errorf("save the provider addresses: %w", err)
	}
	err := n.replaceAddresses(ctx, list)
	if err == nil {
		reported.list = list
	}
	return err
}

func (n *Node) replaceAddresses(ctx context.Context, addresses [][]byte) error {
	_, err := await(ctx, &n.process, func(done func(struct{}, error)) func() {
		n.peer.SetProviderAddresses(addresses, func() { done(struct{}{}, nil) })
		return nil
	})
	return err
}

// selectAddresses returns the dialable addresses that fit in a lease: public ones
// first and loopback last, in an order that does not depend on the argument's.
func selectAddresses(addresses []multiaddr.Multiaddr) (list addressList) {
	getRank := func(address multiaddr.Multiaddr) int {
		switch {
		case manet.IsPublicAddr(address):
			return 0
		case manet.IsIPLoopback(address):
			return 2
		}
		return 1
	}
	for _, address := range slices.SortedFunc(slices.Values(addresses), func(a, b multiaddr.Multiaddr) int {
		return cmp.Or(getRank(a)-getRank(b), a.Compare(b))
	}) {
		if encoded := address.Bytes(); len(encoded) > 0 && len(encoded) <= record.MaxAddressLength && !manet.IsIPUnspecified(address) {
			list = append(list, encoded)
		}
	}
	list = slices.CompactFunc(list, bytes.Equal)
	return list[:min(len(list), record.MaxAddressCount)]
}
