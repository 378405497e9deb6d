package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Five sources are one too few for the joiners, and the 8 removed ones never answer. A
// waiver changes no view, so a running lookup learns of it only by reading the joiners again.
func TestRunningLookupEndsSoonAfterAWaiver(t *testing.T) {
	const maxDelay = 5 * time.Second
	for _, lookupAge := range []time.Duration{0, 500 * time.Millisecond, 2 * time.Second, 5 * time.Second, 15 * time.Second} {
		t.Run(fmt.Sprintf("age=%v", lookupAge), func(t *testing.T) {
			n := simtest.NewNetwork(t, 18, 0, simtest.DisableTimedRepair)
			content, servers := n.NewIntendedContent(), n.GetServers()
			for _, crashed := range [][2]int{{13, 18}, {5, 13}} {
				simtest.Crash(servers[crashed[0]:crashed[1]]...)
				n.Run(3 * n.Config.MembershipLease)
				n.DeclareCrashed()
			}
			for range 5 {
				n.AddPeer(config.RoleServer, simtest.OldVersion)
			}
			n.Run(3 * n.Config.MembershipLease)
			n.ExpectOutcome(n.OldClient, content, lookup.Unavailable)

			var result *lookup.Result
			n.OldClient.Peer.Find(content, lookup.Options{Timeout: time.Minute}, func(r lookup.Result) { result = &r })
			n.Run(lookupAge)
			n.MustExecute(policy.CommandWaive)
			start := n.OldClient.Host.Uptime()
			n.WaitUntil(2*time.Minute, func() bool { return result != nil })
			delay := n.OldClient.Host.Uptime() - start
			if result.Outcome != lookup.NotFound || delay > maxDelay {
				t.Errorf("the lookup ended %s %v after the waiver, expected %s within %v: %s", result.Outcome, delay, lookup.NotFound, maxDelay, result.Reason)
			}
		})
	}
}
