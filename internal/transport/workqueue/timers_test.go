package workqueue

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestTimersFireInOrderAndNeverEarly(t *testing.T) {
	const count, step = 60, time.Millisecond
	queue := NewTimerQueue()
	defer queue.Close()
	// A running callback keeps the others from firing while they are rescheduled.
	started, resumed := make(chan struct{}), make(chan struct{})
	queue.Reset(&Timer{Callback: func() {
		close(started)
		<-resumed
	}}, 0)
	<-started
	timers, fired, startTime := make([]Timer, count), make(chan int, count), ReadClock()
	for index := range timers {
		timers[index].Callback = func() {
			if elapsed := ReadClock() - startTime; elapsed < time.Duration(index)*step {
				t.Errorf("timer %d fired after %s, expected at least %s", index, elapsed, time.Duration(index)*step)
			}
			fired <- index
		}
		queue.Reset(&timers[index], time.Duration(index%2)*math.MaxInt64)
	}
	for index := range timers {
		if queue.Reset(&timers[index], time.Duration(index)*step); index%3 == 0 {
			queue.Stop(&timers[index])
		}
	}
	close(resumed)
	for expected := range count {
		if expected%3 == 0 {
			continue
		}
		if index := <-fired; index != expected {
			t.Fatalf("timer %d fired, expected timer %d", index, expected)
		}
	}
}

func TestTimerFiresAfterEarlierOnesAreStopped(t *testing.T) {
	queue := NewTimerQueue()
	defer queue.Close()
	fired := make(chan struct{})
	stopped, last := &Timer{Callback: func() {}}, &Timer{Callback: func() { fired <- struct{}{} }}
	for _, gap := range []time.Duration{maxEarlyWakeup / 2, 2 * maxEarlyWakeup} {
		queue.Reset(stopped, time.Millisecond)
		queue.Stop(stopped)
		queue.Reset(stopped, time.Hour)
		queue.Reset(last, maxEarlyWakeup+gap)
		queue.Reset(stopped, maxEarlyWakeup)
		queue.Stop(stopped)
		select {
		case <-fired:
		case <-time.After(time.Minute):
			t.Fatalf("a timer %s after a stopped one did not fire", gap)
		}
	}
}

func TestHeapStaysOrderedUnderRandomChanges(t *testing.T) {
	queue := NewTimerQueue()
	defer queue.Close()
	timers, random := make([]Timer, 100), rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		if timer := &timers[random.IntN(len(timers))]; random.IntN(3) == 0 {
			queue.Stop(timer)
		} else {
			queue.Reset(timer, time.Duration(1+random.IntN(1000))*time.Hour)
		}
		for index, entry := range queue.timers {
			if parent := queue.timers[(index-1)/2]; parent.deadline > entry.deadline || entry.timer.index != index || !entry.timer.isScheduled {
				t.Fatalf("entry %d has deadline %s and timer %+v, and its parent deadline %s", index, entry.deadline, entry.timer, parent.deadline)
			}
		}
	}
}
