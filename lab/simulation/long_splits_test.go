package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
)

// newShortHorizonNetwork returns a network in new-only, where a write needs no policy check.
func newShortHorizonNetwork(t *testing.T, coordinatorCount, serverCount int, lease time.Duration) (n *network) {
	t.Parallel()
	parameters := config.NewDevelopmentParameters(90 * time.Second)
	parameters.ReannounceInterval, parameters.WriteGrace, parameters.StartNewOnly = 6*time.Second, 5*time.Second, true
	parameters.MembershipLease = lease
	n = &network{Cluster: simulation.NewCluster(1, parameters, coordinatorCount), t: t}
	for range serverCount {
		n.AddPeer(config.RoleServer, newVersion)
	}
	n.newClient = n.AddPeer(config.RoleClient, newVersion)
	n.waitUntilReady()
	n.Run(3 * n.Config.MembershipLease)
	n.store(n.newClient, 1)
	return n
}

// newLongSplitNetwork returns 17 servers, and as farSide a listing quorum of 9 of them and newClient, not cut off yet.
func newLongSplitNetwork(t *testing.T, coordinatorCount int) (n *network, farSide []*simulation.Node) {
	n = newShortHorizonNetwork(t, coordinatorCount, 17, 3*time.Second)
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
	for name, test := range map[string]struct {
		linkCount int
		isLasting bool
	}{"one link": {1, false}, "one lasting link": {1, true}, "seven links": {7, false}, "eight lasting links": {8, true}} {
		t.Run(name, func(t *testing.T) {
			n, farSide := newLongSplitNetwork(t, 1)
			n.Partition(farSide)
			// The datagrams of some servers still reach the coordinator. Their delay grows, so that they outlast the expiry window.
			getLink, cutTime := n.Link, n.Elapsed()
			n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
				isLinked := slices.ContainsFunc(farSide[9-test.linkCount:9], func(server *simulation.Node) bool { return server.Key.ID() == from.ID })
				if isLinked && to.ID == n.Coordinators[0].Key.ID() {
					return time.Millisecond + (n.Elapsed()-cutTime)/2, true
				}
				return getLink(from, to)
			}
			if n.Run(6 * n.Config.MembershipLease); !test.isLasting {
				n.Partition(farSide)
			}
			n.Run(2 * n.Config.GetHorizon())
			n.expectOutcome(n.getServers()[0], n.provideBeyondSplit(), lookup.Unavailable, lookup.Found)
		})
	}
}

// Each server confirms a spread for the earlier ones, but is cut off before it learns of their removal.
func TestListingQuorumThatIsCutOffWithinALeaseIsHeld(t *testing.T) {
	n := newShortHorizonNetwork(t, 1, 8, 15*time.Second)
	content, servers := n.newContents(1)[0], n.getServers()
	for index := range 3 {
		n.Partition(servers[:index+1])
		n.Run(3 * time.Second)
	}
	for range 3 { // or too few are left to prove absence
		n.AddPeer(config.RoleServer, newVersion)
	}
	n.Partition(servers[:3])
	n.Run(2 * n.Config.GetHorizon())
	if _, err := servers[0].Provide(content); err != nil {
		t.Fatal(err)
	}
	if count := len(n.GetHolders(newVersion, content)); count != 3 {
		t.Fatalf("the record has %d holders, expected 3", count)
	}
	n.expectOutcome(n.newClient, content, lookup.Unavailable)
}

// The 3 others are too few for a hold beyond the horizon.
func TestServersThatLeftCountInNoListingCheck(t *testing.T) {
	n, farSide := newLongSplitNetwork(t, 1)
	crash(farSide[6:9]...)
	runningCount := 6
	for _, server := range farSide[:6] {
		server.Stop(func(error) { runningCount-- })
	}
	n.Run(time.Second) // for their removal, but not that of the others
	n.Partition(farSide)
	if !n.WaitUntil(5*time.Minute, func() bool { return runningCount == 0 }) {
		t.Fatalf("%d servers have not stopped", runningCount)
	}
	start(farSide[:9]...)
	n.Run(2 * n.Config.GetHorizon())
	content := n.newContents(1)[0]
	if _, err := n.newClient.Provide(content); err != nil {
		t.Fatal(err)
	}
	if count := len(n.GetHolders(newVersion, content)); count > 0 {
		t.Errorf("the record has %d holders that no reader waits for, expected 0", count)
	}
}

func TestLoweredLeaseDoesNotEndTheHoldOfAListingQuorum(t *testing.T) {
	n, farSide := newLongSplitNetwork(t, 3)
	n.configure(newChange(t, "membership_lease=20s"))
	n.Run(time.Minute)
	n.Partition(farSide[:4])
	n.Run(8 * time.Second)
	n.Partition(farSide)
	n.Run(time.Minute)
	if err := n.Configure(newChange(t, "membership_lease=3s")); err != nil {
		t.Fatal(err)
	}
	n.Run(3 * n.Config.GetHorizon())
	n.expectOutcome(n.getServers()[0], n.provideBeyondSplit(), lookup.Unavailable, lookup.Found)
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

func TestRecordWithTheFormerLifetimeIsFoundAfterTheSplitHeals(t *testing.T) {
	n, farSide := newLongSplitNetwork(t, 3)
	n.lowerLifetimeInSplit(farSide, 0)
	content := n.provideBeyondSplit()
	crash(n.newClient)
	n.Heal()
	n.Run(5 * n.Config.MembershipLease)
	for end := n.Elapsed() + 45*time.Second; n.Elapsed() < end; n.Run(time.Second) {
		n.expectOutcome(n.getServers()[0], content, lookup.Found)
	}
	if n.getLiveNetwork().RetainedExpiry == 0 {
		t.Error("RetainedExpiry is 0, expected a retention while servers must accept copies with the former lifetime")
	}
	if !n.WaitUntil(n.Config.GetHorizon(), func() bool { return n.getLiveNetwork().RetainedExpiry == 0 }) {
		t.Error("RetainedExpiry is not 0, expected the end of the retention a horizon after the split")
	}
}

// With 12 of 17 servers silent, none is removed until the joins.
func TestRetentionLastsForServersThatAreRemovedLongAfterTheRevision(t *testing.T) {
	n, _ := newLongSplitNetwork(t, 3)
	farSide := append(slices.Clone(n.getServers()[5:]), n.newClient)
	n.lowerLifetimeInSplit(farSide, 0)
	for range 4 {
		n.AddPeer(config.RoleServer, newVersion)
	}
	n.Partition(farSide)
	n.waitForMemberCount(n.getServers()[0], 9)
	if n.Run(n.Config.GetHorizon()); n.getLiveNetwork().RetainedExpiry == 0 {
		t.Error("RetainedExpiry is 0, expected a retention while servers without the revision take writes")
	}
}

// Each group has reported the removal of the previous one, so they can pass no listing check together.
func TestSeparateLossesAreHeldOnlyForTheHorizon(t *testing.T) {
	n, servers := newLongSplitNetwork(t, 1)
	for group := range slices.Chunk(servers[:9], 3) {
		crash(group...)
		n.Run(2 * n.Config.MembershipLease)
	}
	n.Run(n.Config.GetHorizon() + 2*n.Config.MembershipLease)
	n.expectAbsent(n.newContents(5), n.newClient)
}
