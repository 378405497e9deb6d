package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestMarginCoversALongTailOfDelays(t *testing.T) {
	const replyCount = 10_000
	var margin Margin
	random, exceedingCount := rand.New(rand.NewPCG(1, 2)), 0
	for index := range replyCount {
		lateness := time.Duration(random.ExpFloat64()*float64(60*time.Millisecond)) - 20*time.Millisecond
		if lateness > margin.Get() {
			exceedingCount++
		}
		margin.AddReply(lateness, time.Duration(index)*5*time.Millisecond)
	}
	if exceedingCount > replyCount/30 || margin.Get() > MaxMargin/2 {
		t.Errorf("%d of %d replies exceeded a margin that ended at %v, expected at most %d and %v", exceedingCount, replyCount, margin.Get(), replyCount/30, MaxMargin/2)
	}
}

func TestMarginEnds(t *testing.T) {
	for name, end := range map[string]func(*Margin){
		"prompt replies": func(m *Margin) {
			for range 600 {
				m.AddReply(-time.Millisecond, 0)
			}
		},
		"losses": func(m *Margin) {
			for range 35 {
				m.AddLoss()
			}
		},
		"an idle period": func(m *Margin) { m.AddReply(0, 2*time.Minute) },
	} {
		var margin Margin
		if margin.AddReply(time.Minute, 0); margin.Get() > marginStep {
			t.Errorf("one stalled reply sets the margin to %v, expected at most %v", margin.Get(), marginStep)
		}
		for range 20 {
			margin.AddReply(time.Minute, 0)
		}
		before := margin.Get()
		if end(&margin); before != MaxMargin || margin.Get() > 10*time.Millisecond {
			t.Errorf("after %s the margin has gone from %v to %v, expected from %v to at most 10ms", name, before, margin.Get(), MaxMargin)
		}
	}
}
