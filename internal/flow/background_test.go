package flow

import (
	"math"
	"testing"
	"time"
)

func addReadDelays(b *BackgroundBudget, delay, now time.Duration) {
	for range 16 * readDelaySampleCount {
		b.AddReadDelay(delay, now)
	}
}

func TestBackgroundWorkTakesItsShare(t *testing.T) {
	const stepDuration, stepCount = 10 * time.Millisecond, 100
	for delay, expected := range map[time.Duration]float64{0: 1, tolerableReadDelay: 1, 2 * tolerableReadDelay: 0.25, time.Minute: minBackgroundShare} {
		var b BackgroundBudget
		var now time.Duration
		for range stepCount {
			addReadDelays(&b, delay, now)
			b.BeginWork(now)
			b.BeginWork(now)
			now += stepDuration
			b.EndWork(now)
			b.EndWork(now)
			now += b.GetPause(now)
		}
		if share := float64(stepCount*stepDuration) / float64(now); math.Abs(share/expected-1) > 0.01 {
			t.Errorf("with a read delay of %v the work took %.3f of the time, expected %.3f", delay, share, expected)
		}
	}
}

func TestPauseIsBoundedAndEndsWithTheDelay(t *testing.T) {
	var b BackgroundBudget
	addReadDelays(&b, time.Second, 0)
	b.BeginWork(0)
	b.EndWork(time.Second)
	if pause := b.GetPause(time.Second); pause != MaxPause {
		t.Errorf("the pause after a second of work is %v, expected %v", pause, MaxPause)
	}
	if share := b.GetShare(4 * delayHalfLife); share != 1 {
		t.Errorf("the share after %v without samples is %.2f, expected 1", 4*delayHalfLife, share)
	}
	if addReadDelays(&b, 0, time.Second); b.GetPause(time.Second) != 0 {
		t.Errorf("the pause after prompt reads is %v, expected 0", b.GetPause(time.Second))
	}
}

func TestOneSuspensionLimitsNoBackgroundWork(t *testing.T) {
	var b BackgroundBudget
	if b.AddReadDelay(time.Minute, time.Minute); b.GetShare(time.Minute) != 1 {
		t.Errorf("the share after one late read is %.2f, expected 1", b.GetShare(time.Minute))
	}
}

func TestOldestWriterIsAdmittedAfterOnePause(t *testing.T) {
	r := Reservations[string]{Budget: &BackgroundBudget{}}
	r.Budget.BeginWork(0) // a copy that never ends
	now := time.Second
	for attempt := range 2 {
		addReadDelays(r.Budget, time.Second, now-time.Second)
		younger, older := r.Reserve("younger", 1, 100, 0, now), r.Reserve("older", 1, 100, now, now)
		if (older == 0) != (attempt == 1) || younger == 0 {
			t.Errorf("in attempt %d the writers must wait %v and %v, expected a grant only for the older one's second attempt", attempt, older, younger)
		}
		now += older
	}
}

func TestBlockingWriterIsAdmittedWithoutAPause(t *testing.T) {
	r := Reservations[string]{Budget: &BackgroundBudget{}}
	r.Budget.BeginWork(0) // a copy that never ends
	addReadDelays(r.Budget, time.Second, 0)
	now := time.Second
	if older, blocking := r.Reserve("older", 1, 100, now, now), r.ReserveBlocking("blocking", 1, 100, 0, now); older == 0 || blocking != 0 {
		t.Errorf("the retry delays are %v for the older writer and %v for the blocking one, expected a grant only for the latter", older, blocking)
	}
	r.BeginWrite("blocking", int(2*targetBacklog/initialLoadTime), 0, now)
	if r.ReserveBlocking("second", 1, 100, 0, now) == 0 {
		t.Error("a server with a full backlog admitted a blocking writer")
	}
}
