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
	// wakeup starts the resident worker, which exits when it is closed.
	wakeup chan struct{}

	mutex sync.Mutex
	tasks FIFO[func()]
	// runningCount counts the tasks that have started and not returned.
	runningCount int
	// hasStartingWorker reports that a worker is about to take its first task.
	// It then starts the next, so workers multiply only if cores are free or
	// tasks block.
	hasStartingWorker bool
	isResidentIdle    bool
	isClosed          bool
	workers           sync.WaitGroup
}

// New returns a queue that runs at most maxWorkerCount functions at once and
// holds at most maxLength more.
func New(maxWorkerCount, maxLength int) *Queue {
	return &Queue{maxWorkerCount: maxWorkerCount, maxLength: maxLength}
}

// NewResident is New with one goroutine that lives until Close. A frequent task
// with deep calls then finds a stack that has grown already.
func NewResident(maxWorkerCount, maxLength int) *Queue {
	q := &Queue{maxWorkerCount: maxWorkerCount, maxLength: maxLength, wakeup: make(chan struct{}, 1), isResidentIdle: true}
	q.workers.Go(func() {
		for range q.wakeup {
			q.runWorker(true)
		}
	})
	return q
}

// Submit schedules task without blocking. It returns false if the queue is
// full or closed.
func (q *Queue) Submit(task func()) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed || q.tasks.Len()+q.runningCount-q.maxWorkerCount >= q.maxLength {
		return false
	}
	q.tasks.Push(task)
	q.startWorker()
	return true
}

// GetLength returns the number of functions that have not started.
func (q *Queue) GetLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.tasks.Len()
}

// IsIdle reports whether no function runs or waits.
func (q *Queue) IsIdle() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.runningCount == 0 && q.tasks.Len() == 0
}

// startWorker needs the lock.
func (q *Queue) startWorker() {
	if q.hasStartingWorker || q.tasks.Len() == 0 || q.runningCount >= q.maxWorkerCount {
		return
	}
	if q.hasStartingWorker = true; q.isResidentIdle {
		q.isResidentIdle = false
		q.wakeup <- struct{}{}
	} else {
		q.workers.Go(func() { q.runWorker(false) })
	}
}

func (q *Queue) runWorker(isResident bool) {
	GrowStack()
	start := ReadClock()
	q.mutex.Lock()
	for q.hasStartingWorker = false; q.tasks.Len() > 0; q.runningCount-- {
		task := q.tasks.Pop()
		q.runningCount++
		q.startWorker()
		q.mutex.Unlock()
		task()
		if ReadClock()-start > timeSlice/time.Duration(q.maxWorkerCount) && q.GetLength() > 0 {
			WakeMonitor()
			runtime.Gosched()
			start = ReadClock()
		}
		q.mutex.Lock()
	}
	q.isResidentIdle = q.isResidentIdle || isResident
	q.mutex.Unlock()
}

// Close discards the functions that have not started and waits for the others.
func (q *Queue) Close() {
	q.mutex.Lock()
	if !q.isClosed && q.wakeup != nil {
		close(q.wakeup)
	}
	q.isClosed, q.tasks = true, FIFO[func()]{}
	q.mutex.Unlock()
	q.workers.Wait()
}
