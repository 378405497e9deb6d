package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
)

// newLongSplitNetwork returns 17 servers, and as farSide a listing quorum of 9 of them and newClient, not cut off yet.
func newLongSplitNetwork(t *testing.T, coordinatorCount int) (n *network, farSide []*simulation.Node) {
	t.Parallel()
	parameters := config.NewDevelopmentParameters(90 * time.Second)
	parameters.ReannounceInterval, parameters.WriteGrace, parameters.StartNewOnly = 6*time.Second, 5*time.Second, true
	n = &network{Cluster: simulation.NewCluster(1, parameters, coordinatorCount), t: t}
	for range 17 {
		n.AddPeer(config.RoleServer, newVersion)
	}
	n.newClient = n.AddPeer(config.RoleClient, newVersion)
	n.waitUntilReady()
	n.Run(3 * n.Config.MembershipLease)
	n.store(n.newClient, 1)
	return n, append(slices.Clone(n.getServers()[8:]), n.newClient)
}

// provideBeyondSplit announces a new id from newClient, and expects the 9 servers beyond the split to take it.
func (n *network) provideBeyondSplit() (content []byte) {
	n.t.Helper()
	content = n.newContents(1)[0]
	if _, err := n.newClient.Provide(content); err != nil {
		n.t.Fatal(err)
	}
	if count := len(n.GetHolders(newVersion, content)); count != 9 {
		n.t.Fatalf("the record has %d holders, expected 9", count)
	}
	return content
}

func TestHoldLastsInASplitWhoseListingQuorumHadAOneWayLink(t *testing.T) {
	n, farSide := newLongSplitNetwork(t, 1)
	n.Partition(farSide)
	// The datagrams of one server still reach the coordinator. Their delay grows, so that it expires well after the expiry window.
	getLink, cutTime := n.Link, n.Elapsed()
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if from.ID == farSide[8].Key.ID() && to.ID == n.Coordinators[0].Key.ID() {
			return time.Millisecond + (n.Elapsed()-cutTime)/2, true
		}
		return getLink(from, to)
	}
	n.Run(6 * n.Config.MembershipLease)
	n.Partition(farSide)
	n.Run(2 * n.Config.GetHorizon())
	result := n.getServers()[0].Find(n.provideBeyondSplit())
	knownbug.ExpectFailure(t, 183, func(t testing.TB) {
		if result.Outcome == lookup.NotFound {
			t.Errorf("the lookup ended %s, expected %s or %s", result.Outcome, lookup.Found, lookup.Unavailable)
		}
	})
}

// lowerLifetimeInSplit cuts off farSide, lowers record_lifetime after delay, and runs beyond the usual end of the retention.
func (n *network) lowerLifetimeInSplit(farSide []*simulation.Node, delay time.Duration) {
	n.t.Helper()
	n.Partition(farSide)
	n.Run(delay)
	if err := n.Configure(newChange(n.t, "record_lifetime=15s")); err != nil {
		n.t.Fatal(err)
	}
	n.Run(3 * n.Config.GetHorizon())
}

func TestHoldCoversTheLifetimeThatWasLoweredDuringASplit(t *testing.T) {
	for _, delay := range []time.Duration{0, 20 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			n, farSide := newLongSplitNetwork(t, 3)
			n.lowerLifetimeInSplit(farSide, delay)
			content := n.provideBeyondSplit()
			crash(n.newClient)
			n.Partition(farSide[1:])
			restartWiped(farSide[0])
			for end := n.Elapsed() + 60*time.Second; n.Elapsed() < end; n.Run(time.Second) {
				n.expectOutcome(n.getServers()[0], content, lookup.Unavailable, lookup.Found)
			}
			if count := len(n.GetHolders(newVersion, content)); count < 8 {
				t.Errorf("the record has %d holders at the end, expected at least 8", count)
			}
			if !n.WaitUntil(3*n.Config.GetHorizon(), func() bool { return n.getLiveNetwork().RetainedExpiry == 0 }) {
				t.Error("RetainedExpiry is not 0, expected the end of the retention after the hold")
			}
		})
	}
}

func TestDeclareCrashedEndsARetentionThatASplitProlonged(t *testing.T) {
	n, farSide := newLongSplitNetwork(t, 3)
	n.lowerLifetimeInSplit(farSide, 0)
	if n.getLiveNetwork().RetainedExpiry == 0 {
		t.Fatal("RetainedExpiry is 0, expected a retention during the hold")
	}
	n.declareCrashed()
	if !n.WaitUntil(10*time.Second, func() bool { return n.getLiveNetwork().RetainedExpiry == 0 }) {
		t.Error("RetainedExpiry is not 0, expected the end of the retention after the declaration")
	}
}
