package keyspace_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
)

func TestWordRangesAgreeWithClassify(t *testing.T) {
	const bitCount = 6
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		var keys keyspace.Set
		for range random.IntN(12) {
			keys = keys.Union(keyspace.NewPrefix(keyspace.NewRandomPosition(random, keyspace.Prefix{}), 1+random.IntN(9)).Set())
		}
		first, last := random.Uint64(), random.Uint64()
		var ranges []keyspace.WordRange
		for found := range keys.ScanWordRanges(first, last, bitCount) {
			if len(ranges) > 0 && found.First <= ranges[len(ranges)-1].Last {
				t.Fatalf("the range %v follows %v, expected ascending ones", found, ranges)
			}
			ranges = append(ranges, found)
		}
		for range 200 {
			position := keyspace.NewRandomPosition(random, keyspace.Prefix{})
			word, isFound, isPartial := binary.BigEndian.Uint64(position[:]), false, false
			for _, found := range ranges {
				if found.First <= word && word <= found.Last {
					isFound, isPartial = true, found.IsPartial
				}
			}
			if hasAny, hasAll := keys.Classify(keyspace.NewPrefix(position, bitCount)); isFound != (hasAny && first <= word && word <= last) || isFound && isPartial == hasAll {
				t.Fatalf("the ranges %v of %v from %x to %x misplace %x", ranges, keys, first, last, word)
			}
		}
	}
}
