package recovery_test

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
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// restoreFullServers leaves a STORED record on 2 of 10 servers. The others are ready, with full backups from before it.
func restoreFullServers(t *testing.T) (n *simtest.Network, content []byte, intact, restored []*simulation.Node) {
	n = simtest.NewNetwork(t, 10, 0, func(p *config.Parameters) { p.RepairInterval = time.Hour })
	intact, restored = n.GetServers()[:2], n.GetServers()[2:]
	content = restoreDuringCoordinatorOutage(n, restored)
	for _, server := range restored {
		state, err := server.Disk.Stores[simtest.OldVersion].LoadState()
		storetest.RequireNoError(t, err)
		server.Disk.Stores[simtest.OldVersion] = memory.NewRecords(store.Quota{MaxEntries: 1})
		storetest.RequireNoError(t, server.Disk.Stores[simtest.OldVersion].SaveState(state))
	}
	plantMany(n, 1, restored)
	simtest.Start(restored...)
	n.WaitUntilReady()
	return n, content, intact, restored
}

func waitForNoDependencies(n *simtest.Network, timeout time.Duration) {
	n.T.Helper()
	if !n.WaitUntil(timeout, func() bool {
		return !slices.ContainsFunc(n.GetServers(), func(server *simulation.Node) bool {
			return len(server.Peer.GetHolder(simtest.OldVersion).Member.GetDependencies()) > 0
		})
	}) {
		n.T.Fatalf("a server still has dependencies after %v", timeout)
	}
}

func TestRestoredFullServersVouchForNoRefusedRecord(t *testing.T) {
	n, content, intact, restored := restoreFullServers(t)
	n.ExpectAbsent(n.NewContents(5), n.OldClient)
	n.CutFromPeers(intact...)
	expectNeverMissing(n, content, 10*time.Second)
	n.Heal()
	for _, server := range restored {
		storetest.RequireNoError(t, server.Disk.Stores[simtest.OldVersion].Delete(keyspace.FullSet()))
	}
	waitForNoDependencies(n, time.Minute)
	n.CutFromPeers(intact...)
	n.ExpectOutcome(n.OldClient, content, lookup.Found)
	n.ExpectAbsent(n.NewContents(5), n.OldClient)
}

// The joiners copy from all but the two intact holders, and then displace every server.
func TestJoinersInheritTheDependenciesOfFullSources(t *testing.T) {
	n, content, intact, _ := restoreFullServers(t)
	n.CutFromPeers(intact...)
	joiners := n.AddClosestServers(content, keyspace.ReplicaCount)
	n.Run(3 * n.Config.MembershipLease)
	if slices.ContainsFunc(joiners, func(joiner *simulation.Node) bool { return !joiner.Peer.GetHolder(simtest.OldVersion).IsCaughtUp() }) {
		t.Fatal("a joiner has not caught up")
	}
	expectNeverMissing(n, content, 10*time.Second)
	simtest.Crash(joiners...)
	simtest.Start(joiners...)
	expectNeverMissing(n, content, 20*time.Second)
	n.Heal()
	n.WaitUntilReady()
	n.ExpectOutcome(n.OldClient, content, lookup.Found)
	n.ExpectAbsent(n.NewContents(5), n.OldClient)
}

func TestDependenciesEndWithTheirServersOrAtTheHorizon(t *testing.T) {
	n, _, intact, _ := restoreFullServers(t)
	intact[0].Crash()
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectAbsent(n.NewContents(10), n.OldClient)
	waitForNoDependencies(n, n.Config.GetHorizon()*5/4)
}
