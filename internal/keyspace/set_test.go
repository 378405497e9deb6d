package keyspace

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
)

// setModel is a set that depends only on the first byte of a position.
type setModel [256]bool

func drawSet(random *rand.Rand) (set Set, model setModel) {
	for range random.IntN(8) {
		prefix := NewPrefix(NewRandomPosition(random, Prefix{}), random.IntN(9))
		isAdded := random.IntN(3) > 0
		if isAdded {
			set = set.Union(prefix.Set())
		} else {
			set = set.Subtract(prefix.Set())
		}
		for i := range model {
			if prefix.Contains(Position{byte(i)}) {
				model[i] = isAdded
			}
		}
	}
	return set, model
}

// requireSet also checks that the set is canonical, by building it in another way.
func requireSet(t *testing.T, name string, set Set, isMember func(int) bool) {
	t.Helper()
	var rebuilt Set
	for i := range 256 {
		if set.Contains(Position{byte(i), 0x55}) != isMember(i) {
			t.Fatalf("%s is wrong at first byte %#x", name, i)
		}
		if isMember(i) {
			rebuilt = rebuilt.Union(NewPrefix(Position{byte(i)}, 8).Set())
		}
	}
	if set != rebuilt {
		t.Fatalf("%s does not compare equal to the same set", name)
	}
}

func TestSetOperationsMatchModel(t *testing.T) {
	random := newRandom()
	for range 100 {
		sets, models := make([]Set, 5), make([]setModel, 5)
		for i := range sets {
			sets[i], models[i] = drawSet(random)
		}
		requireSet(t, "Union", sets[0].Union(sets[1]), func(i int) bool { return models[0][i] || models[1][i] })
		requireSet(t, "Intersect", sets[0].Intersect(sets[1]), func(i int) bool { return models[0][i] && models[1][i] })
		requireSet(t, "Subtract", sets[0].Subtract(sets[1]), func(i int) bool { return models[0][i] && !models[1][i] })
		minCount := random.IntN(len(sets) + 2)
		requireSet(t, "SelectAtLeast", SelectAtLeast(minCount, sets), func(i int) bool {
			return len(slices.DeleteFunc(slices.Clone(models), func(model setModel) bool { return !model[i] })) >= minCount
		})
	}
}

func TestSetQueriesMatchModel(t *testing.T) {
	random := newRandom()
	for range 200 {
		set, model := drawSet(random)
		var members []Position
		for i, isMember := range model {
			if isMember {
				members = append(members, Position{byte(i)})
			}
			start, offset := Position{byte(i), byte(random.IntN(2))}, slices.Index(model[i:], true)
			expected := Position{byte(i + offset)}
			if offset == 0 {
				expected = start
			}
			if next, exists := set.FindNext(start); exists != (offset >= 0) || exists && next != expected {
				t.Fatalf("FindNext of %s returned %s, %t, expected offset %d", start, next, exists, offset)
			}
		}
		var decoded Set
		if err := codec.Decode(codec.Encode(&set), &decoded); err != nil || decoded != set {
			t.Fatalf("set decoded to another set, with error %v", err)
		}
		if set.IsEmpty() != (len(members) == 0) {
			t.Fatalf("IsEmpty is %t with %d members", set.IsEmpty(), len(members))
		}
		if len(members) > 0 {
			expected := NewPrefix(members[0], min(8, members[0].CountCommonBits(&members[len(members)-1])))
			if set.First() != members[0] || set.GetEnclosingPrefix() != expected {
				t.Fatalf("set starts at %s under %s, expected %s under %s", set.First(), set.GetEnclosingPrefix(), members[0], expected)
			}
		}
	}
}

func TestReplicaKeysMatchBruteForce(t *testing.T) {
	for name, drawNode := range map[string]func(*rand.Rand, []Position) Position{
		"uniform": func(random *rand.Rand, _ []Position) Position { return NewRandomPosition(random, Prefix{}) },
		"clustered": func(random *rand.Rand, nodes []Position) Position {
			return NewRandomPosition(random, NewPrefix(nodes[random.IntN(len(nodes))], random.IntN(220)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, nodeCount := range []int{1, ReplicaCount, ReplicaCount + 1, 45} {
				random, nodes := newRandom(), []Position{{0x55}}
				for len(nodes) < nodeCount {
					nodes = append(nodes, drawNode(random, nodes))
				}
				checkReplicaKeys(t, random, nodes)
			}
		})
	}
}

func checkReplicaKeys(t *testing.T, random *rand.Rand, nodes []Position) {
	const selectedCount, minCount = 6, 3
	sets := make([]Set, len(nodes))
	for i, node := range nodes {
		sets[i] = NewReplicaKeys(node, nodes)
		var decoded Set
		if err := codec.Decode(codec.Encode(&sets[i]), &decoded); err != nil || decoded != sets[i] {
			t.Fatalf("the keys of node %d of %d do not round-trip: %v", i, len(nodes), err)
		}
	}
	if count := min(len(nodes), ReplicaCount); SelectAtLeast(count, sets) != FullSet() || !SelectAtLeast(count+1, sets).IsEmpty() {
		t.Fatalf("some key does not have exactly %d holders among %d nodes", count, len(nodes))
	}
	shared := SelectAtLeast(minCount, sets[:min(len(sets), selectedCount)])
	for range 300 {
		key, holderCount := drawNearby(random, nodes[random.IntN(len(nodes))]), 0
		key = key.FlipBit(random.IntN(BitCount))
		closest := slices.SortedFunc(slices.Values(nodes), func(a, b Position) int { return key.CompareDistance(&a, &b) })
		for i, node := range nodes {
			isHolder := slices.Index(closest, node) < ReplicaCount
			if sets[i].Contains(key) != isHolder {
				t.Fatalf("node %d of %d holds key %s: %t, expected %t", i, len(nodes), key, !isHolder, isHolder)
			}
			if isHolder && i < selectedCount {
				holderCount++
			}
		}
		if shared.Contains(key) != (holderCount >= minCount) {
			t.Fatalf("SelectAtLeast(%d) is wrong for key %s, which has %d holders", minCount, key, holderCount)
		}
	}
}
