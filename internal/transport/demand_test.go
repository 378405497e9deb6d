package transport

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
)

// countRetransmissions returns those of three calls to silent servers within duration.
func countRetransmissions(model *RetransmissionModel[int], options *CallOptions, duration time.Duration) (count int) {
	var sendTimes, timerTimes [3]time.Duration
	var timeoutCounts [3]int
	for now := time.Duration(0); now < duration; now += time.Millisecond {
		for server := range timerTimes {
			if now < max(timerTimes[server], model.GetTimeout(server, options, 0)) {
				continue
			}
			delay := model.GetPostponement(options, now-sendTimes[server], time.Second+now)
			if delay == 0 {
				count++
				timeoutCounts[server]++
				sendTimes[server], delay = now, model.GetTimeout(server, options, timeoutCounts[server])
			}
			timerTimes[server] = now + min(delay, duration)
		}
	}
	return count
}

func TestCriticalCallsDoNotBackOff(t *testing.T) {
	const duration = 3 * time.Second
	options := &CallOptions{Demand: &flow.Demand{}, ExpectedRoundTrip: 10 * time.Millisecond}
	awaitedCount := countRetransmissions(&RetransmissionModel[int]{}, options, duration)
	options.Demand.SetCritical(true)
	criticalCount := countRetransmissions(&RetransmissionModel[int]{}, options, duration)
	if minCount := 3 * int(duration/flow.CriticalInterval); criticalCount < minCount || criticalCount > retransmitBurst || 2*awaitedCount > minCount {
		t.Errorf("got %d retransmissions of critical calls and %d of awaited ones, expected %d to %d and at most %d", criticalCount, awaitedCount, minCount, retransmitBurst, minCount/2)
	}
	options.Demand.Abandon()
	options.Demand.SetCritical(true)
	if count := countRetransmissions(&RetransmissionModel[int]{}, options, duration); count != 0 {
		t.Errorf("got %d retransmissions of abandoned calls, expected 0", count)
	}
}

// A relay replies late whenever its target is dead.
func TestLateRepliesOfRelaysLeaveTheRetransmissionBudget(t *testing.T) {
	for _, isForwarded := range []bool{false, true} {
		var model RetransmissionModel[int]
		for range 6 {
			model.RecordResponse(&CallOptions{IsForwarded: isForwarded}, true, time.Second)
		}
		if delay := model.GetPostponement(&CallOptions{}, time.Millisecond, time.Second); (delay == 0) != isForwarded {
			t.Errorf("after late replies with IsForwarded=%t a retransmission is postponed by %v, expected a delay only without it", isForwarded, delay)
		}
	}
}
