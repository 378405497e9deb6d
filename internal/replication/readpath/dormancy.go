package readpath

import (
	"slices"

	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
)

// maxDormantCount bounds the key sets of a reply. More dormant keys truncate it.
const maxDormantCount = 4

// dormancyCheck keeps one read from serving claims after their key's deadline. Filters may prove such a key absent.
type dormancyCheck struct {
	deadlines replica.Deadlines
	// retainedKeys have been handed off, and get no refresh.
	retainedKeys keyspace.Set
	// keys has the fingerprints of the count keys, outside retainedKeys, whose unexpired claims the read has
	// omitted. It vouches for none of them, since a copy may have come with a stale deadline.
	keys  keyspace.Set
	count int
}

// removeDormant takes the page of one key. After its deadline only the withdrawals, which come last, remain.
func (c *dormancyCheck) removeDormant(page []record.Record, hasMore bool) ([]record.Record, bool) {
	if len(page) == 0 || page[0].Lease.IsWithdrawal || !c.deadlines.HasPassed(page[0].Position, 0) {
		return page, hasMore
	}
	if position := page[0].Position; !c.retainedKeys.Contains(position) {
		c.keys, c.count = c.keys.Union(keyfilter.NewFingerprint(position).GetPrefix().Set()), c.count+1
	}
	if first := slices.IndexFunc(page, func(r record.Record) bool { return r.Lease.IsWithdrawal }); first >= 0 {
		return page[first:], false
	}
	return nil, false
}
