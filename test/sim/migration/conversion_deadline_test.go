package migration_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestConversionIsAFirstAnnounceInV2(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 24, simtest.UseShortLifetime)
	runUntilShortlyBeforeThePass(n)
	contents, convertedCount := n.NewContents(10), 0
	writeOnlyV1(n, virtual.NewKey(70_000), contents)
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		store, isStore := message.(*wire.Store)
		if !isStore || store.Context.Keyspace != simtest.NewVersion {
			return
		}
		for _, content := range contents {
			entryCount := 0
			for _, replica := range n.GetReplicas(simtest.NewVersion, content) {
				if simtest.GetFilterEntry(replica, simtest.NewVersion, content).Expiry > 0 {
					entryCount++
				}
			}
			if position := simulation.GetScheme(simtest.NewVersion).Locate(content); slices.ContainsFunc(store.Batch.Entries, func(entry record.Entry) bool { return bytes.Equal(entry.Key, position[:]) }) {
				if convertedCount++; entryCount <= keyspace.ReplicaCount/2 {
					t.Fatalf("a converted claim is sent while %d replicas have its filter entry, expected a majority", entryCount)
				}
			}
		}
	}
	waitForCompleteV2(n, n.Config.RecordLifetime/2)
	if convertedCount == 0 {
		t.Fatal("no record was converted")
	}
	for _, content := range contents {
		n.ExpectFilterEntries(simtest.NewVersion, content)
	}
}
