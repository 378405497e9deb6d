package migration

import (
	"testing"
	"time"
)

func TestDwellAndNoticeLastTheirRealTimeWhileEpochsLag(t *testing.T) {
	for _, lagShare := range []float64{0, 0.5} {
		s := newSimulation(t, 0, 40, 0)
		s.lagShare, s.parameters.Dwell = lagShare, time.Minute
		s.runFor(time.Minute)
		s.upgradeAll()
		runUntil := func(isMet func() bool) time.Duration {
			start := s.now
			for !isMet() && s.now-start < time.Hour {
				s.runEpoch()
			}
			return s.now - start
		}
		slack := 2*s.parameters.ReadingInterval + s.parameters.RenewInterval
		if dwell := runUntil(func() bool { return s.getLatestPolicy().Sequence > 0 }); dwell < s.parameters.Dwell || dwell > s.parameters.Dwell+slack {
			t.Errorf("with a lag of %v the first step took %v, expected %v plus at most %v", lagShare, dwell, s.parameters.Dwell, slack)
		}
		runUntil(func() bool { return !s.getLatestPolicy().Required.Contains(oldVersion) })
		bound := s.parameters.GetTimestampBound()
		if notice := runUntil(func() bool { return s.getStatus().Phase == NewOnly }); notice < bound || notice > bound+2*slack {
			t.Errorf("with a lag of %v new-only followed the stop after %v, expected %v plus at most %v", lagShare, notice, bound, 2*slack)
		}
	}
}
