package simulation_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
)

// Each announce after a withdrawal adds an entry under the same key.
func TestIDBeyondItsKeyQuotaDoesNotBlockOtherIDs(t *testing.T) {
	const maxEntriesPerKey = 64
	n := newNetwork(t, 8, 0, useProductionLifetime)
	for _, server := range n.getServers() {
		server.Crash()
		server.Disk.Stores[oldVersion] = memory.NewRecords(store.Quota{MaxEntriesPerKey: maxEntriesPerKey})
		server.Start()
		n.waitUntilReady()
	}
	repeated := n.newContents(1)
	for range maxEntriesPerKey {
		if results, err := n.oldClient.Provide(repeated...); err != nil || !results[0].IsStored {
			t.Fatalf("expected STORED, got %+v and error %v", results, err)
		}
		n.withdraw(n.oldClient, repeated)
	}
	others := n.newContents(20)
	results, err := n.oldClient.Provide(append(repeated, others...)...)
	if err != nil || results[0].IsStored || results[0].HolderCounts[oldVersion] > 0 || !results[1].IsStored || !results[len(others)].IsStored {
		t.Fatalf("expected STORED for all ids but the first, got %+v and error %v", results, err)
	}
	n.expectFound(others, n.oldClient)
}
