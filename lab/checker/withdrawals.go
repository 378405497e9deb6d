package checker

import (
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// withdrawal is a call that ends the promise of a record and hides it, unlike one at expiry.
type withdrawal struct {
	call interval
	// hiddenUntil is when the provider may have announced the id again, or farPast if the call failed.
	hiddenUntil history.Time
}

func (r *record) addWithdrawal(at history.Time, event *history.Withdrawal) {
	added := withdrawal{interval{event.Start, at}, farFuture}
	if event.HasFailed || r.runningAnnounceCount > 0 || r.lastAnnounceEnd > event.Start {
		added.hiddenUntil = farPast
	}
	r.withdrawals, r.content.hasWithdrawals = append(r.withdrawals, added), true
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

// mustHideRecord reports whether no lookup during span may return the record: the lookup is outside faults, and the
// provider has had the time to send a withdrawal. A catalog that is restored after that changes nothing while
// holders keep the withdrawal.
func (c *checker) mustHideRecord(r *record, span interval) bool {
	if c.header.WithdrawalDelay == 0 || c.faults.disturbance.overlaps(span) {
		return false
	}
	return slices.ContainsFunc(r.withdrawals, func(w withdrawal) bool {
		deadline := span.start
		for _, at := range r.provider.diskLossTimes {
			if at < w.call.start || at > span.end {
				continue
			}
			if deadline = min(deadline, at); span.end > w.call.start+c.header.RecordLifetime-2*c.header.ClockTolerance {
				return false
			}
		}
		return span.end < w.hiddenUntil && c.hasRunOutsideFaults(r.provider.peer, interval{w.call.end, deadline}, c.header.WithdrawalDelay)
	})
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
