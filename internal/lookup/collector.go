package lookup

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
)

// collector verifies the records of one lookup and keeps the newest of each provider.
type collector struct {
	network   identity.NetworkID
	multihash []byte
	// records is in order of arrival, and has only Entry.Claim and Lease.
	records []record.Record
	indexes map[identity.PeerID]int
	// emittedCount is the length of the prefix of records that emit has handled.
	emittedCount int
	// emitted keeps a provider that expires and is found again from being passed on twice.
	emitted map[identity.PeerID]bool
	// lastExpired is the authentic record that expired most recently, if Lease is set.
	lastExpired record.Record
	signatures  *signatureCache
}

func newCollector(network identity.NetworkID, multihash []byte, signatures *signatureCache) *collector {
	return &collector{network: network, multihash: multihash, signatures: signatures, indexes: map[identity.PeerID]int{}, emitted: map[identity.PeerID]bool{}}
}

func (c *collector) isAuthentic(claim record.Claim, lease *record.Lease) bool {
	return c.signatures.check(append(codec.Append([]byte("claim"), &claim), c.multihash...), func() bool { return claim.Verify(c.network, c.multihash) }) &&
		c.signatures.check(codec.Append([]byte("lease"), lease), func() bool { return lease.Verify(c.network) })
}

// addPage discards every claim that is forged, for other content, or without an
// authentic unexpired lease. It stops adding providers at limit.
func (c *collector) addPage(page *record.Page, now time.Time, limit int) {
	for _, claim := range page.Claims {
		index, isKnown := c.indexes[claim.Provider]
		if !isKnown && len(c.records) >= limit {
			continue
		}
		for _, lease := range page.Leases {
			isExpired := !lease.GetExpiryTime().After(now)
			isNewer := !isKnown || lease.Sequence > c.records[index].Lease.Sequence
			if isExpired {
				isNewer = lease.Outlasts(c.lastExpired.Lease)
			}
			if !isNewer || !lease.Covers(claim.ClaimID) || !c.isAuthentic(claim, lease) {
				continue
			}
			if isExpired {
				c.lastExpired = record.Record{Entry: record.Entry{Claim: claim}, Lease: lease}
				continue
			}
			if !isKnown {
				index, isKnown = len(c.records), true
				c.indexes[claim.Provider], c.records = index, append(c.records, record.Record{})
			}
			c.records[index] = record.Record{Entry: record.Entry{Claim: claim}, Lease: lease}
		}
	}
}

// dropExpired removes the records that have expired since they arrived, and
// reports whether there were any.
func (c *collector) dropExpired(now time.Time) bool {
	isExpired := func(r record.Record) bool { return !r.Lease.GetExpiryTime().After(now) }
	if !slices.ContainsFunc(c.records, isExpired) {
		return false
	}
	previous, emittedCount := c.records, c.emittedCount
	c.records, c.emittedCount = nil, 0
	clear(c.indexes)
	for index, r := range previous {
		if !isExpired(r) {
			c.indexes[r.Lease.Provider], c.records = len(c.records), append(c.records, r)
			if index < emittedCount {
				c.emittedCount++
			}
		} else if r.Lease.Outlasts(c.lastExpired.Lease) {
			c.lastExpired = r
		}
	}
	return true
}

// emit passes each provider to onProvider, which may be nil, at most once.
func (c *collector) emit(onProvider func(Provider)) {
	for ; c.emittedCount < len(c.records); c.emittedCount++ {
		if r := c.records[c.emittedCount]; onProvider != nil && !c.emitted[r.Lease.Provider] {
			c.emitted[r.Lease.Provider] = true
			onProvider(newProvider(r))
		}
	}
}

func newProvider(r record.Record) Provider {
	return Provider{ID: r.Lease.Provider, Addresses: r.Lease.Addresses, Expiry: r.Lease.GetExpiryTime()}
}
