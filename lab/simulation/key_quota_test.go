package simulation_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
)

// Each announce after a withdrawal adds an entry under the same key.
func TestIDBeyondItsKeyQuotaDoesNotBlockOtherIDs(t *testing.T) {
	const serverCount, repeatedCount, maxEntriesPerKey = 8, 10, 64
	n := newNetwork(t, serverCount, 0, useProductionLifetime)
	for _, server := range n.getServers() {
		server.Crash()
		server.Disk.Stores[oldVersion] = memory.NewRecords(store.Quota{MaxEntriesPerKey: maxEntriesPerKey})
		server.Start()
		n.waitUntilReady()
	}
	repeated := n.newContents(repeatedCount)
	for range maxEntriesPerKey {
		if results, err := n.oldClient.Provide(repeated...); err != nil || !results[0].IsStored {
			t.Fatalf("expected STORED, got %+v and error %v", results, err)
		}
		n.withdraw(n.oldClient, repeated)
	}
	// A server of an earlier release names no claim to renew.
	editFailures(n.getServers(), func(failure *wire.Failure) { failure.StoredClaims = nil })
	others := n.newContents(20)
	sentCount := 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if request, isStore := message.(*wire.Store); isStore && slices.ContainsFunc(request.Batch.Entries, func(entry record.Entry) bool { return bytes.Equal(entry.Key, others[0]) }) {
			sentCount++
		}
	}
	results, err := n.oldClient.Provide(append(repeated, others...)...)
	if err != nil {
		t.Fatal(err)
	}
	for index, result := range results {
		if isFull := index < repeatedCount; result.IsStored == isFull || isFull && result.HolderCounts[oldVersion] > 0 {
			t.Fatalf("expected STORED for all ids but the first %d, got %+v at index %d", repeatedCount, result, index)
		}
	}
	if sentCount != 2*serverCount {
		t.Errorf("an id beside the full keys was sent %d times, expected twice to each of %d servers", sentCount, serverCount)
	}
	n.expectFound(others, n.oldClient)
	editFailures(n.getServers(), func(*wire.Failure) {})
	if results, err = n.oldClient.Provide(repeated...); err != nil || !results[0].IsStored {
		t.Errorf("with the stored claims, expected STORED, got %+v and error %v", results, err)
	}
	if count := len(n.getServers()[0].GetRecords(oldVersion, repeated[0])); count != maxEntriesPerKey {
		t.Errorf("a full key has %d entries, expected %d", count, maxEntriesPerKey)
	}
}
