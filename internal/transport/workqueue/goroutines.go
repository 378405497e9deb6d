package workqueue

import (
	"slices"
	"sync"
)

// maxIdleGoroutineCount covers the writes that share an fsync. The collector shrinks idle stacks.
const maxIdleGoroutineCount = 16

// idleGoroutines are shared by the queues of a process. A new goroutine would have to grow
// its stack, and the last to finish has the one that is most likely cached.
var idleGoroutines struct {
	mutex sync.Mutex
	// inputs has a channel for each, on which it receives its next queue.
	inputs []chan *Queue
}

// startGoroutine runs a worker of q, and counts it in q.workers.
func startGoroutine(q *Queue) {
	q.workers.Add(1)
	idle := &idleGoroutines
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	if last := len(idle.inputs) - 1; last >= 0 {
		idle.inputs[last] <- q
		idle.inputs = slices.Delete(idle.inputs, last, last+1)
	} else {
		go runGoroutine(q)
	}
}

func runGoroutine(q *Queue) {
	input, idle := make(chan *Queue, 1), &idleGoroutines
	for ; q != nil; q = <-input {
		GrowStack()
		q.runWorker()
		idle.mutex.Lock()
		if len(idle.inputs) < maxIdleGoroutineCount {
			idle.inputs = append(idle.inputs, input)
		} else {
			close(input)
		}
		idle.mutex.Unlock()
		q.workers.Done()
	}
}

// stopIdleGoroutines leaves none behind after the last queue is closed.
func stopIdleGoroutines() {
	idle := &idleGoroutines
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	for _, input := range idle.inputs {
		close(input)
	}
	idle.inputs = nil
}
