package migration

import (
	"math"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
)

// newCappedSimulation returns a held network of upgraded servers, each of which counts every client.
func newCappedSimulation(t *testing.T) *simulation {
	s := newSimulation(t, 0, census.ServerCount, 0, func(p *config.Parameters) {
		p.StartHeld, p.MaxClientsPerSubnet, p.WriteGrace, p.ClientRetention = true, 8, 2*time.Minute, time.Hour
	})
	s.setVersion(s.servers, newVersion)
	s.runFor(2*s.getRetention() + censusDelay)
	return s
}

// startClients returns count further clients once they are retained.
func (s *simulation) startClients(count int, version keyspace.Version, subnetIndex byte) []*simulatedPeer {
	clients := newPeers(s.random, count)
	for _, client := range clients {
		client.version, client.subnetIndex = version, subnetIndex
	}
	s.clients = append(s.clients, clients...)
	s.runFor(2 * censusDelay)
	return clients
}

func expectShare(t *testing.T, name string, share, expected float64) {
	t.Helper()
	if math.Abs(share-expected) > shareTolerance {
		t.Errorf("%s is %v, expected %v", name, share, expected)
	}
}

func TestCutOffClientsOfACappedSubnetCountAfterServersRestart(t *testing.T) {
	for _, cutVersion := range []keyspace.Version{oldVersion, newVersion} {
		s := newCappedSimulation(t)
		s.startClients(10, oldVersion+newVersion-cutVersion, 0)
		cutClients := s.startClients(6, cutVersion, 0)
		setOffline(cutClients, true)
		for _, restartedCount := range []int{0, len(s.servers)} {
			s.setVersion(s.servers[:restartedCount], newVersion)
			s.runFor(2 * censusDelay)
			if status := s.getStatus(); cutVersion == oldVersion {
				expectShare(t, "adoption", status.Adoption, 10.0/16)
			} else {
				expectShare(t, "step_back_adoption", status.StepBackAdoption, 6.0/16)
			}
		}
		if cutVersion == oldVersion {
			s.runFor(s.parameters.ClientRetention - 5*censusDelay)
			expectShare(t, "adoption near the end of the retention", s.getStatus().Adoption, 10.0/16)
			s.runFor(s.parameters.ClientRetention/10 + 5*censusDelay)
			expectShare(t, "adoption after the retention", s.getStatus().Adoption, 1)
		} else {
			s.runFor(s.getRetention() - 5*censusDelay)
			expectShare(t, "step_back_adoption near the end of the retention", s.getStatus().StepBackAdoption, 6.0/16)
			s.runFor(s.getRetention())
			expectShare(t, "step_back_adoption after the retention", s.getStatus().StepBackAdoption, 0)
		}
	}
}

func TestDepartedUpgradedClientsDoNotDiluteOldOnes(t *testing.T) {
	s := newCappedSimulation(t)
	s.startClients(6, newVersion, 1)
	departingClients := s.startClients(12, newVersion, 0)
	s.startClients(4, oldVersion, 0)
	setOffline(departingClients, true)
	s.runFor(censusDelay)
	expectShare(t, "adoption", s.getStatus().Adoption, 0.6)
}

func TestDepartedOldClientsDoNotDiluteUpgradedOnes(t *testing.T) {
	s := newCappedSimulation(t)
	s.startClients(8, newVersion, 0)
	s.startClients(2, oldVersion, 1)
	setOffline(s.startClients(14, oldVersion, 0), true)
	s.runFor(2 * s.getRetention())
	expectShare(t, "step_back_adoption", s.getStatus().StepBackAdoption, 0.8)
}

func TestCutOffClientsKeepTheirShareWhenOthersGainWeight(t *testing.T) {
	for name, raiseWeights := range map[string]func(*simulation){
		"raised cap":    func(s *simulation) { s.parameters.MaxClientsPerSubnet = 100 },
		"added servers": func(s *simulation) { s.servers = s.addPeers(s.servers, 9, newVersion) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newCappedSimulation(t)
			s.startClients(15, newVersion, 0)
			setOffline(s.startClients(9, oldVersion, 0), true)
			s.runFor(2 * censusDelay)
			expectShare(t, "adoption", s.getStatus().Adoption, 15.0/24)
			raiseWeights(s)
			s.runFor(2 * censusDelay)
			adoption := s.getStatus().Adoption
			knownbug.ExpectFailure(t, 451, func(t testing.TB) {
				if adoption > 15.0/24+shareTolerance {
					t.Errorf("adoption is %v, expected at most 0.625", adoption)
				}
			})
		})
	}
}

// Servers count all relayed clients as one further subnet.
func TestRelayedClientsOfACappedSubnetKeepTheirShare(t *testing.T) {
	const relayedSubnetIndex = 1
	s := newCappedSimulation(t)
	s.startClients(24, newVersion, 0)
	oldClients := s.startClients(8, oldVersion, 0)
	s.runFor(2 * s.getRetention())
	expectShare(t, "step_back_adoption", s.getStatus().StepBackAdoption, 0.75)
	for _, client := range oldClients {
		client.subnetIndex = relayedSubnetIndex
	}
	s.runFor(2 * censusDelay)
	adoption := s.getStatus().StepBackAdoption
	knownbug.ExpectFailure(t, 452, func(t testing.TB) {
		if adoption < 0.75-shareTolerance {
			t.Errorf("step_back_adoption is %v, expected at least 0.75", adoption)
		}
	})
}
