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
