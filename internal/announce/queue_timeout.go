package announce

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/record"
)

// minExpiryInterval bounds how often a long queue is searched for expired calls.
const minExpiryInterval = 100 * time.Millisecond

// getQueueDeadline returns the uptime at which the waiting call c has seen no progress for its timeout.
func (p *Provider) getQueueDeadline(c *call) time.Duration {
	return max(c.arrivalTime, p.queue.progressTime, p.throttle.answeredTime) + c.timeout
}

// expireWaitingCalls ends the calls whose deadline has passed in the queue.
func (p *Provider) expireWaitingCalls() {
	q, uptime := &p.queue, p.Router.Uptime()
	isExpired := func(c call) bool { return p.getQueueDeadline(&c) <= uptime }
	// A call passes no withdrawal, and a withdrawal no call, so those before one start beyond the limits.
	forcedCount, hasExpired := 0, false
	for index, c := range slices.Backward(q.calls) {
		if hasExpired = hasExpired || isExpired(c); hasExpired && len(c.withdrawals) > 0 {
			forcedCount = index + 1
			break
		}
	}
	calls := q.calls
	q.calls = nil
	var expired []call
	var list multihashList
	flush := func() {
		p.saveUnsent(expired, list)
		expired, list = nil, multihashList{}
	}
	for index, c := range calls {
		switch {
		case isExpired(c):
			if len(list.items)+len(c.multihashes) > MaxCallSize {
				flush()
			}
			expired = append(expired, c)
			list.addAll(c.multihashes)
		case index < forcedCount:
			var forced multihashList
			forced.addAll(c.multihashes)
			p.announceCalls([]call{c}, forced, func() { q.waitingIDCount -= len(c.multihashes) })
		default:
			q.calls = append(q.calls, c)
			q.timer.Schedule(max(p.getQueueDeadline(&c)-uptime, minExpiryInterval))
			continue
		}
		if len(c.withdrawals) > 0 {
			flush()
		}
		for _, withdraw := range c.withdrawals {
			withdraw()
		}
	}
	flush()
}

// saveUnsent adds list, the ids of calls, to the catalog and the backlog, and reports them as unconfirmed.
func (p *Provider) saveUnsent(calls []call, list multihashList) {
	if len(calls) == 0 {
		return
	}
	release := func() {
		for _, c := range calls {
			p.queue.waitingIDCount -= len(c.multihashes)
		}
	}
	p.saveCalls(calls, list, release, func(b batch, report func([]Result)) {
		results, leases := make([]Result, len(b.items)), record.NewLeaseIndex(b.leases)
		for i, item := range b.items {
			results[i].Expiry = leases.Find(record.ClaimID{Provider: p.Key.ID(), Serial: item.Serial}).GetExpiryTime()
		}
		release()
		report(results)
	})
}
