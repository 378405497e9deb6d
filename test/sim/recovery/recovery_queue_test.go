package recovery_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// observePulls passes visit each request of caller's copies, verifications and pulls from suspects.
func observePulls(n *simtest.Network, caller *simulation.Node, visit func(to identity.Endpoint, request *wire.Reconcile)) {
	n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if request, isReconcile := message.(*wire.Reconcile); isReconcile && from == caller.Endpoint && request.Purpose == wire.PurposeCatchUp {
			visit(to, request)
		}
	}
}

// delayPeerLinks adds delay to the links between server and all peers but the coordinators.
func delayPeerLinks(n *simtest.Network, server *simulation.Node, delay time.Duration) {
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if (from == server.Endpoint) == (to == server.Endpoint) || slices.Contains(n.Config.Coordinators, from) || slices.Contains(n.Config.Coordinators, to) {
			return time.Millisecond, true
		}
		return delay, true
	}
}

// plantDistinctRecords gives each of servers count records that no other has.
func plantDistinctRecords(n *simtest.Network, servers []*simulation.Node, count int) {
	for _, server := range servers {
		for _, content := range n.NewContents(count) {
			n.Plant(content, []*simulation.Node{server})
		}
	}
}

func asksForRecords(request *wire.Reconcile) bool {
	return slices.ContainsFunc(request.Parts, func(part wire.Part) bool { return part.IsListed })
}

// Every source reports 3 suspects, of which 2 are among those sources.
func TestCopiedSuspectIsNotPulledAgain(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	servers := n.GetServers()
	var suspects wire.SuspectList
	for _, node := range []*simulation.Node{servers[0], servers[1], n.OldClient} {
		suspects = append(suspects, wire.Suspect{ID: node.Endpoint.ID, Keys: keyspace.FullSet()})
	}
	for _, server := range servers {
		answerWithSets(server, func(_ *wire.Reconcile, reply *wire.ReconcileReply) { reply.Suspects = &suspects })
	}
	joiner, pullCount := n.AddPeer(config.RoleServer, simtest.OldVersion), 0
	observePulls(n, joiner, func(_ identity.Endpoint, request *wire.Reconcile) {
		if !request.NeedsSource {
			pullCount++
		}
	})
	n.Run(5 * n.Config.MembershipLease)
	if member := joiner.Peer.GetHolder(simtest.OldVersion).Member; pullCount > 0 || !member.IsCaughtUp() || !member.GetHeldKeys().IsEmpty() {
		t.Errorf("%d pulls from suspects by a joiner with the status %+v, expected none and no hold", pullCount, joiner.Peer.GetStatus())
	}
}

