package migration_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestBulkLookupReadsV1OnlyWhereASingleOneWould(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22, simtest.UseShortLifetime)
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	onlyInV1 := n.NewContents(3)
	writeOnlyV1(n, virtual.NewKey(9000), onlyInV1)
	n.ExpectBulkOutcome(n.NewClient, onlyInV1, lookup.Found)
	n.ExpectBulkOutcome(n.NewClient, n.NewContents(20), lookup.NotFound)

	n.WaitUntilComplete(keyspace.NewVersions(simtest.OldVersion, simtest.NewVersion))
	n.Run(n.Config.MembershipLease)
	stored, onlyInV1 := n.Store(n.NewClient, 20), n.NewContents(3)
	writeOnlyV1(n, virtual.NewKey(9001), onlyInV1)
	if count := countReads(n, n.NewClient, simtest.OldVersion, func() { n.ExpectBulkOutcome(n.NewClient, stored, lookup.Found) }); count > 0 {
		t.Errorf("content that the complete v2 has took %d reads in v1, expected none", count)
	}
	n.ExpectBulkOutcome(n.NewClient, onlyInV1, lookup.Found)
	n.ExpectBulkOutcome(n.NewClient, n.NewContents(20), lookup.NotFound)
}

func TestBulkLookupOfAPausedReaderSendsNoV1PrefixInNewOnly(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22, simtest.UseShortLifetime)
	n.ExpectBulkOutcome(n.NewClient, n.NewContents(5), lookup.NotFound)
	reader := n.NewClient
	n.NewClient = n.AddPeer("client", simtest.NewVersion)
	reader.Host.Pause()
	n.MoveToNewOnly()
	n.ExpectBulkOutcome(n.OldClient, n.NewContents(5), "")
	n.OldClient.Crash()
	n.WaitUntilComplete(keyspace.NewVersions(simtest.NewVersion))
	n.Run(n.Config.MembershipLease)
	if count := countReads(n, reader, simtest.OldVersion, func() {
		reader.Host.Resume()
		n.FindBulk(reader, n.NewContents(20))
		n.Run(5 * time.Second)
		n.ExpectBulkOutcome(reader, n.NewContents(20), lookup.NotFound)
	}); count > 0 {
		t.Errorf("the reader made %d reads in v1, expected none", count)
	}
}
