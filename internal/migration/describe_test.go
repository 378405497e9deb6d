package migration

import "testing"

func TestWaitNamesTheClientsIfTheyLimitAdoption(t *testing.T) {
	s := newSimulation(t, 0, 40, 4)
	s.setVersion(s.servers[:20], newVersion)
	s.setVersion(s.clients[:1], newVersion)
	s.runFor(s.getRetention() + maxStepDelay)
	s.expectWaitingFor("more servers to upgrade, and more clients: 50.0% and 25.0% have")
}
