// Package openloop is the lab's load generator. It schedules calls whatever
// becomes of earlier ones, draws the content of lookups, and judges their answers.
package openloop

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Unbounded is the end of a schedule that only a context ends.
	Unbounded time.Duration = math.MaxInt64
	// maxDrawnDuration keeps the far tail of a distribution from overflowing.
	maxDrawnDuration = 50 * 365 * 24 * time.Hour
	// timerLateness bounds how late a timer of the Go runtime fires on an idle machine.
	timerLateness = 2 * time.Millisecond
)

// ScaleDuration multiplies duration by a random factor, without overflow.
func ScaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(min(float64(duration)*factor, float64(maxDrawnDuration)))
}

// Schedule returns the start time of the next call, or false after the last call.
type Schedule func() (scheduled time.Duration, exists bool)

// NewPoissonSchedule has a mean of rate calls per second between from and until.
// Each call of it makes one draw from random.
func NewPoissonSchedule(random *rand.Rand, rate float64, from, until time.Duration) Schedule {
	return func() (time.Duration, bool) {
		if rate == 0 {
			return 0, false
		}
		from += ScaleDuration(time.Second, random.ExpFloat64()/rate)
		return from, from < until
	}
}

// NewPeriodicSchedule has a call at first, and then one per interval.
func NewPeriodicSchedule(first, interval time.Duration) Schedule {
	previous := first - interval
	return func() (time.Duration, bool) {
		previous += interval
		return previous, true
	}
}

// Start runs call at each time of the schedule, on an event loop whose timers
// runAt sets. It sets the next timer before each call; seeded runs depend on that order.
func (s Schedule) Start(runAt func(at time.Duration, callback func()), call func(scheduled time.Duration)) {
	if scheduled, exists := s(); exists {
		runAt(scheduled, func() {
			s.Start(runAt, call)
			call(scheduled)
		})
	}
}

// Clock measures real time from Origin.
type Clock struct {
	Origin time.Time
	// IsPrecise blocks a thread for the end of each wait, for latencies below a millisecond.
	IsPrecise bool
}

// GetTime returns the time since Origin.
func (c Clock) GetTime() time.Duration { return time.Since(c.Origin) }

// WaitUntil returns early with the error of ctx.
func (c Clock) WaitUntil(ctx context.Context, at time.Duration) error {
	for remaining := at - c.GetTime(); remaining > 0 && ctx.Err() == nil; remaining = at - c.GetTime() {
		if c.IsPrecise {
			if remaining <= timerLateness {
				timeout := unix.NsecToTimeval(int64(remaining))
				_, _ = unix.Select(0, nil, nil, nil, &timeout) // the loop repeats an interrupted call
				continue
			}
			remaining -= timerLateness
		}
		select {
		case <-time.After(remaining):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// Run starts a goroutine at each time of schedule until ctx ends, and waits for
// them. prepare returns the goroutine's function. It runs on the caller's goroutine
// before the scheduled time, so its work adds no latency.
func (c Clock) Run(ctx context.Context, schedule Schedule, prepare func(scheduled time.Duration) (call func())) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for scheduled, exists := schedule(); exists; scheduled, exists = schedule() {
		call := prepare(scheduled)
		if c.WaitUntil(ctx, scheduled) != nil {
			return
		}
		calls.Go(call)
	}
}
