package coordinator

import (
	"slices"
	"time"
)

// agreedClock is a leader's estimate of the time on which a majority of the coordinators agree. Only that
// many clocks must be right, so the leader's own may decide nothing that lasts.
type agreedClock struct {
	// startTime is the agreed time at the uptime 0. It is zero until a majority has agreed in this term.
	startTime time.Time
}

// addReadings takes the times, in Unix milliseconds, that coordinators have read between the uptimes first and last.
func (l *leader) addReadings(times []int64, first, last time.Duration) {
	majority, maxSpread := l.network.Coordinators.GetMajority(), 2*l.network.ClockTolerance+last-first
	for sorted := slices.Sorted(slices.Values(times)); len(sorted) >= majority; sorted = sorted[1:] {
		if latest := sorted[majority-1]; latest-sorted[0] <= maxSpread.Milliseconds() {
			l.agreedClock.startTime = time.UnixMilli(latest).Add(-first)
			return
		}
	}
}

// getAgreedTime returns the leader's own time, and false, until a majority has agreed.
func (l *leader) getAgreedTime() (now time.Time, isAgreed bool) {
	if l.agreedClock.startTime.IsZero() {
		return l.host.Now(), false
	}
	return l.agreedClock.startTime.Add(l.host.Uptime()), true
}
