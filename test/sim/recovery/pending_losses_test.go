package recovery_test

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
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// plantUnspreadRecord plants a record on 3 replicas. While *isBlocked is set, all servers refuse the requests that would copy it.
func plantUnspreadRecord(n *simtest.Network, isBlocked *bool) (content []byte, holders []*simulation.Node) {
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content = n.NewContents(1)[0]
	holders = n.GetReplicas(simtest.OldVersion, content)[:3]
	for _, server := range n.GetServers() {
		isHolder := slices.Contains(holders, server)
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, message wire.Message, send func(wire.Message)) {
			isFromHolder := slices.ContainsFunc(holders, func(holder *simulation.Node) bool { return holder.Key.ID() == caller.ID })
			if _, isComparison := message.(*wire.Reconcile); *isBlocked && isComparison && (isHolder || isFromHolder) {
				send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
			} else {
				server.Peer.HandleRequest(caller, message, send)
			}
		}))
	}
	n.Plant(content, holders)
	return content, holders
}

func TestHoldersThatAreLostFarApartWithoutASpreadAreHeld(t *testing.T) {
	for name, hasElections := range map[string]bool{"one leader": false, "an election after each loss": true} {
		t.Run(name, func(t *testing.T) {
			n, isBlocked := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair), true
			content, holders := plantUnspreadRecord(n, &isBlocked)
			for index := range holders {
				n.Partition(holders[:index+1])
				expectNeverMissing(n, content, 10*n.Config.MembershipLease)
				if hasElections {
					simtest.Crash(n.Coordinators...)
					simtest.Start(n.Coordinators...)
				}
			}
			expectNeverMissing(n, content, 10*n.Config.MembershipLease)
			n.ExpectOutcome(n.OldClient, content, lookup.Unavailable)
			isBlocked = false
			n.Heal()
			n.Run(10 * n.Config.MembershipLease)
			n.ExpectOutcome(n.OldClient, content, lookup.Found)
			n.ExpectAbsent(n.NewContents(20), n.OldClient)
		})
	}
}

func TestSpreadThatSucceedsLatePreventsAHold(t *testing.T) {
	n, isBlocked := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair), true
	content, holders := plantUnspreadRecord(n, &isBlocked)
	for index := range holders {
		n.Partition(holders[:index+1])
		for _, isBlocked = range []bool{true, false} {
			n.Run(8 * n.Config.MembershipLease)
		}
	}
	n.ExpectOutcome(n.OldClient, content, lookup.Found)
	n.ExpectAbsent(n.NewContents(20), n.OldClient)
}

// Each holder is leased when it takes the record, and no server copies it beyond the split.
func TestRecordThatEachHolderTakesJustBeforeItsCutIsNotMissing(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
	content, expiry := n.NewContents(1)[0], n.Now().Add(n.Config.RecordLifetime)
	holders := n.GetReplicas(simtest.OldVersion, content)[:3]
	for index := range holders {
		n.PlantLease(n.NewClient, content, holders[index:index+1], 1, expiry)
		n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
			return time.Millisecond, !slices.ContainsFunc(holders[:index+1], func(holder *simulation.Node) bool {
				return (from.ID == holder.Key.ID()) != (to.ID == holder.Key.ID())
			})
		}
		n.Run(5 * n.Config.MembershipLease)
	}
	expectKnownThinRecordMiss(n, content)
}

// The servers refuse the first request for each spread, and serve the one that follows the removal.
func TestCrashesFarApartDuringBulkWritesCauseNoHold(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0)
	n.Run(2 * n.Config.MembershipLease)
	refusalCount := 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if failure, isFailure := message.(*wire.Failure); isFailure && strings.Contains(failure.Error(), "bulk writes") {
			refusalCount++
		}
	}
	for _, server := range n.GetServers()[:3] {
		for second := range 12 {
			if n.Store(n.OldClient, 700); second == 0 {
				simtest.Crash(server)
			}
			n.Run(time.Second)
		}
	}
	if refusalCount == 0 {
		t.Error("no server refused a spread, expected some under bulk writes")
	}
	n.ExpectAbsent(n.NewContents(20), n.OldClient)
}
