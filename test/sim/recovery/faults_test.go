package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestRecordsOutliveAllTheirHolders(t *testing.T) {
	for name, remove := range map[string]func(*simtest.Network, []*simulation.Node){
		"graceful": func(n *simtest.Network, nodes []*simulation.Node) { n.Stop(nodes...) },
		"crash": func(n *simtest.Network, nodes []*simulation.Node) {
			simtest.Crash(nodes...)
			n.Run(2 * n.Config.MembershipLease)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 50, 25)
			contents, provider := n.StoreAndExit(simtest.NewVersion, 100)
			for group := range slices.Chunk(n.GetServers(), 5) {
				for _, node := range group {
					n.AddPeer(config.RoleServer, node.Version)
				}
				remove(n, group)
				n.WaitUntilReady()
				n.ExpectFound(contents[:5], provider)
			}
			n.Run(n.Config.WriteGrace + n.Config.RepairInterval)
			n.ExpectFound(contents, provider)
			if name == "crash" {
				n.DeclareCrashed()
			}
			n.ExpectAbsent(n.NewContents(20))
			n.ExpectHolders(simtest.OldVersion, contents)
			n.ExpectHolders(simtest.NewVersion, contents)
		})
	}
}

func TestMassJoinKeepsRecordsFindable(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 20)
	contents, provider := n.StoreAndExit(simtest.NewVersion, 100)
	for range 4 {
		for range 40 {
			n.AddPeer(config.RoleServer, simtest.NewVersion)
		}
		n.Run(300 * time.Millisecond)
		n.ExpectFound(contents[:10], provider)
	}
	n.ExpectFound(n.Store(n.OldClient, 10), n.OldClient)
	n.WaitUntilReady()
	n.ExpectAbsent(n.NewContents(20))
	n.Run(2 * n.Config.RepairInterval)
	n.ExpectHolders(simtest.OldVersion, contents)
}

func TestRestartOfEverythingLosesNothing(t *testing.T) {
	n := simtest.NewNetwork(t, 40, 20)
	contents, provider := n.StoreAndExit(simtest.NewVersion, 20)
	nodes := slices.Concat(n.Coordinators, n.GetServers(), []*simulation.Node{n.OldClient, n.NewClient})
	simtest.Crash(nodes...)
	n.Run(10 * time.Second)
	for _, node := range nodes {
		node.Start()
		n.Run(100 * time.Millisecond)
	}
	n.ExpectFound(contents, provider)
	n.WaitUntilReady()
	n.ExpectAbsent(n.NewContents(20))
}

func TestCutOffReplicaSetIsNeverReportedMissing(t *testing.T) {
	n := simtest.NewNetwork(t, 80, 0)
	contents, provider := n.StoreAndExit(simtest.OldVersion, 1)
	n.Partition(append(n.GetReplicas(simtest.OldVersion, contents[0]), n.OldClient))
	for range 6 { // beyond the suspected-split hold
		n.ExpectOutcome(n.NewClient, contents[0], lookup.Unavailable)
		n.ExpectFound(contents, provider, n.OldClient)
	}
	n.Heal()
	n.ExpectFound(contents, provider)
	n.WaitUntilReady()
	n.ExpectAbsent(n.NewContents(30))
}

func TestMinoritySideCannotProveAbsence(t *testing.T) {
	n := simtest.NewNetwork(t, 80, 0)
	content := simulation.NewContent(1)
	n.ExpectAbsent([][]byte{content})
	n.Partition(append(n.GetReplicas(simtest.OldVersion, content), n.OldClient))
	n.Run(2 * n.Config.MembershipLease)
	contents := n.Store(n.NewClient, 1)
	n.ExpectOutcome(n.OldClient, contents[0], lookup.Unavailable)
	n.Heal()
	n.ExpectFound(contents, n.NewClient)
}

func TestRecordOnThreeHoldersSurvivesLosingTwo(t *testing.T) {
	n := simtest.NewNetwork(t, 40, 0)
	contents := n.NewContents(1)
	holders := n.GetReplicas(simtest.OldVersion, contents[0])[17:]
	provider := n.Plant(contents[0], holders)
	simtest.Crash(holders[:2]...)
	n.ExpectFound(contents, provider)
	n.Run(n.Config.RepairInterval)
	n.ExpectHolders(simtest.OldVersion, contents)
}

func TestRecordWhoseThreeHoldersAreCutOffIsHeld(t *testing.T) {
	n := simtest.NewNetwork(t, 40, 0)
	contents := n.NewContents(1)
	holders := n.GetReplicas(simtest.OldVersion, contents[0])[:3]
	provider := n.Plant(contents[0], holders)
	n.Partition(holders)
	n.ExpectOutcome(n.OldClient, contents[0], lookup.Unavailable)
	n.Heal()
	n.ExpectFound(contents, provider)
}

