package flow

import (
	"container/list"
	"errors"
)

// ErrQueueFull refuses a call beyond the limit of a queue. The call has changed nothing.
var ErrQueueFull = errors.New("the queue is full")

// Window starts tasks in order of submission, while the load of the unfinished ones
// is below its limit. The zero value is a serial queue.
type Window struct {
	limit, load int
	waiters     list.List
	isStarting  bool
}

type task struct {
	load  int
	start func(release func())
}

// SetLimit changes the limit, which is at least 1, and starts the tasks that then fit.
func (w *Window) SetLimit(limit int) {
	w.limit = limit
	w.startWaiters()
}

// GetLoad returns the load of the tasks that have started and not been released.
func (w *Window) GetLoad() int { return w.load }

// GetWaitingCount returns the number of tasks that have not started.
func (w *Window) GetWaitingCount() int { return w.waiters.Len() }

// Submit runs start once there is room, possibly before it returns. start must call
// release, now or later; only the first call counts. cancel drops a task that has
// not started.
func (w *Window) Submit(load int, start func(release func())) (cancel func()) {
	element := w.waiters.PushBack(task{load, start})
	w.startWaiters()
	return func() { w.waiters.Remove(element) }
}

// SubmitFirst is Submit ahead of all waiting tasks.
func (w *Window) SubmitFirst(load int, start func(release func())) (cancel func()) {
	element := w.waiters.PushFront(task{load, start})
	w.startWaiters()
	return func() { w.waiters.Remove(element) }
}

// startWaiters does not recurse when a task is released at once.
func (w *Window) startWaiters() {
	if w.isStarting {
		return
	}
	w.isStarting = true
	for w.waiters.Len() > 0 && w.load < max(w.limit, 1) {
		next, _ := w.waiters.Remove(w.waiters.Front()).(task)
		w.load += next.load
		next.start(func() {
			w.load, next.load = w.load-next.load, 0
			w.startWaiters()
		})
	}
	w.isStarting = false
}
