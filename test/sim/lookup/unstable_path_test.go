package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// linkSchedule returns the state of a link at the time elapsed since the first lookup.
type linkSchedule func(elapsed time.Duration) (oneWayDelay time.Duration, isUp bool)

// getDriftingLinkState moves the round trip from 40 ms to 300 ms and back every 8 s.
func getDriftingLinkState(elapsed time.Duration) (oneWayDelay time.Duration, isUp bool) {
	const halfPeriod = 4 * time.Second
	rampTime := halfPeriod - (elapsed%(2*halfPeriod) - halfPeriod).Abs()
	return 20*time.Millisecond + 130*time.Millisecond*rampTime/halfPeriod, true
}

// getInterruptedLinkState drops all packets for 1 s in each 10 s.
func getInterruptedLinkState(elapsed time.Duration) (oneWayDelay time.Duration, isUp bool) {
	return 20 * time.Millisecond, elapsed/time.Second%10 != 5
}

// countFailuresOnLink makes rate lookups of stored records a second for 40 s, on idle
// servers. It returns the number of those that were not found, by reason.
func countFailuresOnLink(t *testing.T, getLinkState linkSchedule, rate int) map[string]int {
	n := simtest.NewNetwork(t, 22, 0)
	contents, reader := n.Store(n.OldClient, 40*rate), n.OldClient
	firstLookupTime, maxLatency := n.Elapsed(), time.Duration(0)
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if from == reader.Endpoint || to == reader.Endpoint {
			return getLinkState(n.Elapsed() - firstLookupTime)
		}
		return time.Millisecond, true
	}
	failureCounts, resultCount, interval := map[string]int{}, 0, time.Second/time.Duration(rate)
	for _, content := range contents {
		startTime := n.Elapsed()
		reader.Peer.Finder.Find(content, lookup.Options{}, func(result lookup.Result) {
			maxLatency = max(maxLatency, n.Elapsed()-startTime)
			if resultCount++; result.Outcome != lookup.Found {
				failureCounts[result.Reason]++
			}
		})
		n.Run(interval)
	}
	if n.Run(lookup.DefaultTimeout); resultCount != len(contents) {
		t.Fatalf("%d of %d lookups ended", resultCount, len(contents))
	}
	t.Logf("the highest latency is %v", maxLatency)
	return failureCounts
}

func TestDriftingRoundTripCostsNoLookup(t *testing.T) {
	for _, rate := range []int{20, 60} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			if failureCounts := countFailuresOnLink(t, getDriftingLinkState, rate); len(failureCounts) > 0 {
				t.Errorf("the failures are %v, expected none", failureCounts)
			}
		})
	}
}

func TestShortLinkOutagesCostNoLookup(t *testing.T) {
	for _, rate := range []int{20, 60} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			if failureCounts := countFailuresOnLink(t, getInterruptedLinkState, rate); len(failureCounts) > 0 {
				t.Errorf("the failures are %v, expected none", failureCounts)
			}
		})
	}
}