func TestRepairNeedsNoCoordinator(t *testing.T) {
	n := simtest.NewNetwork(t, 40, 0)
	n.Config.Bootstrap = []identity.Endpoint{n.GetServers()[0].Endpoint}
	contents, provider := n.StoreAndExit(simtest.OldVersion, 50)
	simtest.Crash(n.Coordinators...)
	for group := range slices.Chunk(n.GetServers()[1:], 10) {
		for range group {
			n.AddPeer(config.RoleServer, simtest.OldVersion)
		}
		simtest.Crash(group...)
		n.Run(2 * n.Config.RepairInterval)
	}
	n.ExpectFound(contents, provider)
	for _, content := range contents {
		for _, replica := range n.GetReplicas(simtest.OldVersion, content) {
			if len(replica.GetRecords(simtest.OldVersion, content)) == 0 {
				t.Fatalf("%s is among the closest live servers and lacks a record", replica.Name)
			}
		}
	}
	n.ExpectOutcome(n.OldClient, n.NewContents(1)[0], lookup.Unavailable)
}

func TestRolledBackAndWipedDisksProveNothingUntilCaughtUp(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		t.Run(map[bool]string{false: "rolled back", true: "wiped"}[isWiped], func(t *testing.T) {
			n := simtest.NewNetwork(t, 40, 0)
			replicas := n.GetReplicas(simtest.OldVersion, simulation.NewContent(1))
			var backups []*memory.Records
			for _, replica := range replicas {
				backups = append(backups, replica.Disk.Stores[simtest.OldVersion].Clone())
			}
			contents, _ := n.StoreAndExit(simtest.OldVersion, 1)
			n.Run(2 * n.Config.RenewInterval)
			simtest.Crash(replicas...)
			for i, replica := range replicas {
				if replica.Disk.Stores[simtest.OldVersion] = backups[i]; isWiped {
					replica.WipeDisk()
				}
			}
			simtest.Start(replicas...)
			for range 4 {
				n.ExpectOutcome(n.OldClient, contents[0], lookup.Unavailable)
			}
			n.Store(n.OldClient, 5)
			if err := n.Execute(policy.CommandWaive); err != nil {
				t.Fatal(err)
			}
			n.ExpectAbsent(contents)
		})
	}
}

func TestLossOfThirtyPercent(t *testing.T) {
	n := simtest.NewNetwork(t, 100, 50)
	contents, provider := n.StoreAndExit(simtest.NewVersion, 50)
	simtest.Crash(n.GetServers()[35:65]...)
	crashTime := n.Elapsed()
	n.Store(n.NewClient, 50)
	if elapsed := n.Elapsed() - crashTime; elapsed > 3*n.Config.MembershipLease {
		t.Errorf("announces recovered after %v", elapsed)
	}
	n.ExpectFound(contents, provider)
	n.DeclareCrashed()
	n.ExpectAbsent(n.NewContents(50))
}

func TestIsolatedPeerRejoins(t *testing.T) {
	n := simtest.NewNetwork(t, 25, 0, func(p *config.Parameters) { p.RecordLifetime = time.Hour })
	server := n.GetServers()[0]
	n.Partition([]*simulation.Node{server})
	contents, provider := n.StoreAndExit(simtest.OldVersion, 20)
	n.Run(3 * time.Minute)
	if n.ExpectOutcome(server, contents[0], lookup.Unavailable); server.Peer.GetStatus().IsReady {
		t.Error("an isolated server reports that it is ready")
	}
	n.Heal()
	n.WaitUntilReady()
	n.ExpectFound(contents, provider, server)
}

func TestRepairOfALargeStoreMovesOnlyTheDifference(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	n.StoreAndExit(simtest.OldVersion, 3000)
	contents, servers := n.NewContents(1), n.GetServers()
	n.Plant(contents[0], servers[:1])
	listedCount := 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if reply, isReply := message.(*wire.ReconcileReply); isReply {
			listedCount += len(reply.Batch.Entries)
		}
	}
	n.Run(n.Config.RepairInterval)
	if n.ExpectHolders(simtest.OldVersion, contents); listedCount > 500 {
		t.Errorf("repairing one record listed %d", listedCount)
	}
	n.AddPeer(config.RoleServer, simtest.OldVersion)
	if n.WaitUntilReady(); listedCount > 4500 {
		t.Errorf("a joiner downloaded %d entries for 3,001 records", listedCount)
	}
	if count := n.GetServers()[8].Disk.Stores[simtest.OldVersion].GetCount(); count != 3001 {
		t.Errorf("the joiner has %d records, expected 3001", count)
	}
}

func TestShrunkenKeyspaceDoesNotOmitTheLastHolder(t *testing.T) {
	n := simtest.NewNetwork(t, 14, 0, func(p *config.Parameters) { p.RepairInterval = time.Hour })
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	contents, holders := n.NewContents(1), n.GetServers()[:3]
	provider := n.Plant(contents[0], holders)
	simtest.Crash(holders[:2]...)
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) {
		if from == holders[2].Endpoint {
			return 30 * time.Millisecond, true
		}
		return time.Millisecond, true
	}
	for end := n.Elapsed() + 2*n.Config.MembershipLease; n.Elapsed() < end; {
		n.ExpectFound(contents, provider, n.OldClient)
	}
	n.ExpectAbsent(n.NewContents(5))
}
