package lookup

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
)

// collector verifies the records of one lookup and keeps, for each provider, the one that
// expires last and the one with the newest addresses.
type collector struct {
	network   identity.NetworkID
	multihash []byte
	// records is in order of arrival, and has only Entry.Claim and Lease.
	records []record.Record
	indexes map[identity.PeerID]int
	// newest has a provider's record with the highest sequence, if that is not the one in records.
	newest map[identity.PeerID]record.Record
	// emittedCount is the length of the prefix of records that emit has handled.
	emittedCount int
	// emitted keeps a provider that expires and is found again from being passed on twice.
	emitted map[identity.PeerID]bool
	// lastExpired is the authentic record that expired most recently, if Lease is set.
	lastExpired record.Record
	signatures  *signatureCache
	// withdrawals has the authentic ones, and pages every page with claims, whose records a withdrawal may bring forward.
	withdrawals []*record.Lease
	pages       []*record.Page
}

func newCollector(network identity.NetworkID, multihash []byte, signatures *signatureCache) *collector {
	return &collector{network: network, multihash: multihash, signatures: signatures, indexes: map[identity.PeerID]int{}, emitted: map[identity.PeerID]bool{}}
}

func (c *collector) isAuthentic(claim record.Claim, lease *record.Lease) bool {
	return c.isClaimAuthentic(claim) && c.isSigned(lease)
}

func (c *collector) isClaimAuthentic(claim record.Claim) bool {
	return c.signatures.check(newClaimInput(claim, c.multihash), func() bool { return claim.Verify(c.network, c.multihash) })
}

// newClaimInput returns the input of signatureCache.check for a claim.
func newClaimInput(claim record.Claim, multihash []byte) []byte {
	return append(codec.Append([]byte("claim"), &claim), multihash...)
}

func (c *collector) isSigned(lease *record.Lease) bool {
	return c.signatures.check(codec.Append([]byte("lease"), lease), func() bool { return lease.Verify(c.network) })
}

func (c *collector) isWithdrawn(id record.ClaimID) bool {
	return slices.ContainsFunc(c.withdrawals, func(withdrawal *record.Lease) bool { return withdrawal.Covers(id) })
}

// addPage applies the withdrawals of page to the records of all pages, and then adds its claims.
func (c *collector) addPage(page *record.Page, now time.Time, limit int) {
	previousCount := len(c.withdrawals)
	for _, withdrawal := range page.Withdrawals {
		isKnown := slices.ContainsFunc(c.withdrawals, func(known *record.Lease) bool { return known.ID() == withdrawal.ID() })
		if withdrawal.IsWithdrawal && !isKnown && c.isSigned(withdrawal) {
			c.withdrawals = append(c.withdrawals, withdrawal)
		}
	}
	isHidden := func(r record.Record) bool {
		return c.isWithdrawn(r.Entry.Claim.ClaimID) || c.isWithdrawn(c.getNewest(r).Entry.Claim.ClaimID)
	}
	if len(c.withdrawals) > previousCount && c.dropRecords(isHidden) {
		// The provider may have announced the id again, under a claim that lost to the withdrawn one.
		for _, earlier := range c.pages {
			c.addClaims(earlier, now, limit)
		}
	}
	if c.addClaims(page, now, limit); len(page.Claims) > 0 && !slices.Contains(c.pages, page) {
		c.pages = append(c.pages, page)
	}
}

// addClaims discards every claim that is forged, withdrawn, for other content, or without an
// authentic unexpired lease. It stops adding providers at limit.
func (c *collector) addClaims(page *record.Page, now time.Time, limit int) {
	for _, claim := range page.Claims {
		index, isKnown := c.indexes[claim.Provider]
		if !isKnown && len(c.records) >= limit || c.isWithdrawn(claim.ClaimID) {
			continue
		}
		for _, lease := range page.Leases {
			isExpired := !lease.GetExpiryTime().After(now)
			isNewer := !isKnown || lease.Expiry > c.records[index].Lease.Expiry || lease.Sequence > c.getNewest(c.records[index]).Lease.Sequence
			if isExpired {
				isNewer = lease.Outlasts(c.lastExpired.Lease)
			}
			if !isNewer || lease.IsWithdrawal || !lease.Covers(claim.ClaimID) || !c.isAuthentic(claim, lease) {
				continue
			}
			if isExpired {
				c.lastExpired = record.Record{Entry: record.Entry{Claim: claim}, Lease: lease}
				continue
			}
			if added := (record.Record{Entry: record.Entry{Claim: claim}, Lease: lease}); isKnown {
				c.mergeRecord(index, added)
			} else {
				index, isKnown = len(c.records), true
				c.indexes[claim.Provider], c.records = index, append(c.records, added)
			}
		}
	}
}

// mergeRecord adds a further record of the provider at index.
func (c *collector) mergeRecord(index int, added record.Record) {
	newest := c.getNewest(c.records[index])
	if added.Lease.Sequence > newest.Lease.Sequence {
		newest = added
	}
	if added.Lease.Outlasts(c.records[index].Lease) {
		c.records[index] = added
	}
	if delete(c.newest, added.Lease.Provider); newest.Lease != c.records[index].Lease {
		if c.newest == nil {
			c.newest = map[identity.PeerID]record.Record{}
		}
		c.newest[added.Lease.Provider] = newest
	}
}

// getNewest returns the record with the highest sequence of the provider of r, which is in records.
func (c *collector) getNewest(r record.Record) record.Record {
	if newest, exists := c.newest[r.Lease.Provider]; exists {
		return newest
	}
	return r
}

// appendNewest appends to records those in newest, up to a length of limit.
func (c *collector) appendNewest(records []record.Record, limit int) []record.Record {
	for _, r := range records {
		if newest, exists := c.newest[r.Lease.Provider]; exists && len(records) < limit {
			records = append(records, newest)
		}
	}
	return records
}

// dropExpired removes the records that have expired since they arrived, and
// reports whether there were any.
func (c *collector) dropExpired(now time.Time) bool {
	return c.dropRecords(func(r record.Record) bool {
		isExpired := !r.Lease.GetExpiryTime().After(now)
		if isExpired && r.Lease.Outlasts(c.lastExpired.Lease) {
			c.lastExpired = r
		}
		return isExpired
	})
}

// dropRecords removes the providers of the selected records, and reports whether there were any.
func (c *collector) dropRecords(isSelected func(record.Record) bool) bool {
	if !slices.ContainsFunc(c.records, isSelected) {
		return false
	}
	previous, emittedCount := c.records, c.emittedCount
	c.records, c.emittedCount = nil, 0
	clear(c.indexes)
	for index, r := range previous {
		if isSelected(r) {
			delete(c.newest, r.Lease.Provider)
			continue
		}
		c.indexes[r.Lease.Provider], c.records = len(c.records), append(c.records, r)
		if index < emittedCount {
			c.emittedCount++
		}
	}
	return true
}

// emit passes each provider to onProvider, which may be nil, at most once.
func (c *collector) emit(onProvider func(Provider)) {
	for ; c.emittedCount < len(c.records); c.emittedCount++ {
		if r := c.records[c.emittedCount]; onProvider != nil && !c.emitted[r.Lease.Provider] {
			c.emitted[r.Lease.Provider] = true
			onProvider(c.newProvider(r))
		}
	}
}

func (c *collector) newProvider(r record.Record) Provider {
	return Provider{ID: r.Lease.Provider, Addresses: c.getNewest(r).Lease.Addresses, Expiry: r.Lease.GetExpiryTime()}
}
