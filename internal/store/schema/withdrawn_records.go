package schema

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// FindWithdrawals implements store.Records. It reads each lease once if claims ascend.
func (r *Records) FindWithdrawals(claims []record.ClaimID, maxCount int) (withdrawals []*record.Lease, err error) {
	isListed := map[record.LeaseID]bool{}
	err = r.view(func(leases *leaseReader) {
		for index := 0; index < len(claims) && len(withdrawals) < maxCount; index++ {
			lease, _ := leases.findInRows(record.NewProviderKey(claims[index].Provider), claims[index].Serial)
			if lease != nil && lease.IsWithdrawal && !isListed[lease.ID()] {
				withdrawals, isListed[lease.ID()] = append(withdrawals, &lease.Lease), true
			}
		}
	})
	return withdrawals, err
}

// countLive returns how many of the entries with ids have no withdrawal.
func (l *leaseReader) countLive(ids []entryID) (count int) {
	for i := range ids {
		if lease := l.findLease(&ids[i]); lease == nil || !lease.IsWithdrawal {
			count++
		}
	}
	return count
}

// withdrawnRecords collects the withdrawn records of one page.
type withdrawnRecords struct {
	// records has those that were withdrawn last, which a replica is likeliest to have missed.
	records    []record.Record
	addedCount int
}

func (w *withdrawnRecords) add(position keyspace.Position, withdrawal *record.Lease) {
	added := record.Record{Position: position, Lease: withdrawal}
	if w.addedCount++; len(w.records) < record.MaxPageWithdrawalCount {
		w.records = append(w.records, added)
		return
	}
	earliest := &w.records[0]
	for i := range w.records {
		if earliest.Lease.Outlasts(w.records[i].Lease) {
			earliest = &w.records[i]
		}
	}
	if withdrawal.Outlasts(earliest.Lease) {
		*earliest = added
	}
}
