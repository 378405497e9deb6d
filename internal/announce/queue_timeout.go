package announce

import (
	"time"

	"github.com/wayfern/wayfern/internal/record"
)

// minExpiryInterval bounds how often a long queue is searched for expired calls.
const minExpiryInterval = 100 * time.Millisecond

// getQueueDeadline returns the uptime at which the waiting call c has seen no progress for its timeout.
func (p *Provider) getQueueDeadline(c *call) time.Duration {
	return max(c.arrivalTime, p.queue.progressTime, p.throttle.GetAnsweredTime()) + c.timeout
}

// expireWaitingCalls ends the calls whose deadline has passed in the queue.
func (p *Provider) expireWaitingCalls() {
	q, uptime := &p.queue, p.Router.Uptime()
	isExpired := func(c *call) bool { return p.getQueueDeadline(c) <= uptime }
	end := len(q.calls)
	for end > 0 && !isExpired(&q.calls[end-1]) {
		end--
	}
	p.removeWaitingCalls(q.countThroughLastWithdrawal(end), isExpired)
	for index := range q.calls {
		q.timer.Schedule(max(p.getQueueDeadline(&q.calls[index])-uptime, minExpiryInterval))
	}
}

// startWaitingWithdrawals precedes an addition that bypasses the queue, which they must not undo.
func (p *Provider) startWaitingWithdrawals() {
	if count := p.queue.countThroughLastWithdrawal(len(p.queue.calls)); count > 0 {
		p.removeWaitingCalls(count, func(*call) bool { return false })
	}
}

// countThroughLastWithdrawal returns the calls up to the last one before the index end that has withdrawals.
func (q *queue) countThroughLastWithdrawal(end int) int {
	for end > 0 && len(q.calls[end-1].withdrawals) == 0 {
		end--
	}
	return end
}

// callGroup is waiting calls that leave the queue together.
type callGroup struct {
	calls []call
	list  multihashList
	// idCount is their share of queue.waitingIDCount.
	idCount int
	start   func(callGroup)
}

func (g *callGroup) add(c call) {
	if len(g.calls) > 0 && (g.calls[0].timeout != c.timeout || g.idCount+len(c.multihashes) > MaxCallSize) {
		g.flush()
	}
	g.calls, g.idCount = append(g.calls, c), g.idCount+len(c.multihashes)
	g.list.addAll(c.multihashes)
}

func (g *callGroup) flush() {
	if len(g.calls) > 0 {
		g.start(*g)
		*g = callGroup{start: g.start}
	}
}

// removeWaitingCalls ends the expired calls, and starts the others of the first forcedCount
// beyond the limits. Withdrawals keep their order among all of them.
func (p *Provider) removeWaitingCalls(forcedCount int, isExpired func(*call) bool) {
	q, calls := &p.queue, p.queue.calls
	expired := callGroup{start: p.saveUnsent}
	forced := callGroup{start: func(g callGroup) {
		p.announceCalls(g.calls, g.list, func() { q.waitingIDCount -= g.idCount })
	}}
	q.calls = nil
	for index, c := range calls {
		switch {
		case isExpired(&c):
			expired.add(c)
		case index < forcedCount:
			forced.add(c)
		default:
			q.calls = append(q.calls, c)
			continue
		}
		for _, withdraw := range c.withdrawals {
			expired.flush()
			forced.flush()
			withdraw()
		}
	}
	expired.flush()
	forced.flush()
}

// saveUnsent adds the ids of g to the catalog and the backlog, and reports them as unconfirmed.
func (p *Provider) saveUnsent(g callGroup) {
	release := func() { p.queue.waitingIDCount -= g.idCount }
	p.saveCalls(g.calls, g.list, release, func(b batch, report func([]Result)) {
		results, leases := make([]Result, len(b.items)), record.NewLeaseIndex(b.leases)
		for i, item := range b.items {
			results[i].Expiry = leases.Find(record.ClaimID{Provider: p.Key.ID(), Serial: item.Serial}).GetExpiryTime()
		}
		release()
		report(results)
	})
}
