package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func disableRepair(p *config.Parameters) { p.RepairInterval = time.Hour }

// useLongRequestTimeout lets a test hold a reply while the membership changes.
func useLongRequestTimeout(p *config.Parameters) { p.RequestTimeout = 20 * time.Second }

// plantMany puts count new records of one provider on holders, in the old keyspace.
func plantMany(n *simtest.Network, count int, holders []*simulation.Node) {
	putRecords(n, newRecords(n, count), holders...)
}

func newRecords(n *simtest.Network, count int) (records []record.Record) {
	provider := n.AddPeer(config.RoleClient, simtest.OldVersion)
	provider.Crash()
	lease := &record.Lease{
		Sequence: 1, Expiry: n.Now().Add(simtest.RecordLifetime).UnixMilli(),
		Serials: []record.SerialRange{{First: 1, Last: uint64(count)}}, Addresses: [][]byte{provider.GetProviderAddress()},
	}
	lease.Sign(n.Config.ID, provider.Key)
	for index, content := range n.NewContents(count) {
		claim := record.NewClaim(n.Config.ID, provider.Key, uint64(index+1), content)
		records = append(records, record.NewRecord(simulation.GetScheme(simtest.OldVersion), n.Config.ID, content, claim, lease))
	}
	return records
}

// putRecords stores records of one provider.
func putRecords(n *simtest.Network, records []record.Record, holders ...*simulation.Node) {
	n.PutRecords(simtest.OldVersion, records[0].Lease.Provider, records, holders...)
}

// heldReply is a reply that its server has not sent yet.
type heldReply struct {
	request *wire.Reconcile
	reply   *wire.ReconcileReply
	send    func(wire.Message)
}

// holdReplies makes servers append their replies to held while isHeld accepts the request.
func holdReplies(servers []*simulation.Node, held *[]heldReply, isHeld func(caller identity.PeerID, request *wire.Reconcile) bool) {
	for _, server := range servers {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, message wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, message, func(response wire.Message) {
				if reply, isReply := response.(*wire.ReconcileReply); isReply && isHeld(caller.ID, message.(*wire.Reconcile)) {
					*held = append(*held, heldReply{message.(*wire.Reconcile), reply, send})
				} else {
					send(response)
				}
			})
		}))
	}
}

// isFirstRound reports whether request compares one range, without a list or a large sketch.
func isFirstRound(request *wire.Reconcile) bool {
	return len(request.Parts) <= 1 && !slices.ContainsFunc(request.Parts, func(part wire.Part) bool { return part.IsListed || part.CellCount > sketch.MinCellCount })
}

// observeLaterRounds passes visit each Reconcile of initiator that is not the first of its session.
func observeLaterRounds(n *simtest.Network, initiator *simulation.Node, visit func(to identity.Endpoint, request *wire.Reconcile)) {
	n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if request, isReconcile := message.(*wire.Reconcile); isReconcile && from == initiator.Endpoint && !isFirstRound(request) {
			visit(to, request)
		}
	}
}

// A repair starts without a lease, and its first reply reports a difference.
func TestRepairOfACutOffServerEndsWhenItsLeaseReturns(t *testing.T) {
	for name, isHealed := range map[string]bool{"still cut off": false, "leased again": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 10, 0, useLongRequestTimeout)
			servers := n.GetServers()
			initiator, member := servers[0], servers[0].Peer.GetHolder(simtest.OldVersion).Member
			plantMany(n, 100, servers)
			n.Partition(n.Coordinators)
			n.Run(2 * n.Config.MembershipLease)
			var held []heldReply
			holdReplies(servers[1:], &held, func(caller identity.PeerID, _ *wire.Reconcile) bool {
				return caller == initiator.Endpoint.ID && len(held) == 0
			})
			if !n.WaitUntil(2*n.Config.RepairInterval, func() bool { return len(held) > 0 }) || !member.IsCutOff() {
				t.Fatalf("got %d replies and IsCutOff %t, expected a repair without a lease", len(held), member.IsCutOff())
			}
			if isHealed {
				if n.Heal(); !n.WaitUntil(n.Config.RequestTimeout/2, member.IsLeased) {
					t.Fatal("the lease did not return before the held request timed out")
				}
			}
			roundCount := 0
			observeLaterRounds(n, initiator, func(identity.Endpoint, *wire.Reconcile) { roundCount++ })
			held[0].send(claimDifferences(held[0].request, held[0].reply))
			if n.Run(time.Second); (roundCount == 0) != isHealed {
				t.Errorf("the session sent %d more requests, expected some only without a lease", roundCount)
			}
		})
	}
}

