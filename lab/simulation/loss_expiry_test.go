package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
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
