package migration

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// addPeers returns peers with count more of version, in ascending order of position.
func (s *simulation) addPeers(peers []*simulatedPeer, count int, version keyspace.Version) []*simulatedPeer {
	added := newPeers(s.random, count)
	s.setVersion(added, version)
	peers = slices.Concat(peers, added)
	slices.SortFunc(peers, func(a, b *simulatedPeer) int { return a.position.Compare(b.position) })
	return peers
}

func TestNewcomersDuringASplitCauseNoStep(t *testing.T) {
	useLongGrace := func(p *config.Parameters) { p.WriteGrace = 2 * time.Minute }
	t.Run("new clients", func(t *testing.T) {
		s := newSimulation(t, 0, 40, 12, useLongGrace)
		s.setVersion(s.servers, newVersion)
		s.setVersion(s.clients[:6], newVersion)
		s.runFor(3 * time.Minute)
		setOffline(s.clients[6:], true)
		s.clients = s.addPeers(s.clients, 3, newVersion) // 9 of 15
		s.runFor(time.Minute)
		s.expectPhases(ServeBoth)
	})
	t.Run("old clients", func(t *testing.T) {
		s := newSimulation(t, 0, 40, 20, useLongGrace)
		s.setVersion(s.servers, newVersion)
		s.setVersion(s.clients[:18], newVersion)
		s.runFor(3 * time.Minute)
		setOffline(s.clients[:8], true)
		s.clients = s.addPeers(s.clients, 5, oldVersion) // 18 of 25
		s.runFor(time.Minute)
		s.expectPhases(ServeBoth, PreferNew)
	})
	t.Run("new servers", func(t *testing.T) {
		s := newSimulation(t, 0, 40, 0, useLongGrace)
		s.setVersion(s.servers[:37], newVersion)
		s.runFor(3 * time.Minute)
		setOffline(s.servers[37:], true)                 // too few for a suspected split
		s.servers = s.addPeers(s.servers, 3, newVersion) // 40 of 43
		s.runFor(time.Minute)
		s.expectWaitingFor("old peers that stopped reporting")
	})
}

// The old clients are cut off first, so they would be forgotten while the servers still show the split.
func TestCutOffClientsCountForAsLongAsTheSplitIsSuspected(t *testing.T) {
	s := newSimulation(t, 0, 40, 4, func(p *config.Parameters) { p.PreferNewGate = 0.6 })
	s.setVersion(s.servers, newVersion)
	s.setVersion(s.clients[:2], newVersion)
	s.runFor(time.Minute)
	setOffline(s.clients[2:], true)
	s.runFor(15 * time.Second)
	setOffline(s.servers[:8], true)
	s.runFor(s.parameters.WriteGrace)
	s.expectPhases(ServeBoth)
}
