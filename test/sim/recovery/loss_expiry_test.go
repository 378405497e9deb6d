package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Two groups crash in turn, so that a hold lasts from the first loss until long after its records have expired.
func TestExpiredLossesHoldNoKeyWithOneSuspect(t *testing.T) {
	for name, hasRestarts := range map[string]bool{"running servers": false, "restarted and new servers": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewShortHorizonNetwork(t, 1, 20, 3*time.Second)
			servers, lease := n.GetServers(), n.Config.MembershipLease
			simtest.Crash(servers[:3]...)
			crashed, running := servers[3:6], servers[6:9]
			n.Run(n.Config.GetHorizon() / 2)
			simtest.Crash(crashed...)
			for range 3 {
				n.Run(n.Config.GetHorizon() / 2)
				simtest.Crash(running...)
				n.Run(3 * lease)
				simtest.Start(crashed...)
				crashed, running = running, crashed
			}
			if hasRestarts {
				for _, server := range servers[9:] {
					server.Crash()
					server.Start()
					n.Run(lease)
				}
				for range 3 {
					n.AddPeer(config.RoleServer, simtest.NewVersion)
				}
			}
			n.Run(3 * lease)
			n.ExpectOutcome(n.NewClient, n.NewIntendedContent(), lookup.Unavailable)
			simtest.Start(crashed[1:]...)
			n.Run(5 * lease)
			if count := len(servers[9].Peer.GetHolder(simtest.NewVersion).Member.GetView().Suspects); count != 1 {
				t.Fatalf("the view has %d suspects, expected 1", count)
			}
			n.ExpectAbsent(n.NewContents(20), n.NewClient)
		})
	}
}

// The disks were removed over a horizon before the write, but took it as suspects with a listing quorum.
func TestWipedSuspectsCountUntilTheirLastWriteHasExpired(t *testing.T) {
	n, farSide := simtest.NewLongSplitNetwork(t, 1)
	n.Partition(farSide)
	n.Run(2 * n.Config.GetHorizon())
	expiryTime := n.Elapsed() + n.Config.RecordLifetime
	content := provideBeyondSplit(n)
	for _, server := range farSide[:8] {
		server.Crash()
		server.WipeDisk()
	}
	reader := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.Partition(farSide[8:])
	simtest.Start(farSide[:8]...)
	for ; n.Elapsed() < expiryTime; n.Run(time.Second) {
		n.ExpectOutcome(reader, content, lookup.Unavailable)
	}
}

// The oldest view after the horizon lacks the holders, because they joined later.
func TestWipedSuspectsThatJoinedAfterTheHorizonCount(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair, simtest.ShortenRecordLifetime, func(p *config.Parameters) { p.WriteGrace = 10 * time.Second })
	n.Run(2 * n.Config.GetHorizon())
	for range 3 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.WaitUntilReady()
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content, holders := n.NewContents(1)[0], n.GetServers()[12:]
	n.Partition(holders)
	n.PlantUntil(content, holders, n.Now().Add(n.Config.RecordLifetime))
	n.Run(3 * n.Config.MembershipLease)
	for _, server := range holders[:2] {
		server.Crash()
		server.WipeDisk()
	}
	n.Partition(holders[2:])
	simtest.Start(holders[:2]...)
	expectNeverMissing(n, content, n.Config.RecordLifetime-3*n.Config.MembershipLease)
}

// The first 3 suspects have crashed, so their records expire a horizon after their removal.
func TestLossesThatTookNoWritesCountForOneHorizon(t *testing.T) {
	for name, areWiped := range map[string]bool{"crashed": false, "wiped later": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewShortHorizonNetwork(t, 1, 20, 3*time.Second)
			servers, lease, endTime := n.GetServers(), n.Config.MembershipLease, n.Elapsed()+n.Config.GetHorizon()
			simtest.Crash(servers[:3]...)
			n.Run(n.Config.GetHorizon() / 2)
			simtest.Crash(servers[3:6]...)
			if n.Run(3 * lease); areWiped {
				simtest.RestartWiped(servers[:3]...)
			}
			simtest.Start(servers[4:6]...)
			n.Run(5 * lease)
			result := n.NewClient.Find(n.NewIntendedContent())
			if result.Outcome != lookup.Unavailable || areWiped && !strings.Contains(result.Reason, "has 1 suspect,") {
				t.Errorf("the outcome before the horizon is %v (%s), expected a hold", result.Outcome, result.Reason)
			}
			n.Run(endTime + 5*lease - n.Elapsed())
			expectSuspectsInView(n, servers[9], 1)
			n.ExpectNotFound(n.NewContents(20), n.NewClient)
			knownbug.ExpectFailure(t, 149, func(t testing.TB) {
				for _, content := range n.PlantIntents(n.NewContents(20)) {
					simtest.ExpectOutcomeOrReport(t, n.NewClient.Find(content), lookup.NotFound)
				}
			})
		})
	}
}

// The declaration clears 8 of the 9 holders, which looks like the end of their suspicion in the views.
func TestDeclaredSuspectsCountUntilTheirLastWriteHasExpired(t *testing.T) {
	n, farSide := simtest.NewLongSplitNetwork(t, 1)
	n.Partition(farSide)
	n.Run(2 * n.Config.GetHorizon())
	expiryTime := n.Elapsed() + n.Config.RecordLifetime
	content := provideBeyondSplit(n)
	for _, server := range farSide[:8] {
		if err := n.ExecuteCommand(policy.Command{Kind: policy.CommandDeclareCrashed, Prefix: keyspace.NewPrefix(server.Key.ID().Position(), 32)}); err != nil {
			t.Fatal(err)
		}
	}
	n.Run(n.Config.MembershipLease)
	expectSuspectsInView(n, n.GetServers()[0], 1)
	for ; n.Elapsed() < expiryTime; n.Run(time.Second) {
		n.ExpectOutcome(n.GetServers()[0], content, lookup.Unavailable)
	}
}
