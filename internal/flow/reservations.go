package flow

import (
	"slices"
	"time"
)

const (
	// initialReservedLoad is one large write, in records.
	initialReservedLoad = 512
	// targetWriteDelay is the time that the median reserved write spends at a saturated server.
	targetWriteDelay = 250 * time.Millisecond
	// targetSchedulingDelay is how long writes may make a small request wait for a core. A read
	// waits several times, and must stay below the delay at which a Shedder refuses it.
	targetSchedulingDelay = 10 * time.Millisecond
	// maxPauseFactor leaves writes a share of a server that other work keeps busy.
	maxPauseFactor = 8
	// grantLifetime is how long a write may take to arrive, and a waiter to return.
	grantLifetime = 2 * time.Second
	// minRetryDelay and maxRetryDelay bound the time after which a waiter asks again.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 8 * time.Second
	// maxWaiterCount bounds the time of Reserve. Younger callers wait without an entry.
	maxWaiterCount = 256
)

// Reservations admits large writes before they are sent. Its limit on the load that is
// on its way or being stored follows how long writes wait at the server. The oldest
// operation goes first, on every server alike, so that quorums complete one after
// the other. The zero value is ready for use.
type Reservations[Writer comparable] struct {
	limit int
	// load is that of grants, and of the writes that have claimed one and not finished.
	load   int
	grants []reservation[Writer]
	// waiters ascends by time.
	waiters []reservation[Writer]
	// cycleDuration is the smoothed time from a grant to the end of its write, and
	// cycleLoad the smoothed load meanwhile. Their ratio is the server's throughput.
	cycleDuration time.Duration
	cycleLoad     int
	// congestionEnd is grantLifetime after the last late write.
	congestionEnd time.Duration
	// schedulingDelay is smoothed over the samples.
	schedulingDelay time.Duration
	// If even one write at a time delays other requests, each is followed by a pause of
	// pauseFactor times cycleDuration. The latest lasts until pauseEnd.
	pauseFactor float64
	pauseEnd    time.Duration
}

type reservation[Writer comparable] struct {
	writer Writer
	id     uint64
	load   int
	// time is when a grant was made, or when the operation of a waiter began.
	time, deadline time.Duration
}

// AddSchedulingDelay records how long a request that needs no disk waited for its handler.
func (r *Reservations[Writer]) AddSchedulingDelay(delay time.Duration) {
	r.schedulingDelay += (min(delay, 8*targetSchedulingDelay) - r.schedulingDelay) / 4
}

// Reserve returns 0 if it grants load to writer. Otherwise writer should ask again,
// with the same id, after the returned time. Its operation began age before now.
func (r *Reservations[Writer]) Reserve(writer Writer, id uint64, load int, age, now time.Duration) (retryDelay time.Duration) {
	if r.limit == 0 {
		r.limit, r.cycleLoad, r.cycleDuration = initialReservedLoad, initialReservedLoad, targetWriteDelay
	}
	r.expireGrants(now)
	r.waiters = slices.DeleteFunc(r.waiters, func(w reservation[Writer]) bool { return w.deadline < now || w.writer == writer && w.id == id })
	// Room is kept only for the older waiters that are about to return.
	index, loadAhead, dueLoad := 0, r.load, r.load
	for ; index < len(r.waiters) && r.waiters[index].time <= now-age; index++ {
		w := &r.waiters[index]
		if loadAhead += w.load; (w.deadline - grantLifetime - now).Abs() < r.cycleDuration/2 {
			dueLoad += w.load
		}
	}
	// An idle server waits for no older waiter, which may never return.
	if now >= r.pauseEnd && (r.load == 0 || dueLoad < r.limit && r.schedulingDelay <= targetSchedulingDelay) {
		r.grants, r.load = append(r.grants, reservation[Writer]{writer, id, load, now, now + grantLifetime}), r.load+load
		return 0
	}
	// Less than the expected wait, because the estimate is rough.
	wait := time.Duration(float64(r.cycleDuration) * (1 + r.pauseFactor) * float64(max(loadAhead-r.limit, 0)+load) / float64(r.cycleLoad))
	retryDelay = min(max(wait*3/4, r.pauseEnd-now, minRetryDelay), maxRetryDelay)
	r.waiters = slices.Insert(r.waiters, index, reservation[Writer]{writer, id, load, now - age, now + retryDelay + grantLifetime})
	r.waiters = r.waiters[:min(len(r.waiters), maxWaiterCount)]
	return retryDelay
}

// expireGrants raises the limit by each unused grant, so that callers which reserve
// without writing cannot keep others out. Under congestion the write may only be late.
func (r *Reservations[Writer]) expireGrants(now time.Duration) {
	for ; len(r.grants) > 0 && r.grants[0].deadline < now; r.grants = r.grants[1:] {
		if now >= r.congestionEnd {
			r.raiseLimit(r.grants[0].load)
		}
		r.load -= r.grants[0].load
	}
}

// raiseLimit has an effect only while the limit is in use.
func (r *Reservations[Writer]) raiseLimit(load int) {
	if 2*r.load >= r.limit {
		r.limit += load
	}
}

// Claim begins a write that arrived at arrivalTime, and uses up a grant of load to
// writer if there is one. The caller must call finish once, when the write has ended.
func (r *Reservations[Writer]) Claim(writer Writer, load int, arrivalTime time.Duration) (finish func(now time.Duration)) {
	index := slices.IndexFunc(r.grants, func(g reservation[Writer]) bool { return g.writer == writer && g.load == load })
	var grant reservation[Writer]
	if index >= 0 {
		grant = r.grants[index]
		r.grants = slices.Delete(r.grants, index, index+1)
	}
	return func(now time.Duration) {
		switch delay := now - arrivalTime; {
		case index >= 0 && r.schedulingDelay > targetSchedulingDelay:
			r.limit, r.congestionEnd = max(r.limit/2, 1), now+grantLifetime
			if r.load == load {
				r.pauseFactor = min(r.pauseFactor*1.5+0.5, maxPauseFactor)
			}
		case index >= 0 && r.pauseFactor > 0:
			r.pauseFactor = max(r.pauseFactor*0.9-0.1, 0)
		case delay > targetWriteDelay && r.limit > 0:
			r.limit, r.congestionEnd = max(r.limit-load*int(min(delay/targetWriteDelay, 4))/4, 1), now+grantLifetime
		case delay > targetWriteDelay/4:
			r.raiseLimit(grant.load / 4)
		default:
			r.raiseLimit(grant.load)
		}
		if index >= 0 {
			r.cycleDuration += (now - grant.time - r.cycleDuration) / 8
			r.cycleLoad += (r.load - r.cycleLoad) / 8
			r.load, r.pauseEnd = r.load-load, now+time.Duration(r.pauseFactor*float64(r.cycleDuration))
		}
	}
}
