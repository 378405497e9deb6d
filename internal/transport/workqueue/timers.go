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

// TimerQueue runs many timers on one Alarm. Nearly all timers of calls
// are stopped before they fire, which here costs no allocation and no work of the
// scheduler, and those that fire together share a wake-up. It is safe for concurrent use.
type TimerQueue struct {
	mutex  sync.Mutex
	timers timerHeap
	wakeup Alarm
	// wakeTime is when wakeup fires, or 0 if it is stopped.
	wakeTime  time.Duration
	isRunning bool
}

// NewTimerQueue returns an empty queue, which the caller must close.
func NewTimerQueue() *TimerQueue {
	q := &TimerQueue{}
	q.wakeup = NewAlarm(q.runDue)
	return q
}

// Close keeps all timers from firing, except those that are due.
func (q *TimerQueue) Close() { q.wakeup.Close() }

// Timer is a callback that a TimerQueue can schedule. It must not be copied afterwards.
type Timer struct {
	// Callback delays other timers and sockets for as long as it runs, so it must not block.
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
	q.timers.setTimer(t, now+min(max(delay, 0), math.MaxInt64-now))
	q.scheduleWakeup()
}

// Stop keeps t from firing, unless its callback is about to run.
func (q *TimerQueue) Stop(t *Timer) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !t.isScheduled {
		return
	}
	wasFirst := t.index == 0
	q.timers.removeTimer(t)
	switch {
	case !wasFirst || q.isRunning:
	case len(q.timers) == 0:
		q.wakeTime = 0
		q.wakeup.Stop()
	case q.timers[0].deadline-q.wakeTime > maxEarlyWakeup:
		q.wakeTime = 0
		q.scheduleWakeup()
	}
}

// scheduleWakeup makes wakeup fire by the first deadline. It needs the lock.
func (q *TimerQueue) scheduleWakeup() {
	if q.isRunning || len(q.timers) == 0 || q.wakeTime != 0 && q.wakeTime <= q.timers[0].deadline {
		return
	}
	q.wakeTime = q.timers[0].deadline
	q.wakeup.Set(q.wakeTime)
}

func (q *TimerQueue) runDue() {
	q.mutex.Lock()
	if q.isRunning {
		q.mutex.Unlock()
		return
	}
	for q.isRunning = true; len(q.timers) > 0 && q.timers[0].deadline <= ReadClock(); {
		due := q.timers.removeFirst()
		q.mutex.Unlock()
		due.Callback()
		q.mutex.Lock()
	}
	q.isRunning, q.wakeTime = false, 0
	q.scheduleWakeup()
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

// setTimer adds t, or moves it to deadline.
func (h *timerHeap) setTimer(t *Timer, deadline time.Duration) {
	if !t.isScheduled {
		t.index, t.isScheduled, *h = len(*h), true, append(*h, timerEntry{})
	}
	h.replaceEntry(t.index, timerEntry{deadline, t})
}

func (h *timerHeap) removeTimer(t *Timer) {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	if *h, t.isScheduled = slices.Delete(*h, lastIndex, lastIndex+1), false; last.timer != t {
		h.replaceEntry(t.index, last)
	}
}

func (h *timerHeap) removeFirst() *Timer {
	first := (*h)[0].timer
	h.removeTimer(first)
	return first
}
