package simulation_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/quorum"
)

// expectKnownMiss asserts that a record on 3 running servers is not reported missing.
func (n *network) expectKnownMiss(bugNumber int, content []byte) {
	n.t.Helper()
	if count := len(n.GetHolders(oldVersion, content)); count < quorum.MinHolderCount {
		n.t.Fatalf("the record has %d holders, expected at least %d", count, quorum.MinHolderCount)
	}
	result := n.oldClient.Find(content)
	knownbug.ExpectFailure(n.t, bugNumber, func(t testing.TB) {
		if result.Outcome == lookup.NotFound {
			t.Errorf("the lookup ended %s, expected %s or %s", result.Outcome, lookup.Found, lookup.Unavailable)
		}
	})
}

func TestRecordOnThreeHoldersIsHeldInASplitLongerThanTheWriteGrace(t *testing.T) {
	n := newNetwork(t, 24, 0)
	content := n.newContents(1)[0]
	holders := n.getReplicas(oldVersion, content)[:3]
	n.Partition(holders)
	n.plant(content, holders)
	n.Run(2 * n.Config.WriteGrace)
	n.expectKnownMiss(2, content)
}

func TestRecordOnThreeHoldersIsHeldInAStaggeredSplit(t *testing.T) {
	n := newNetwork(t, 24, 0, disableTimedRepair)
	content := n.newContents(1)[0]
	holders := n.getReplicas(oldVersion, content)[:3]
	for index := range holders {
		n.Partition(holders[:index+1])
		n.Run(5 * n.Config.MembershipLease)
	}
	if _, err := holders[0].Provide(content); err != nil {
		t.Fatal(err)
	}
	n.expectKnownMiss(3, content)
}

// The holders are removed one by one, and run again without a listing.
func TestRecordOnThreeUnlistedServersIsNotReportedMissing(t *testing.T) {
	n := newNetwork(t, 24, 0, disableTimedRepair)
	content := n.newContents(1)[0]
	holders := n.getReplicas(oldVersion, content)[:3]
	for _, holder := range holders {
		holder.Crash()
		n.Run(5 * n.Config.MembershipLease)
	}
	for _, holder := range holders { // no coordinator can dial this address
		holder.AdvertisedAddress = netip.AddrPortFrom(holder.Endpoint.Address.Addr(), holder.Endpoint.Address.Port()+1)
		holder.Start()
	}
	n.Run(time.Second)
	n.plant(content, holders)
	n.expectKnownMiss(4, content)
}
