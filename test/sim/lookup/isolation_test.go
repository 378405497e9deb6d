package lookup_test

import (
	"math"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// editReadReplies passes each of server's replies to a read through edit.
func editReadReplies(server *simulation.Node, edit func(*wire.QueryReply)) {
	handler := server.Faults.WrapHandler(server.Peer)
	server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
		handler.HandleRequest(caller, request, func(message wire.Message) {
			if reply, isReply := message.(*wire.QueryReply); isReply && request.(*wire.Query).Read != nil && caller.Address != server.Endpoint.Address {
				edit(reply)
			}
			send(message)
		})
	}))
}

// setFixedDelays makes the links of nearServer faster than all others.
func setFixedDelays(n *simtest.Network, nearServer *simulation.Node) {
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if from == nearServer.Endpoint || to == nearServer.Endpoint {
			return time.Millisecond, true
		}
		return 15 * time.Millisecond, true
	}
}

// A truncated reply makes the reader ask again, so the server repeats its threshold in one lookup.
func TestThresholdOfOneServerRefusesNoLookup(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	server := n.GetServers()[0]
	setFixedDelays(n, server)
	editReadReplies(server, func(reply *wire.QueryReply) { reply.Threshold, reply.IsTruncated = math.MaxUint8-1, true })
	n.ExpectAbsent(n.NewContents(20))
}

// The faulty replica answers first, and names 20 servers that do not exist for each of 64 gaps.
func TestFalseGapsOfOneReplicaBlockNoOtherGap(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	content := n.NewContents(1)[0]
	server := n.GetReplicas(simtest.OldVersion, content)[0]
	simtest.StallCopies(n.GetServers()...)
	simtest.StallCopies(n.AddClosestServers(content, 4)...)
	setFixedDelays(n, server)
	n.Run(2 * n.Config.MembershipLease)
	standing := &wire.Standing{Conditional: keyspace.FullSet(), Coverage: coverage.Map{{Keys: keyspace.FullSet()}}}
	falseEndpoints := map[identity.Endpoint]bool{}
	for index := range wire.MaxGapCount {
		gap := wire.Gap{Epoch: view.Epoch(2 * index)}
		for range keyspace.ReplicaCount {
			number := 1000 + len(falseEndpoints)
			endpoint := virtual.NewEndpoint(virtual.NewKey(number), number)
			gap.Others, falseEndpoints[endpoint] = append(gap.Others, view.NewMember(endpoint, 1)), true
		}
		standing.Gaps, standing.Coverage[0].Epochs = append(standing.Gaps, gap), append(standing.Coverage[0].Epochs, coverage.Interval{First: gap.Epoch + 1, Last: gap.Epoch + 1})
	}
	n.ExpectAbsent([][]byte{content})
	editReadReplies(server, func(reply *wire.QueryReply) { reply.Authoritative, reply.Standing = keyspace.Set{}, standing })
	n.ExpectAbsent([][]byte{content})
}

// Without coordinators every absent lookup is slow, and looks for the server that delays it.
func TestThresholdOfOneServerRefusesNoLookupAfterSlowOnes(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	stored := n.Store(n.OldClient, 5)
	editReadReplies(n.GetServers()[0], func(reply *wire.QueryReply) { reply.Threshold = math.MaxUint8 - 1 })
	simtest.Crash(n.Coordinators...)
	n.Run(2 * n.Config.MembershipLease)
	for _, content := range n.NewContents(5) {
		n.OldClient.Peer.Find(content, lookup.Options{}, func(lookup.Result) {})
	}
	n.Run(2 * time.Second)
	n.ExpectFound(stored, n.OldClient, n.OldClient)
}

// The bridges have all refused when a refusal in v1 pauses the lookup again.
func TestBridgesAreAskedAgainAfterAStall(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22)
	n.MoveToNewOnly()
	n.MustExecute(policy.CommandStepBack)
	n.WaitForPhase("prefer-new")
	n.Run(2 * n.Config.HeartbeatInterval)
	var stallEnd time.Duration
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if wire.GetPriority(request) != 0 && n.Elapsed() < stallEnd {
				send(wire.NewOverloadFailure(math.MaxUint8))
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	for duration := 100 * time.Millisecond; duration < 1200*time.Millisecond; duration += 100 * time.Millisecond {
		n.ExpectAbsent(n.NewContents(3), n.OldClient)
		n.Run(5 * time.Second)
		stallEnd = n.Elapsed() + duration
		n.ExpectAbsent(n.NewContents(1), n.OldClient)
	}
}

// The first read is served. The others meet full queues, or get no reply, until the stall ends.
func TestLookupRecoversFromAStallWithinItsTimeout(t *testing.T) {
	for name, stall := range map[string]struct {
		duration time.Duration
		isSilent bool
	}{"briefly busy": {100 * time.Millisecond, false}, "busy": {4 * time.Second, false}, "silent": {4 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 40, 0, simtest.UseProductionLeases)
			n.ExpectAbsent(n.NewContents(20), n.OldClient)
			n.Run(10 * time.Second)
			stallEnd, readCount := n.Elapsed()+stall.duration, 0
			for _, server := range n.GetServers() {
				server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
					query, isQuery := request.(*wire.Query)
					isStalled := isQuery && query.Read != nil && caller.Address == n.OldClient.Endpoint.Address && n.Elapsed() < stallEnd
					if isStalled {
						readCount++
					}
					if !isStalled || readCount == 1 {
						server.Peer.HandleRequest(caller, request, send)
					} else if !stall.isSilent {
						send(wire.NewOverloadFailure(0))
					}
				}))
			}
			n.ExpectAbsent(n.NewContents(1), n.OldClient)
		})
	}
}

// Without a complete keyspace, answers count only for the clock tolerance. Those of v1
// have all lapsed by the time that the bridges answer.
func TestLapsedAnswersAreAllAskedForAgain(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22)
	n.MoveToNewOnly()
	n.MustExecute(policy.CommandStepBack)
	n.WaitForPhase("prefer-new")
	n.Run(2 * n.Config.HeartbeatInterval)
	if complete := n.OldClient.Peer.GetStatus().Policy.Complete; complete != 0 {
		t.Fatalf("keyspaces %v are complete, expected none", complete.List())
	}
	stallEnd := n.Elapsed() + n.Config.ClockTolerance*3/2
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if _, isBridged := request.(*wire.DelegatedRead); !isBridged || n.Elapsed() >= stallEnd {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	for _, content := range n.NewContents(8) {
		n.OldClient.Peer.Find(content, lookup.Options{}, func(result lookup.Result) {
			if result.Outcome != lookup.NotFound {
				t.Errorf("got %s (%s), expected %s", result.Outcome, result.Reason, lookup.NotFound)
			}
		})
	}
	n.Run(2 * lookup.DefaultTimeout)
}
