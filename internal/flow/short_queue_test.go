package flow

import (
	"testing"
	"time"
)

// One slow operation queues a few others at any rate, even among saturated servers.
func TestLimiterRefusesNoneOfAFewWaitingOperations(t *testing.T) {
	var now time.Duration
	limiter := Limiter{Clock: func() time.Duration { return now }}
	refusedCount := 0
	submit := func() { limiter.Submit(func(func()) {}, func() { refusedCount++ }) }
	for range smallLimit {
		submit()
	}
	for index := range 12 {
		now += LateDelay
		// Some servers are saturated: too many for a local cause, and too few for the whole network.
		for _, threshold := range []Threshold{Saturated, 0, 0} {
			limiter.AddReply(2*LateDelay, threshold)
		}
		if index == 2 || index == 3 || index == 11 {
			submit()
		}
	}
	if !limiter.HasWaiters() || refusedCount > 0 {
		t.Errorf("%d of 3 waiting operations were refused, expected all to wait", refusedCount)
	}
}
