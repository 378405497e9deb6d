package node

import (
	"cmp"
	"context"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/record"
)

// interfaceCacheBound exceeds the minute for which a libp2p host caches its interfaces.
const interfaceCacheBound = 2 * time.Minute

// ReportProviderAddresses is SetProviderAddresses for software that reports only when it announces,
// and so sends no report when its link returns. Lost addresses stay for a record lifetime,
// and for as long as no routable address would remain. Link-local ones stay after a report of only loopback addresses.
func (n *Node) ReportProviderAddresses(ctx context.Context, addresses []multiaddr.Multiaddr) error {
	retention, err := evaluate(ctx, &n.process, func() (time.Duration, error) { return n.live.RecordLifetime, nil })
	if err != nil {
		return err
	}
	return n.updateProviderAddresses(ctx, addresses, func(list addressList) addressList {
		if getRank(multiaddr.Cast(list[0])) == rankLoopback { // list is sorted by rank
			for _, encoded := range n.reportedAddresses.list {
				if address := multiaddr.Cast(encoded); getIP(address).IsLinkLocalUnicast() {
					addresses = append(slices.Clip(addresses), address)
				}
			}
			list = n.selectAddresses(addresses, record.MaxAddressCount)
		}
		if len(listRoutable(list)) == 0 {
			retention = math.MaxInt64
		}
		return n.addLostAddresses(list, addresses, retention)
	})
}

// addLostAddresses returns list, the usable part of addresses. If that has no replacement for its
// lost addresses, it may be the list of an offline host. Those then stay beside it until they have
// been missing for retention, counted from the last call without a route to the network.
func (n *Node) addLostAddresses(list addressList, addresses []multiaddr.Multiaddr, retention time.Duration) addressList {
	reported, now := &n.reportedAddresses, time.Now()
	previous, current, lossTimes := listRoutable(reported.list), listRoutable(list), reported.lossTimes
	reported.lossTimes = map[string]time.Time{}
	lost := slices.DeleteFunc(slices.Clone(previous), func(address multiaddr.Multiaddr) bool { return slices.ContainsFunc(addresses, address.Equal) })
	if len(lost) == 0 {
		reported.known = addresses
		return list
	}
	sourceIPs, isOnline := n.updateSourceIPs()
	mayBeFromOutage := now.Sub(reported.offlineTime) < interfaceCacheBound
	// After a restart, the addresses that a full list omitted are unknown.
	canDetectGain := reported.known != nil || len(previous) < record.MaxAddressCount
	// An offline Kubo can report private addresses that it omitted while it had public ones.
	isReplaced := isOnline && canDetectGain && slices.ContainsFunc(current, func(address multiaddr.Multiaddr) bool {
		return getRank(address) <= getRank(previous[0]) && !slices.ContainsFunc(previous, address.Equal) && !slices.ContainsFunc(reported.known, address.Equal) &&
			(slices.Contains(sourceIPs, getIP(address)) || !mayBeFromOutage && !n.isOnOtherInterface(address))
	})
	if !isOnline {
		lossTimes = nil
	}
	var kept []multiaddr.Multiaddr
	for _, address := range lost {
		if lossTime := cmp.Or(lossTimes[address.String()], now); !isReplaced && now.Sub(lossTime) < retention {
			kept, reported.lossTimes[address.String()] = append(kept, address), lossTime
		}
	}
	if len(kept) == 0 {
		reported.known = addresses
	}
	maxKeptCount := record.MaxAddressCount - min(len(current), record.MaxAddressCount/2)
	return n.selectAddresses(append(listRoutable(n.selectAddresses(kept, maxKeptCount)), addresses...), record.MaxAddressCount)
}

// updateSourceIPs returns reportedAddresses.sourceIPs, and whether they have a route now. It needs that mutex.
func (n *Node) updateSourceIPs() (sourceIPs []netip.Addr, isOnline bool) {
	current, _ := n.listSourceIPs() // an error leaves an invalid address
	if current = slices.DeleteFunc(current, func(ip netip.Addr) bool { return !ip.IsValid() || ip.IsLinkLocalUnicast() }); len(current) > 0 {
		n.reportedAddresses.sourceIPs = current
	} else {
		n.reportedAddresses.offlineTime = time.Now()
	}
	return n.reportedAddresses.sourceIPs, len(current) > 0
}

// isOnOtherInterface reports whether address, which has no route to the network, is a private
// one of this host, such as that of a container bridge. Those also appear while it is offline.
func (n *Node) isOnOtherInterface(address multiaddr.Multiaddr) bool {
	ip := getIP(address)
	return ip.IsValid() && getRank(address) == rankPrivate && n.hooks.isInterfaceAddress(ip)
}

// listRoutable returns the addresses that are neither loopback nor link-local.
func listRoutable(list addressList) (addresses []multiaddr.Multiaddr) {
	for _, encoded := range list {
		if address := multiaddr.Cast(encoded); getRank(address) != rankLoopback && !getIP(address).IsLinkLocalUnicast() {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
