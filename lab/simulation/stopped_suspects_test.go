package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
)

// shortenCopyDelay makes the successors of 3 suspects copy within 20 s. No reader closes their gaps.
func shortenCopyDelay(p *config.Parameters) { p.RepairInterval = 200 * time.Second }

func TestSuspectsThatStopJustAfterTheHealHoldNoKey(t *testing.T) {
	n := newNetwork(t, 24, 0, disableTimedRepair, shortenCopyDelay)
	content, holders, provider := n.suspectThreeHolders()
	n.Heal()
	n.stop(holders...)
	n.expectNeverMissing(content, 6*n.Config.MembershipLease)
	if count := len(n.getServers()[0].Peer.GetHolder(oldVersion).Member.GetView().Suspects); count != len(holders) {
		t.Fatalf("the view has %d suspects, expected %d", count, len(holders))
	}
	n.expectFound([][]byte{content}, provider, n.oldClient)
	knownbug.ExpectFailure(t, 149, func(t testing.TB) {
		for _, absent := range n.newContents(20) {
			expectOutcomeOrReport(t, n.oldClient.Find(absent), lookup.NotFound)
		}
	})
}

// One suspect restarts gracefully beside a fourth one, which then returns. The planted record stands for one that repair brings later.
func TestSuspectThatRestartsBeyondASplitStillCountsInAHold(t *testing.T) {
	n := newNetwork(t, 14, 0, disableTimedRepair)
	servers, lease, content := n.getServers(), n.Config.MembershipLease, n.newContents(1)[0]
	holders := servers[:3]
	n.Run(2 * lease)
	n.Partition(servers[:4])
	n.Run(3 * lease)
	n.stopWithin(holders[0], 5*time.Second)
	holders[0].Start()
	n.Partition(holders)
	n.Run(6 * lease)
	provider := n.plantUntil(content, holders, n.Now().Add(n.Config.RecordLifetime))
	n.expectNeverMissing(content, 6*lease)
	n.Heal()
	n.expectNeverMissing(content, 6*lease)
	n.expectFound([][]byte{content}, provider, n.oldClient)
}

// stopTogether stops servers at one time, with a handoff that may fail.
func (n *network) stopTogether(servers []*simulation.Node) {
	for _, server := range servers {
		server.Peer.Leave(5*time.Second, func(error) {})
	}
	n.Run(5 * time.Second)
	crash(servers...)
}

// cutOffLeavers makes 3 leavers and 3 survivors suspects. Only the leavers have the record of content.
func (n *network) cutOffLeavers() (content []byte, leavers, survivors []*simulation.Node, provider *simulation.Node) {
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content = n.newContents(1)[0]
	farSide := n.getReplicas(oldVersion, content)[:6]
	n.Partition(farSide)
	n.Run(3 * n.Config.MembershipLease)
	return content, farSide[:3], farSide[3:], n.plant(content, farSide[:3])
}

func (n *network) hasHold() bool {
	return slices.ContainsFunc(n.getServers(), func(server *simulation.Node) bool {
		member := server.Peer.GetHolder(oldVersion).Member
		return !member.GetHeldKeys().Intersect(member.GetKeys()).IsEmpty()
	})
}

func TestSuspectsThatStopBeyondASplitHoldNoKeyAfterTheHeal(t *testing.T) {
	for name, serverCount := range map[string]int{"one region": 30, "several regions": 70} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, serverCount, 0, disableTimedRepair, shortenCopyDelay)
			content, leavers, _, provider := n.cutOffLeavers()
			n.stopTogether(leavers)
			n.Heal()
			n.expectNeverMissing(content, 6*n.Config.MembershipLease)
			hasHoldAfterHeal := n.hasHold()
			n.AddPeer(config.RoleServer, oldVersion) // each view names the suspects again
			n.getServers()[0].Crash()
			n.expectNeverMissing(content, 6*n.Config.MembershipLease)
			hasHoldAfterChurn := n.hasHold()
			n.expectFound([][]byte{content}, provider, n.oldClient)
			knownbug.ExpectFailure(t, 149, func(t testing.TB) {
				if hasHoldAfterHeal || hasHoldAfterChurn {
					t.Errorf("hasHold is %t 6 leases after the heal and %t 6 leases after a join and a crash, expected false", hasHoldAfterHeal, hasHoldAfterChurn)
				}
				for _, absent := range n.newContents(20) {
					expectOutcomeOrReport(t, n.oldClient.Find(absent), lookup.NotFound)
				}
			})
		})
	}
}

func TestServerReleasesAStoppedSuspectOnlyWithItsRecords(t *testing.T) {
	n := newNetwork(t, 30, 0, disableTimedRepair)
	content, leavers, _, _ := n.cutOffLeavers()
	n.stopTogether(leavers)
	n.Heal()
	replicas := n.getReplicas(oldVersion, content)[:17] // before the stops too
	isReleased := n.RunUntil(time.Minute, func() bool {
		for _, server := range replicas {
			if holder := server.Peer.GetHolder(oldVersion); holder.Member.IsLeased() && !holder.Member.GetHeldKeys().Contains(locate(content)) && holder.Records.GetCount() == 0 {
				t.Fatalf("%s has neither the record nor a hold", server.Name)
			}
		}
		return !n.hasHold()
	})
	knownbug.ExpectFailure(t, 149, func(t testing.TB) {
		if !isReleased {
			t.Error("keys are held a minute after the heal, expected none")
		}
	})
}

// The leavers are listed again and take another record, while the survivors, which have their notices, stay cut off.
func TestNoticeOfAStopReleasesNoSuspectThatHasRejoined(t *testing.T) {
	n := newNetwork(t, 30, 0, disableTimedRepair)
	first, leavers, survivors, _ := n.cutOffLeavers()
	n.stopTogether(leavers)
	n.Partition(survivors)
	start(leavers...)
	n.Run(4 * n.Config.MembershipLease)
	n.Partition(slices.Concat(leavers, survivors))
	n.Run(3 * n.Config.MembershipLease)
	content := n.newContents(1)[0]
	for position := locate(first); position.CountCommonBits(new(locate(content))) < 8; {
		content = n.newContents(1)[0]
	}
	n.plant(content, leavers)
	n.Partition(leavers)
	n.Run(10 * n.Config.MembershipLease)
	n.expectOutcome(n.oldClient, content, lookup.Unavailable)
	for _, server := range n.getReplicas(oldVersion, content) {
		if !slices.Contains(leavers, server) && !server.Peer.GetHolder(oldVersion).Member.GetHeldKeys().Contains(locate(content)) {
			t.Errorf("%s does not hold the key", server.Name)
		}
	}
}
