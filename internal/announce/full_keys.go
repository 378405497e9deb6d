package announce

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/record"
)

// Each run without a catalog, and each announce after a withdrawal at expiry, gives an id a new serial
// and so a new entry. Once its key is full, the provider renews one of the earlier entries
// instead. Each refusal names an entry again, and storedSerials has it for writes that get none.

// selectStoredClaim returns the most often named claim that the provider signed for multihash, or nil.
// A lease for any other serial could revive withdrawn content. It blocks.
func (e *edit) selectStoredClaim(multihash []byte, named []writer.NamedClaim) *writer.NamedClaim {
	slices.SortStableFunc(named, func(a, b writer.NamedClaim) int { return b.RefusalCount - a.RefusalCount })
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
func (p *Provider) renewStoredClaims(w *writer.Write, b batch, done func()) {
	maps.DeleteFunc(w.StoredClaims, func(index int, _ []writer.NamedClaim) bool {
		// A withdrawal that is under way would hide the stored claim, and then makes room for the new one.
		return w.Placements[index].IsConfirmed || w.Placements[index].IsWithdrawn || p.withdrawals.mayCoverEarlierClaims(b.items[index].Serial)
	})
	if len(w.StoredClaims) == 0 {
		done()
		return
	}
	// The caller reports the expiries of b, so replaceLeases must not shorten these leases.
	renewed := batch{leaseTime: b.leaseTime, replacementCount: maxLeaseReplacementCount}
	var indexes []int
	p.editCatalog(func(e *edit) error {
		var serials []uint64
		_, expiry := getExpiryRange(b.leases)
		for _, index := range slices.Sorted(maps.Keys(w.StoredClaims)) {
			item := b.items[index]
			if claim := e.selectStoredClaim(item.Multihash, w.StoredClaims[index]); claim != nil {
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
		placements := make([]writer.Placement, len(indexes))
		options := writeOptions{hasStoredClaims: true, timeout: w.GetRemainingTime(), transferDeadline: w.TransferDeadline}
		p.startWrite(w.Keyspace, renewed, options, placements, func(bool) {
			for i, index := range indexes {
				w.Placements[index] = writer.Placement{HolderCount: max(w.Placements[index].HolderCount, placements[i].HolderCount), IsConfirmed: placements[i].IsConfirmed}
			}
			done()
		})
	})
}
