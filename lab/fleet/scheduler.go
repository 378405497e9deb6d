package fleet

import (
	"cmp"
	"container/heap"
	"context"
	"slices"
	"sync"
	"time"
)

type timer struct {
	deadline time.Time
	// number orders equal deadlines.
	number   uint64
	callback func()
}

// timerHeap implements heap.Interface, with the earliest timer first.
type timerHeap []*timer

func (h timerHeap) Len() int      { return len(h) }
func (h timerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(t any)   { *h = append(*h, t.(*timer)) }

func (h timerHeap) Less(i, j int) bool {
	return cmp.Or(h[i].deadline.Compare(h[j].deadline), cmp.Compare(h[i].number, h[j].number)) < 0
}

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// scheduler runs timers and the completions of blocking work on one goroutine.
type scheduler struct {
	// timers and timerCount belong to that goroutine.
	timers     timerHeap
	timerCount uint64
	// wakeup holds a value whenever run may have missed a completion.
	wakeup chan struct{}

	mutex       sync.Mutex
	completions []func()
}

// AfterFunc implements world.World.
func (s *scheduler) AfterFunc(delay time.Duration, callback func()) {
	s.timerCount++
	heap.Push(&s.timers, &timer{time.Now().Add(max(delay, 0)), s.timerCount, callback})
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
				heap.Pop(&s.timers)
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