func TestSlowSourcesWithDistinctRecordsArePulledConcurrently(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.DisableTimedRepair)
	servers := n.GetServers()
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	for index, server := range servers[1:] {
		plantDistinctRecords(n, []*simulation.Node{server}, 1+index%3)
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if reconcile, isReconcile := request.(*wire.Reconcile); !isReconcile || !asksForRecords(reconcile) {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	isAsked := map[identity.Endpoint]bool{}
	observePulls(n, servers[0], func(to identity.Endpoint, request *wire.Reconcile) {
		if asksForRecords(request) {
			isAsked[to] = true
		}
	})
	simtest.Crash(servers[0])
	simtest.Start(servers[0])
	if timeout := 3 * n.Config.RequestTimeout; !n.WaitUntil(timeout, func() bool { return len(isAsked) == len(servers)-1 }) {
		t.Errorf("%d sources were asked for records within %v, expected %d", len(isAsked), timeout, len(servers)-1)
	}
}

// The stores are equal, so a comparison takes one request.
func TestVerificationPrecedesTheCopiesOfAReturningServer(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
	returning, sourceCount, count := n.GetServers()[0], len(n.GetServers())-1, 0
	crashUntilReplaced(n, returning)
	delayPeerLinks(n, returning, 400*time.Millisecond)
	observePulls(n, returning, func(_ identity.Endpoint, request *wire.Reconcile) {
		if len(request.Parts) > 0 && !returning.Peer.GetHolder(simtest.OldVersion).IsVerified() {
			count++
		}
	})
	returning.Start()
	if n.WaitUntilReady(); count > sourceCount*5/4 { // a new view adds keys of a few sources
		t.Errorf("%d comparisons with %d sources during the verification, expected at most %d", count, sourceCount, sourceCount*5/4)
	}
}

// A source restarts at another address when it is asked for records.
func TestVerificationDoesNotWaitForAFormerAddress(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	servers, hasMoved := n.GetServers(), false
	simtest.Crash(servers...)
	plantDistinctRecords(n, servers[1:2], 300)
	observePulls(n, servers[0], func(to identity.Endpoint, request *wire.Reconcile) {
		if !hasMoved && to == servers[1].Endpoint && asksForRecords(request) {
			hasMoved = true
			servers[1].Crash()
		}
	})
	simtest.Start(servers...)
	// Otherwise another server may pull the records first, and pass them on.
	simtest.InterceptRequests(servers[1:2], func(caller host.Caller, request wire.Message, send func(wire.Message)) bool {
		pull, isReconcile := request.(*wire.Reconcile)
		isRefused := isReconcile && caller.ID != servers[0].Endpoint.ID && asksForRecords(pull)
		if isRefused {
			send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
		}
		return isRefused
	})
	if !n.RunUntil(time.Minute, func() bool { return hasMoved }) {
		t.Fatal("the source was asked for no records")
	}
	servers[1].Endpoint.Address = netip.MustParseAddrPort("10.200.0.1:4100")
	simtest.Start(servers[1])
	if timeout := 3 * n.Config.MembershipLease; !n.WaitUntil(timeout, servers[0].Peer.GetHolder(simtest.OldVersion).IsVerified) {
		t.Errorf("the server is not verified %v after its source has moved", timeout)
	}
}

func TestLongSessionAdvancesItsCutoff(t *testing.T) {
	const missingCount = 2 * sketch.MinCellCount
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	servers := n.GetServers()
	n.StoreAndExit(simtest.OldVersion, 300)
	simtest.Crash(servers[0])
	plantMany(n, missingCount, servers[1:2])
	var cutoffs []int64
	pulledCount, resumeTime := 0, n.Elapsed()+2*n.Config.RequestTimeout
	servers[1].Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
		pull, isReconcile := request.(*wire.Reconcile)
		switch {
		case isReconcile && !pull.NeedsSource: // a repair would bring the record before the long session does
			send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
		case !isReconcile || caller.ID != servers[0].Endpoint.ID || len(pull.Parts) == 0:
			servers[1].Peer.HandleRequest(caller, request, send)
		case pull.Parts[0].CellCount > sketch.MinCellCount && n.Elapsed() < resumeTime: // the reply to this round has a sketch
			send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
		default:
			servers[1].Peer.HandleRequest(caller, request, func(reply wire.Message) {
				cutoffs, pulledCount = append(cutoffs, pull.Cutoff), pulledCount+len(reply.(*wire.ReconcileReply).Batch.Entries)
				send(reply)
			})
		}
	}))
	simtest.StallCopies(servers[2:4]...) // so the verification needs servers[1]
	simtest.Start(servers[0])
	n.Run(6 * n.Config.RequestTimeout)
	if len(cutoffs) < 2 || cutoffs[len(cutoffs)-1]-cutoffs[0] < n.Config.RequestTimeout.Milliseconds() || pulledCount != missingCount {
		t.Errorf("%d records were pulled with the cutoffs %v, expected %d and a last cutoff at least %v after the first", pulledCount, cutoffs, missingCount, n.Config.RequestTimeout)
	}
}

func TestLateSpreadOfAReturnedSuspectIsRequestedRarely(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
	_, holders, _ := suspectThreeHolders(n)
	requestCount := 0
	holders[0].Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
		if _, isSpread := request.(*wire.Spread); isSpread {
			requestCount++
		} else {
			holders[0].Peer.HandleRequest(caller, request, send)
		}
	}))
	n.Heal()
	if n.Run(time.Minute); requestCount < 2 || requestCount > 3 {
		t.Errorf("%d requests for a spread in a minute, expected 2 or 3", requestCount)
	}
}
