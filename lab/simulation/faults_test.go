package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// storeAndExit announces from a new client, which then goes offline.
func (n *network) storeAndExit(version keyspace.Version, count int) ([][]byte, *simulation.Node) {
	n.t.Helper()
	provider := n.AddPeer(config.RoleClient, version)
	contents := n.store(provider, count)
	n.Run(time.Second)
	provider.Crash()
	return contents, provider
}

// plant puts a record that was never announced on holders, in the old keyspace.
func (n *network) plant(content []byte, holders []*simulation.Node) *simulation.Node {
	n.t.Helper()
	return n.plantUntil(content, holders, n.Now().Add(recordLifetime))
}

func (n *network) plantUntil(content []byte, holders []*simulation.Node, expiry time.Time) *simulation.Node {
	n.t.Helper()
	provider := n.AddPeer(config.RoleClient, oldVersion)
	provider.Crash()
	n.plantLease(provider, content, holders, 1, expiry)
	return provider
}

func (n *network) plantLease(provider *simulation.Node, content []byte, holders []*simulation.Node, sequence uint64, expiry time.Time) {
	n.t.Helper()
	lease := &record.Lease{
		Sequence: sequence, Expiry: expiry.UnixMilli(), Serials: []record.SerialRange{{First: 1, Last: 1}}, Addresses: [][]byte{provider.GetProviderAddress()},
	}
	lease.Sign(n.Config.ID, provider.Key)
	planted := record.NewRecord(simulation.GetScheme(oldVersion), n.Config.ID, content, record.NewClaim(n.Config.ID, provider.Key, 1, content), lease)
	for _, holder := range holders {
		if _, err := holder.Disk.Stores[oldVersion].Put(provider.Key.ID(), []record.Record{planted}, nil); err != nil {
			n.t.Fatal(err)
		}
	}
}

func TestRecordsOutliveAllTheirHolders(t *testing.T) {
	for name, remove := range map[string]func(*network, []*simulation.Node){
		"graceful": func(n *network, nodes []*simulation.Node) { n.stop(nodes...) },
		"crash": func(n *network, nodes []*simulation.Node) {
			crash(nodes...)
			n.Run(2 * n.Config.MembershipLease)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 50, 25)
			contents, provider := n.storeAndExit(newVersion, 100)
			for group := range slices.Chunk(n.getServers(), 5) {
				for _, node := range group {
					n.AddPeer(config.RoleServer, node.Version)
				}
				remove(n, group)
				n.waitUntilReady()
				n.expectFound(contents[:5], provider)
			}
			n.Run(n.Config.WriteGrace + n.Config.RepairInterval)
			n.expectFound(contents, provider)
			if name == "crash" {
				n.declareCrashed()
			}
			n.expectAbsent(n.newContents(20))
			n.expectHolders(oldVersion, contents)
			n.expectHolders(newVersion, contents)
		})
	}
}

func TestMassJoinKeepsRecordsFindable(t *testing.T) {
	n := newNetwork(t, 20, 20)
	contents, provider := n.storeAndExit(newVersion, 100)
	for range 4 {
		for range 40 {
			n.AddPeer(config.RoleServer, newVersion)
		}
		n.Run(300 * time.Millisecond)
		n.expectFound(contents[:10], provider)
	}
	n.expectFound(n.store(n.oldClient, 10), n.oldClient)
	n.waitUntilReady()
	n.expectAbsent(n.newContents(20))
	n.Run(2 * n.Config.RepairInterval)
	n.expectHolders(oldVersion, contents)
}

func TestRestartOfEverythingLosesNothing(t *testing.T) {
	n := newNetwork(t, 40, 20)
	contents, provider := n.storeAndExit(newVersion, 20)
	nodes := slices.Concat(n.Coordinators, n.getServers(), []*simulation.Node{n.oldClient, n.newClient})
	crash(nodes...)
	n.Run(10 * time.Second)
	for _, node := range nodes {
		node.Start()
		n.Run(100 * time.Millisecond)
	}
	n.expectFound(contents, provider)
	n.waitUntilReady()
	n.expectAbsent(n.newContents(20))
}

func TestCutOffReplicaSetIsNeverReportedMissing(t *testing.T) {
	n := newNetwork(t, 80, 0)
	contents, provider := n.storeAndExit(oldVersion, 1)
	n.Partition(append(n.getReplicas(oldVersion, contents[0]), n.oldClient))
	for range 6 { // beyond the suspected-split hold
		n.expectOutcome(n.newClient, contents[0], lookup.Unavailable)
		n.expectFound(contents, provider, n.oldClient)
	}
	n.Heal()
	n.expectFound(contents, provider)
	n.waitUntilReady()
	n.expectAbsent(n.newContents(30))
}

func TestMinoritySideCannotProveAbsence(t *testing.T) {
	n := newNetwork(t, 80, 0)
	content := simulation.NewContent(1)
	n.expectAbsent([][]byte{content})
	n.Partition(append(n.getReplicas(oldVersion, content), n.oldClient))
	n.Run(2 * n.Config.MembershipLease)
	contents := n.store(n.newClient, 1)
	n.expectOutcome(n.oldClient, contents[0], lookup.Unavailable)
	n.Heal()
	n.expectFound(contents, n.newClient)
}

func TestRecordOnThreeHoldersSurvivesLosingTwo(t *testing.T) {
	n := newNetwork(t, 40, 0)
	contents := n.newContents(1)
	holders := n.getReplicas(oldVersion, contents[0])[17:]
	provider := n.plant(contents[0], holders)
	crash(holders[:2]...)
	n.expectFound(contents, provider)
	n.Run(n.Config.RepairInterval)
	n.expectHolders(oldVersion, contents)
}

