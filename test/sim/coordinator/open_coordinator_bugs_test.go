package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// hasLeaderBesideFalseWitnesses restarts 2 of 3 coordinators, to which faultyCount servers name a future epoch.
func hasLeaderBesideFalseWitnesses(t *testing.T, faultyCount int) bool {
	n := newCoordinatedNetwork(t, 3)
	faulty, restarted := n.GetServers()[:faultyCount], n.Coordinators[:2]
	simtest.Crash(n.Coordinators...)
	simtest.Start(restarted...)
	for _, node := range restarted {
		node.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			renewal, isRenewal := request.(*wire.Renew)
			if isRenewal && slices.ContainsFunc(faulty, func(server *simulation.Node) bool { return server.Key.ID() == caller.ID }) {
				renewal.Witness = &wire.Witness{Epoch: renewal.ViewEpoch + 1_000_000}
			}
			node.Coordinator.HandleRequest(caller, request, send)
		}))
	}
	return n.WaitUntil(time.Minute, func() bool { return slices.ContainsFunc(restarted, isLeader) })
}

func TestThreeFalseWitnessesPreventNoElection(t *testing.T) {
	if !hasLeaderBesideFalseWitnesses(t, 2) {
		t.Fatal("2 faulty servers have prevented the election")
	}
	hasLeader := hasLeaderBesideFalseWitnesses(t, 3)
	knownbug.ExpectFailure(t, 412, func(t testing.TB) {
		if !hasLeader {
			t.Error("2 of 3 coordinators have elected no leader within a minute")
		}
	})
}

func TestRebuiltNetworkProvesAbsenceWithoutAWaiver(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	simtest.RestartWiped(n.Coordinators[1:]...)
	mustRebuild(n, n.Coordinators[0], coordinator.RebuildRequest{})
	waitForRejoins(n, n.GetServers())
	n.Run(10 * n.Config.MembershipLease)
	result := n.OldClient.Find(n.NewContents(1)[0])
	knownbug.ExpectFailure(t, 414, func(t testing.TB) { simtest.ExpectOutcomeOrReport(t, result, lookup.NotFound) })
}
