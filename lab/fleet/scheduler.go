package fleet

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/google/btree"
)

type timer struct {
	deadline time.Time
	// number orders equal deadlines.
	number   uint64
	callback func()
}

func (t timer) isBefore(other timer) bool {
	return cmp.Or(t.deadline.Compare(other.deadline), cmp.Compare(t.number, other.number)) < 0
}

// scheduler runs timers and the completions of blocking work on one goroutine.
type scheduler struct {
	// timers and timerCount belong to that goroutine.
	timers     *btree.BTreeG[timer]
	timerCount uint64
	// wakeup holds a value whenever run may have missed a completion.
	wakeup chan struct{}

	mutex       sync.Mutex
	completions []func()
}

func newScheduler() scheduler {
	const degree = 16
	return scheduler{timers: btree.NewG(degree, timer.isBefore), wakeup: make(chan struct{}, 1)}
}

// AfterFunc implements world.World.
func (s *scheduler) AfterFunc(delay time.Duration, callback func()) {
	s.timerCount++
	s.timers.ReplaceOrInsert(timer{time.Now().Add(max(delay, 0)), s.timerCount, callback})
}

// runAsync runs work on a goroutine of its own, and then done as a callback.
func runAsync[T any](s *scheduler, work func() (T, error), done func(T, error)) {
	go func() {
		result, err := work()
		s.mutex.Lock()
		s.completions = append(s.completions, func() { done(result, err) })
		s.mutex.Unlock()
		select {
		case s.wakeup <- struct{}{}:
		default:
		}
	}()
}

// run runs callbacks until isDone returns true or ctx ends.
func (s *scheduler) run(ctx context.Context, isDone func() bool) error {
	for ctx.Err() == nil && !isDone() {
		s.waitForCallback(ctx)()
	}
	return context.Cause(ctx)
}

// waitForCallback returns the next callback, or an empty one once ctx has ended.
func (s *scheduler) waitForCallback(ctx context.Context) func() {
	for {
		s.mutex.Lock()
		completions := s.completions
		s.completions = nil
		s.mutex.Unlock()
		for _, completion := range completions {
			s.AfterFunc(0, completion)
		}
		var due <-chan time.Time
		if next, exists := s.timers.Min(); exists {
			if time.Until(next.deadline) <= 0 {
				s.timers.DeleteMin()
				return next.callback
			}
			due = time.After(time.Until(next.deadline))
		}
		select {
		case <-due:
		case <-s.wakeup:
		case <-ctx.Done():
			return func() {}
		}
	}
}
