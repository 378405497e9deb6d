package migration

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
)

// censusDelay is the time until a change is in the census, and is retained.
const censusDelay = 8 * time.Second

// randomHistory changes one population of a simulation at random. Its offline peers are cut off, and still run.
type randomHistory struct {
	*simulation
	peers *[]*simulatedPeer
	// healTimes has the end of each cut, which is within the retention.
	healTimes map[*simulatedPeer]time.Duration
	// hasIdentities is false for clients. One that appears then stands for a missing one of its version: see bug 383.
	hasIdentities bool
	events        []string
}

func (h *randomHistory) getTrueShare() float64 {
	var running tally
	for _, peer := range *h.peers {
		if peer.version == oldVersion {
			running.old++
		} else {
			running.new++
		}
	}
	return running.getShare()
}

func (h *randomHistory) canAdd(version keyspace.Version) bool {
	return h.hasIdentities || !slices.ContainsFunc(*h.peers, func(peer *simulatedPeer) bool { return peer.isOffline && peer.version == version })
}

// changeRetention sets a parameter, and shortens the cuts that would outlast the new retention.
func (h *randomHistory) changeRetention() {
	parameters := []*time.Duration{&h.parameters.ClientRetention, &h.parameters.Dwell, &h.parameters.WriteGrace}
	index, value := h.random.IntN(len(parameters)), 5*censusDelay<<h.random.IntN(4)
	if value < cmp.Or(*parameters[index], h.parameters.Dwell) {
		h.healCuts(func(time.Duration) bool { return true })
	}
	*parameters[index] = value
	h.events = append(h.events, fmt.Sprintf("parameter %d = %s", index, value))
}

// healCuts waits until the returned peers are counted.
func (h *randomHistory) healCuts(isDue func(healTime time.Duration) bool) {
	cutCount := len(h.healTimes)
	for peer, healTime := range h.healTimes {
		if isDue(healTime) {
			peer.isOffline = false
			delete(h.healTimes, peer)
		}
	}
	if len(h.healTimes) < cutCount {
		h.runFor(censusDelay)
	}
}

func (h *randomHistory) applyEvent() {
	h.healCuts(func(healTime time.Duration) bool { return healTime <= h.now+3*censusDelay })
	index, version := h.random.IntN(len(*h.peers)), oldVersion+keyspace.Version(h.random.IntN(2))
	peer, event := (*h.peers)[index], "none"
	switch kind := h.random.IntN(6); {
	case kind == 0 && h.canAdd(version):
		*h.peers, event = h.addPeers(*h.peers, 1+h.random.IntN(3), version), "join"
	case kind == 1:
		h.changeRetention()
	case peer.isOffline:
	case kind == 2 && len(*h.peers)-len(h.healTimes) > 6:
		*h.peers, event = slices.Delete(*h.peers, index, index+1), "departure"
	case kind == 3 && h.canAdd(version):
		h.setVersion([]*simulatedPeer{peer}, version)
		event = "restart"
	case kind > 3 && len(h.healTimes) < 3 && h.parameters.MaxClientsPerSubnet == 0 && len(*h.peers)-len(h.healTimes) > 6:
		retention := census.GetRetention(&h.parameters)
		if peer.version == oldVersion && !h.hasIdentities {
			retention = census.GetForwardRetention(&h.parameters)
		}
		healTime := h.now + retention
		for other, otherTime := range h.healTimes {
			if other.version == peer.version && !h.hasIdentities { // one that returns would stand for peer too
				healTime = otherTime
			}
		}
		peer.isOffline, h.healTimes[peer], event = true, healTime, "cut"
	}
	h.events = append(h.events, fmt.Sprintf("%s: %s (version %d, peer of version %d)", h.now, event, version, peer.version))
}

