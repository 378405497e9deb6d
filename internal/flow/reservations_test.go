package flow

import (
	"testing"
	"time"
)

// measureWrites has r finish serial writes that take loadTime for each unit, and returns the time after them.
func measureWrites(r *Reservations[string], loadTime, now time.Duration) time.Duration {
	const load = 100
	for range 8 * backlogSampleCount {
		finish := r.BeginWrite("measured", load, 0, now)
		now += load * loadTime
		finish(now)
	}
	return now
}

func TestReservationsGrantTheOldestOperationFirst(t *testing.T) {
	const load = int(targetBacklog / initialLoadTime)
	var r Reservations[string]
	now := time.Minute
	reserve := func(writer string, age time.Duration) time.Duration { return r.Reserve(writer, 1, load, age, now) }
	if reserve("first", 0) != 0 || reserve("second", 0) != 0 {
		t.Fatal("an idle server granted less than its limit")
	}
	if reserve("young", time.Second) == 0 || reserve("old", 2*time.Second) == 0 {
		t.Fatal("a full server granted more than its limit")
	}
	r.BeginWrite("first", load, 0, now)(now + targetBacklog)
	now += targetBacklog
	if young, old := reserve("young", time.Second), reserve("old", 2*time.Second); young == 0 || old != 0 {
		t.Errorf("the retry delays are %v for the younger operation and %v for the older, expected a grant only for the older", young, old)
	}
}

func TestGrantsFollowTheServersThroughput(t *testing.T) {
	var r Reservations[string]
	now := time.Minute
	countGrants := func(loadTime time.Duration) (count int) {
		for now = measureWrites(&r, loadTime, now); count < 100 && r.Reserve("measured", 0, 100, 0, now) == 0; {
			count++
		}
		return count
	}
	if count := countGrants(10 * time.Microsecond); count < 100 {
		t.Errorf("a fast server admits %d writers, expected at least 100", count)
	}
	if count := countGrants(10 * time.Millisecond); count != 1 {
		t.Errorf("a slow server admits %d writers, expected 1", count)
	}
}

func TestRetryDelayCoversTheWholeLoadOfOlderWaiters(t *testing.T) {
	var r Reservations[string]
	now := measureWrites(&r, time.Millisecond, time.Minute)
	r.BeginWrite("running", 500, 0, now)
	r.Reserve("old", 0, 20_000, time.Second, now)
	if delay := r.Reserve("young", 0, 100, 0, now); delay < 15*time.Second || delay > 20*time.Second {
		t.Errorf("the retry delay behind 20 s of work is %v, expected 15 to 20 s", delay)
	}
}

func TestPressureFollowsTheQueue(t *testing.T) {
	for queueDelay, expected := range map[time.Duration]Pressure{0: PressureNone, targetBacklog: PressureContended, 2 * maxBacklog: PressureFull} {
		var r Reservations[string]
		r.BeginWrite("writer", 100, queueDelay, time.Minute)(time.Minute + time.Millisecond)
		if pressure := r.GetPressure(time.Minute + time.Millisecond); pressure != expected {
			t.Errorf("the pressure after a queue of %v is %d, expected %d", queueDelay, pressure, expected)
		}
		if r.IsContended(time.Minute + queueDelay) {
			t.Errorf("the server is contended after its queue of %v has drained", queueDelay)
		}
	}
}

func TestUnusedReservationsKeepNoWriterOut(t *testing.T) {
	var r Reservations[string]
	for now := time.Duration(0); now < time.Minute; now += time.Second / 10 {
		r.Reserve("idle", uint64(now), 1024, time.Hour, now)
		if now > 30*time.Second {
			if delay := r.Reserve("writer", 0, 100, 0, now); delay != 0 {
				t.Fatalf("at %v the writer must wait %v behind callers that write nothing", now, delay)
			}
			r.BeginWrite("writer", 100, 0, now)(now)
		}
	}
}

func TestQueuedWriteWaitsOutThePauseAfterItsIntent(t *testing.T) {
	var budget BackgroundBudget
	r, now := Reservations[string]{Budget: &budget}, time.Minute
	for range 8 * readDelaySampleCount {
		budget.AddReadDelay(maxReadDelaySample, now)
	}
	budget.BeginWork(now)
	now += 40 * time.Millisecond
	budget.EndWork(now)
	if !r.ReserveQueue("writer", 1, 0, now) {
		t.Fatalf("a pause of %v leaves no room in the queue", budget.GetPause(now))
	}
	retryDelay, isRefused := r.ReserveQueued("writer", 1, 0, 0, now)
	if retryDelay == 0 || isRefused {
		t.Fatalf("the write has the retry delay %v and isRefused %v, expected it to wait", retryDelay, isRefused)
	}
	if retryDelay, isRefused = r.ReserveQueued("writer", 1, retryDelay, retryDelay, now+retryDelay); retryDelay > 0 || isRefused {
		t.Errorf("after its wait the write has the retry delay %v and isRefused %v, expected a grant", retryDelay, isRefused)
	}
}

func TestQueueTakesWritersUpToTheMaximumBacklog(t *testing.T) {
	const load = int(targetBacklog / initialLoadTime)
	var r Reservations[int]
	writerCount := 0
	for writerCount < 100 && r.ReserveQueue(writerCount, load, 0, time.Minute) {
		writerCount++
	}
	if expectedCount := int(maxBacklog/targetBacklog) - 1; writerCount != expectedCount || len(r.waiters)+len(r.grants) != writerCount {
		t.Errorf("the queue took %d writers, with %d waiters and %d grants, expected %d in all", writerCount, len(r.waiters), len(r.grants), expectedCount)
	}
}
