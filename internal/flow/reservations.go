package flow

import (
	"slices"
	"time"
)

// journal/write-flow-on-machines.md has the measurements behind these values.
const (
	// targetBacklog is the work below which any writer gets a grant. The oldest gets one up to twice that.
	targetBacklog = 200 * time.Millisecond
	// maxBacklog is the work from which admitted writers need a new grant.
	maxBacklog = 4 * targetBacklog
	// GrantLifetime is how long a write may take to arrive, and a waiter to return.
	GrantLifetime = 2 * time.Second
	// minRetryDelay and maxRetryDelay bound the time after which a waiter asks again.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 30 * time.Second
	// maxGrantLoad is about the load of one request to a busy server.
	maxGrantLoad = 256
	// maxListLength bounds the waiters and the grants. Younger callers wait without an entry.
	maxListLength = 1024
	// blockingAge is added to the age of a write that blocks a quorum, which ranks it before all others.
	blockingAge = time.Hour
)

// Pressure tells an admitted writer how to go on.
type Pressure uint8

// The levels of Pressure.
const (
	// PressureNone allows more concurrent writes.
	PressureNone Pressure = iota
	// PressureContended asks for fewer and larger writes.
	PressureContended
	// PressureFull also ends the writer's admission.
	PressureFull
)

// Reservations admits a writer before it sends a series of large writes, while the
// server's backlog is short. The oldest operation goes first, on every server alike, so
// that quorums complete one after the other. The zero value is ready for use.
type Reservations[Writer comparable] struct {
	// Budget, if not nil, adds its pause to the backlog.
	Budget  *BackgroundBudget
	backlog backlog
	// grants are for writes that have not begun. They ascend by deadline.
	grants      []reservation[Writer]
	grantedLoad int
	// unusedShare is the smoothed share of grants that expired on an idle server. It is not
	// counted, so callers that reserve without writing cannot keep others out.
	unusedShare float64
	// waiters ascends by startTime.
	waiters   []reservation[Writer]
	queueRate queueRate
}

type reservation[Writer comparable] struct {
	writer Writer
	id     uint64
	load   int
	// startTime is when the writer's operation began.
	startTime, deadline time.Duration
}

// Reserve returns 0 if writer may begin to send load, in any number of writes. Otherwise it
// should ask again, with the same id, after the returned time. Its operation began age before now.
func (r *Reservations[Writer]) Reserve(writer Writer, id uint64, load int, age, now time.Duration) (retryDelay time.Duration) {
	return r.reserve(writer, id, load, age, now, r.getPause(now))
}

// ReserveBlocking is Reserve for a write without which no quorum can form. It goes first, and does not wait
// for the budget: nearly every bulk call needs some slow server, so those servers' pauses would pace them all.
func (r *Reservations[Writer]) ReserveBlocking(writer Writer, id uint64, load int, age, now time.Duration) (retryDelay time.Duration) {
	return r.reserve(writer, id, load, age+blockingAge, now, 0)
}

func (r *Reservations[Writer]) reserve(writer Writer, id uint64, load int, age, now, pause time.Duration) (retryDelay time.Duration) {
	isRequest := func(w reservation[Writer]) bool { return w.writer == writer && w.id == id }
	// A queued write can arrive before its retry time, which is rounded down to milliseconds for the others.
	hasWaited := slices.ContainsFunc(r.waiters, func(w reservation[Writer]) bool {
		return isRequest(w) && w.deadline-GrantLifetime-time.Millisecond <= now
	})
	r.waiters = slices.DeleteFunc(r.waiters, func(w reservation[Writer]) bool { return w.deadline < now || isRequest(w) })
	isQueued := hasWaited || len(r.waiters) > 0
	rank, olderLoad := 0, 0
	for ; rank < len(r.waiters) && r.waiters[rank].startTime <= now-age; rank++ {
		olderLoad += r.waiters[rank].load
	}
	// Older waiters may never return, so they keep only the upper half of the room.
	backlog, olderWork := r.getBacklog(now), r.backlog.estimateDuration(olderLoad)
	if rank > 0 || !hasWaited { // the oldest writer pauses once, as a copy does, so that copies cannot starve it
		backlog += pause
	}
	if backlog+min(olderWork, targetBacklog) < 2*targetBacklog {
		r.addGrant(reservation[Writer]{writer: writer, load: min(load, maxGrantLoad), deadline: now + GrantLifetime})
		r.queueRate.addGrant(load, isQueued, now)
		return 0
	}
	// Less than the expected wait, because a late return leaves the server idle, which would lengthen the next estimate of queueRate.
	retryDelay = min(max(backlog-targetBacklog+max(olderWork*3/4, r.queueRate.estimateWait(olderLoad)/2), minRetryDelay), maxRetryDelay)
	r.waiters = slices.Insert(r.waiters, rank, reservation[Writer]{writer, id, load, now - age, now + retryDelay + GrantLifetime})
	r.waiters = r.waiters[:min(len(r.waiters), maxListLength)]
	return retryDelay
}

// BeginWrite counts a write that has waited for queueDelay, and uses up a grant to writer
// if there is one. The caller must call finish once, when the write has ended.
func (r *Reservations[Writer]) BeginWrite(writer Writer, load int, queueDelay, now time.Duration) (finish func(now time.Duration)) {
	if index := slices.IndexFunc(r.grants, func(g reservation[Writer]) bool { return g.writer == writer }); index >= 0 {
		r.removeGrant(index)
		r.unusedShare -= r.unusedShare / 16
	}
	return r.backlog.beginWrite(load, queueDelay, now)
}

// GetPressure returns the level for the reply to a write that has finished.
func (r *Reservations[Writer]) GetPressure(now time.Duration) Pressure {
	switch backlog := r.getBacklog(now) + r.getPause(now); {
	case backlog >= maxBacklog:
		return PressureFull
	case backlog >= targetBacklog/2 || slices.ContainsFunc(r.waiters, func(w reservation[Writer]) bool { return w.deadline >= now }):
		return PressureContended
	}
	return PressureNone
}

// IsContended reports whether writes queue, or wait for a grant.
func (r *Reservations[Writer]) IsContended(now time.Duration) bool {
	return r.GetPressure(now) != PressureNone
}

func (r *Reservations[Writer]) getPause(now time.Duration) time.Duration {
	if r.Budget == nil {
		return 0
	}
	return r.Budget.GetPause(now)
}

// getBacklog returns the time that the server needs for the writes that it has or expects.
func (r *Reservations[Writer]) getBacklog(now time.Duration) time.Duration {
	arrived := r.backlog.getDuration(now)
	for len(r.grants) > 0 && r.grants[0].deadline < now {
		if r.removeGrant(0); arrived == 0 { // otherwise its write may be queued
			r.unusedShare += (1 - r.unusedShare) / 16
		}
	}
	// The queue before the handler has granted writes, which must not count twice.
	return max(arrived, r.backlog.estimateDuration(r.backlog.runningLoad+int(float64(r.grantedLoad)*(1-r.unusedShare))))
}

func (r *Reservations[Writer]) addGrant(grant reservation[Writer]) {
	if len(r.grants) == maxListLength {
		r.removeGrant(0)
	}
	r.grants, r.grantedLoad = append(r.grants, grant), r.grantedLoad+grant.load
}

func (r *Reservations[Writer]) removeGrant(index int) {
	r.grantedLoad -= r.grants[index].load
	r.grants = slices.Delete(r.grants, index, index+1)
}
