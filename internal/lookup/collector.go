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
	// lastExpired is the authentic record that expired most recently, if Lease is set.
	lastExpired record.Record
	// Holders return the same records, so each signature is checked once.
	validClaims map[record.Claim]bool
	validLeases map[string]bool
}

func newCollector(network identity.NetworkID, multihash []byte) *collector {
	return &collector{
		network:     network,
		multihash:   multihash,
		indexes:     map[identity.PeerID]int{},
		validClaims: map[record.Claim]bool{},
		validLeases: map[string]bool{},
	}
}

func checkOnce[K comparable](results map[K]bool, key K, check func() bool) bool {
	isValid, isKnown := results[key]
	if !isKnown {
		isValid = check()
		results[key] = isValid
	}
	return isValid
}

func (c *collector) isAuthentic(claim record.Claim, lease *record.Lease) bool {
	return checkOnce(c.validClaims, claim, func() bool { return claim.Verify(c.network, c.multihash) }) &&
		checkOnce(c.validLeases, string(codec.Encode(lease)), func() bool { return lease.Verify(c.network) })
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

// getUnexpired returns the records that have not expired since they arrived.
func (c *collector) getUnexpired(now time.Time) []record.Record {
	return slices.DeleteFunc(slices.Clone(c.records), func(r record.Record) bool { return !r.Lease.GetExpiryTime().After(now) })
}

func newProvider(r record.Record) Provider {
	return Provider{ID: r.Lease.Provider, Addresses: r.Lease.Addresses, Expiry: r.Lease.GetExpiryTime()}
}