// One session of a repair waits for the reply to a push, while another finds records to pull.
func TestPushDoesNotHoldTheDownloadQueue(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0)
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	servers := n.GetServers()
	initiator := servers[0]
	plantMany(n, 200, servers)
	plantMany(n, 600, servers[:1])
	// No other server may pull the 600 records first.
	replaceReconcile(initiator, func(*wire.Reconcile, *wire.ReconcileReply) *wire.ReconcileReply { return nil })
	var held []heldReply
	holdReplies(servers[1:], &held, func(caller identity.PeerID, _ *wire.Reconcile) bool {
		return caller == initiator.Endpoint.ID && len(held) == 0
	})
	var pushTarget identity.Endpoint
	n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if _, isStore := message.(*wire.Store); isStore && from == initiator.Endpoint {
			pushTarget = to
		}
	}
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) { return time.Millisecond, from != pushTarget }
	if !n.RunUntil(2*n.Config.RepairInterval, func() bool { return pushTarget != identity.Endpoint{} }) {
		t.Fatal("the repair pushed nothing")
	}
	roundCount := 0
	observeLaterRounds(n, initiator, func(to identity.Endpoint, _ *wire.Reconcile) {
		if to != pushTarget {
			roundCount++
		}
	})
	held[0].send(claimDifferences(held[0].request, held[0].reply))
	// After half a request timeout, a session without a reply gives way in any case.
	if n.Run(n.Config.RequestTimeout / 4); roundCount == 0 {
		t.Error("the other session sent no request during the push, expected at least one")
	}
}

// More servers join before the sources of a copy have replied.
func TestCopySkipsKeysThatTheMemberHasLost(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, disableRepair, useLongRequestTimeout)
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	sources := n.GetServers()
	plantMany(n, 300, sources)
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	member, isHolding := joiner.Peer.GetHolder(simtest.OldVersion).Member, true
	var held []heldReply
	holdReplies(sources, &held, func(caller identity.PeerID, request *wire.Reconcile) bool {
		return caller == joiner.Endpoint.ID && (isHolding || !request.NeedsSource)
	})
	if !n.WaitUntil(n.Config.MembershipLease, func() bool { return len(held) >= len(sources) }) {
		t.Fatalf("%d of %d sources got a request of the joiner", len(held), len(sources))
	}
	formerKeys := member.GetKeys()
	for range 10 {
		server := n.AddPeer(config.RoleServer, simtest.OldVersion)
		// The joiner must get no record before the held replies.
		replaceReconcile(server, func(*wire.Reconcile, *wire.ReconcileReply) *wire.ReconcileReply { return nil })
	}
	if n.Run(n.Config.MembershipLease); member.GetKeys() == formerKeys {
		t.Fatal("the joiner lost no keys")
	}
	isHolding = false
	for _, h := range held {
		if h.request.NeedsSource { // the joiner's first repair round gets no reply
			h.send(h.reply)
		}
	}
	if !n.WaitUntil(2*n.Config.RequestTimeout, member.IsCaughtUp) {
		t.Fatalf("the joiner has status %+v, expected a finished catch-up", joiner.Peer.GetStatus())
	}
	expected := slices.DeleteFunc(storetest.ScanAll(t, sources[0].Disk.Stores[simtest.OldVersion], 0), func(r record.Record) bool { return !member.GetKeys().Contains(r.Position) })
	if count := countEntries([]*simulation.Node{joiner}); count != len(expected) {
		t.Errorf("the joiner has %d entries, expected the %d of its present keys", count, len(expected))
	}
}

// delayReconcile lets a joiner finish its copies from the other sources first.
func delayReconcile(source *simulation.Node) {
	replaceReconcile(source, func(_ *wire.Reconcile, reply *wire.ReconcileReply) *wire.ReconcileReply { return reply })
}

