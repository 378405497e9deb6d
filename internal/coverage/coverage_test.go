package coverage

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

const keyBitCount, keyCount, epochCount = 3, 1 << keyBitCount, 16

// model says whether each epoch is covered, for each prefix of keyBitCount bits.
type model [keyCount][epochCount]bool

// selectKeys returns the prefixes whose index satisfies isSelected.
func selectKeys(isSelected func(key int) bool) (keys keyspace.Set) {
	for key := range keyCount {
		if isSelected(key) {
			keys = keys.Union(keyspace.NewPrefix(getPosition(key), keyBitCount).Set())
		}
	}
	return keys
}

func getPosition(key int) keyspace.Position { return keyspace.Position{byte(key << (8 - keyBitCount))} }

func drawKeys(random *rand.Rand) keyspace.Set {
	return selectKeys(func(int) bool { return random.IntN(3) > 0 })
}

func drawEpoch(random *rand.Rand) view.Epoch { return view.Epoch(random.IntN(epochCount)) }

func drawMap(random *rand.Rand) (m Map, expected model) {
	for range random.IntN(16) {
		keys, interval := drawKeys(random), Interval{drawEpoch(random), drawEpoch(random)}
		m = m.Add(keys, interval)
		for key := range expected {
			for epoch := interval.First; epoch <= interval.Last && keys.Contains(getPosition(key)); epoch++ {
				expected[key][epoch] = true
			}
		}
	}
	return m, expected
}

func (m *model) covers(key int, first, last view.Epoch) bool {
	return !slices.Contains(m[key][first:last+1], false)
}

// requireMap compares every interval, and checks that the cells are disjoint and distinct.
func requireMap(t *testing.T, name string, m Map, covers func(key int, first, last view.Epoch) bool) {
	t.Helper()
	for last := range view.Epoch(epochCount) {
		for first := range last + 1 {
			if m.GetKeys(Interval{first, last}) != selectKeys(func(key int) bool { return covers(key, first, last) }) {
				t.Fatalf("%s is wrong for epochs %d to %d", name, first, last)
			}
		}
	}
	for i, cell := range m {
		for _, other := range m[:i] {
			if slices.Equal(cell.Epochs, other.Epochs) || !cell.Keys.Intersect(other.Keys).IsEmpty() {
				t.Fatalf("%s has cells that overlap or have equal epochs", name)
			}
		}
	}
}

func TestMapMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		m, expected := drawMap(random)
		keys, epoch := drawKeys(random), drawEpoch(random)
		requireMap(t, "Restrict", m.Restrict(keys), func(key int, first, last view.Epoch) bool {
			return keys.Contains(getPosition(key)) && expected.covers(key, first, last)
		})
		requireMap(t, "Trim", m.Trim(epoch), func(key int, first, last view.Epoch) bool { return expected.covers(key, first, max(last, epoch)) })
		m.Add(keys, Interval{0, epoch})
		requireMap(t, "the map, after it was an operand,", m, expected.covers)
		var decoded Map
		if err := codec.Decode(codec.Encode(&m), &decoded); err != nil || !reflect.DeepEqual(decoded, m) {
			t.Fatalf("the map does not round-trip: %v", err)
		}
	}
}

func TestFindNewestGapMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		m, expected := drawMap(random)
		keys, last := drawKeys(random).Intersect(drawKeys(random)), drawEpoch(random)
		expectedEpoch, expectedKeys := last+1, keyspace.Set{}
		for expectedEpoch > 0 && expectedKeys.IsEmpty() {
			expectedEpoch--
			expectedKeys = keys.Subtract(selectKeys(func(key int) bool { return expected[key][expectedEpoch] }))
		}
		if epoch, gapKeys := m.FindNewestGap(keys, last); epoch != expectedEpoch || gapKeys != expectedKeys {
			t.Fatalf("the gap up to %d is at %d, expected %d, or has other keys", last, epoch, expectedEpoch)
		}
	}
}

func TestSelectQuorumMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		sources, models := make([]Map, 5), make([]model, 5)
		for i := range sources {
			sources[i], models[i] = drawMap(random)
		}
		keys, end, minCount := drawKeys(random), drawEpoch(random), 1+random.IntN(4)
		requireMap(t, "SelectQuorum", SelectQuorum(sources, minCount, keys, end, func(Interval) keyspace.Set { return keyspace.Set{} }), func(key int, first, last view.Epoch) bool {
			covering := slices.DeleteFunc(slices.Clone(models), func(m model) bool { return last > end || !m.covers(key, first, end) })
			return keys.Contains(getPosition(key)) && len(covering) >= minCount
		})
	}
}

func TestAddMergesIntoUnboundedInterval(t *testing.T) {
	unbounded := Interval{1, math.MaxUint64}
	if m := Map(nil).Add(keyspace.FullSet(), unbounded).Add(keyspace.FullSet(), Interval{5, 6}); !slices.Equal(m[0].Epochs, Epochs{unbounded}) {
		t.Fatalf("epochs are %v", m[0].Epochs)
	}
}
