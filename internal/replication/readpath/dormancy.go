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

// dormancyCheck keeps one read from serving claims after their key's deadline, when filters may prove it absent, or after their handoff.
type dormancyCheck struct {
	deadlines replica.Deadlines
	// retainedKeys have been handed off, and get no refresh.
	retainedKeys keyspace.Set
	// servedKeys is where retained claims are served all the same. Elsewhere no withdrawal reaches them.
	servedKeys keyspace.Set
	// keys has the fingerprints of the count keys, outside retainedKeys, whose unexpired claims the read has
	// omitted. It vouches for none of them, since a copy may have come with a stale deadline.
	keys  keyspace.Set
	count int
}

func (h *ReadHandler) newDormancyCheck() dormancyCheck {
	check := dormancyCheck{deadlines: h.NewDeadlines(), retainedKeys: h.GetHiddenKeys(), servedKeys: h.Member.GetKeys()}
	if !check.retainedKeys.IsEmpty() && h.Member.IsCutOff() { // the server may be among the closest live ones again
		check.servedKeys = keyspace.FullSet()
	}
	return check
}

// removeDormant takes the page of one key. After its deadline, or its handoff, only the withdrawals, which come last, remain.
func (c *dormancyCheck) removeDormant(page []record.Record, hasMore bool) ([]record.Record, bool) {
	if len(page) == 0 || page[0].Lease.IsWithdrawal {
		return page, hasMore
	}
	position := page[0].Position
	isRetained := c.retainedKeys.Contains(position)
	if (!isRetained || c.servedKeys.Contains(position)) && !c.deadlines.HasPassed(position, 0) {
		return page, hasMore
	}
	if !isRetained {
		c.keys, c.count = c.keys.Union(keyfilter.NewFingerprint(position).GetPrefix().Set()), c.count+1
	}
	if first := slices.IndexFunc(page, func(r record.Record) bool { return r.Lease.IsWithdrawal }); first >= 0 {
		return page[first:], false
	}
	return nil, false
}
