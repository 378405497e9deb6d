package flow

import (
	"testing"
	"time"
)

func TestReservationsGrantTheOldestOperationFirst(t *testing.T) {
	var r Reservations[string]
	reserve := func(writer string, age time.Duration) time.Duration {
		return r.Reserve(writer, 1, initialReservedLoad/2, age, time.Minute)
	}
	if reserve("first", 0) != 0 || reserve("second", 0) != 0 {
		t.Fatal("an idle server granted less than its limit")
	}
	if reserve("young", time.Second) == 0 || reserve("old", 2*time.Second) == 0 {
		t.Fatal("a full server granted more than its limit")
	}
	r.Claim("first", initialReservedLoad/2, time.Minute-targetWriteDelay)(time.Minute)
	r.limit = initialReservedLoad
	if young, old := reserve("young", time.Second), reserve("old", 2*time.Second); young == 0 || old != 0 {
		t.Errorf("the retry delays are %v for the younger operation and %v for the older, expected a grant only for the older", young, old)
	}
}

func TestReservationLimitFollowsTheDelayOfWrites(t *testing.T) {
	const load = 100
	var r Reservations[int]
	now := time.Minute
	// runCycles returns how many writes the last cycle admitted.
	runCycles := func(count int, delay time.Duration) (grantCount int) {
		for range count {
			for grantCount = 0; r.Reserve(0, 0, load, 0, now) == 0; {
				grantCount++
			}
			for range grantCount {
				r.Claim(0, load, now)(now + delay)
			}
			now += delay
		}
		return grantCount
	}
	if count := runCycles(15, time.Millisecond); count < 100 {
		t.Errorf("a fast server admits %d writes, expected at least 100", count)
	}
	if count := runCycles(3, 4*targetWriteDelay); count != 1 {
		t.Errorf("a slow server admits %d writes, expected 1", count)
	}
}

func TestWritesPauseWhileTheyDelayOtherRequests(t *testing.T) {
	const load, duration = 100, 100 * time.Millisecond
	var r Reservations[int]
	now := time.Minute
	// countWrites returns the writes of 20 s, made one at a time.
	countWrites := func(schedulingDelay time.Duration) (count int) {
		for end := now + 20*time.Second; now < end; {
			r.AddSchedulingDelay(schedulingDelay)
			if delay := r.Reserve(0, 0, load, 0, now); delay > 0 {
				now += delay
				continue
			}
			finish := r.Claim(0, load, now)
			now, count = now+duration, count+1
			finish(now)
		}
		return count
	}
	if count := countWrites(4 * targetSchedulingDelay); count < 10 || count > 40 {
		t.Errorf("a saturated server admitted %d writes, expected 10 to 40", count)
	}
	countWrites(0)
	if count := countWrites(0); count != 200 {
		t.Errorf("the recovered server admitted %d writes, expected 200", count)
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
			r.Claim("writer", 100, now)(now)
		}
	}
}
