package node

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/record"
)

// ReportProviderAddresses is SetProviderAddresses for software that reports only when it
// announces. A list that has only lost addresses may be that of an offline host, which
// sends no report when it returns. So those stay until they have been missing for
// a record lifetime, and for as long as only loopback addresses would remain.
func (n *Node) ReportProviderAddresses(ctx context.Context, addresses []multiaddr.Multiaddr) error {
	return n.updateProviderAddresses(ctx, addresses, func(list addressList) addressList {
		reported, now := &n.reportedAddresses, time.Now()
		if reported.hasGained(list) {
			reported.lossTimes, reported.known = nil, addresses
			return list
		}
		kept, lossTimes := slices.Clone(addresses), map[string]time.Time{}
		for _, encoded := range reported.list {
			address := multiaddr.Cast(encoded)
			if getRank(address) == rankLoopback || slices.ContainsFunc(addresses, address.Equal) {
				continue
			}
			lossTime := cmp.Or(reported.lossTimes[string(encoded)], now)
			if now.Sub(lossTime) < n.network.RecordLifetime || getRank(multiaddr.Cast(list[0])) == rankLoopback {
				kept, lossTimes[string(encoded)] = append(kept, address), lossTime
			}
		}
		if reported.lossTimes = lossTimes; len(lossTimes) == 0 {
			reported.known = addresses
		}
		return selectAddresses(kept)
	})
}

// hasGained reports whether list has a routable address that the host did not have.
func (r *reportedAddresses) hasGained(list addressList) bool {
	// After a restart only the saved list is known. If that is full, it may have omitted worse ranks.
	maxRank := rankPrivate
	if r.known == nil && len(r.list) == record.MaxAddressCount {
		maxRank = min(maxRank, getRank(multiaddr.Cast(r.list[len(r.list)-1])))
	}
	return slices.ContainsFunc(list, func(encoded []byte) bool {
		address := multiaddr.Cast(encoded)
		return getRank(address) <= maxRank && !slices.ContainsFunc(r.known, address.Equal) &&
			!slices.ContainsFunc(r.list, func(used []byte) bool { return bytes.Equal(used, encoded) })
	})
}
