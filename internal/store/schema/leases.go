package schema

import (
	"fmt"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// providerRow summarizes the leases of one provider.
type providerRow struct {
	digest         digest
	earliestExpiry int64
	// hasOrphans means that leases have expired, and their entries may remain.
	hasOrphans bool
}

func (row *providerRow) Code(c *codec.Codec) {
	c.Fixed(row.digest[:])
	codec.Uint(c, &row.earliestExpiry)
	c.Flags(&row.hasOrphans)
}

// providerState is what a database has about one provider, apart from entries.
type providerState struct {
	leases     *leaseSet
	hasOrphans bool
}

// leaseReader reads the leases of one transaction, each provider's once.
type leaseReader struct {
	reader kv.Reader
	cache  *leaseCache
	states map[identity.PeerID]providerState
}

func (r *Records) newLeaseReader(reader kv.Reader) *leaseReader {
	return &leaseReader{reader: reader, cache: &r.leaseCache, states: map[identity.PeerID]providerState{}}
}

// findLease returns the preferred lease of a claim, or nil.
func (l *leaseReader) findLease(claim record.ClaimID) *record.Lease {
	return l.getState(claim.Provider).leases.find(claim.Serial)
}

func (l *leaseReader) getState(provider identity.PeerID) providerState {
	state, isKnown := l.states[provider]
	if !isKnown {
		state = providerState{leases: emptyLeaseSet}
		var row providerRow
		if getRow(l.reader, providerTable.newKey(provider[:]), &row) {
			state = providerState{leases: l.loadLeases(provider, row.digest), hasOrphans: row.hasOrphans}
		}
		l.states[provider] = state
	}
	return state
}

func (l *leaseReader) loadLeases(provider identity.PeerID, expected digest) *leaseSet {
	if set := l.cache.get(provider, expected); set != nil {
		return set
	}
	var leases []*storedLease
	for key, data := range kv.ScanPrefix(l.reader, leaseTable.newKey(provider[:])) {
		if lease := new(record.Lease); decodeRow(l.reader, key, data, lease) {
			leases = append(leases, newStoredLease(lease, data))
		}
	}
	set, _ := emptyLeaseSet.add(leases)
	if set.digest != expected {
		l.reader.Fail(fmt.Errorf("stored leases of provider %s are corrupt: digest %x, expected %x", provider, set.digest, expected))
		return emptyLeaseSet
	}
	l.cache.add(provider, set)
	return set
}

// setState replaces a provider's state with next, whose leases differ by difference.
func (l *leaseReader) setState(batch *kv.Batch, provider identity.PeerID, next providerState, difference leaseDifference) {
	previous := l.getState(provider)
	if previous.leases.digest != next.leases.digest {
		for _, lease := range difference.removed {
			batch.Delete(leaseTable.newKey(provider[:], lease.digest[:]))
		}
		for _, lease := range difference.added {
			batch.Set(leaseTable.newKey(provider[:], lease.digest[:]), codec.Append(nil, lease.Lease))
		}
		l.cache.add(provider, next.leases)
	} else if previous.hasOrphans == next.hasOrphans {
		return
	}
	l.states[provider] = next
	if key := providerTable.newKey(provider[:]); len(next.leases.segments) == 0 && !next.hasOrphans {
		batch.Delete(key)
	} else {
		batch.Set(key, codec.Append(nil, &providerRow{next.leases.digest, next.leases.earliestExpiry, next.hasOrphans}))
	}
}

// groupLeases returns the distinct leases of a Put by provider.
func groupLeases(records []record.Record, leases []*record.Lease) map[identity.PeerID][]*storedLease {
	groups, isSeen := map[identity.PeerID][]*storedLease{}, map[*record.Lease]bool{}
	addLease := func(lease *record.Lease) {
		if lease != nil && !isSeen[lease] {
			isSeen[lease] = true
			groups[lease.Provider] = append(groups[lease.Provider], newStoredLease(lease, codec.Encode(lease)))
		}
	}
	for i := range records {
		addLease(records[i].Lease)
	}
	for _, lease := range leases {
		addLease(lease)
	}
	return groups
}
