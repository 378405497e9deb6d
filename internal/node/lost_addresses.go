package node

import (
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
		reported := &n.reportedAddresses
		merged := addLostAddresses(reported.list, list)
		switch {
		case merged == nil:
		case reported.lossTime.IsZero():
			reported.lossTime = time.Now()
			return merged
		case time.Since(reported.lossTime) < n.network.RecordLifetime || getRank(multiaddr.Cast(list[0])) == rankLoopback:
			return merged
		}
		reported.lossTime = time.Time{}
		return list
	})
}

// addLostAddresses returns reported with the routable addresses of previous. It
// returns nil if reported has lost none of them, or has gained one.
func addLostAddresses(previous, reported addressList) addressList {
	var addresses []multiaddr.Multiaddr
	// A full list may have omitted addresses of a worse rank than its last one, which are no gain.
	maxRank := rankPrivate
	for index, encoded := range previous {
		if address := multiaddr.Cast(encoded); getRank(address) != rankLoopback {
			if addresses = append(addresses, address); index == record.MaxAddressCount-1 {
				maxRank = getRank(address)
			}
		}
	}
	lostCount := len(addresses)
	for _, encoded := range reported {
		switch address := multiaddr.Cast(encoded); {
		case slices.ContainsFunc(addresses, address.Equal):
			lostCount--
		case getRank(address) <= maxRank:
			return nil
		default:
			addresses = append(addresses, address)
		}
	}
	if lostCount == 0 {
		return nil
	}
	return selectAddresses(addresses)
}
