package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// shortenCopyDelay makes the successors of 3 suspects copy within 20 s. No reader closes their gaps.
func shortenCopyDelay(p *config.Parameters) { p.RepairInterval = 200 * time.Second }

func TestSuspectsThatStopJustAfterTheHealHoldNoKey(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair, shortenCopyDelay)
	content, holders, provider := suspectThreeHolders(n)
	// A renewal that is in flight at the heal would list its server again, which then leaves and is no suspect.
	for _, node := range n.Coordinators {
		node.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			_, isRenewal := request.(*wire.Renew)
			if !isRenewal || !slices.ContainsFunc(holders, func(holder *simulation.Node) bool { return holder.Key.ID() == caller.ID }) {
				node.Coordinator.HandleRequest(caller, request, send)
			}
		}))
	}
	n.Heal()
	n.Stop(holders...)
	expectNeverMissing(n, content, 6*n.Config.MembershipLease)
	if count := len(n.GetServers()[0].Peer.GetHolder(simtest.OldVersion).Member.GetView().Suspects); count != len(holders) {
		t.Fatalf("the view has %d suspects, expected %d", count, len(holders))
	}
	n.ExpectFound([][]byte{content}, provider, n.OldClient)
	n.ExpectNotFound(n.NewContents(20), n.OldClient)
	knownbug.ExpectFailure(t, 149, func(t testing.TB) {
		for _, absent := range n.PlantIntents(n.NewContents(20)) {
			simtest.ExpectOutcomeOrReport(t, n.OldClient.Find(absent), lookup.NotFound)
		}
	})
}

// One suspect restarts gracefully beside a fourth one, which then returns. The planted record stands for one that repair brings later.
func TestSuspectThatRestartsBeyondASplitStillCountsInAHold(t *testing.T) {
	n := simtest.NewNetwork(t, 14, 0, simtest.DisableTimedRepair)
	servers, lease, content := n.GetServers(), n.Config.MembershipLease, n.NewContents(1)[0]
	holders := servers[:3]
	n.Run(2 * lease)
	n.Partition(servers[:4])
	n.Run(3 * lease)
	stopWithin(n, holders[0], 5*time.Second)
	holders[0].Start()
	n.Partition(holders)
	n.Run(6 * lease)
	provider := n.PlantUntil(content, holders, n.Now().Add(n.Config.RecordLifetime))
	expectNeverMissing(n, content, 6*lease)
	n.Heal()
	expectNeverMissing(n, content, 6*lease)
	n.ExpectFound([][]byte{content}, provider, n.OldClient)
}

// stopTogether stops servers at one time, with a handoff that may fail.
func stopTogether(n *simtest.Network, servers []*simulation.Node) {
	for _, server := range servers {
		server.Peer.Leave(5*time.Second, func(error) {})
	}
	n.Run(5 * time.Second)
	simtest.Crash(servers...)
}

// cutOffLeavers makes 3 leavers and 3 survivors suspects. Only the leavers have the record of content.
func cutOffLeavers(n *simtest.Network) (content []byte, leavers, survivors []*simulation.Node, provider *simulation.Node) {
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content = n.NewContents(1)[0]
	farSide := n.GetReplicas(simtest.OldVersion, content)[:6]
	n.Partition(farSide)
	n.Run(3 * n.Config.MembershipLease)
	return content, farSide[:3], farSide[3:], n.Plant(content, farSide[:3])
}

func hasHold(n *simtest.Network) bool {
	return slices.ContainsFunc(n.GetServers(), func(server *simulation.Node) bool {
		member := server.Peer.GetHolder(simtest.OldVersion).Member
		return !member.GetHeldKeys().Intersect(member.GetKeys()).IsEmpty()
	})
}

func TestSuspectsThatStopBeyondASplitHoldNoKeyAfterTheHeal(t *testing.T) {
	for name, serverCount := range map[string]int{"one region": 30, "several regions": 70} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, serverCount, 0, simtest.DisableTimedRepair, shortenCopyDelay)
			content, leavers, _, provider := cutOffLeavers(n)
			stopTogether(n, leavers)
			n.Heal()
			expectNeverMissing(n, content, 6*n.Config.MembershipLease)
			hasHoldAfterHeal := hasHold(n)
			n.AddPeer(config.RoleServer, simtest.OldVersion) // each view names the suspects again
			n.GetServers()[0].Crash()
			expectNeverMissing(n, content, 6*n.Config.MembershipLease)
			hasHoldAfterChurn := hasHold(n)
			n.ExpectFound([][]byte{content}, provider, n.OldClient)
			n.ExpectNotFound(n.NewContents(20), n.OldClient)
			knownbug.ExpectFailure(t, 149, func(t testing.TB) {
				if hasHoldAfterHeal || hasHoldAfterChurn {
					t.Errorf("hasHold is %t 6 leases after the heal and %t 6 leases after a join and a crash, expected false", hasHoldAfterHeal, hasHoldAfterChurn)
				}
			})
		})
	}
}

func TestServerReleasesAStoppedSuspectOnlyWithItsRecords(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 0, simtest.DisableTimedRepair)
	content, leavers, _, _ := cutOffLeavers(n)
	stopTogether(n, leavers)
	n.Heal()
	replicas := n.GetReplicas(simtest.OldVersion, content)[:17] // before the stops too
	isReleased := n.RunUntil(time.Minute, func() bool {
		for _, server := range replicas {
			if holder := server.Peer.GetHolder(simtest.OldVersion); holder.Member.IsLeased() && !holder.Member.GetHeldKeys().Contains(locate(content)) && holder.Records.GetCount() == 0 {
				t.Fatalf("%s has neither the record nor a hold", server.Name)
			}
		}
		return !hasHold(n)
	})
	knownbug.ExpectFailure(t, 149, func(t testing.TB) {
		if !isReleased {
			t.Error("keys are held a minute after the heal, expected none")
		}
	})
}

// The leavers are listed again and take another record, while the survivors, which have their notices, stay cut off.
func TestNoticeOfAStopReleasesNoSuspectThatHasRejoined(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 0, simtest.DisableTimedRepair)
	first, leavers, survivors, _ := cutOffLeavers(n)
	stopTogether(n, leavers)
	n.Partition(survivors)
	simtest.Start(leavers...)
	n.Run(4 * n.Config.MembershipLease)
	n.Partition(slices.Concat(leavers, survivors))
	n.Run(3 * n.Config.MembershipLease)
	content := n.NewContents(1)[0]
	for position := locate(first); position.CountCommonBits(new(locate(content))) < 8; {
		content = n.NewContents(1)[0]
	}
	n.Plant(content, leavers)
	n.Partition(leavers)
	n.Run(10 * n.Config.MembershipLease)
	n.ExpectOutcome(n.OldClient, content, lookup.Unavailable)
	for _, server := range n.GetReplicas(simtest.OldVersion, content) {
		if !slices.Contains(leavers, server) && !server.Peer.GetHolder(simtest.OldVersion).Member.GetHeldKeys().Contains(locate(content)) {
			t.Errorf("%s does not hold the key", server.Name)
		}
	}
}
