package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// isServedToReaders reports whether server answers a read of content with a page.
func isServedToReaders(n *simtest.Network, server *simulation.Node, content []byte) bool {
	request := &wire.Query{
		Context: wire.Context{Keyspace: simtest.OldVersion}, Prefix: keyspace.NewPrefix(locate(content), 64), Read: &wire.Read{ReaderVersion: simtest.OldVersion},
	}
	reply := simulation.Await(n.Cluster, func(done func(wire.Message)) {
		server.Peer.HandleRequest(host.Caller{}, request, done)
	})
	return len(reply.(*wire.QueryReply).Groups) > 0
}

// A withdrawal goes only to the replicas, and a walk reads the other servers of the region too.
func TestDisplacedHolderServesNoWithdrawnRecord(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLifetime)
	displaced, retained := displace(n, n.Store(n.OldClient, 300))
	n.ExpectFound(retained, n.OldClient, n.OldClient) // which brings the new view
	n.Withdraw(n.OldClient, retained)
	n.Run(time.Minute + 2*n.Config.RepairInterval)
	if records := displaced.GetRecords(simtest.OldVersion, retained[0]); len(records) != 1 || records[0].Lease.IsWithdrawal {
		t.Fatalf("the displaced holder has the records %v, expected one without a withdrawal", records)
	}
	if isServedToReaders(n, displaced, retained[0]) {
		t.Error("the displaced holder serves a withdrawn record")
	}
}

func TestDisplacedHolderServesItsRecordsOnceItMayBeAmongTheClosest(t *testing.T) {
	for name, isCutOff := range map[string]bool{"successor": false, "cut off": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLifetime, disableRepair)
			displaced, retained := displace(n, n.Store(n.OldClient, 300))
			if isCutOff {
				n.Partition([]*simulation.Node{displaced})
			} else {
				n.GetServers()[20].Crash()
			}
			if n.Run(2 * n.Config.MembershipLease); !isServedToReaders(n, displaced, retained[0]) {
				t.Error("the displaced holder omits a retained record")
			}
		})
	}
}

// The newcomer never catches up, so the displaced holders hand off nothing.
func TestLookupStreamsNoWithdrawnRecordOfAHolderThatAwaitsItsHandoff(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLifetime)
	contents := n.Store(n.OldClient, 40)
	holders := n.GetServers()
	simtest.InterceptRequests(holders, func(caller host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isReconcile := request.(*wire.Reconcile)
		return isReconcile && !slices.ContainsFunc(holders, func(holder *simulation.Node) bool { return holder.Key.ID() == caller.ID })
	})
	n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.Run(5 * n.Config.MembershipLease)
	n.ExpectFound(contents, n.OldClient, n.OldClient) // which brings the new view
	for index := range contents {                     // a shared withdrawal would reach every holder
		n.Withdraw(n.OldClient, contents[index:index+1])
		n.Run(2 * time.Second)
	}
	n.Run(time.Minute + 2*n.Config.RepairInterval)
	staleCount, streamedCount := 0, 0
	for _, content := range contents {
		for _, holder := range holders {
			if records := holder.GetRecords(simtest.OldVersion, content); len(records) > 0 && !records[0].Lease.IsWithdrawal {
				staleCount++
			}
		}
		reader := n.AddPeer(config.RoleClient, simtest.OldVersion)
		simulation.Await(n.Cluster, func(done func(lookup.Result)) {
			reader.Peer.Find(content, lookup.Options{OnProvider: func(lookup.Provider) { streamedCount++ }}, done)
		})
		reader.Crash()
	}
	if staleCount == 0 || streamedCount > 0 {
		t.Errorf("%d of %d live copies of withdrawn records were streamed, expected 0 of at least 1", streamedCount, staleCount)
	}
}

// The withdrawal is confirmed long before the crash that makes the displaced holder a replica again.
func TestSuccessorServesNoWithdrawnRecordThatItHasRetained(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLifetime, disableRepair)
	displaced, retained := displace(n, n.Store(n.OldClient, 300))
	n.ExpectFound(retained, n.OldClient, n.OldClient) // which brings the new view
	n.Withdraw(n.OldClient, retained)
	n.Run(2 * time.Minute)
	if isServedToReaders(n, displaced, retained[0]) {
		t.Fatal("the displaced holder serves a withdrawn record before the crash")
	}
	n.GetServers()[20].Crash()
	n.Run(2 * n.Config.MembershipLease)
	records := displaced.GetRecords(simtest.OldVersion, retained[0])
	isServed := len(records) > 0 && !records[0].Lease.IsWithdrawal && isServedToReaders(n, displaced, retained[0])
	knownbug.ExpectFailure(t, 462, func(t testing.TB) {
		if isServed {
			t.Error("the successor serves a withdrawn record")
		}
	})
}
