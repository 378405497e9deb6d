package record_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/record"
)

func TestSerialsOfAnyDensityFitSmallLeases(t *testing.T) {
	const maxLeaseSize = 400
	random := rand.New(rand.NewPCG(1, 0))
	for bitCount := range 54 {
		var ranges, decodedRanges []record.SerialRange
		for next := uint64(0); len(ranges) < 500; {
			first := next + random.Uint64N(1<<random.IntN(bitCount+1))
			last := first + random.Uint64N(1<<bitCount)
			ranges, next = append(ranges, record.SerialRange{First: first, Last: last}), last+1
		}
		ranges = append(ranges, record.SerialRange{First: math.MaxUint64, Last: math.MaxUint64})
		var leases []*record.Lease
		for _, serials := range record.SplitSerials(ranges) {
			encoded, decoded := codec.Encode(&record.Lease{Serials: serials}), new(record.Lease)
			if err := codec.Decode(encoded, decoded); err != nil || len(encoded) > maxLeaseSize {
				t.Fatalf("a lease of %d ranges has %d bytes and decodes with error %v", len(serials), len(encoded), err)
			}
			leases, decodedRanges = append(leases, decoded), append(decodedRanges, decoded.Serials...)
		}
		if !slices.Equal(decodedRanges, ranges) {
			t.Fatalf("ranges of up to %d bits changed in encoding", bitCount)
		}
		index := record.NewLeaseIndex(leases)
		for _, r := range ranges {
			for _, serial := range []uint64{r.First - 1, r.First, r.Last, r.Last + 1} {
				isExpected := slices.ContainsFunc(ranges, func(r record.SerialRange) bool { return r.First <= serial && serial <= r.Last })
				if isFound := index.Find(record.ClaimID{Serial: serial}) != nil; isFound != isExpected {
					t.Fatalf("serial %d has a lease: %t, expected %t", serial, isFound, isExpected)
				}
			}
		}
	}
}

func FuzzLease(f *testing.F) {
	codectest.FuzzRoundTrip(f, &record.Lease{Serials: []record.SerialRange{{First: 1, Last: 5}, {First: 7, Last: 300}, {First: 1 << 60, Last: 1 << 61}}})
}
