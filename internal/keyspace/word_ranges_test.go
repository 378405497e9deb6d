package keyspace_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/keyspace/keyspacetest"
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

func TestSetThatDividesEveryWordHasFewRanges(t *testing.T) {
	var next uint64
	rangeCount := 0
	for found := range keyspacetest.NewPairSet(0).ScanWordRanges(0, math.MaxUint64, 64) {
		if rangeCount++; rangeCount > 2000 || found.First != next || !found.IsPartial {
			t.Fatalf("range %d is %v, expected at most 2000 partial ones without a gap", rangeCount, found)
		}
		next = found.Last + 1
	}
	if rangeCount == 0 || next != 0 {
		t.Errorf("%d ranges end before the word %x", rangeCount, next)
	}
}
