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

// Queue is a FIFO of functions. It has goroutines only while there is work. It is safe for concurrent use.
type Queue struct {
	maxWorkerCount int
	maxLength      int

	mutex sync.Mutex
	tasks FIFO[func()]
	// runningCount counts the tasks that have started and not returned.
	runningCount int
	// hasStartingWorker reports that a worker is about to take its first task.
	// It then starts the next, so workers multiply only if cores are free or
	// tasks block.
	hasStartingWorker bool
	isClosed          bool
	workers           sync.WaitGroup
}

// New returns a queue that runs at most maxWorkerCount functions at once and
// holds at most maxLength more.
func New(maxWorkerCount, maxLength int) *Queue {
	return &Queue{maxWorkerCount: maxWorkerCount, maxLength: maxLength}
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
	q.hasStartingWorker = true
	startGoroutine(q)
}

func (q *Queue) runWorker() {
	EnablePreemption()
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
	q.mutex.Unlock()
}

// Close discards the functions that have not started and waits for the others.
func (q *Queue) Close() {
	q.mutex.Lock()
	q.isClosed, q.tasks = true, FIFO[func()]{}
	q.mutex.Unlock()
	q.workers.Wait()
	stopIdleGoroutines()
}
