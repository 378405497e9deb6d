package checker

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

// resultCacheTime is the age that the result for a hot key may have.
const resultCacheTime = time.Second

// withdrawal is a call that ends the promise of a record and hides it, unlike one at expiry.
type withdrawal struct {
	call interval
	// hiddenUntil is when the provider may have announced the id again, or farPast if the call may have had no effect.
	hiddenUntil history.Time
}

func (r *record) addWithdrawal(at history.Time, event *history.Withdrawal) {
	added := withdrawal{interval{event.Start, at}, farFuture}
	if event.HasFailed || r.runningAnnounceCount > 0 || r.lastAnnounceEnd > event.Start || event.HasUnprovided && !r.isInCatalog() {
		added.hiddenUntil = farPast
	}
	r.withdrawals, r.content.hasWithdrawals = append(r.withdrawals, added), true
}

// isInCatalog reports whether the history so far proves that the provider's catalog has the id. Only such an id can be withdrawn.
func (r *record) isInCatalog() bool {
	return r.savedSince > r.lastWithdrawalEnd && !slices.ContainsFunc(r.provider.diskLossTimes, func(at history.Time) bool { return at > r.savedSince })
}

// startAnnounce ends the effect of the withdrawals so far.
func (r *record) startAnnounce(at history.Time) {
	r.runningAnnounceCount++
	for i := range r.withdrawals {
		r.withdrawals[i].hiddenUntil = min(r.withdrawals[i].hiddenUntil, at)
	}
}

// endPromise applies a withdrawal that has ended at the instant at. Only a later announce stores the record again.
func (r *record) endPromise(at history.Time) {
	r.storage = newStorage()
	r.droppedAt, r.withdrawnAt, r.content.storedExpiry = at, at, farPast
	for _, other := range r.content.records {
		r.content.storedExpiry = max(r.content.storedExpiry, other.storedExpiry)
	}
}

// isWithdrawnDuring reports whether a withdrawal may end the promise of the record within span.
func (r *record) isWithdrawnDuring(span interval) bool {
	return slices.ContainsFunc(r.withdrawals, func(w withdrawal) bool { return w.call.overlaps(span) })
}

// isStoredThrough reports whether the promise covers the record for a whole lookup.
func (r *record) isStoredThrough(call lookup, readerTime interval) bool {
	return r.storedExpiry > readerTime.end && !r.isWithdrawnDuring(call.span)
}

func (c *content) isStoredThrough(call lookup, readerTime interval) bool {
	return c.storedExpiry > readerTime.end &&
		(!c.hasWithdrawals || slices.ContainsFunc(c.records, func(r *record) bool { return r.isStoredThrough(call, readerTime) }))
}

// mustHideRecord reports whether the result of call may not have the record.
func (c *checker) mustHideRecord(r *record, call lookup) bool {
	isOutsideFaults := !c.faults.disturbance.overlaps(call.span)
	return c.hasEffectiveWithdrawal(r, call.span, func(sending interval) bool {
		return isOutsideFaults && c.hasRunOutsideFaults(r.provider.peer, sending, c.header.WithdrawalDelay) ||
			call.isComplete() && r.provider.hasConfirmation(sending, call.span.start-resultCacheTime) && c.areServersCorrect(interval{sending.start, call.span.end})
	})
}

// mustHideStreamedRecord reports whether no replica may serve the record during call: the withdrawal
// was sent, and all servers have since had the time for a repair.
func (c *checker) mustHideStreamedRecord(r *record, call lookup) bool {
	repair := interval{call.span.start - c.getRepairDeadline(), call.span.end}
	return !c.faults.disturbance.overlaps(repair) && !c.peers.hasServerStart(repair, func(session) bool { return true }) &&
		c.hasEffectiveWithdrawal(r, repair, func(sending interval) bool {
			return (c.hasRunOutsideFaults(r.provider.peer, sending, c.header.WithdrawalDelay) || r.provider.hasConfirmation(sending, sending.end)) &&
				!c.isWithdrawalDestroyed(r, call, interval{sending.start, repair.start})
		})
}

// withdrawalSample is the history.Holders.WithdrawalHolders of one list.
type withdrawalSample struct {
	at      history.Time
	holders []history.Peer
}

