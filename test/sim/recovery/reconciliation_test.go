package recovery_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// transferCount is what servers have sent each other to reconcile.
type transferCount struct {
	requestCount, recordCount, byteCount int
	// batchByteCount is the part of ByteCount that is records and their leases.
	batchByteCount int
}

func (c *transferCount) addBatch(batch *record.Batch) {
	if c.recordCount += len(batch.Entries); len(batch.Entries) > 0 {
		c.batchByteCount += len(codec.Encode(batch))
	}
}

// countTransfers counts the reconciliation and the pushes of servers from now on.
func countTransfers(n *simtest.Network) *transferCount {
	count, isServer := &transferCount{}, map[identity.PeerID]bool{}
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, encoded []byte) {
		switch message := message.(type) {
		case *wire.Reconcile:
			isServer[from.ID] = true
			count.requestCount++
		case *wire.ReconcileReply:
			count.addBatch(&message.Batch)
		case *wire.Store:
			if !isServer[from.ID] {
				return
			}
			count.addBatch(&message.Batch)
		default:
			return
		}
		count.byteCount += len(encoded)
	}
	return count
}

// startWrites announces one new id each interval, until the test ends.
func startWrites(n *simtest.Network, interval time.Duration) {
	n.OldClient.Peer.Provide(n.NewContents(1), 0, func([]announce.Result, error) {})
	n.OldClient.Host.AfterFunc(interval, func() { startWrites(n, interval) })
}

func countEntries(servers []*simulation.Node) (count int) {
	for _, server := range servers {
		count += server.Disk.Stores[simtest.OldVersion].GetCount()
	}
	return count
}

// A third of the servers return with their disks while writes continue. Each has
// 4,000 old records and lacks about 170.
func TestCatchUpUnderWritesMovesOnlyTheDifference(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 0, func(p *config.Parameters) { p.RepairInterval = time.Hour })
	n.StoreAndExit(simtest.OldVersion, 6000)
	startWrites(n, 25*time.Millisecond)
	returning := n.GetServers()[:10]
	simtest.Crash(returning...)
	n.Run(2 * n.Config.MembershipLease)
	n.WaitUntilReady()
	count, startTime := countTransfers(n), n.Elapsed()
	simtest.Start(returning...)
	// A server that rejoins before the others holds more keys for a while, and hands them off again.
	addedCount, heldCounts := 0, make([]int, len(returning))
	for i := range returning {
		heldCounts[i] = countEntries(returning[i : i+1])
	}
	isReady := n.WaitUntil(2*n.Config.MembershipLease, func() bool {
		for i, previous := range heldCounts {
			heldCounts[i] = countEntries(returning[i : i+1])
			addedCount += max(heldCounts[i]-previous, 0)
		}
		return n.IsReady()
	})
	t.Logf("ready after %v with %d new entries: %+v", n.Elapsed()-startTime, addedCount, *count)
	if maxByteCount := 3 << 20; !isReady || count.recordCount > addedCount || count.byteCount > maxByteCount {
		t.Errorf("catch-up and handoff cost %+v (ready: %t), expected at most the %d new entries and %d bytes", *count, isReady, addedCount, maxByteCount)
	}
	n.ExpectAbsent([][]byte{simulation.NewContent(-1)})
}

// replaceReconcile makes answer serve the Reconcile requests that server gets.
func replaceReconcile(server *simulation.Node, answer func(*wire.Reconcile, *wire.ReconcileReply) *wire.ReconcileReply) {
	server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, message wire.Message, send func(wire.Message)) {
		request, isReconcile := message.(*wire.Reconcile)
		if !isReconcile {
			server.Peer.HandleRequest(caller, message, send)
			return
		}
		server.Peer.HandleRequest(caller, request, func(message wire.Message) {
			if reply, isReply := message.(*wire.ReconcileReply); !isReply {
				send(message)
			} else if falsified := answer(request, new(*reply)); falsified != nil {
				server.Host.AfterFunc(time.Second, func() { send(falsified) })
			}
		})
	}))
}

func claimDifferences(request *wire.Reconcile, reply *wire.ReconcileReply) *wire.ReconcileReply {
	reply.Differences = nil
	for index, part := range request.Parts {
		if !part.IsListed {
			reply.Differences = append(reply.Differences, wire.Difference{PartIndex: index, Digest: wire.Digest{Entries: wire.SymbolSum{Count: 1 << 40}}})
		}
	}
	return reply
}

func isOdd(selector uint32) bool { return selector%2 == 1 }

