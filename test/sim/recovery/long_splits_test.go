package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// provideBeyondSplit announces a new id from NewClient, and expects the 9 servers beyond the split to take it.
func provideBeyondSplit(n *simtest.Network) (content []byte) {
	n.T.Helper()
	content = n.NewContents(1)[0]
	if _, err := n.NewClient.Provide(content); err != nil {
		n.T.Fatal(err)
	}
	if count := len(n.GetHolders(simtest.NewVersion, content)); count != 9 {
		n.T.Fatalf("the record has %d holders, expected 9", count)
	}
	return content
}

func TestHoldLastsInASplitWhoseListingQuorumHadAOneWayLink(t *testing.T) {
	for name, test := range map[string]struct {
		linkCount int
		isLasting bool
	}{"one link": {1, false}, "one lasting link": {1, true}, "seven links": {7, false}, "eight lasting links": {8, true}} {
		t.Run(name, func(t *testing.T) {
			n, farSide := simtest.NewLongSplitNetwork(t, 1)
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
			n.ExpectOutcome(n.GetServers()[0], provideBeyondSplit(n), lookup.Unavailable, lookup.Found)
		})
	}
}

// Each server confirms a spread for the earlier ones, but is cut off before it learns of their removal.
func TestListingQuorumThatIsCutOffWithinALeaseIsHeld(t *testing.T) {
	n := simtest.NewShortHorizonNetwork(t, 1, 8, 15*time.Second)
	content, servers := n.NewContents(1)[0], n.GetServers()
	for index := range 3 {
		n.Partition(servers[:index+1])
		n.Run(3 * time.Second)
	}
	for range 3 { // or too few are left to prove absence
		n.AddPeer(config.RoleServer, simtest.NewVersion)
	}
	n.Partition(servers[:3])
	n.Run(2 * n.Config.GetHorizon())
	n.PlantDeadline(simtest.NewVersion, content) // 3 of 8 replicas confirm no intent
	if _, err := servers[0].Provide(content); err != nil {
		t.Fatal(err)
	}
	if count := len(n.GetHolders(simtest.NewVersion, content)); count != 3 {
		t.Fatalf("the record has %d holders, expected 3", count)
	}
	n.ExpectOutcome(n.NewClient, content, lookup.Unavailable)
}

// The 3 others are too few for a hold beyond the horizon.
func TestServersThatLeftCountInNoListingCheck(t *testing.T) {
	n, farSide := simtest.NewLongSplitNetwork(t, 1)
	simtest.Crash(farSide[6:9]...)
	runningCount := 6
	for _, server := range farSide[:6] {
		server.Stop(func(error) { runningCount-- })
	}
	n.Run(time.Second) // for their removal, but not that of the others
	n.Partition(farSide)
	if !n.WaitUntil(5*time.Minute, func() bool { return runningCount == 0 }) {
		t.Fatalf("%d servers have not stopped", runningCount)
	}
	simtest.Start(farSide[:9]...)
	n.Run(2 * n.Config.GetHorizon())
	content := n.NewContents(1)[0]
	if _, err := n.NewClient.Provide(content); err != nil {
		t.Fatal(err)
	}
	if count := len(n.GetHolders(simtest.NewVersion, content)); count > 0 {
		t.Errorf("the record has %d holders that no reader waits for, expected 0", count)
	}
}

func TestLoweredLeaseDoesNotEndTheHoldOfAListingQuorum(t *testing.T) {
	n, farSide := simtest.NewLongSplitNetwork(t, 3)
	n.MustConfigure(simtest.NewChange(t, "membership_lease=20s"))
	n.Run(time.Minute)
	n.Partition(farSide[:4])
	n.Run(8 * time.Second)
	n.Partition(farSide)
	n.Run(time.Minute)
	if err := n.Configure(simtest.NewChange(t, "membership_lease=3s")); err != nil {
		t.Fatal(err)
	}
	n.Run(3 * n.Config.GetHorizon())
	n.ExpectOutcome(n.GetServers()[0], provideBeyondSplit(n), lookup.Unavailable, lookup.Found)
}

