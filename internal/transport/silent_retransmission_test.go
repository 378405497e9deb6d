package transport

import (
	"testing"
	"time"
)

func TestAnonymousCallsBackOffTogetherWhileNoServerResponds(t *testing.T) {
	const sendTime, timeout = time.Hour, 100 * time.Millisecond
	var budget retransmitBudget
	countRetransmissions := func(options CallOptions, silence time.Duration) (count int) {
		for range 5 {
			if budget.getPostponement(&options, silence, sendTime+silence) == 0 {
				count++
			}
		}
		return count
	}
	for _, step := range []struct {
		silence       time.Duration
		expectedCount int
	}{{timeout, 1}, {timeout * 3 / 2, 0}, {2 * timeout, 1}, {3 * timeout, 0}} {
		if count := countRetransmissions(CallOptions{}, step.silence); count != step.expectedCount {
			t.Errorf("%d of 5 calls were retransmitted after %v, expected %d", count, step.silence, step.expectedCount)
		}
	}
	if count := countRetransmissions(CallOptions{Authenticated: true}, 3*timeout); count != 5 {
		t.Errorf("%d of 5 authenticated calls were retransmitted, expected all", count)
	}
	budget.recordResponse(false, sendTime+3*timeout)
	if count := countRetransmissions(CallOptions{}, 3*timeout); count != 5 {
		t.Errorf("%d of 5 calls were retransmitted after a response, expected all", count)
	}
}
