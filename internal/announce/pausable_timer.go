package announce

import (
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/host"
)

// pausableTimer is a timeout that does not count the time in which it is paused.
type pausableTimer struct {
	host  host.Host
	timer *host.Timer
	// deadline is the uptime at which the timeout would end without pauses, whose sum is pausedTime.
	deadline, pausedTime time.Duration
	// pauseCount is the pauses that have not ended, and pauseTime the start of the first.
	pauseCount int
	pauseTime  time.Duration
	// resumeTime is the end of the last pause that took any time, or 0.
	resumeTime time.Duration
	isStopped  bool
}

func startPausableTimer(h host.Host, timeout time.Duration, callback func()) *pausableTimer {
	t := &pausableTimer{host: h, timer: host.NewTimer(h, callback), deadline: h.Uptime() + timeout}
	t.timer.Schedule(timeout)
	return t
}

// minPauseDuration separates a wait from the time that a callback takes.
const minPauseDuration = time.Millisecond

// pause lasts until the first call of resume.
func (t *pausableTimer) pause() (resume func()) {
	if t.pauseCount++; t.pauseCount == 1 {
		t.pauseTime = t.host.Uptime()
		t.timer.Stop()
	}
	isResumed := false
	return func() {
		if isResumed {
			return
		}
		isResumed = true
		if t.pauseCount--; t.pauseCount > 0 || t.isStopped {
			return
		}
		if now := t.host.Uptime(); now-t.pauseTime >= minPauseDuration {
			t.pausedTime, t.resumeTime = t.pausedTime+now-t.pauseTime, now
		}
		t.timer.Schedule(max(t.deadline+t.pausedTime-t.host.Uptime(), 0))
	}
}

// getRunTime returns the time since the last pause. It is unlimited before the first.
func (t *pausableTimer) getRunTime() time.Duration {
	switch {
	case t.pauseCount > 0:
		return 0
	case t.resumeTime == 0:
		return math.MaxInt64
	}
	return t.host.Uptime() - t.resumeTime
}

func (t *pausableTimer) stop() {
	t.isStopped = true
	t.timer.Stop()
}
