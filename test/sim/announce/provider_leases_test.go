package announce_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Kubo's reprovide repeats its ids in random order, in calls of 100.
func TestRepeatedCallsShareLeasesThatDoNotInterleave(t *testing.T) {
	for _, c := range []struct{ withdrawnCount, maxLeaseCount int }{{0, 2}, {1500, 12}} {
		t.Run(fmt.Sprint(c.withdrawnCount, " withdrawn"), func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
			contents := n.Store(n.OldClient, 3000)
			n.Random().Shuffle(len(contents), func(a, b int) { contents[a], contents[b] = contents[b], contents[a] })
			withdrawn, kept := contents[:c.withdrawnCount], contents[c.withdrawnCount:]
			n.WithdrawAtExpiry(n.OldClient, withdrawn)
			firstExpiry := n.GetStoredExpiry(simtest.OldVersion, kept[0])
			n.Run(2 * time.Second)
			n.OldClient.Crash()
			n.OldClient.Start()
			traffic := n.ObserveWrites(n.OldClient)
			for call := range slices.Chunk(kept, 100) {
				results, err := n.OldClient.Provide(call...)
				if err != nil || !results[0].IsStored || !results[0].Expiry.After(firstExpiry) || results[0].Expiry.After(n.GetStoredExpiry(simtest.OldVersion, call[0])) {
					t.Fatalf("a repeated call returned %+v and %v, expected STORED beyond %v", results[:1], err, firstExpiry)
				}
			}
			if len(traffic.Leases) > c.maxLeaseCount {
				t.Errorf("%d calls had %d leases, expected at most %d", len(kept)/100, len(traffic.Leases), c.maxLeaseCount)
			}
			for _, content := range withdrawn {
				if expiry := n.GetStoredExpiry(simtest.OldVersion, content); !expiry.Equal(firstExpiry) {
					t.Fatalf("a withdrawn id lasts until %v, expected %v", expiry, firstExpiry)
				}
			}
		})
	}
}

func TestOneRepeatedIDExtendsNoOther(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	contents := n.Store(n.OldClient, 100)
	expiry := n.GetStoredExpiry(simtest.OldVersion, contents[0])
	n.Run(2 * time.Second)
	n.OldClient.Crash()
	n.OldClient.Start()
	if results, err := n.OldClient.Provide(contents[50]); err != nil || !results[0].IsStored || !results[0].Expiry.After(expiry) {
		t.Fatalf("the repeated call returned %+v and %v, expected STORED beyond %v", results, err, expiry)
	}
	if other := n.GetStoredExpiry(simtest.OldVersion, contents[0]); !other.Equal(expiry) {
		t.Errorf("another id now lasts until %v, expected %v", other, expiry)
	}
}

// The ids of one region of v1 are scattered over v2, and over the catalog's serials.
func TestRetryOfAFailedPageResendsNoRecord(t *testing.T) {
	n := simtest.NewNetwork(t, 45, 45, simtest.UseLifetime(20*time.Minute, 3*time.Minute))
	n.Store(n.NewClient, 400)
	n.Run(5 * time.Second)
	getCount := func() int { return n.NewClient.Peer.GetStatus().Provider.UnconfirmedCount }
	n.Partition([]*simulation.Node{n.NewClient})
	if !n.WaitUntil(n.Config.RecordLifetime, func() bool { return getCount() > 0 }) || getCount() == 400 {
		t.Fatalf("%d ids are unconfirmed, expected those of one region", getCount())
	}
	n.Heal()
	traffic := n.ObserveWrites(n.NewClient)
	if !n.WaitUntil(time.Minute, func() bool { return getCount() == 0 }) || traffic.EntryCount > 0 {
		t.Errorf("%d ids are unconfirmed after %d entries were sent, expected none", getCount(), traffic.EntryCount)
	}
}
