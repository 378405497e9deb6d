package announce

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// Each run without a catalog, and each announce after a withdrawal, gives an id a new serial
// and so a new entry. Once its key is full, the provider renews one of the earlier entries
// instead. Each refusal names an entry again, and storedSerials has it for writes that get none.

// namedClaim is a stored claim that is not yet verified, and the number of refusals that named it.
type namedClaim struct {
	wire.StoredClaim
	refusalCount int
}

// addStoredClaims takes the refusal of a Store of the records at indexes.
func (w *Write) addStoredClaims(indexes []int, failure *wire.Failure) {
	if failure.StoredClaims == nil || w.storedClaims == nil {
		return
	}
	previousIndex := -1
	for _, claim := range *failure.StoredClaims {
		if claim.EntryIndex <= previousIndex || claim.EntryIndex >= len(indexes) {
			return
		}
		index := indexes[claim.EntryIndex]
		named := w.storedClaims[index]
		rank := slices.IndexFunc(named, func(other namedClaim) bool { return other.Serial == claim.Serial && other.Signature == claim.Signature })
		if rank < 0 {
			named, rank = append(named, namedClaim{StoredClaim: claim}), len(named)
		}
		named[rank].refusalCount++
		named[rank].Expiry = max(named[rank].Expiry, claim.Expiry)
		w.storedClaims[index], previousIndex = named, claim.EntryIndex
	}
}

// needsStoredClaim reports whether too many servers have refused the record at index for a retry to confirm it.
func (a *regionAttempt) needsStoredClaim(index int) bool {
	return a.refusalCounts[index] > a.router.Network.FaultCount && len(a.write.storedClaims[index]) > 0
}

// selectStoredClaim returns the most often named claim that the provider signed for multihash, or nil.
// A lease for any other serial could revive withdrawn content. It blocks.
func (e *edit) selectStoredClaim(multihash []byte, named []namedClaim) *namedClaim {
	slices.SortStableFunc(named, func(a, b namedClaim) int { return b.refusalCount - a.refusalCount })
	for i, candidate := range named {
		claim := record.Claim{ClaimID: record.ClaimID{Provider: e.key.ID(), Serial: candidate.Serial}, Signature: candidate.Signature}
		if claim.Verify(e.network.ID, multihash) {
			return &named[i]
		}
	}
	return nil
}

// renewStoredClaims follows w, the write of b. It writes the unconfirmed items whose
// keys are full under the serials of stored claims, and updates their placements.
func (p *Provider) renewStoredClaims(w *Write, b batch, done func()) {
	maps.DeleteFunc(w.storedClaims, func(index int, _ []namedClaim) bool { return w.placements[index].IsConfirmed })
	if len(w.storedClaims) == 0 {
		done()
		return
	}
	// The caller reports the expiries of b, so replaceLeases must not shorten these leases.
	renewed := batch{leaseTime: b.leaseTime, replacementCount: maxLeaseReplacementCount}
	var indexes []int
	p.editCatalog(func(e *edit) error {
		var serials []uint64
		_, expiry := getExpiryRange(b.leases)
		for _, index := range slices.Sorted(maps.Keys(w.storedClaims)) {
			item := b.items[index]
			if claim := e.selectStoredClaim(item.Multihash, w.storedClaims[index]); claim != nil {
				// The stored lease may have earlier addresses, and be from before a fall of the lifetime.
				item.Serial, expiry = claim.Serial, max(expiry, min(claim.Expiry, e.network.RetainedExpiry))
				renewed.items, indexes, serials = append(renewed.items, item), append(indexes, index), append(serials, item.Serial)
			}
		}
		renewed.leases = e.renewLeases(newSerialRanges(serials), expiry)
		return p.Catalog.SaveState(e.encodeState())
	}, func(err error) {
		if err != nil || len(indexes) == 0 {
			done()
			return
		}
		for i, index := range indexes {
			p.storedSerials.add(storedSerial{itemKey{w.Keyspace, b.items[index].Serial}, renewed.items[i].Serial, renewed.leases[0].Expiry})
		}
		p.saveTimer.Schedule(0)
		placements := make([]placement, len(indexes))
		options := writeOptions{hasStoredClaims: true, timeout: max(w.deadline-p.Router.Uptime(), 0), transferDeadline: w.transferDeadline}
		p.startWrite(w.Keyspace, renewed, options, placements, func(bool) {
			for i, index := range indexes {
				w.placements[index] = placement{HolderCount: max(w.placements[index].HolderCount, placements[i].HolderCount), IsConfirmed: placements[i].IsConfirmed}
			}
			done()
		})
	})
}
