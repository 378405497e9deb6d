package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Without a policy timestamp, a renewal sends only leases, and its replicas' digests cover whole regions.
func TestRenewalWithoutATimestampConfirmsNoRecordThatWasNeverSent(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0)
	n.Store(n.NewClient, 1)
	for _, coordinator := range n.Coordinators {
		coordinator.Host.SetClockOffset(-time.Hour)
	}
	n.Run(2 * n.Config.GetTimestampLifetime())
	content := n.NewContents(1)[0]
	if results, err := n.NewClient.Provide(content); err != nil || results[0].IsStored {
		t.Fatalf("the announce returned %+v and error %v, expected UNCONFIRMED", results, err)
	}
	progress := simulation.Await(n.Cluster, func(done func(announce.Progress)) { n.NewClient.Peer.GetProvider().Renew(0, done) })
	if holderCount := len(n.GetHolders(simtest.OldVersion, content)); progress.StoredCount > 1 || holderCount > 0 {
		t.Errorf("the renewal ended with %+v and %d holders of the second id, expected that id unconfirmed and on none", progress, holderCount)
	}
	if count := n.NewClient.Peer.GetStatus().Provider.UnconfirmedCount; count == 0 {
		t.Error("the provider counts the record as confirmed")
	}
	for _, coordinator := range n.Coordinators {
		coordinator.Host.SetClockOffset(0)
	}
	if !n.WaitUntil(5*time.Minute, func() bool { return n.NewClient.Peer.GetStatus().Provider.UnconfirmedCount == 0 }) {
		t.Fatal("the record is still unconfirmed after the clocks were corrected")
	}
	n.ExpectFound([][]byte{content}, n.NewClient)
}
