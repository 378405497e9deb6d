package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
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
