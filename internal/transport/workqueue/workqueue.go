// Package workqueue runs functions in FIFO order on a bounded number of
// goroutines, and decides when a hand-off to another goroutine can be skipped.
package workqueue

import (
	"runtime"
	"sync"
	"time"
)

// timeSlice is how long Go's scheduler lets a goroutine run. The workers of a
// queue share one, so that without a free core a busy queue delays the reader of
// a socket no more than a single goroutine would.
const timeSlice = 10 * time.Millisecond

// Queue is a FIFO of functions. Its goroutines exist only while there is work,
// but for an optional resident one. It is safe for concurrent use.
type Queue struct {
	maxWorkerCount int
	maxLength      int
	// handoff passes a task to the resident worker, which exits when it is closed.
	handoff chan func()

	mutex sync.Mutex
	tasks FIFO[func()]
	// busyCount excludes the resident worker while hasIdleWorker is set.
	busyCount     int
	hasIdleWorker bool
	isClosed      bool
	workers       sync.WaitGroup
}

// New returns a queue that runs at most maxWorkerCount functions at once and
// holds at most maxLength more.
func New(maxWorkerCount, maxLength int) *Queue {
	return &Queue{maxWorkerCount: maxWorkerCount, maxLength: maxLength}
}

// NewResident is New with one goroutine that lives until Close. A frequent task
// with deep calls then finds a stack that has grown already.
func NewResident(maxWorkerCount, maxLength int) *Queue {
	q := &Queue{maxWorkerCount: maxWorkerCount, maxLength: maxLength, handoff: make(chan func(), 1), hasIdleWorker: true}
	q.workers.Go(func() {
		for task := range q.handoff {
			q.runWorker(task, true)
		}
	})
	return q
}

// Submit schedules task without blocking. It returns false if the queue is
// full or closed.
func (q *Queue) Submit(task func()) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case q.isClosed:
		return false
	case q.hasIdleWorker:
		q.busyCount++
		q.hasIdleWorker = false
		q.handoff <- task
	case q.busyCount < q.maxWorkerCount:
		q.busyCount++
		q.workers.Go(func() { q.runWorker(task, false) })
	case q.tasks.Len() < q.maxLength:
		q.tasks.Push(task)
	default:
		return false
	}
	return true
}

// GetLength returns the number of functions that wait for a goroutine.
func (q *Queue) GetLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.tasks.Len()
}

// IsIdle reports whether no function runs or waits.
func (q *Queue) IsIdle() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.busyCount == 0
}

func (q *Queue) runWorker(task func(), isResident bool) {
	for start := ReadClock(); ; {
		task()
		if task = q.takeTask(isResident); task == nil {
			return
		}
		if ReadClock()-start > timeSlice/time.Duration(q.maxWorkerCount) {
			runtime.Gosched()
			start = ReadClock()
		}
	}
}

// takeTask returns the next task, or nil if there is none.
func (q *Queue) takeTask(isResident bool) func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.tasks.Len() > 0 {
		return q.tasks.Pop()
	}
	q.busyCount--
	q.hasIdleWorker = q.hasIdleWorker || isResident
	return nil
}

// Close discards the functions that have not started and waits for the others.
func (q *Queue) Close() {
	q.mutex.Lock()
	if !q.isClosed && q.handoff != nil {
		close(q.handoff)
	}
	q.isClosed, q.tasks = true, FIFO[func()]{}
	q.mutex.Unlock()
	q.workers.Wait()
}
