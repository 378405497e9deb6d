package migration

import "testing"

func TestWaitNamesTheClientsIfTheyLimitAdoption(t *testing.T) {
	s := newSimulation(t, 0, 40, 4)
	s.setVersion(s.servers[:20], newVersion)
	s.setVersion(s.clients[:1], newVersion)
	s.runFor(s.getRetention() + maxStepDelay)
	s.expectWaitingFor("more servers to upgrade, and more clients: 50.0% and 25.0% have")
}

func TestWaitNamesTheClientsAlthoughServersAreSilent(t *testing.T) {
	s := newSimulation(t, 0, 40, 4)
	s.setVersion(s.servers[:28], newVersion)
	s.setVersion(s.clients[:1], newVersion)
	s.runFor(s.getRetention() + maxStepDelay)
	setOffline(s.servers[:1], true)
	for s.getStatus().UnknownServerCount == 0 {
		if s.runEpoch(); s.getStatus().ServerCount < len(s.servers) {
			t.Fatal("the server was removed before it counted as silent")
		}
	}
	s.expectWaitingFor("more clients to upgrade")
}
