package migration

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
)

func TestSilentOldClientsCauseNoStepForTheirRetention(t *testing.T) {
	for name, test := range map[string]struct{ dwell, clientRetention, expectedRetention time.Duration }{
		"defaults":      {24 * time.Hour, 0, 24 * time.Hour},
		"a short dwell": {time.Hour, 30 * time.Hour, 30 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const timeScale = 60 // an hour of production is a simulated minute
			dwell, retention := test.dwell/timeScale, test.expectedRetention/timeScale
			s := newSimulation(t, 0, 20, 10, func(p *config.Parameters) {
				p.WriteGrace, p.Dwell, p.ClientRetention = time.Hour/timeScale, dwell, test.clientRetention/timeScale
			})
			s.setVersion(s.servers, newVersion)
			s.setVersion(s.clients[:2], newVersion)
			s.runFor(2 * retention)
			setOffline(s.clients[2:], true)
			s.runFor(retention / 2)
			s.expectWaitingFor("to stay offline for " + formatDuration(retention))
			s.runFor(retention/2 + dwell - time.Minute)
			s.expectPhases(ServeBoth)
			s.runUntilPhase(PreferNew, retention/8+maxStepDelay)
		})
	}
}
