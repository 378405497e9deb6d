package writepath

import (
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
)

// selectTimelyRecords returns the records whose keys have a future deadline, here or in the request, and the withdrawn ones.
func selectTimelyRecords(records []record.Record, deadlines replica.Deadlines) []record.Record {
	isLate := func(r record.Record) bool {
		return !r.Lease.IsWithdrawal && deadlines.HasPassed(r.Position, r.Deadline)
	}
	if !slices.ContainsFunc(records, isLate) {
		return records
	}
	return slices.DeleteFunc(slices.Clone(records), isLate)
}

// listShortIndexes follows the write of records. It returns wire.StoreReply.ShortIndexes.
func listShortIndexes(records []record.Record, deadlines replica.Deadlines) (indexes []int) {
	for index := range records {
		r := &records[index]
		if !r.Lease.IsWithdrawal && deadlines.IsShortOrPassed(r) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
