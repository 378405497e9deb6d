package simulation_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// plantUnspreadRecord plants a record on 3 replicas. While *isBlocked is set, all servers refuse the requests that would copy it.
func (n *network) plantUnspreadRecord(isBlocked *bool) (content []byte, holders []*simulation.Node) {
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content = n.newContents(1)[0]
	holders = n.getReplicas(oldVersion, content)[:3]
	for _, server := range n.getServers() {
		isHolder := slices.Contains(holders, server)
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, message wire.Message, send func(wire.Message)) {
			isFromHolder := slices.ContainsFunc(holders, func(holder *simulation.Node) bool { return holder.Key.ID() == caller.ID })
			if _, isComparison := message.(*wire.Reconcile); *isBlocked && isComparison && (isHolder || isFromHolder) {
				send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
			} else {
				server.Peer.HandleRequest(caller, message, send)
			}
		}))
	}
	n.plant(content, holders)
	return content, holders
}

func TestHoldersThatAreLostFarApartWithoutASpreadAreHeld(t *testing.T) {
	for name, hasElections := range map[string]bool{"one leader": false, "an election after each loss": true} {
		t.Run(name, func(t *testing.T) {
			n, isBlocked := newNetwork(t, 24, 0, disableTimedRepair), true
			content, holders := n.plantUnspreadRecord(&isBlocked)
			for index := range holders {
				n.Partition(holders[:index+1])
				n.expectNeverMissing(content, 10*n.Config.MembershipLease)
				if hasElections {
					crash(n.Coordinators...)
					start(n.Coordinators...)
				}
			}
			n.expectNeverMissing(content, 10*n.Config.MembershipLease)
			n.expectOutcome(n.oldClient, content, lookup.Unavailable)
			isBlocked = false
			n.Heal()
			n.Run(10 * n.Config.MembershipLease)
			n.expectOutcome(n.oldClient, content, lookup.Found)
			n.expectAbsent(n.newContents(20), n.oldClient)
		})
	}
}

func TestSpreadThatSucceedsLatePreventsAHold(t *testing.T) {
	n, isBlocked := newNetwork(t, 24, 0, disableTimedRepair), true
	content, holders := n.plantUnspreadRecord(&isBlocked)
	for index := range holders {
		n.Partition(holders[:index+1])
		for _, isBlocked = range []bool{true, false} {
			n.Run(8 * n.Config.MembershipLease)
		}
	}
	n.expectOutcome(n.oldClient, content, lookup.Found)
	n.expectAbsent(n.newContents(20), n.oldClient)
}

// Each holder is leased when it takes the record, and no server copies it beyond the split.
func TestRecordThatEachHolderTakesJustBeforeItsCutIsNotMissing(t *testing.T) {
	n := newNetwork(t, 24, 0, disableTimedRepair)
	content, expiry := n.newContents(1)[0], n.Now().Add(n.Config.RecordLifetime)
	holders := n.getReplicas(oldVersion, content)[:3]
	for index := range holders {
		n.plantLease(n.newClient, content, holders[index:index+1], 1, expiry)
		n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
			return time.Millisecond, !slices.ContainsFunc(holders[:index+1], func(holder *simulation.Node) bool {
				return (from.ID == holder.Key.ID()) != (to.ID == holder.Key.ID())
			})
		}
		n.Run(5 * n.Config.MembershipLease)
	}
	n.expectKnownThinRecordMiss(content)
}

// The servers refuse the first request for each spread, and serve the one that follows the removal.
func TestCrashesFarApartDuringBulkWritesCauseNoHold(t *testing.T) {
	n := newNetwork(t, 24, 0)
	n.Run(2 * n.Config.MembershipLease)
	refusalCount := 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if failure, isFailure := message.(*wire.Failure); isFailure && strings.Contains(failure.Error(), "bulk writes") {
			refusalCount++
		}
	}
	for _, server := range n.getServers()[:3] {
		for second := range 12 {
			if n.store(n.oldClient, 700); second == 0 {
				crash(server)
			}
			n.Run(time.Second)
		}
	}
	if refusalCount == 0 {
		t.Error("no server refused a spread, expected some under bulk writes")
	}
	n.expectAbsent(n.newContents(20), n.oldClient)
}
