package summary

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// fakeSource is a sorted list of entries. An entry's serial is its expiry.
type fakeSource struct {
	ids          []record.ID
	scannedCount int
}

func compareIDs(a, b record.ID) int { return bytes.Compare(a[:], b[:]) }

func getExpiry(id *record.ID) int64 { return int64(id.GetClaimID().Serial) }

func (s *fakeSource) ScanExpiries(bounds record.Range, visit func(*record.ID, int64) bool) error {
	first, _ := slices.BinarySearchFunc(s.ids, bounds.Lower, func(id record.ID, lower []byte) int { return bytes.Compare(id[:], lower) })
	for i := first; i < len(s.ids) && bounds.Contains(s.ids[i]) && visit(&s.ids[i], getExpiry(&s.ids[i])); i++ {
		s.scannedCount++
	}
	return nil
}

func (s *fakeSource) ReadExpiries(ids []record.ID, visit func(int, int64)) error {
	for i := range ids {
		visit(i, getExpiry(&ids[i]))
	}
	return nil
}

func (s *fakeSource) ScanProviderIDs(identity.PeerID, record.Range, func(*record.ID) bool) error {
	return errors.New("no test renews a lease")
}

func (s *fakeSource) insertIDs(ids []record.ID) {
	s.ids = slices.SortedFunc(slices.Values(slices.Concat(s.ids, ids)), compareIDs)
}

// drawIDs returns ascending IDs, of which some share a position.
func drawIDs(random *rand.Rand, count int) (ids []record.ID) {
	var position keyspace.Position
	for i := range count {
		if i%8 != 1 {
			position = keyspace.NewRandomPosition(random, keyspace.Prefix{})
		}
		ids = append(ids, record.NewID(position, record.ClaimID{Provider: identity.PeerID{byte(i)}, Serial: 1 + random.Uint64N(100)}))
	}
	slices.SortFunc(ids, compareIDs)
	return ids
}

func requireSummary(t *testing.T, index *Index, source *fakeSource, keys keyspace.Set, cutoff int64) {
	t.Helper()
	var expected record.Summary
	var expectedItems []record.Item
	for i := range source.ids {
		if id := &source.ids[i]; keys.Contains(keyspace.Position(id[:])) && getExpiry(id) > cutoff {
			expectedItems = append(expectedItems, record.NewItem(id, getExpiry(id)))
			expected.Add(expectedItems[len(expectedItems)-1])
		}
	}
	reader := index.NewReader(keys, cutoff)
	if actual, err := reader.Summarize(record.Range{}); err != nil || actual != expected {
		t.Fatalf("the summary has %d entries with error %v, expected %d and their hash", actual.Count, err, expected.Count)
	}
	if len(expectedItems) > 300 {
		return
	}
	if items, err := reader.ListItems(record.Range{}, len(expectedItems)+1); err != nil || !slices.Equal(items, expectedItems) {
		t.Fatalf("the list has %d items with error %v, expected %d in order", len(items), err, len(expectedItems))
	}
}

func TestFinishedAdditionsCauseFewScans(t *testing.T) {
	const batchCount, batchSize = 20, 100
	random, source := rand.New(rand.NewPCG(1, 0)), &fakeSource{}
	index := NewIndex(source)
	source.insertIDs(drawIDs(random, 30_000))
	requireSummary(t, index, source, keyspace.FullSet(), 0)
	source.scannedCount = 0
	for range batchCount {
		change, ids := &Change{}, drawIDs(random, batchSize)
		index.BeginChange(change)
		index.SetAdditions(change, ids)
		source.insertIDs(ids)
		index.FinishChange(change, nil)
		requireSummary(t, index, source, keyspace.FullSet(), 0)
	}
	if source.scannedCount > batchCount*batchSize {
		t.Errorf("%d additions caused scans of %d entries, expected at most one each", batchCount*batchSize, source.scannedCount)
	}
}

func TestItemsStayCachedWhileListsUseThem(t *testing.T) {
	random, source := rand.New(rand.NewPCG(1, 0)), &fakeSource{}
	index := NewIndex(source)
	source.insertIDs(drawIDs(random, 10_000))
	if requireSummary(t, index, source, keyspace.FullSet(), 0); index.TrimItems() {
		t.Error("a summary of whole leaves cached their items")
	}
	requireScans := func(expected int) {
		t.Helper()
		source.scannedCount = 0
		if _, err := index.NewReader(keyspace.FullSet(), 0).ListItems(record.Range{}, len(source.ids)); err != nil || source.scannedCount != expected {
			t.Fatalf("a list scanned %d entries with error %v, expected %d", source.scannedCount, err, expected)
		}
	}
	requireScans(len(source.ids))
	for range 3 {
		index.TrimItems()
		requireScans(0)
	}
	if !index.TrimItems() || index.TrimItems() {
		t.Error("the items were not freed by exactly the second trim after their last use")
	}
	requireScans(len(source.ids))
}

// Each write is a sequence of steps, and the steps of several writes and of readers
// interleave at random. A reader must see exactly the visible entries.
func TestReadersSeeEveryInterleavingOfWrites(t *testing.T) {
	for seed := range uint64(8) {
		random, source := rand.New(rand.NewPCG(seed, 0)), &fakeSource{}
		index := NewIndex(source)
		drawKeys := func(maxLength int) keyspace.Set {
			return keyspace.NewPrefix(keyspace.NewRandomPosition(random, keyspace.Prefix{}), random.IntN(maxLength+1)).Set()
		}
		newWrite := func() []func() {
			change, ids := &Change{}, drawIDs(random, 1+random.IntN(60))
			var err error
			apply := func() { source.insertIDs(ids) }
			switch random.IntN(16) {
			case 0:
				change.Keys, ids = drawKeys(4), nil
				apply = func() {
					source.ids = slices.DeleteFunc(source.ids, func(id record.ID) bool { return change.Keys.Contains(keyspace.Position(id[:])) })
				}
			case 1:
				apply, err = func() {}, errors.New("the write was lost")
			}
			return []func(){func() { index.BeginChange(change) }, func() { index.SetAdditions(change, ids) }, apply, func() { index.FinishChange(change, err) }}
		}
		writes := make([][]func(), 4)
		for range 600 {
			steps := &writes[random.IntN(len(writes))]
			if len(*steps) == 0 {
				*steps = newWrite()
			}
			(*steps)[0]()
			if *steps = (*steps)[1:]; random.IntN(3) == 0 {
				requireSummary(t, index, source, drawKeys(7), random.Int64N(3))
			} else if random.IntN(40) == 0 {
				index.TrimItems()
			}
		}
	}
}