// checkBounds allows the shares to exceed their bounds by tolerance, and to be maxError from the true one in the end.
func (h *randomHistory) checkBounds(tolerance, maxError float64) {
	h.t.Helper()
	h.setVersion((*h.peers)[:len(*h.peers)/2], newVersion)
	h.runFor(2 * censusDelay)
	for range 40 {
		h.applyEvent()
		h.runFor(censusDelay)
		if status, share := h.getStatus(), h.getTrueShare(); status.Adoption > share+tolerance || status.StepBackAdoption < share-tolerance {
			h.t.Fatalf("adoption is %v to %v, but truly %v, after %q", status.Adoption, status.StepBackAdoption, share, h.events)
		}
	}
	h.healCuts(func(time.Duration) bool { return true })
	h.runFor(census.GetForwardRetention(&h.parameters)*9/8 + 2*censusDelay)
	if status, share := h.getStatus(), h.getTrueShare(); status.Adoption < share-maxError || status.StepBackAdoption > share+maxError {
		h.t.Fatalf("adoption stays %v to %v, but is truly %v, after %q", status.Adoption, status.StepBackAdoption, share, h.events)
	}
}

func holdWithShortRetention(p *config.Parameters) { p.StartHeld, p.WriteGrace = true, 5*censusDelay }

func TestAdoptionBoundsTheTrueShareInRandomHistories(t *testing.T) {
	const subnetCap = 12
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("clients/", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed, 8, 10, holdWithShortRetention)
			s.setVersion(s.servers, newVersion)
			(&randomHistory{simulation: s, peers: &s.clients, healTimes: map[*simulatedPeer]time.Duration{}}).checkBounds(shareTolerance, shareTolerance)
		})
		t.Run(fmt.Sprint("capped subnet/", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed, census.ServerCount, 20, holdWithShortRetention, func(p *config.Parameters) { p.MaxClientsPerSubnet = subnetCap })
			s.setVersion(s.servers, newVersion)
			// Weights are thousandths, and are rounded to whole clients. This variant has no cuts: see bug 383.
			(&randomHistory{simulation: s, peers: &s.clients, healTimes: map[*simulatedPeer]time.Duration{}}).checkBounds(1.0/census.ClientWeight, 1.0/subnetCap)
		})
		t.Run(fmt.Sprint("servers/", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed, 10, 0, holdWithShortRetention)
			(&randomHistory{simulation: s, peers: &s.servers, healTimes: map[*simulatedPeer]time.Duration{}, hasIdentities: true}).checkBounds(shareTolerance, shareTolerance)
		})
	}
}

func TestRepeatedUpgradeDoesNotStandForAMissingServer(t *testing.T) {
	s := newSimulation(t, 0, 10, 0, func(p *config.Parameters) { p.StartHeld, p.WriteGrace = true, 5*time.Minute })
	s.setVersion(s.servers[2:], newVersion)
	s.runFor(censusDelay)
	s.servers[0].isOffline = true
	for _, version := range []keyspace.Version{newVersion, oldVersion, newVersion} {
		s.setVersion(s.servers[1:2], version)
		s.runFor(censusDelay)
	}
	if adoption := s.getStatus().Adoption; adoption != 0.9 {
		t.Errorf("adoption is %v, expected 0.9", adoption)
	}
}

func TestOneOldClientAmongManyOfItsSubnetCountsByItsWeight(t *testing.T) {
	s := newSimulation(t, 0, census.ServerCount, 200, func(p *config.Parameters) { p.StartHeld, p.MaxClientsPerSubnet = true, 8 })
	s.upgradeAll()
	s.setVersion(s.clients[199:], oldVersion)
	s.runFor(2*s.getRetention() + 2*censusDelay)
	if adoption := s.getStatus().Adoption; adoption < 0.994 || adoption > 0.996 {
		t.Errorf("adoption is %v, expected 0.995", adoption)
	}
}

func TestOldNewcomerDoesNotStandForAMissingOldClient(t *testing.T) {
	s := newSimulation(t, 0, 8, 4, holdWithShortRetention)
	s.setVersion(s.servers, newVersion)
	s.setVersion(s.clients[1:], newVersion)
	s.runFor(2*s.getRetention() + censusDelay)
	s.clients[0].isOffline = true
	s.runFor(censusDelay)
	s.clients = s.addPeers(s.clients, 1, oldVersion)
	s.runFor(censusDelay)
	adoption := s.getStatus().Adoption
	knownbug.ExpectFailure(t, 383, func(t testing.TB) {
		if adoption > 0.6 {
			t.Errorf("adoption is %v, expected 0.6", adoption)
		}
	})
}
