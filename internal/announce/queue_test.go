package announce

import (
	"testing"
	"time"
)

func TestPopCallsDoesNotCopyTheWaitingCalls(t *testing.T) {
	var q queue
	for index := range 10 {
		q.calls = append(q.calls, call{timeout: time.Duration(index + 1)})
	}
	array := q.calls
	popped := q.popCalls(3)
	if len(popped) != 3 || popped[2].timeout != 3 || len(q.calls) != 7 || q.calls[0].timeout != 4 {
		t.Fatalf("popCalls(3) returned %+v and left %+v, expected the first 3 calls and the other 7", popped, q.calls)
	}
	if &q.calls[0] != &array[3] {
		t.Error("popCalls moved the waiting calls, which makes draining the queue quadratic")
	}
	if array[0].timeout != 0 {
		t.Error("the queue's array still refers to a removed call")
	}
}
