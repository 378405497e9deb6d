package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"time"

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
	// files are saved in order. The second is in the catalog's directory, which is
	// restored alone. There is none if the configuration fixes the addresses.
	files []addressFile
	// configured is provider_addresses.
	configured addressList
	// list is in use, unless it is empty.
	list addressList
	// lossTimes has, for addresses of list, when reports began to lack them.
	lossTimes map[string]time.Time
	// known is the latest report that was used without lost addresses, including those that had no room in list.
	known []multiaddr.Multiaddr
	// sourceIPs are the local addresses that last had a route to the network.
	sourceIPs []netip.Addr
	// offlineTime is when there last was no such route.
	offlineTime time.Time
}

type addressFile struct {
	state store.State
	// saved is the content of state, or nil if that is unknown.
	saved addressList
	// canSave is false until the file's directory exists.
	canSave func() bool
}

// load reads the first file that has a list. It fails if none has one and one is damaged.
func (r *reportedAddresses) load() (damage error) {
	for i := range r.files {
		file := &r.files[i]
		if err := store.Load(file.state, &file.saved); err != nil {
			damage, file.saved = errors.Join(damage, err), nil
		}
		if len(r.list) == 0 {
			r.list = file.saved
		}
	}
	if len(r.list) > 0 {
		return nil
	}
	return damage
}

// save writes a list that is not empty to the files that lack it.
func (r *reportedAddresses) save(list addressList) error {
	for i := range r.files {
		file := &r.files[i]
		if len(list) == 0 || slices.EqualFunc(list, file.saved, bytes.Equal) || !file.canSave() {
			continue
		}
		file.saved = nil
		if err := file.state.SaveState(codec.Encode(&list)); err != nil {
			return fmt.Errorf("save the provider addresses: %w", err)
		}
		file.saved = list
	}
	return nil
}

// Close completes the files for a backup. It waits for a running report, so that
// none writes to a directory that is no longer locked.
func (r *reportedAddresses) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = r.save(r.list) // one file has the list, and the address watcher warns of the other
	return nil
}

// openStateFile returns the state at path under the data directory, or one in memory.
func openStateFile(c Config, path ...string) store.State {
	if c.DataDirectory == "" {
		return memory.NewState()
	}
	return disk.NewStateFileOn(c.Hooks.getFileSystem(), filepath.Join(c.DataDirectory, filepath.Join(path...)))
}

// hasCatalog reports whether a first write has created the catalog's directory.
func hasCatalog(c Config) bool {
	_, err := c.Hooks.getFileSystem().Stat(filepath.Join(c.DataDirectory, catalogName, ownerName))
	return err == nil
}

// loadProviderAddresses returns the configured addresses, or else the reported
// ones, or else the default.
func (n *Node) loadProviderAddresses(c Config) ([][]byte, error) {
	reported := &n.reportedAddresses
	if len(c.Settings.ProviderAddresses) > 0 {
		addresses, err := c.Settings.EncodeProviderAddresses()
		reported.configured = addresses
		return addresses, err
	}
	reported.files = []addressFile{
		{state: openStateFile(c, addressesName), canSave: func() bool { return true }},
		{state: openStateFile(c, catalogName, addressesName), canSave: func() bool { return c.DataDirectory != "" && hasCatalog(c) }},
	}
	n.resources = append(n.resources, reported)
	if err := reported.load(); err != nil {
		return nil, fmt.Errorf("load the provider addresses: %w; restore %s, set provider_addresses, or delete the file to publish this peer's own address until the next report", err, addressesName)
	}
	if len(reported.list) > 0 {
		return reported.list, nil
	}
	if err := n.sourceIP.load(openStateFile(c, sourceIPName)); err != nil {
		return nil, fmt.Errorf("load the last local address: %w; delete %s", err, sourceIPName)
	}
	addresses, err := n.getDefaultAddresses()
	if errors.Is(err, errNoRoute) {
		n.logger.Warn("records will have no address until there is a route; set advertise or provider_addresses", "error", err)
		return nil, nil
	}
	return addresses, err
}

// getContentAddresses returns the configured or reported addresses, if any.
func (r *reportedAddresses) getContentAddresses() addressList {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.configured) > 0 {
		return r.configured
	}
	return r.list
}

// HasContentAddress reports whether the records have configured or reported
// addresses, instead of the address of this peer's own socket.
func (n *Node) HasContentAddress() bool { return len(n.reportedAddresses.getContentAddresses()) > 0 }

