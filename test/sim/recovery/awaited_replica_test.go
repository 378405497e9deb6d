package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// All servers restart. The only holder answers two of the others, and is then lost for good.
func TestAnotherServersPullFromALostReplicaEndsTheWait(t *testing.T) {
	for name, serverCount := range map[string]int{"with a shrink": 12, "with full replica sets": 21} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, serverCount, 0, simtest.DisableTimedRepair)
			n.Run(2 * n.Config.MembershipLease)
			servers, content := n.GetServers(), n.NewContents(1)[0]
			replicas := n.GetReplicas(simtest.OldVersion, content)
			lost, reached := replicas[0], []identity.PeerID{replicas[1].Endpoint.ID, replicas[len(replicas)-1].Endpoint.ID} // together, these have all keys
			provider := n.Plant(content, []*simulation.Node{lost})
			simtest.Crash(servers...)
			simtest.Start(servers...)
			simtest.InterceptRequests([]*simulation.Node{lost}, func(caller host.Caller, request wire.Message, _ func(wire.Message)) bool {
				_, isReconcile := request.(*wire.Reconcile)
				// A pull stands for other servers only if the coordinators had accepted the disk of its source.
				return isReconcile && (!slices.Contains(reached, caller.ID) || !lost.Peer.GetHolder(simtest.OldVersion).Member.IsLeased())
			})
			n.Run(n.Config.MembershipLease)
			lost.Crash()
			n.Run(4 * n.Config.MembershipLease)
			n.WaitUntilReady()
			if count := countHoldingReplicas(n, content); count < len(replicas)-1 {
				t.Errorf("%d replicas have the lost server's record, expected at least %d", count, len(replicas)-1)
			}
			n.ExpectFound([][]byte{content}, provider, n.OldClient)
			n.ExpectAbsent(n.NewContents(20), n.OldClient)
		})
	}
}

// One server pulls from the intact holder, and then misses the write that the restored servers lose.
func TestPullFromBeforeARestartEndsNoWait(t *testing.T) {
	for name, hasRestartedBefore := range map[string]bool{"first restart": false, "second restart": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
			servers := n.GetServers()
			puller, intact, restored := servers[0], servers[1], servers[2:]
			puller.Crash()
			if hasRestartedBefore {
				simtest.Crash(restored...)
				simtest.Start(restored...)
			}
			puller.Start()
			n.WaitUntilReady()
			n.Run(2 * n.Config.MembershipLease)
			n.Partition([]*simulation.Node{puller})
			content := restoreDuringCoordinatorOutage(n, restored)
			intact.Crash()
			n.Heal()
			simtest.Start(restored...)
			expectNeverMissing(n, content, 40*time.Second)
		})
	}
}

// The survivor that has a leaver's records is wiped after it has said so, and before it has sent them.
func TestSourceThatIsWipedDuringAPullStandsForNoLeaver(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	servers := n.GetServers()
	leaver, survivor, crashed := servers[0], servers[1], servers[2:]
	simtest.Crash(crashed...)
	n.Run(2 * n.Config.RenewInterval)
	n.Plant(n.NewContents(1)[0], []*simulation.Node{leaver})
	stopWithin(n, leaver, n.Config.RenewInterval/2)
	n.CutFromPeers(survivor)
	simtest.Start(crashed...)
	n.Run(4 * n.Config.MembershipLease)
	var puller identity.Endpoint
	n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if request, isReconcile := message.(*wire.Reconcile); isReconcile && to == survivor.Endpoint && survivor.Peer != nil &&
			request.Purpose == wire.PurposeCatchUp && asksForRecords(request) {
			puller = from
			survivor.Crash()
		}
	}
	simtest.InterceptRequests(crashed, func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool { return simtest.IsWrite(request) })
	n.Heal()
	if !n.RunUntil(time.Minute, func() bool { return survivor.Peer == nil }) {
		t.Fatal("no server has asked the survivor for records")
	}
	n.Observe = nil
	survivor.WipeDisk()
	survivor.Start()
	n.Run(10 * n.Config.MembershipLease)
	index := slices.IndexFunc(crashed, func(server *simulation.Node) bool { return server.Endpoint == puller })
	if holder := crashed[index].Peer.GetHolder(simtest.OldVersion); holder.Records.GetCount() > 0 || holder.IsVerified() {
		t.Errorf("the puller has %d records and is verified: %t, expected none and false", holder.Records.GetCount(), holder.IsVerified())
	}
}

