package flow

import (
	"slices"
	"time"
)

// A writer with a short wait sends its write at once, and the server repeats the Reserve for it.

// journal/queued-stores.md has the measurements behind these values.
const (
	// MaxQueueTime is how long a server keeps a write that has no grant. It outlasts one pause of the budget.
	MaxQueueTime = MaxPause
	// maxQueuedRetryDelay is the retry delay up to which a writer is told to send. That delay can be half of the wait.
	maxQueuedRetryDelay = MaxQueueTime / 2
	// queuedID is the id of the reservations for queued writes.
	queuedID = 0
)

// ReserveQueue reports whether writer should send load now, for which the server then calls ReserveQueued.
// The work of such writes stays within maxBacklog, since they all arrive at once.
func (r *Reservations[Writer]) ReserveQueue(writer Writer, load int, age, now time.Duration) (hasRoom bool) {
	if r.hasGrant(writer, now) { // one stands for all pages of an intent
		return true
	}
	retryDelay, queuedLoad := r.Reserve(writer, queuedID, load, age, now), 0
	for _, w := range r.waiters {
		if w.id == queuedID {
			queuedLoad += w.load
		}
	}
	if hasRoom = retryDelay == 0 || retryDelay <= maxQueuedRetryDelay && r.getBacklog(now)+r.backlog.estimateDuration(queuedLoad) < maxBacklog; !hasRoom {
		r.removeQueued(writer)
	}
	return hasRoom
}

// ReserveQueued is Reserve for a write that has been in the server for queueTime. It is refused if its next attempt would exceed MaxQueueTime.
func (r *Reservations[Writer]) ReserveQueued(writer Writer, load int, age, queueTime, now time.Duration) (retryDelay time.Duration, isRefused bool) {
	if r.hasGrant(writer, now) {
		return 0, false
	}
	retryDelay = r.Reserve(writer, queuedID, load, age, now)
	if isRefused = retryDelay > 0 && queueTime+retryDelay > MaxQueueTime; isRefused {
		r.removeQueued(writer)
	}
	return retryDelay, isRefused
}

func (r *Reservations[Writer]) hasGrant(writer Writer, now time.Duration) bool {
	return slices.ContainsFunc(r.grants, func(g reservation[Writer]) bool { return g.writer == writer && g.deadline >= now })
}

func (r *Reservations[Writer]) removeQueued(writer Writer) {
	r.waiters = slices.DeleteFunc(r.waiters, func(w reservation[Writer]) bool { return w.writer == writer && w.id == queuedID })
}
