package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// The links model dual-stack coordinators, added servers with IPv6, and other peers with only IPv4.
func TestServersOfAnotherAddressFamilyDoNotPreventNotFound(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12)
	isIPv6 := map[identity.PeerID]bool{}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, isIPv6[from.ID] == isIPv6[to.ID] || slices.ContainsFunc(n.Coordinators, func(node *simulation.Node) bool {
			return node.Endpoint == from || node.Endpoint == to
		})
	}
	content := n.NewContents(1)[0]
	if outcome := n.NewClient.Find(content).Outcome; outcome != lookup.NotFound {
		t.Fatalf("the outcome is %v before the joins, expected %v", outcome, lookup.NotFound)
	}
	for range quorum.MinHolderCount {
		isIPv6[n.AddPeer(config.RoleServer, simtest.NewVersion).Endpoint.ID] = true
	}
	n.Run(time.Minute)
	outcome := n.NewClient.Find(content).Outcome
	knownbug.ExpectFailure(t, 276, func(t testing.TB) {
		if outcome != lookup.NotFound {
			t.Errorf("the outcome is %v, expected %v", outcome, lookup.NotFound)
		}
	})
}
