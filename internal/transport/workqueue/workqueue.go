// Package workqueue runs functions in FIFO order on a bounded number of
// goroutines that exist only while there is work.
package workqueue

import "sync"

// Queue is a FIFO of functions. It is safe for concurrent use.
type Queue struct {
	maxWorkerCount int
	maxLength      int

	mutex       sync.Mutex
	tasks       []func()
	workerCount int
	isClosed    bool
	workers     sync.WaitGroup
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
	switch {
	case q.isClosed:
		return false
	case q.workerCount < q.maxWorkerCount:
		q.workerCount++
		q.workers.Go(func() { q.runWorker(task) })
	case len(q.tasks) < q.maxLength:
		q.tasks = append(q.tasks, task)
	default:
		return false
	}
	return true
}

func (q *Queue) runWorker(task func()) {
	for ; task != nil; task = q.takeTask() {
		task()
	}
}

// takeTask returns the next task, or nil if the calling worker must exit.
func (q *Queue) takeTask() func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.tasks) == 0 {
		q.tasks = nil
		q.workerCount--
		return nil
	}
	task := q.tasks[0]
	q.tasks[0] = nil
	q.tasks = q.tasks[1:]
	return task
}

// Close discards the functions that have not started and waits for the others.
func (q *Queue) Close() {
	q.mutex.Lock()
	q.isClosed, q.tasks = true, nil
	q.mutex.Unlock()
	q.workers.Wait()
}
