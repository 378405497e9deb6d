package routing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

func newTestEntry(random *rand.Rand, prefix keyspace.Prefix, roundTrip time.Duration) *entry {
	position := keyspace.NewRandomPosition(random, prefix)
	return &entry{contact: identity.Contact{Endpoint: identity.Endpoint{ID: identity.PeerID(position)}}, position: position, roundTrip: roundTrip}
}

// fillTable offers count random entries to t, and returns all of them.
func fillTable(t *table, random *rand.Rand, count int) (offered []*entry) {
	for range count {
		offered = append(offered, newTestEntry(random, keyspace.Prefix{}, 100*time.Millisecond))
		t.add(offered[len(offered)-1])
	}
	t.trim()
	return offered
}

func sortByDistance(entries []*entry, target keyspace.Position) {
	slices.SortFunc(entries, func(a, b *entry) int { return target.CompareDistance(&a.position, &b.position) })
}

func TestClientTableSpreadsEvenly(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 1)), newTable(keyspace.Position{}, false)
	fillTable(table, random, 10_000)
	if len(table.entries) != 256 {
		t.Fatalf("got %d entries, expected 256", len(table.entries))
	}
	for index, bucket := range table.buckets {
		if slices.ContainsFunc(bucket, func(e *entry) bool { return !table.getBucketPrefix(index).Contains(e.position) }) {
			t.Errorf("bucket %d has an entry outside its prefix", index)
		}
	}
}

func TestServerTableKeepsWholeNeighborhood(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table := newTable(keyspace.NewRandomPosition(random, keyspace.Prefix{}), true)
	offered := fillTable(table, random, 60_000)
	depth, neighborCount := table.getNeighborhoodDepth(), 0
	for _, e := range offered {
		if keyspace.NewPrefix(table.self, depth).Contains(e.position) {
			if neighborCount++; table.entries[e.contact.Endpoint.ID] != e {
				t.Errorf("the table lacks neighbor %s", e.position)
			}
		}
	}
	if expected := depth*keyspace.ReplicaCount + neighborCount; neighborCount < keyspace.ReplicaCount || len(table.entries) != expected {
		t.Errorf("got %d entries with %d neighbors at depth %d, expected %d entries", len(table.entries), neighborCount, depth, expected)
	}
}

func TestFindClosestMatchesSorting(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	for _, isServer := range []bool{false, true} {
		checkFindClosest(t, newTable(keyspace.NewRandomPosition(random, keyspace.Prefix{}), isServer), random)
	}
}

func checkFindClosest(t *testing.T, table *table, random *rand.Rand) {
	t.Helper()
	fillTable(table, random, 2000)
	entries := slices.Concat(table.buckets...)
	for index, e := range entries {
		e.failureCount = index % (deadFailureCount + 1)
	}
	for range 200 {
		target, count, isLive := keyspace.NewRandomPosition(random, keyspace.NewPrefix(table.self, random.IntN(12))), 1+random.IntN(80), random.IntN(2) == 0
		expected := slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return e.isLive() != isLive })
		sortByDistance(expected, target)
		if !slices.Equal(table.findClosest(target, count, func(e *entry) bool { return e.isLive() == isLive }), expected[:min(count, len(expected))]) {
			t.Fatalf("the %d closest to %s with isLive=%t differ from the sorted entries", count, target, isLive)
		}
	}
}

func TestFullBucketReplacesOnlyDeadOrMuchSlowerEntry(t *testing.T) {
	for name, c := range map[string]struct {
		failureCount int
		roundTrip    time.Duration
		isReplaced   bool
	}{
		"slightly faster":        {0, 75 * time.Millisecond, false},
		"twice as fast":          {0, 50 * time.Millisecond, true},
		"one failure":            {1, 100 * time.Millisecond, false},
		"dead, by a slower peer": {deadFailureCount, time.Second, true},
	} {
		random, table := rand.New(rand.NewPCG(1, 4)), newTable(keyspace.Position{}, false)
		prefix := table.getBucketPrefix(7)
		for range clientBucketSize - 1 {
			table.add(newTestEntry(random, prefix, 90*time.Millisecond))
		}
		worst := newTestEntry(random, prefix, 100*time.Millisecond)
		table.add(worst)
		worst.failureCount = c.failureCount
		isAdded := table.add(newTestEntry(random, prefix, c.roundTrip))
		if isKept := table.entries[worst.contact.Endpoint.ID] != nil; isAdded != c.isReplaced || isKept == c.isReplaced || len(table.entries) != clientBucketSize {
			t.Errorf("%s: isAdded=%t and isKept=%t with %d entries, expected isReplaced=%t", name, isAdded, isKept, len(table.entries), c.isReplaced)
		}
	}
}

func BenchmarkFindClosest(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 5))
	table := newTable(keyspace.Position{}, true)
	fillTable(table, random, 60_000)
	for b.Loop() {
		table.findClosest(keyspace.NewRandomPosition(random, keyspace.NewPrefix(table.self, random.IntN(12))), wire.MaxContactCount, (*entry).isLive)
	}
}
