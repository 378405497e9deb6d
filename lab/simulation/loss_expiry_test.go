package simulation_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
)

// Two groups crash in turn, so that a hold lasts from the first loss until long after its records have expired.
func TestExpiredLossesHoldNoKeyWithOneSuspect(t *testing.T) {
	for name, hasRestarts := range map[string]bool{"running servers": false, "restarted and new servers": true} {
		t.Run(name, func(t *testing.T) {
			n := newShortHorizonNetwork(t, 1, 20, 3*time.Second)
			servers, lease := n.getServers(), n.Config.MembershipLease
			crash(servers[:3]...)
			crashed, running := servers[3:6], servers[6:9]
			n.Run(n.Config.GetHorizon() / 2)
			crash(crashed...)
			for range 3 {
				n.Run(n.Config.GetHorizon() / 2)
				crash(running...)
				n.Run(3 * lease)
				start(crashed...)
				crashed, running = running, crashed
			}
			if hasRestarts {
				for _, server := range servers[9:] {
					server.Crash()
					server.Start()
					n.Run(lease)
				}
				for range 3 {
					n.AddPeer(config.RoleServer, newVersion)
				}
			}
			n.Run(3 * lease)
			n.expectOutcome(n.newClient, n.newContents(1)[0], lookup.Unavailable)
			start(crashed[1:]...)
			n.Run(5 * lease)
			if count := len(servers[9].Peer.GetHolder(newVersion).Member.GetView().Suspects); count != 1 {
				t.Fatalf("the view has %d suspects, expected 1", count)
			}
			n.expectAbsent(n.newContents(20), n.newClient)
		})
	}
}

// The disks were removed over a horizon before the write, but took it as suspects with a listing quorum.
func TestWipedSuspectsCountUntilTheirLastWriteHasExpired(t *testing.T) {
	n, farSide := newLongSplitNetwork(t, 1)
	n.Partition(farSide)
	n.Run(2 * n.Config.GetHorizon())
	expiryTime := n.Elapsed() + n.Config.RecordLifetime
	content := n.provideBeyondSplit()
	for _, server := range farSide[:8] {
		server.Crash()
		server.WipeDisk()
	}
	reader := n.AddPeer(config.RoleClient, newVersion)
	n.Partition(farSide[8:])
	start(farSide[:8]...)
	for ; n.Elapsed() < expiryTime; n.Run(time.Second) {
		n.expectOutcome(reader, content, lookup.Unavailable)
	}
}

// The oldest view after the horizon lacks the holders, because they joined later.
func TestWipedSuspectsThatJoinedAfterTheHorizonCount(t *testing.T) {
	n := newNetwork(t, 12, 0, disableTimedRepair, shortenRecordLifetime, func(p *config.Parameters) { p.WriteGrace = 10 * time.Second })
	n.Run(2 * n.Config.GetHorizon())
	for range 3 {
		n.AddPeer(config.RoleServer, oldVersion)
	}
	n.waitUntilReady()
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content, holders := n.newContents(1)[0], n.getServers()[12:]
	n.Partition(holders)
	n.plantUntil(content, holders, n.Now().Add(n.Config.RecordLifetime))
	n.Run(3 * n.Config.MembershipLease)
	for _, server := range holders[:2] {
		server.Crash()
		server.WipeDisk()
	}
	n.Partition(holders[2:])
	start(holders[:2]...)
	n.expectNeverMissing(content, n.Config.RecordLifetime-3*n.Config.MembershipLease)
}

// The first 3 suspects have crashed, so their records expire a horizon after their removal.
func TestLossesThatTookNoWritesCountForOneHorizon(t *testing.T) {
	for name, areWiped := range map[string]bool{"crashed": false, "wiped later": true} {
		t.Run(name, func(t *testing.T) {
			n := newShortHorizonNetwork(t, 1, 20, 3*time.Second)
			servers, lease, endTime := n.getServers(), n.Config.MembershipLease, n.Elapsed()+n.Config.GetHorizon()
			crash(servers[:3]...)
			n.Run(n.Config.GetHorizon() / 2)
			crash(servers[3:6]...)
			if n.Run(3 * lease); areWiped {
				restartWiped(servers[:3]...)
			}
			start(servers[4:6]...)
			n.Run(5 * lease)
			result := n.newClient.Find(n.newContents(1)[0])
			if result.Outcome != lookup.Unavailable || areWiped && !strings.Contains(result.Reason, "has 1 suspect,") {
				t.Errorf("the outcome before the horizon is %v (%s), expected a hold", result.Outcome, result.Reason)
			}
			n.Run(endTime + 5*lease - n.Elapsed())
			n.expectSuspectsInView(servers[9], 1)
			knownbug.ExpectFailure(t, 149, func(t testing.TB) {
				for _, content := range n.newContents(20) {
					expectOutcomeOrReport(t, n.newClient.Find(content), lookup.NotFound)
				}
			})
		})
	}
}

// The declaration clears 8 of the 9 holders, which looks like the end of their suspicion in the views.
func TestDeclaredSuspectsCountUntilTheirLastWriteHasExpired(t *testing.T) {
	n, farSide := newLongSplitNetwork(t, 1)
	n.Partition(farSide)
	n.Run(2 * n.Config.GetHorizon())
	expiryTime := n.Elapsed() + n.Config.RecordLifetime
	content := n.provideBeyondSplit()
	for _, server := range farSide[:8] {
		if err := n.ExecuteCommand(policy.Command{Kind: policy.CommandDeclareCrashed, Prefix: keyspace.NewPrefix(server.Key.ID().Position(), 32)}); err != nil {
			t.Fatal(err)
		}
	}
	n.Run(n.Config.MembershipLease)
	n.expectSuspectsInView(n.getServers()[0], 1)
	for ; n.Elapsed() < expiryTime; n.Run(time.Second) {
		n.expectOutcome(n.getServers()[0], content, lookup.Unavailable)
	}
}