func TestRestartedServersProveAbsenceWithoutAReplicaThatNobodyHasPulled(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	servers := n.GetServers()
	simtest.Crash(servers...)
	simtest.Start(servers[1:]...)
	n.Run(10 * n.Config.MembershipLease)
	result := n.OldClient.Find(n.NewContents(1)[0])
	knownbug.ExpectFailure(t, 149, func(t testing.TB) { simtest.ExpectOutcomeOrReport(t, result, lookup.NotFound) })
}

// All servers restart. One answers two of the others before its grant, and is then lost for good.
func TestPullFromASourceWithoutAGrantEndsTheWaitOfOthers(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	servers, content := n.GetServers(), n.NewContents(1)[0]
	lost, pullers := servers[0], servers[1:3]
	n.Plant(content, []*simulation.Node{lost})
	simtest.Crash(servers...)
	simtest.Start(servers...)
	for _, node := range n.Coordinators {
		node.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if caller.ID != lost.Key.ID() {
				node.Coordinator.HandleRequest(caller, request, send)
			}
		}))
	}
	simtest.InterceptRequests(servers[:1], func(caller host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isReconcile := request.(*wire.Reconcile)
		return isReconcile && !slices.ContainsFunc(pullers, func(puller *simulation.Node) bool { return puller.Key.ID() == caller.ID })
	})
	n.Run(n.Config.MembershipLease)
	lost.Crash()
	n.Run(10 * n.Config.MembershipLease)
	n.ExpectOutcome(n.OldClient, content, lookup.Found)
	n.ExpectOutcome(n.OldClient, n.NewIntendedContent(), lookup.NotFound)
}

// muteReconciles makes server ignore the sessions of all but reached.
func muteReconciles(server *simulation.Node, reached ...*simulation.Node) {
	simtest.InterceptRequests([]*simulation.Node{server}, func(caller host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isReconcile := request.(*wire.Reconcile)
		return isReconcile && !slices.ContainsFunc(reached, func(node *simulation.Node) bool { return node.Key.ID() == caller.ID })
	})
}

// All servers restart. The only holder keeps its lease, but is so slow that one other server finishes a pull from it.
func TestAnotherServersPullFromASlowReplicaEndsTheWait(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	servers, content := n.GetServers(), n.NewContents(1)[0]
	n.Plant(content, servers[:1])
	simtest.Crash(servers...)
	simtest.Start(servers...)
	muteReconciles(servers[0], servers[1])
	n.Run(3 * n.Config.MembershipLease)
	for _, server := range servers {
		if holder := server.Peer.GetHolder(simtest.OldVersion); !holder.IsVerified() || holder.Records.GetCount() != 1 {
			t.Errorf("%s has %d records and is verified: %t, expected 1 and true", server.Name, holder.Records.GetCount(), holder.IsVerified())
		}
	}
}

// One server pulls from the slow holder, which takes a record afterwards. The others restart later.
func TestPullFromBeforeARestartStandsForNoSlowReplica(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	servers := n.GetServers()
	slow, puller, restarted := servers[0], servers[1], servers[2:]
	puller.Crash()
	puller.Start()
	n.WaitUntilReady()
	n.Run(n.Config.MembershipLease)
	n.Plant(n.NewContents(1)[0], []*simulation.Node{slow})
	muteReconciles(slow)
	simtest.Crash(restarted...)
	simtest.Start(restarted...)
	n.Run(10 * n.Config.MembershipLease)
	for _, server := range restarted {
		if holder := server.Peer.GetHolder(simtest.OldVersion); holder.IsVerified() {
			t.Errorf("%s is verified with %d records, although no pull from the holder has followed its restart", server.Name, holder.Records.GetCount())
		}
	}
}