// isWithdrawalDestroyed reports whether, in some keyspace that call may read, the lists of span show holders of a
// withdrawal, and each has lost its disk by the end of span. Repair there has no source then.
func (c *checker) isWithdrawalDestroyed(r *record, call lookup, span interval) bool {
	policies := c.migration.viewPolicies(call.span)
	return slices.ContainsFunc(keyspaces[:], func(keyspace history.Version) bool {
		if keyspace != call.Version && !policies.maybeRequired.contains(keyspace) {
			return false
		}
		hasHolders := false
		for _, sample := range r.withdrawalSamples[keyspace] {
			if !newInstant(sample.at).overlaps(span) {
				continue
			}
			for _, peer := range sample.holders {
				hasHolders = true
				if !slices.ContainsFunc(c.peers.sessions[peer], func(run session) bool { return run.lostDisk && run.start > sample.at && run.start <= span.end }) {
					return false
				}
			}
		}
		return hasHolders
	})
}

// hasEffectiveWithdrawal reports whether some withdrawal is in force during span, and isSent holds for the time in which
// the provider could send it. A catalog that is restored after that changes nothing while holders keep the withdrawal.
func (c *checker) hasEffectiveWithdrawal(r *record, span interval, isSent func(sending interval) bool) bool {
	return c.header.WithdrawalDelay != 0 && slices.ContainsFunc(r.withdrawals, func(w withdrawal) bool {
		deadline := span.start
		for _, at := range r.provider.diskLossTimes {
			if at < w.call.start || at > span.end {
				continue
			}
			if deadline = min(deadline, at); span.end > w.call.start+c.header.RecordLifetime-2*c.header.ClockTolerance {
				return false
			}
		}
		return span.end < w.hiddenUntil && isSent(interval{w.call.end, deadline})
	})
}

func (p *provider) addWithdrawalStatus(at history.Time, status *history.WithdrawalStatus) {
	if status.PendingCount == 0 {
		p.confirmations = append(p.confirmations, interval{status.Start, at})
	} else if status.PendingCount > p.pendingCount {
		p.withdrawalTimes = append(p.withdrawalTimes, status.Start)
	}
	p.pendingCount = status.PendingCount
}

// hasConfirmation reports whether a poll within sending, and before deadline, showed no pending withdrawal.
func (p *provider) hasConfirmation(sending interval, deadline history.Time) bool {
	return slices.ContainsFunc(p.confirmations, func(poll interval) bool { return poll.start > sending.start && poll.end < min(sending.end, deadline) })
}

// areServersCorrect reports whether no server has lost its disk or falsified replies during span.
func (c *checker) areServersCorrect(span interval) bool {
	return !c.peers.hasServerStart(span, func(run session) bool { return run.lostDisk }) &&
		!slices.ContainsFunc(c.faults.faults, func(f *fault) bool { return f.kind == history.FaultBadReplies && f.overlaps(span) })
}

// judgeWithdrawalStatus requires that a running provider has no pending withdrawal once the records of its last one have expired.
func (c *checker) judgeWithdrawalStatus(status *history.WithdrawalStatus) {
	c.report.countChecks(promiseAuthentic, 1)
	delay, run := c.header.WithdrawalDelay, c.peers.findSession(status.Provider, status.Start)
	if status.PendingCount == 0 || delay == 0 || run == nil || c.faults.disturbance.overlaps(interval{status.Start - delay, status.Start}) {
		return
	}
	since := run.start
	for _, at := range c.providers.getProvider(status.Provider).withdrawalTimes {
		if at <= status.Start {
			since = max(since, at)
		}
	}
	// The lifetime counts from the first attempt, and one more attempt notices its end.
	if limit := c.header.RecordLifetime + 2*c.header.ClockTolerance + 2*delay; status.Start-since > limit {
		c.report.addViolation(RuleWithdrawalOverdue, "provider %d has %d pending withdrawals at %v, expected none %v after the last was added at %v",
			status.Provider, status.PendingCount, status.Start, limit, since)
	}
}

// hasRunOutsideFaults reports whether one process of peer has run outside faults for duration on end, within span.
func (c *checker) hasRunOutsideFaults(peer history.Peer, span interval, duration history.Time) bool {
	for _, run := range c.peers.getSessionsFrom(peer, span.start) {
		calm := intervalSet{{max(run.start, span.start), min(run.end, span.end)}}
		for _, fault := range c.faults.disturbance {
			calm = calm.subtract(fault)
		}
		if slices.ContainsFunc(calm, func(period interval) bool { return period.end-period.start >= duration }) {
			return true
		}
	}
	return false
}
