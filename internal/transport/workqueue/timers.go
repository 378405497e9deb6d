package workqueue

import (
	"math"
	"slices"
	"sync"
	"time"
)

// maxEarlyWakeup is how long before the first deadline a queue may wake for nothing. An
// idle queue thus stays asleep, and a busy one seldom moves the runtime's timer.
const maxEarlyWakeup = 10 * time.Millisecond

// TimerQueue runs many timers on one timer of the runtime. Nearly all timers of calls
// are stopped before they fire, which here costs no allocation and no work of the
// scheduler, and those that fire together share a goroutine. The zero value is empty.
// It is safe for concurrent use.
type TimerQueue struct {
	mutex  sync.Mutex
	timers timerHeap
	wakeup *time.Timer
	// wakeTime is when wakeup fires, or 0 if it is stopped.
	wakeTime  time.Duration
	isRunning bool
}

// Timer is a callback that a TimerQueue can schedule. It must not be copied afterwards.
type Timer struct {
	// Callback delays the other timers of its queue for as long as it runs.
	Callback func()

	// index is in the heap, if isScheduled.
	index       int
	isScheduled bool
}

// Reset schedules t to fire after delay, instead of at any earlier deadline.
func (q *TimerQueue) Reset(t *Timer, delay time.Duration) {
	now := ReadClock()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !t.isScheduled {
		t.index, t.isScheduled, q.timers = len(q.timers), true, append(q.timers, timerEntry{})
	}
	q.timers.replaceEntry(t.index, timerEntry{now + min(max(delay, 0), math.MaxInt64-now), t})
	q.scheduleWakeup(now)
}

// Stop keeps t from firing, unless its callback is about to run.
func (q *TimerQueue) Stop(t *Timer) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !t.isScheduled {
		return
	}
	wasFirst := t.index == 0
	q.removeTimer(t)
	switch {
	case !wasFirst || q.isRunning:
	case len(q.timers) == 0:
		q.wakeTime = 0
		q.wakeup.Stop()
	case q.timers[0].deadline-q.wakeTime > maxEarlyWakeup:
		q.wakeTime = 0
		q.scheduleWakeup(ReadClock())
	}
}

// scheduleWakeup makes wakeup fire by the first deadline. It needs the lock.
func (q *TimerQueue) scheduleWakeup(now time.Duration) {
	if q.isRunning || len(q.timers) == 0 || q.wakeTime != 0 && q.wakeTime <= q.timers[0].deadline {
		return
	}
	if q.wakeTime = q.timers[0].deadline; q.wakeup == nil {
		q.wakeup = time.AfterFunc(q.wakeTime-now, q.runDue)
	} else {
		q.wakeup.Reset(q.wakeTime - now)
	}
}

func (q *TimerQueue) runDue() {
	GrowStack()
	q.mutex.Lock()
	if q.isRunning {
		q.mutex.Unlock()
		return
	}
	for q.isRunning = true; len(q.timers) > 0 && q.timers[0].deadline <= ReadClock(); {
		due := q.timers[0].timer
		q.removeTimer(due)
		q.mutex.Unlock()
		due.Callback()
		q.mutex.Lock()
	}
	q.isRunning, q.wakeTime = false, 0
	q.scheduleWakeup(ReadClock())
	q.mutex.Unlock()
}

// timerHeap is a binary min-heap. It holds the deadlines, so that a comparison reads no timer.
type timerHeap []timerEntry

type timerEntry struct {
	deadline time.Duration
	timer    *Timer
}

// replaceEntry overwrites the entry at index, and restores the order.
func (h timerHeap) replaceEntry(index int, entry timerEntry) {
	for {
		next := (index - 1) / 2
		if index == 0 || h[next].deadline <= entry.deadline {
			if next = 2*index + 1; next+1 < len(h) && h[next+1].deadline < h[next].deadline {
				next++
			}
			if next >= len(h) || entry.deadline <= h[next].deadline {
				break
			}
		}
		h[index], h[next].timer.index = h[next], index
		index = next
	}
	h[index], entry.timer.index = entry, index
}

func (q *TimerQueue) removeTimer(t *Timer) {
	lastIndex := len(q.timers) - 1
	last := q.timers[lastIndex]
	if q.timers, t.isScheduled = slices.Delete(q.timers, lastIndex, lastIndex+1), false; last.timer != t {
		q.timers.replaceEntry(t.index, last)
	}
}