// Two of a joiner's sources are slow and faulty. The joiner catches up from the
// others, and its sessions with those two end.
func TestFaultySourcesCannotStallCatchUp(t *testing.T) {
	var repeated wire.ReconcileReply
	for name, answer := range map[string]func(*wire.Reconcile, *wire.ReconcileReply) *wire.ReconcileReply{
		"every range differs": claimDifferences,
		"huge count, then no reply": func(request *wire.Reconcile, reply *wire.ReconcileReply) *wire.ReconcileReply {
			if len(request.Parts) > 1 || request.Parts[0].IsListed {
				return nil
			}
			return claimDifferences(request, reply)
		},
		"pages of one record": func(request *wire.Reconcile, reply *wire.ReconcileReply) *wire.ReconcileReply {
			if request.Parts[0].IsListed {
				reply.IsTruncated, reply.Batch.Entries = true, reply.Batch.Entries[:min(len(reply.Batch.Entries), 1)]
				if references := reply.References; references != nil && len(references.Indexes) > 0 {
					reply.References = &wire.LeaseReferences{Symbols: references.Symbols[:1], Indexes: references.Indexes[:1]}
				}
			}
			return claimDifferences(request, reply)
		},
		"the same page again": func(request *wire.Reconcile, reply *wire.ReconcileReply) *wire.ReconcileReply {
			if repeated.Batch.Entries == nil && reply.IsTruncated {
				repeated = *reply
			}
			if asksForRecords(request) && (request.Selection == nil || !slices.ContainsFunc(request.Selection.Selectors, isOdd)) {
				reply.IsTruncated, reply.Batch, reply.References = true, repeated.Batch, repeated.References
			}
			return claimDifferences(request, reply)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 10, 0, func(p *config.Parameters) { p.RepairInterval = time.Hour })
			n.StoreAndExit(simtest.OldVersion, 1500)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			requestCount := 0
			for _, server := range n.GetServers()[:2] {
				replaceReconcile(server, func(request *wire.Reconcile, reply *wire.ReconcileReply) *wire.ReconcileReply {
					requestCount++
					return answer(request, reply)
				})
			}
			joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
			if !n.WaitUntil(2*n.Config.MembershipLease, joiner.Peer.GetHolder(simtest.OldVersion).Member.IsCaughtUp) || countEntries([]*simulation.Node{joiner}) != 1500 {
				t.Fatalf("the joiner has %d of 1500 records and status %+v", countEntries([]*simulation.Node{joiner}), joiner.Peer.GetStatus())
			}
			if n.Run(time.Minute); requestCount == 0 || requestCount > 40 {
				t.Errorf("the faulty servers got %d requests, expected 1 to 40", requestCount)
			}
		})
	}
}

// A keyspace of under 20 servers loses a member, so each pulls from all others.
// The view changes again before one source replies that its records differ.
func TestShrinkSessionsEndWithTheirView(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0, func(p *config.Parameters) { p.RepairInterval = time.Hour })
	n.StoreAndExit(simtest.OldVersion, 1500)
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	servers := n.GetServers()
	source, puller := servers[0], servers[1]
	member := puller.Peer.GetHolder(simtest.OldVersion).Member
	var heldRequest *wire.Reconcile
	var sendDifferences func()
	staleCount := 0
	source.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, message wire.Message, send func(wire.Message)) {
		request, isReconcile := message.(*wire.Reconcile)
		if isReconcile && caller.ID == puller.Peer.Router.GetSelf().Endpoint.ID {
			if heldRequest == nil && request.NeedsSource {
				heldRequest = request
				source.Peer.HandleRequest(caller, request, func(reply wire.Message) {
					sendDifferences = func() { send(claimDifferences(request, reply.(*wire.ReconcileReply))) }
				})
				return
			}
			if heldRequest != nil && request.Context.ViewEpoch == heldRequest.Context.ViewEpoch {
				staleCount++
			}
		}
		source.Peer.HandleRequest(caller, message, send)
	}))
	simtest.Crash(servers[9])
	if !n.WaitUntil(3*n.Config.MembershipLease, func() bool { return sendDifferences != nil }) {
		t.Fatal("the source got no Reconcile after a member was removed")
	}
	n.AddPeer(config.RoleServer, simtest.OldVersion)
	if !n.WaitUntil(n.Config.RequestTimeout, func() bool { return member.GetView().Epoch > heldRequest.Context.ViewEpoch }) {
		t.Fatal("the view did not change before the held request timed out")
	}
	sendDifferences()
	if n.Run(n.Config.MembershipLease); staleCount > 0 {
		t.Errorf("the source got %d more requests of epoch %d, expected none", staleCount, heldRequest.Context.ViewEpoch)
	}
	n.WaitUntilReady()
	n.ExpectAbsent([][]byte{simulation.NewContent(-1)})
}

// One request in the middle of a joiner's copy gets no reply.
func TestCopyRepeatsARequestAfterATimeout(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0, func(p *config.Parameters) { p.RepairInterval = time.Hour })
	n.StoreAndExit(simtest.OldVersion, 1500)
	var dropped *wire.Reconcile
	var dropper *simulation.Node
	repeatCount := 0
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, message wire.Message, send func(wire.Message)) {
			if request, isReconcile := message.(*wire.Reconcile); isReconcile && request.NeedsSource && !isFirstRound(request) {
				if dropped == nil {
					dropped, dropper = request, server
					return
				}
				if server == dropper && request.Salt == dropped.Salt && reflect.DeepEqual(request.Parts, dropped.Parts) {
					repeatCount++
				}
			}
			server.Peer.HandleRequest(caller, message, send)
		}))
	}
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	if n.Run(time.Minute); repeatCount != 1 || !joiner.Peer.GetHolder(simtest.OldVersion).Member.IsCaughtUp() {
		t.Errorf("the dropped request was repeated %d times and the joiner's status is %+v, expected 1 repeat and a finished catch-up", repeatCount, joiner.Peer.GetStatus())
	}
}
