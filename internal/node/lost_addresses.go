package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/record"
)

// ReportProviderAddresses is SetProviderAddresses for software that reports only when it
// announces. A list with no replacement for its lost addresses may be that of an offline host,
// which sends no report when it returns. So those stay beside the reported ones until they have
// been missing for a record lifetime, and for as long as only loopback addresses would remain.
func (n *Node) ReportProviderAddresses(ctx context.Context, addresses []multiaddr.Multiaddr) error {
	return n.updateProviderAddresses(ctx, addresses, func(list addressList) addressList {
		reported, now := &n.reportedAddresses, time.Now()
		previous, current, lossTimes := listRoutable(reported.list), listRoutable(list), reported.lossTimes
		reported.lossTimes = map[string]time.Time{}
		// After a restart, the addresses that a full list omitted are unknown.
		canDetectGain := reported.known != nil || len(previous) < record.MaxAddressCount
		// An offline Kubo can report private addresses that it omitted while it had public ones.
		if len(previous) == 0 || canDetectGain && slices.ContainsFunc(current, func(address multiaddr.Multiaddr) bool {
			return getRank(address) <= getRank(previous[0]) && !slices.ContainsFunc(previous, address.Equal) && !slices.ContainsFunc(reported.known, address.Equal)
		}) {
			reported.known = addresses
			return list
		}
		var lost []multiaddr.Multiaddr
		for _, address := range previous {
			lossTime := cmp.Or(lossTimes[address.String()], now)
			if !slices.ContainsFunc(addresses, address.Equal) && (now.Sub(lossTime) < n.network.RecordLifetime || len(current) == 0) {
				lost, reported.lossTimes[address.String()] = append(lost, address), lossTime
			}
		}
		if len(lost) == 0 {
			reported.known = addresses
		}
		maxLostCount := record.MaxAddressCount - min(len(current), record.MaxAddressCount/2)
		return selectAddresses(append(listRoutable(selectAddresses(lost, maxLostCount)), addresses...), record.MaxAddressCount)
	})
}

// listRoutable returns the addresses that are not loopback.
func listRoutable(list addressList) (addresses []multiaddr.Multiaddr) {
	for _, encoded := range list {
		if address := multiaddr.Cast(encoded); getRank(address) != rankLoopback {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