func TestHoldCoversTheLifetimeThatWasLoweredDuringASplit(t *testing.T) {
	for _, delay := range []time.Duration{0, 20 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			n, farSide := simtest.NewLongSplitNetwork(t, 3)
			n.LowerLifetimeInSplit(farSide, delay)
			content := provideBeyondSplit(n)
			simtest.Crash(n.NewClient)
			n.Partition(farSide[1:])
			simtest.RestartWiped(farSide[0])
			for end := n.Elapsed() + 60*time.Second; n.Elapsed() < end; n.Run(time.Second) {
				n.ExpectOutcome(n.GetServers()[0], content, lookup.Unavailable, lookup.Found)
			}
			if count := len(n.GetHolders(simtest.NewVersion, content)); count < 8 {
				t.Errorf("the record has %d holders at the end, expected at least 8", count)
			}
			if !n.WaitUntil(3*n.Config.GetHorizon(), func() bool { return n.GetLiveNetwork().RetainedExpiry == 0 }) {
				t.Error("RetainedExpiry is not 0, expected the end of the retention after the hold")
			}
		})
	}
}

func TestDeclareCrashedEndsARetentionThatASplitProlonged(t *testing.T) {
	n, farSide := simtest.NewLongSplitNetwork(t, 3)
	n.LowerLifetimeInSplit(farSide, 0)
	if n.GetLiveNetwork().RetainedExpiry == 0 {
		t.Fatal("RetainedExpiry is 0, expected a retention during the hold")
	}
	n.DeclareCrashed()
	if !n.WaitUntil(10*time.Second, func() bool { return n.GetLiveNetwork().RetainedExpiry == 0 }) {
		t.Error("RetainedExpiry is not 0, expected the end of the retention after the declaration")
	}
}

func TestRecordWithTheFormerLifetimeIsFoundAfterTheSplitHeals(t *testing.T) {
	n, farSide := simtest.NewLongSplitNetwork(t, 3)
	n.LowerLifetimeInSplit(farSide, 0)
	content := provideBeyondSplit(n)
	simtest.Crash(n.NewClient)
	n.Heal()
	n.Run(5 * n.Config.MembershipLease)
	for end := n.Elapsed() + 45*time.Second; n.Elapsed() < end; n.Run(time.Second) {
		n.ExpectOutcome(n.GetServers()[0], content, lookup.Found)
	}
	if n.GetLiveNetwork().RetainedExpiry == 0 {
		t.Error("RetainedExpiry is 0, expected a retention while servers must accept copies with the former lifetime")
	}
	if !n.WaitUntil(n.Config.GetHorizon(), func() bool { return n.GetLiveNetwork().RetainedExpiry == 0 }) {
		t.Error("RetainedExpiry is not 0, expected the end of the retention a horizon after the split")
	}
}

// With 12 of 17 servers silent, none is removed until the joins.
func TestRetentionLastsForServersThatAreRemovedLongAfterTheRevision(t *testing.T) {
	n, _ := simtest.NewLongSplitNetwork(t, 3)
	farSide := append(slices.Clone(n.GetServers()[5:]), n.NewClient)
	n.LowerLifetimeInSplit(farSide, 0)
	for range 4 {
		n.AddPeer(config.RoleServer, simtest.NewVersion)
	}
	n.Partition(farSide)
	waitForMemberCount(n, n.GetServers()[0], 9)
	if n.Run(n.Config.GetHorizon()); n.GetLiveNetwork().RetainedExpiry == 0 {
		t.Error("RetainedExpiry is 0, expected a retention while servers without the revision take writes")
	}
}

// Each group has reported the removal of the previous one, so they can pass no listing check together.
func TestSeparateLossesAreHeldOnlyForTheHorizon(t *testing.T) {
	n, servers := simtest.NewLongSplitNetwork(t, 1)
	for group := range slices.Chunk(servers[:9], 3) {
		simtest.Crash(group...)
		n.Run(2 * n.Config.MembershipLease)
	}
	n.Run(n.Config.GetHorizon() + 2*n.Config.MembershipLease)
	n.ExpectAbsent(n.NewContents(5), n.NewClient)
}
