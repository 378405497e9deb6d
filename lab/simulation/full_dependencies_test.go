package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/lab/simulation"
)

// restoreFullServers leaves a STORED record on 2 of 10 servers. The others are ready, with full backups from before it.
func restoreFullServers(t *testing.T) (n *network, content []byte, intact, restored []*simulation.Node) {
	n = newNetwork(t, 10, 0, func(p *config.Parameters) { p.RepairInterval = time.Hour })
	intact, restored = n.getServers()[:2], n.getServers()[2:]
	content = n.restoreDuringCoordinatorOutage(restored)
	for _, server := range restored {
		state, err := server.Disk.Stores[oldVersion].LoadState()
		storetest.RequireNoError(t, err)
		server.Disk.Stores[oldVersion] = memory.NewRecords(store.Quota{MaxEntries: 1})
		storetest.RequireNoError(t, server.Disk.Stores[oldVersion].SaveState(state))
	}
	n.plantMany(1, restored)
	start(restored...)
	n.waitUntilReady()
	return n, content, intact, restored
}

func (n *network) waitForNoDependencies(timeout time.Duration) {
	n.t.Helper()
	if !n.WaitUntil(timeout, func() bool {
		return !slices.ContainsFunc(n.getServers(), func(server *simulation.Node) bool {
			return len(server.Peer.GetHolder(oldVersion).Member.GetDependencies()) > 0
		})
	}) {
		n.t.Fatalf("a server still has dependencies after %v", timeout)
	}
}

func TestRestoredFullServersVouchForNoRefusedRecord(t *testing.T) {
	n, content, intact, restored := restoreFullServers(t)
	n.expectAbsent(n.newContents(5), n.oldClient)
	n.cutFromPeers(intact...)
	n.expectNeverMissing(content, 10*time.Second)
	n.Heal()
	for _, server := range restored {
		storetest.RequireNoError(t, server.Disk.Stores[oldVersion].Delete(keyspace.FullSet()))
	}
	n.waitForNoDependencies(time.Minute)
	n.cutFromPeers(intact...)
	n.expectOutcome(n.oldClient, content, lookup.Found)
	n.expectAbsent(n.newContents(5), n.oldClient)
}

// The joiners copy from all but the two intact holders, and then displace every server.
func TestJoinersInheritTheDependenciesOfFullSources(t *testing.T) {
	n, content, intact, _ := restoreFullServers(t)
	n.cutFromPeers(intact...)
	joiners := n.addClosestServers(content, keyspace.ReplicaCount)
	n.Run(3 * n.Config.MembershipLease)
	if slices.ContainsFunc(joiners, func(joiner *simulation.Node) bool { return !joiner.Peer.GetHolder(oldVersion).IsCaughtUp() }) {
		t.Fatal("a joiner has not caught up")
	}
	n.expectNeverMissing(content, 10*time.Second)
	crash(joiners...)
	start(joiners...)
	n.expectNeverMissing(content, 20*time.Second)
	n.Heal()
	n.waitUntilReady()
	n.expectOutcome(n.oldClient, content, lookup.Found)
	n.expectAbsent(n.newContents(5), n.oldClient)
}

func TestDependenciesEndWithTheirServersOrAtTheHorizon(t *testing.T) {
	n, _, intact, _ := restoreFullServers(t)
	intact[0].Crash()
	n.Run(3 * n.Config.MembershipLease)
	n.expectAbsent(n.newContents(10), n.oldClient)
	n.waitForNoDependencies(n.Config.GetHorizon() * 5 / 4)
}
