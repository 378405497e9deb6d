package transport

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestRequestsWaitOnlyIfBundlesHalveTheDatagramsAndRoundTripsAreSlow(t *testing.T) {
	const short, long = time.Millisecond, 30 * time.Millisecond
	var policy bundlePolicy // each case follows the previous one
	random, now := rand.New(rand.NewPCG(1, 2)), time.Now()
	for _, c := range []struct {
		serverCount, lookupRate int
		roundTrip               time.Duration
		expected                bool
	}{{40, 1000, short, false}, {40, 250, long, false}, {40, 1000, long, true}, {40, 1000, short, false}, {1000, 6000, long, false}, {60_000, 40_000, long, false}, {40, 6000, long, true}} {
		previousTimes, wait := make([]time.Time, c.serverCount), time.Duration(0)
		for range 500 {
			now = now.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(c.lookupRate)))
			for first, offset := random.IntN(c.serverCount), 0; offset < 20; offset++ {
				index := (first + offset) % c.serverCount
				wait, previousTimes[index] = policy.addRequest(now, previousTimes[index]), now
				policy.addRoundTrip(c.roundTrip)
			}
		}
		if wait > 0 != c.expected || wait > bundleDelay {
			t.Errorf("a request waits %s in case %+v", wait, c)
		}
	}
	if wait := policy.addRequest(now.Add(time.Second), now); wait > 0 {
		t.Errorf("the first request after a pause of 1 s waits %s, expected 0", wait)
	}
}
