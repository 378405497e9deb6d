package workqueue

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestLimitsAndOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // fails if a worker remains
		queue, release := New(1, 2), make(chan struct{})
		defer queue.Close()
		var order []int
		for index := range 4 {
			isAccepted := queue.Submit(func() {
				<-release
				order = append(order, index)
			})
			if isAccepted != (index < 3) {
				t.Errorf("task %d: accepted = %t", index, isAccepted)
			}
		}
		close(release)
		synctest.Wait()
		if !slices.Equal(order, []int{0, 1, 2}) {
			t.Errorf("tasks ran in order %v", order)
		}
	})
}

func TestCloseWaitsForRunningTasksOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, release := New(2, 10), make(chan struct{})
		var finishedCount atomic.Int32
		for range 5 {
			queue.Submit(func() {
				<-release
				finishedCount.Add(1)
			})
		}
		synctest.Wait()
		go func() {
			synctest.Wait()
			close(release)
		}()
		queue.Close()
		if count := finishedCount.Load(); count != 2 || queue.Submit(func() {}) {
			t.Errorf("%d tasks finished, expected 2 and a queue that refuses more", count)
		}
	})
}

func TestQueuesShareIdleGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // fails if one remains
		queues := []*Queue{New(1, 1), New(1, 1)}
		for _, queue := range slices.Repeat(queues, 3) {
			queue.Submit(func() {})
			synctest.Wait()
			if count := len(idleGoroutines.inputs); count != 1 {
				t.Errorf("%d goroutines are idle, expected 1", count)
			}
		}
		for _, queue := range queues {
			queue.Close()
		}
	})
}

func TestIdleGoroutinesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // fails if one remains
		const taskCount = 3 * maxIdleGoroutineCount
		queue, release := New(taskCount, 0), make(chan struct{})
		defer queue.Close()
		for range taskCount {
			queue.Submit(func() { <-release })
		}
		synctest.Wait()
		close(release)
		if synctest.Wait(); len(idleGoroutines.inputs) != maxIdleGoroutineCount {
			t.Errorf("%d goroutines are idle, expected %d", len(idleGoroutines.inputs), maxIdleGoroutineCount)
		}
	})
}

func TestFIFOKeepsOrderAcrossGrowth(t *testing.T) {
	var fifo FIFO[int]
	pushedCount, poppedCount := 0, 0
	for round := range 100 {
		for range round {
			fifo.Push(pushedCount)
			pushedCount++
		}
		for fifo.Len() > (99-round)%7 {
			if value := fifo.Pop(); value != poppedCount {
				t.Fatalf("popped %d, expected %d", value, poppedCount)
			}
			poppedCount++
		}
	}
	if poppedCount != pushedCount || fifo.buffer != nil {
		t.Errorf("popped %d of %d and kept a buffer of %d", poppedCount, pushedCount, len(fifo.buffer))
	}
}

func TestInlineBudgetIsAQuarterOfTheTime(t *testing.T) {
	const step, stepCount = inlineBurst / 10, 10_000
	var budget InlineBudget
	inlineCount, now := 0, ReadClock()
	for range stepCount {
		if budget.IsAvailable(now) {
			budget.Spend(now, now+step)
			inlineCount++
		}
		now += step
	}
	if expected := stepCount / inlineShareInverse; inlineCount < expected || inlineCount > expected+20 {
		t.Errorf("%d of %d steps ran inline, expected about %d", inlineCount, stepCount, expected)
	}
}
