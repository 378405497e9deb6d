package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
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
			result := n.newClient.Find(n.newContents(1)[0])
			knownbug.ExpectFailure(t, 208, func(t testing.TB) { expectOutcomeOrReport(t, result, lookup.NotFound) })
		})
	}
}
