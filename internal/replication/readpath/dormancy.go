package readpath

import (
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
)

// dormancyCheck keeps one read from serving claims after their key's deadline. Filters may prove such a key absent.
type dormancyCheck struct {
	deadlines replica.Deadlines
	// retainedKeys have been handed off, and get no refresh.
	retainedKeys keyspace.Set
	// hasDormantClaim means that the read has omitted an unexpired claim outside retainedKeys.
	hasDormantClaim bool
}

// removeDormant takes the page of one key. After its deadline only the withdrawals, which come last, remain.
func (c *dormancyCheck) removeDormant(page []record.Record, hasMore bool) ([]record.Record, bool) {
	if len(page) == 0 || page[0].Lease.IsWithdrawal || !c.deadlines.HasPassed(page[0].Position, 0) {
		return page, hasMore
	}
	c.hasDormantClaim = c.hasDormantClaim || !c.retainedKeys.Contains(page[0].Position)
	if first := slices.IndexFunc(page, func(r record.Record) bool { return r.Lease.IsWithdrawal }); first >= 0 {
		return page[first:], false
	}
	return nil, false
}
