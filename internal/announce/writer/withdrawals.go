package writer

import (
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
		if w.withdrawals[withdrawal.ID()] {
			continue
		}
		if !withdrawal.IsWithdrawal || !isProvider(withdrawal.Provider) || !withdrawal.Verify(w.Router.Network.ID) {
			break
		}
		added, w.withdrawals[withdrawal.ID()] = append(added, withdrawal), true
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
