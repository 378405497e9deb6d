package keyspace

import (
	"math"
	"math/rand/v2"
	"testing"
)

// The generation overflows in the tenth round.
func TestReferenceTableMatchesAMap(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), referenceTable{clearCount: math.MaxUint32 - 10}
	for range 40 {
		expected := map[uint64]int{}
		for reference := range random.IntN(3000) {
			key := random.Uint64N(64)<<referenceBits | random.Uint64N(64)
			expectedReference, isExpected := expected[key]
			if actual, exists := table.get(key); exists != isExpected || exists && actual != expectedReference {
				t.Fatalf("key %d has reference %d (%t), expected %d (%t)", key, actual, exists, expectedReference, isExpected)
			}
			if !isExpected {
				expected[key] = reference
				table.add(key, reference)
			}
		}
		table.clear()
	}
}
