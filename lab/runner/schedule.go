package runner

import (
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/lab/history"
)

// getTime returns the present time of the history.
func (r *runner) getTime() history.Time { return r.convertTime(r.world.Now()) }

func (r *runner) convertTime(instant time.Time) history.Time { return instant.Sub(r.origin) }

// getElapsed returns the present time of the scenario.
func (r *runner) getElapsed() time.Duration { return r.getTime() - r.loadStart }

// runAt runs callback at a time of the scenario, unless that is after its end.
func (r *runner) runAt(elapsed time.Duration, callback func()) {
	if elapsed <= r.scenario.Duration.Get() {
		r.world.AfterFunc(max(elapsed-r.getElapsed(), 0), callback)
	}
}

// runAfter is runAt for a time from now.
func (r *runner) runAfter(delay time.Duration, callback func()) {
	r.runAt(r.getElapsed()+delay, callback)
}

// repeatDuringLoad runs callback at each multiple of interval in the scenario.
func (r *runner) repeatDuringLoad(interval time.Duration, callback func()) {
	interval = max(interval, time.Millisecond)
	var schedule func(elapsed time.Duration)
	schedule = func(elapsed time.Duration) {
		r.runAt(elapsed, func() {
			callback()
			schedule(elapsed + interval)
		})
	}
	schedule(interval)
}

// repeat runs callback now and then once per interval, until the run ends.
func (r *runner) repeat(interval time.Duration, callback func()) {
	callback()
	r.world.AfterFunc(interval, func() { r.repeat(interval, callback) })
}

// waitUntil evaluates condition once per poll interval, and tells done whether
// it held before timeout.
func (r *runner) waitUntil(timeout time.Duration, condition func() bool, done func(isMet bool)) {
	deadline := r.getTime() + timeout
	var poll func()
	poll = func() {
		if isMet := condition(); isMet || r.getTime() >= deadline {
			done(isMet)
		} else {
			r.world.AfterFunc(r.getPollInterval(), poll)
		}
	}
	poll()
}

// getPollInterval is short enough to see every policy, since each lasts a lease.
func (r *runner) getPollInterval() time.Duration { return r.parameters.MembershipLease / 8 }

// maxSpreadStepCount bounds the distinct times in one spread, because parallel
// shards of the simulator synchronize at each.
const maxSpreadStepCount = 128

// spread starts an operation for each of elements, evenly over duration, and
// runs done when all have finished.
func spread[T any](r *runner, elements []T, duration time.Duration, start func(element T, finish func()), done func()) {
	host.ForEach(len(elements), len(elements), func(index int, finish func()) {
		delay := time.Duration(float64(duration) * float64(index*maxSpreadStepCount/len(elements)) / maxSpreadStepCount)
		r.world.AfterFunc(delay, func() { start(elements[index], finish) })
	}, done)
}

// operationQueue runs operations one at a time. Its first one is in progress.
type operationQueue struct{ operations []func() }

// enqueue runs operation after the earlier ones, and done after it has finished.
func (q *operationQueue) enqueue(operation func(finish func()), done func()) {
	q.operations = append(q.operations, func() {
		operation(func() {
			if q.operations = q.operations[1:]; len(q.operations) > 0 {
				q.operations[0]()
			}
			done()
		})
	})
	if len(q.operations) == 1 {
		q.operations[0]()
	}
}