func TestRecordWhoseThreeHoldersAreCutOffIsHeld(t *testing.T) {
	n := newNetwork(t, 40, 0)
	contents := n.newContents(1)
	holders := n.getReplicas(oldVersion, contents[0])[:3]
	provider := n.plant(contents[0], holders)
	n.Partition(holders)
	n.expectOutcome(n.oldClient, contents[0], lookup.Unavailable)
	n.Heal()
	n.expectFound(contents, provider)
}

func TestRepairNeedsNoCoordinator(t *testing.T) {
	n := newNetwork(t, 40, 0)
	n.Config.Bootstrap = []identity.Endpoint{n.getServers()[0].Endpoint}
	contents, provider := n.storeAndExit(oldVersion, 50)
	crash(n.Coordinators...)
	for group := range slices.Chunk(n.getServers()[1:], 10) {
		for range group {
			n.AddPeer(config.RoleServer, oldVersion)
		}
		crash(group...)
		n.Run(2 * n.Config.RepairInterval)
	}
	n.expectFound(contents, provider)
	for _, content := range contents {
		for _, replica := range n.getReplicas(oldVersion, content) {
			if len(replica.GetRecords(oldVersion, content)) == 0 {
				t.Fatalf("%s is among the closest live servers and lacks a record", replica.Name)
			}
		}
	}
	n.expectOutcome(n.oldClient, n.newContents(1)[0], lookup.Unavailable)
}

func TestRolledBackAndWipedDisksProveNothingUntilCaughtUp(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		t.Run(map[bool]string{false: "rolled back", true: "wiped"}[isWiped], func(t *testing.T) {
			n := newNetwork(t, 40, 0)
			replicas := n.getReplicas(oldVersion, simulation.NewContent(1))
			var backups []*memory.Records
			for _, replica := range replicas {
				backups = append(backups, replica.Disk.Stores[oldVersion].Clone())
			}
			contents, _ := n.storeAndExit(oldVersion, 1)
			n.Run(2 * n.Config.RenewInterval)
			crash(replicas...)
			for i, replica := range replicas {
				if replica.Disk.Stores[oldVersion] = backups[i]; isWiped {
					replica.WipeDisk()
				}
			}
			start(replicas...)
			for range 4 {
				n.expectOutcome(n.oldClient, contents[0], lookup.Unavailable)
			}
			n.store(n.oldClient, 5)
			if err := n.Execute(policy.CommandWaive); err != nil {
				t.Fatal(err)
			}
			n.expectAbsent(contents)
		})
	}
}

func TestLossOfThirtyPercent(t *testing.T) {
	n := newNetwork(t, 100, 50)
	contents, provider := n.storeAndExit(newVersion, 50)
	crash(n.getServers()[35:65]...)
	crashTime := n.Elapsed()
	n.store(n.newClient, 50)
	if elapsed := n.Elapsed() - crashTime; elapsed > 3*n.Config.MembershipLease {
		t.Errorf("announces recovered after %v", elapsed)
	}
	n.expectFound(contents, provider)
	n.declareCrashed()
	n.expectAbsent(n.newContents(50))
}

func TestIsolatedPeerRejoins(t *testing.T) {
	n := newNetwork(t, 25, 0, func(p *config.Parameters) { p.RecordLifetime = time.Hour })
	server := n.getServers()[0]
	n.Partition([]*simulation.Node{server})
	contents, provider := n.storeAndExit(oldVersion, 20)
	n.Run(3 * time.Minute)
	if n.expectOutcome(server, contents[0], lookup.Unavailable); server.Peer.GetStatus().IsReady {
		t.Error("an isolated server reports that it is ready")
	}
	n.Heal()
	n.waitUntilReady()
	n.expectFound(contents, provider, server)
}

func TestRepairOfALargeStoreMovesOnlyTheDifference(t *testing.T) {
	n := newNetwork(t, 8, 0)
	n.storeAndExit(oldVersion, 3000)
	contents, servers := n.newContents(1), n.getServers()
	n.plant(contents[0], servers[:1])
	listedCount := 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if reply, isReply := message.(*wire.ReconcileReply); isReply {
			listedCount += len(reply.Batch.Entries)
		}
	}
	n.Run(n.Config.RepairInterval)
	if n.expectHolders(oldVersion, contents); listedCount > 500 {
		t.Errorf("repairing one record listed %d", listedCount)
	}
	n.AddPeer(config.RoleServer, oldVersion)
	if n.waitUntilReady(); listedCount > 4500 {
		t.Errorf("a joiner downloaded %d entries for 3,001 records", listedCount)
	}
	if count := n.getServers()[8].Disk.Stores[oldVersion].GetCount(); count != 3001 {
		t.Errorf("the joiner has %d records, expected 3001", count)
	}
}

func TestShrunkenKeyspaceDoesNotOmitTheLastHolder(t *testing.T) {
	n := newNetwork(t, 14, 0, func(p *config.Parameters) { p.RepairInterval = time.Hour })
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	contents, holders := n.newContents(1), n.getServers()[:3]
	provider := n.plant(contents[0], holders)
	crash(holders[:2]...)
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) {
		if from == holders[2].Endpoint {
			return 30 * time.Millisecond, true
		}
		return time.Millisecond, true
	}
	for end := n.Elapsed() + 2*n.Config.MembershipLease; n.Elapsed() < end; {
		n.expectFound(contents, provider, n.oldClient)
	}
	n.expectAbsent(n.newContents(5))
}
