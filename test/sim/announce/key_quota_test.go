package announce_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Each announce after a withdrawal adds an entry under the same key.
func TestIDBeyondItsKeyQuotaDoesNotBlockOtherIDs(t *testing.T) {
	const serverCount, repeatedCount, maxEntriesPerKey = 8, 10, 64
	n := simtest.NewNetwork(t, serverCount, 0, simtest.UseProductionLifetime)
	for _, server := range n.GetServers() {
		server.Crash()
		server.Disk.Stores[simtest.OldVersion] = memory.NewRecords(store.Quota{MaxEntriesPerKey: maxEntriesPerKey})
		server.Start()
		n.WaitUntilReady()
	}
	repeated := n.NewContents(repeatedCount)
	for range maxEntriesPerKey {
		if results, err := n.OldClient.Provide(repeated...); err != nil || !results[0].IsStored {
			t.Fatalf("expected STORED, got %+v and error %v", results, err)
		}
		n.WithdrawAtExpiry(n.OldClient, repeated)
	}
	// A server of an earlier release names no claim to renew.
	editFailures(n.GetServers(), func(failure *wire.Failure) { failure.StoredClaims = nil })
	others := n.NewContents(20)
	sentCount := 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if request, isStore := message.(*wire.Store); isStore && slices.ContainsFunc(request.Batch.Entries, func(entry record.Entry) bool { return bytes.Equal(entry.Key, others[0]) }) {
			sentCount++
		}
	}
	results, err := n.OldClient.Provide(append(repeated, others...)...)
	if err != nil {
		t.Fatal(err)
	}
	for index, result := range results {
		if isFull := index < repeatedCount; result.IsStored == isFull || isFull && result.HolderCounts[simtest.OldVersion] > 0 {
			t.Fatalf("expected STORED for all ids but the first %d, got %+v at index %d", repeatedCount, result, index)
		}
	}
	if sentCount != 2*serverCount {
		t.Errorf("an id beside the full keys was sent %d times, expected twice to each of %d servers", sentCount, serverCount)
	}
	n.ExpectFound(others, n.OldClient)
	editFailures(n.GetServers(), func(*wire.Failure) {})
	if results, err = n.OldClient.Provide(repeated...); err != nil || !results[0].IsStored {
		t.Errorf("with the stored claims, expected STORED, got %+v and error %v", results, err)
	}
	if count := len(n.GetServers()[0].GetRecords(simtest.OldVersion, repeated[0])); count != maxEntriesPerKey {
		t.Errorf("a full key has %d entries, expected %d", count, maxEntriesPerKey)
	}
}