func TestCopyFromANearlyEmptySourceListsNoRecords(t *testing.T) {
	simtest.RunWithSeeds(t, []uint64{1, 3}, checkCopyFromANearlyEmptySource)
}

func checkCopyFromANearlyEmptySource(t *testing.T, seed uint64) {
	const commonCount, uniqueCount = 1000, 10
	n := simtest.NewSeededNetwork(t, seed, 10, 0, disableRepair)
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	servers := n.GetServers()
	plantMany(n, uniqueCount, servers[:1])
	plantMany(n, commonCount, servers[1:])
	delayReconcile(servers[0])
	joiner, listedCount := n.AddPeer(config.RoleServer, simtest.OldVersion), 0
	observeLaterRounds(n, joiner, func(to identity.Endpoint, request *wire.Reconcile) {
		for i := 0; to == servers[0].Endpoint && request.NeedsSource && i < len(request.Parts); i++ {
			listedCount += len(request.Parts[i].Records)
		}
	})
	n.Run(2 * n.Config.MembershipLease)
	if count := countEntries([]*simulation.Node{joiner}); listedCount > 0 || count != commonCount+uniqueCount {
		t.Errorf("the joiner listed %d records to the source and has %d, expected 0 and %d", listedCount, count, commonCount+uniqueCount)
	}
}

// A source reports one record, and then has as many as the copier.
func TestCopyComparesAgainWithASparseSourceThatHasGrown(t *testing.T) {
	const recordCount = 3000
	n, servers := newUnrepairedNetwork(t)
	plantMany(n, recordCount, servers)
	pulledCount, requestCount := 0, 0
	replaceReconcile(servers[0], func(request *wire.Reconcile, reply *wire.ReconcileReply) *wire.ReconcileReply {
		if pulledCount += len(reply.Batch.Entries); request.NeedsSource {
			if requestCount++; requestCount == 1 {
				reply.Differences = []wire.Difference{{Digest: wire.Digest{Entries: wire.SymbolSum{Count: 1}}}}
			}
		}
		return answerOnlyCopies(request, reply)
	})
	n.AddPeer(config.RoleServer, simtest.OldVersion)
	if n.Run(4 * n.Config.MembershipLease); requestCount < 2 || pulledCount > 0 {
		t.Errorf("the joiner pulled %d records from that source in %d requests, expected none after a second comparison", pulledCount, requestCount)
	}
}

// A removed server returns while a repair round is in progress. Its successors have not copied.
func TestRepairPushesNothingToASuccessorThatWasDisplacedMeanwhile(t *testing.T) {
	n := simtest.NewNetwork(t, 21, 0, simtest.UseProductionTimers, useLongRequestTimeout)
	n.Run(2 * n.Config.MembershipLease)
	n.StoreAndExit(simtest.OldVersion, 1000)
	initiator, removed := n.GetServers()[0], n.GetServers()[1]
	n.Stop(initiator)
	initiator.Start() // its first round follows soon
	n.Run(n.Config.RenewInterval)
	n.Stop(removed)
	n.Run(n.Config.RenewInterval)
	const uniqueCount = 3
	plantMany(n, uniqueCount, []*simulation.Node{initiator}) // so that the round goes on to all neighbors
	var held []heldReply
	holdReplies(n.GetServers(), &held, func(caller identity.PeerID, request *wire.Reconcile) bool {
		return caller == initiator.Endpoint.ID && !request.NeedsSource && len(held) == 0
	})
	if !n.RunUntil(2*n.Config.MembershipLease, func() bool { return len(held) > 0 }) {
		t.Fatal("no repair round started")
	}
	removed.Start()
	n.Run(2 * n.Config.RenewInterval)
	count := countTransfers(n)
	held[0].send(held[0].reply)
	if n.Run(time.Second); count.recordCount == 0 || count.recordCount > uniqueCount*keyspace.ReplicaCount {
		t.Errorf("the round sent %d records, expected 1 to %d", count.recordCount, uniqueCount*keyspace.ReplicaCount)
	}
}