// SetProviderAddresses puts the current addresses of the software that serves
// the content into all of this peer's records. It does nothing if the
// configuration has provider addresses, or if no address is usable. After
// FollowProviderAddresses it keeps lost addresses for interfaceCacheBound.
func (n *Node) SetProviderAddresses(ctx context.Context, addresses []multiaddr.Multiaddr) error {
	return n.updateProviderAddresses(ctx, addresses, func(list addressList) addressList {
		if n.addressWatcher.getAddresses.Load() == nil {
			return list
		}
		return n.addLostAddresses(list, addresses, interfaceCacheBound)
	})
}

// updateProviderAddresses passes the usable addresses through adjust, under the mutex of reportedAddresses.
func (n *Node) updateProviderAddresses(ctx context.Context, addresses []multiaddr.Multiaddr, adjust func(addressList) addressList) error {
	reported := &n.reportedAddresses
	reported.mutex.Lock()
	defer reported.mutex.Unlock()
	list := n.selectAddresses(addresses, record.MaxAddressCount)
	if err := n.checkOpen(); err != nil || len(reported.files) == 0 || len(list) == 0 {
		return err
	}
	list = adjust(list)
	isChanged := !slices.EqualFunc(list, reported.list, bytes.Equal)
	if err := ctx.Err(); err != nil && isChanged {
		return err
	}
	if err := reported.save(list); err != nil || !isChanged {
		return err
	}
	// A restart would use the saved list, so a cancellation must not keep it from the records.
	reported.list = list
	return n.replaceAddresses(context.WithoutCancel(ctx), list)
}

func (n *Node) replaceAddresses(ctx context.Context, addresses [][]byte) error {
	_, err := await(ctx, &n.process, func(done func(struct{}, error)) func() {
		n.peer.SetProviderAddresses(addresses, func() { done(struct{}{}, nil) })
		return nil
	})
	return err
}

// The ranks of addresses, by how many readers can dial them.
const (
	rankPublic = iota
	rankPrivate
	rankLoopback
)

func getRank(address multiaddr.Multiaddr) int {
	switch {
	case manet.IsPublicAddr(address):
		return rankPublic
	case manet.IsIPLoopback(address):
		return rankLoopback
	}
	return rankPrivate
}

// getIP returns an invalid address if address has no IP address.
func getIP(address multiaddr.Multiaddr) netip.Addr {
	encoded, _ := manet.ToIP(address) // nil after an error
	ip, _ := netip.AddrFromSlice(encoded)
	return ip.Unmap()
}

// selectAddresses returns up to maxCount dialable addresses that fit in a lease: public ones
// first and loopback last, in an order that does not depend on the argument's.
func (n *Node) selectAddresses(addresses []multiaddr.Multiaddr, maxCount int) (list addressList) {
	addresses = slices.CompactFunc(slices.SortedFunc(slices.Values(addresses), func(a, b multiaddr.Multiaddr) int {
		return cmp.Or(getRank(a)-getRank(b), a.Compare(b))
	}), multiaddr.Multiaddr.Equal)
	addresses = slices.DeleteFunc(addresses, func(address multiaddr.Multiaddr) bool {
		length := len(address.Bytes())
		return length == 0 || length > record.MaxAddressLength || manet.IsIPUnspecified(address)
	})
	// Each step selects, in the best rank, the address whose host and protocols the fewest selected ones share.
	isSelected, hostCounts, protocolCounts := make([]bool, len(addresses)), map[string]int{}, map[string]int{}
	hosts, protocols := make([]string, len(addresses)), make([]string, len(addresses))
	for i, address := range addresses {
		hosts[i] = address[0].String()
		for _, component := range address {
			protocols[i] += "/" + component.Protocol().Name
		}
	}
	if len(addresses) > maxCount {
		sourceIPs, _ := n.updateSourceIPs()
		published := listRoutable(n.reportedAddresses.list)
		for i, address := range addresses {
			if slices.Contains(sourceIPs, getIP(address)) {
				hostCounts[hosts[i]] = -2 // precedes container bridges
			} else if slices.ContainsFunc(published, address.Equal) {
				hostCounts[hosts[i]] = -1 // a restart forgets sourceIPs
			}
		}
	}
	countSharing := func(index int) int { return hostCounts[hosts[index]] + protocolCounts[protocols[index]] }
	for range min(len(addresses), maxCount) {
		best := slices.Index(isSelected, false)
		for i, rank := best+1, getRank(addresses[best]); i < len(addresses) && getRank(addresses[i]) == rank; i++ {
			if !isSelected[i] && countSharing(i) < countSharing(best) {
				best = i
			}
		}
		isSelected[best] = true
		hostCounts[hosts[best]]++
		protocolCounts[protocols[best]]++
	}
	for i, address := range addresses {
		if isSelected[i] {
			list = append(list, address.Bytes())
		}
	}
	return list
}
