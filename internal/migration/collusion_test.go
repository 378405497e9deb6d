package migration

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/knownbug"
)

func TestThreeColludingServersCauseNoStep(t *testing.T) {
	s := newSimulation(t, 0, 40, 4)
	s.setVersion(s.servers, newVersion)
	s.runFor(time.Minute)
	s.expectPhases(ServeBoth)
	for _, server := range s.servers[:3] {
		server.falseReport = census.Report{{Version: newVersion, Clients: 1000 * census.ClientWeight}}
	}
	s.runFor(time.Minute)
	if len(s.phases) > 1 {
		t.Errorf("the phases are %v, although every client is old", s.phases)
	}
}

// A larger count than maxLoadFactor allows would be discarded.
func TestThreeColludingServersCauseNoStepInASmallNetwork(t *testing.T) {
	s := newSimulation(t, 0, 8, 1)
	s.setVersion(s.servers, newVersion)
	s.runFor(time.Minute)
	s.expectPhases(ServeBoth)
	for _, server := range s.servers[:3] {
		server.falseReport = census.Report{{Version: newVersion, Clients: maxLoadFactor * census.ClientWeight}}
	}
	s.runFor(time.Minute)
	knownbug.ExpectFailure(t, 20, func(t testing.TB) {
		if len(s.phases) > 1 {
			t.Errorf("the phases are %v, although every client is old", s.phases)
		}
	})
}
