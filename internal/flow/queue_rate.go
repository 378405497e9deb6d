package flow

import "time"

// queueRate measures how fast the waiters of Reservations get their grants. Unlike a backlog's throughput it
// includes the pauses of the budget, without which each waiter would ask again many times too early.
type queueRate struct {
	// waitTime is the time between the latest grants while writers waited, and grantedLoad the load of those. Both decay with each.
	waitTime    time.Duration
	grantedLoad float64
	grantTime   time.Duration
}

func (q *queueRate) addGrant(load int, hasWaiters bool, now time.Duration) {
	if !hasWaiters {
		*q = queueRate{}
	} else if q.grantTime != 0 {
		q.waitTime += min(now-q.grantTime, maxBusySample) - q.waitTime/backlogSampleCount
		q.grantedLoad += float64(load) - q.grantedLoad/backlogSampleCount
	}
	q.grantTime = now
}

// estimateWait returns the time in which load gets its grants, or 0 before the first sample.
func (q *queueRate) estimateWait(load int) time.Duration {
	if q.grantedLoad == 0 {
		return 0
	}
	return time.Duration(float64(q.waitTime) * float64(load) / q.grantedLoad)
}
