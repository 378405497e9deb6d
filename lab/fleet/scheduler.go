package fleet

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

type timer struct {
	deadline time.Time
	callback func()
}

// scheduler runs timers and the completions of blocking work on one goroutine.
type scheduler struct {
	// timers is in ascending order of deadline, and belongs to that goroutine.
	timers []timer
	// wakeup holds a value whenever run may have missed a completion.
	wakeup chan struct{}

	mutex       sync.Mutex
	completions []func()
}

// AfterFunc implements world.World.
func (s *scheduler) AfterFunc(delay time.Duration, callback func()) {
	deadline := time.Now().Add(max(delay, 0))
	index := sort.Search(len(s.timers), func(index int) bool { return s.timers[index].deadline.After(deadline) })
	s.timers = slices.Insert(s.timers, index, timer{deadline, callback})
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
		if len(s.timers) > 0 {
			next := s.timers[0]
			if time.Until(next.deadline) <= 0 {
				s.timers[0], s.timers = timer{}, s.timers[1:]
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
