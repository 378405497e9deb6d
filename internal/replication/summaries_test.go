package replication

import (
	"slices"
	"testing"
)

func TestSummaryQueueRunsOneTaskAtATimeInOrder(t *testing.T) {
	var queue summaryQueue
	var started []int
	var finishRunning func()
	submit := func(index int) {
		queue.submitTask(func(finish func()) { started, finishRunning = append(started, index), finish })
	}
	expectStarted := func(expected ...int) {
		t.Helper()
		if !slices.Equal(started, expected) {
			t.Fatalf("started tasks are %v, expected %v", started, expected)
		}
	}
	submit(0)
	submit(1)
	submit(2)
	expectStarted(0)
	finishRunning()
	expectStarted(0, 1)
	finishRunning()
	finishRunning()
	submit(3)
	expectStarted(0, 1, 2, 3)
}
