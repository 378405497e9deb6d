package writer

import (
	"iter"
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// addWithdrawals marks the records that a server's withdrawals cover. It stops at one
// that no provider of the records has signed, so a faulty server costs one verification.
func (w *Write) addWithdrawals(withdrawals wire.Withdrawals) {
	isProvider := func(id identity.PeerID) bool {
		return slices.ContainsFunc(w.Records, func(r record.Record) bool { return r.Entry.Claim.Provider == id })
	}
	var added []*record.Lease
	for _, withdrawal := range withdrawals {
		if w.withdrawals[withdrawal.ID()] != nil {
			continue
		}
		if !withdrawal.IsWithdrawal || !isProvider(withdrawal.Provider) || !withdrawal.Verify(w.Router.Network.ID) {
			break
		}
		added, w.withdrawals[withdrawal.ID()] = append(added, withdrawal), withdrawal
	}
	if len(added) == 0 {
		return
	}
	index := record.NewLeaseIndex(added)
	for i := range w.Records {
		if r := &w.Records[i]; !r.Lease.IsWithdrawal && index.Find(r.Entry.Claim.ClaimID) != nil {
			w.Placements[i] = Placement{IsWithdrawn: true}
		}
	}
}

// ListWithdrawn yields the index of each record whose placement has IsWithdrawn, and its latest withdrawal.
func (w *Write) ListWithdrawn() iter.Seq2[int, *record.Lease] {
	return func(yield func(int, *record.Lease) bool) {
		index := record.NewLeaseIndex(slices.Collect(maps.Values(w.withdrawals)))
		for i, placed := range w.Placements {
			if placed.IsWithdrawn && !yield(i, index.Find(w.Records[i].Entry.Claim.ClaimID)) {
				return
			}
		}
	}
}
