package writer

import (
	"slices"

	"github.com/wayfern/wayfern/internal/wire"
)

// NamedClaim is a stored claim that is not yet verified, and the number of refusals that named it.
type NamedClaim struct {
	wire.StoredClaim
	RefusalCount int
}

// addStoredClaims takes the refusal of a Store of the records at indexes.
func (w *Write) addStoredClaims(indexes []int, failure *wire.Failure) {
	if failure.StoredClaims == nil || w.StoredClaims == nil {
		return
	}
	previousIndex := -1
	for _, claim := range *failure.StoredClaims {
		if claim.EntryIndex <= previousIndex || claim.EntryIndex >= len(indexes) {
			return
		}
		index := indexes[claim.EntryIndex]
		named := w.StoredClaims[index]
		rank := slices.IndexFunc(named, func(other NamedClaim) bool { return other.Serial == claim.Serial && other.Signature == claim.Signature })
		if rank < 0 {
			named, rank = append(named, NamedClaim{StoredClaim: claim}), len(named)
		}
		named[rank].RefusalCount++
		named[rank].Expiry = max(named[rank].Expiry, claim.Expiry)
		w.StoredClaims[index], previousIndex = named, claim.EntryIndex
	}
}

// needsStoredClaim reports whether too many servers have refused the record at index for a retry to confirm it.
func (a *regionAttempt) needsStoredClaim(index int) bool {
	return a.refusalCounts[index] > a.router.Network.FaultCount && len(a.write.StoredClaims[index]) > 0
}
