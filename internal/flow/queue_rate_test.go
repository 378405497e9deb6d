package flow

import (
	"testing"
	"time"
)

// Each write takes 10 ms, and late reads allow the server a 32nd of the time.
func TestWaitersOfAPausingServerAskFewTimes(t *testing.T) {
	const writerCount, load, writeTime, maxAskCount = 100, 100, 10 * time.Millisecond, 700
	r, now := Reservations[int]{Budget: &BackgroundBudget{}}, time.Minute
	for range 8 * readDelaySampleCount {
		r.Budget.AddReadDelay(maxReadDelaySample, now)
	}
	startTime, askTimes, askCount := now, make([]time.Duration, writerCount), 0
	for grantCount := 0; grantCount < writerCount; now += time.Millisecond {
		r.Budget.AddReadDelay(maxReadDelaySample, now)
		for writer, askTime := range askTimes {
			if askTime < 0 || askTime > now {
				continue
			}
			askCount++
			if delay := r.Reserve(writer, 0, load, now-startTime+time.Duration(writer), now); delay > 0 {
				askTimes[writer] = now + delay
				continue
			}
			askTimes[writer], grantCount = -1, grantCount+1
			finish := r.BeginWrite(writer, load, 0, now)
			r.Budget.BeginWork(now)
			now += writeTime
			r.Budget.EndWork(now)
			finish(now)
		}
	}
	if maxDuration := writerCount * writeTime * 32 * 5 / 4; askCount > maxAskCount || now-startTime > maxDuration {
		t.Errorf("the writers asked %d times in %v, expected at most %d in %v", askCount, now-startTime, maxAskCount, maxDuration)
	}
}
