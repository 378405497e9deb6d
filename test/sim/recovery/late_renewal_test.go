package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// The first holder loses some links, so its renewal is late. It still holds its lease and takes the record.
func TestHoldersThatAreCutOffTogetherAfterALateRenewalAreHeld(t *testing.T) {
	for name, unreachableHolderCount := range map[string]int{"coordinators": 0, "coordinators and the other holders": 2} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 24, 0, simtest.UseProductionLeases, simtest.DisableTimedRepair)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			content := n.NewContents(1)[0]
			holders := n.GetReplicas(simtest.OldVersion, content)[:3]
			unreachable := slices.Concat(n.Coordinators, holders[1:1+unreachableHolderCount])
			n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
				return time.Millisecond, !slices.ContainsFunc(unreachable, func(node *simulation.Node) bool {
					return from.ID == holders[0].Key.ID() && to.ID == node.Key.ID() || to.ID == holders[0].Key.ID() && from.ID == node.Key.ID()
				})
			}
			refuseRelays(n)
			isSpreadRequested := false
			n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
				_, isSpread := message.(*wire.Spread)
				isSpreadRequested = isSpreadRequested || isSpread
			}
			if n.Run(2 * n.Config.RenewInterval); !isSpreadRequested {
				t.Fatal("no spread was requested for the late server")
			}
			n.Plant(content, holders)
			n.Partition(holders)
			expectNeverMissing(n, content, 4*n.Config.MembershipLease)
			n.ExpectOutcome(n.OldClient, content, lookup.Unavailable)
			n.Heal()
			n.Run(3 * n.Config.MembershipLease)
			n.ExpectOutcome(n.OldClient, content, lookup.Found)
		})
	}
}

func refuseRelays(n *simtest.Network) {
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
		_, isRelay := request.(*wire.Relay)
		if isRelay {
			send(wire.NewFailure(wire.FailureRefused, "injected failure"))
		}
		return isRelay
	})
}
