package sketch_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/sketch"
)

// newSymbols hashes consecutive integers, which are more regular than any real input.
func newSymbols(salt uint64, count int) []uint64 {
	hasher, symbols := sketch.NewHasher(salt), make([]uint64, count)
	for i := range symbols {
		symbols[i] = hasher.Hash(uint64(i), uint64(i/3))
	}
	return symbols
}

func isSameSet(a, b []uint64) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

func TestSketchOfTheRecommendedSizeDecodesTheExactDifference(t *testing.T) {
	const trialCount = 300
	for _, counts := range []struct{ common, remoteOnly, localOnly int }{
		{0, 0, 0}, {0, 5, 0}, {0, 0, 5}, {10, 3, 900}, {5000, 0, 0}, {5000, 1, 1}, {5000, 6, 6}, {5000, 40, 0}, {5000, 0, 150}, {9000, 1400, 1400},
	} {
		failureCount := 0
		for salt := range uint64(trialCount) {
			symbols := newSymbols(salt, counts.remoteOnly+counts.common+counts.localOnly)
			remote, local := symbols[:counts.remoteOnly+counts.common], symbols[counts.remoteOnly:]
			var decoded sketch.Sketch
			if err := codec.Decode(codec.Encode(sketch.New(remote, sketch.GetCellCount(len(remote), counts.remoteOnly+counts.localOnly))), &decoded); err != nil {
				t.Fatal(err)
			}
			if difference, _ := decoded.Subtract(local); difference == nil {
				failureCount++
			} else if !isSameSet(difference.RemoteOnly, symbols[:counts.remoteOnly]) || !isSameSet(difference.LocalOnly, local[counts.common:]) {
				t.Fatalf("with salt %d and the counts %+v, the difference is %+v", salt, counts, difference)
			}
		}
		if failureCount > trialCount/50 {
			t.Errorf("%d of %d sketches with the counts %+v failed to decode, expected at most 2%%", failureCount, trialCount, counts)
		}
	}
}

// 300,000 differences on one side overflow the counts of the cells.
func TestSmallSketchEstimatesALargeDifference(t *testing.T) {
	const trialCount = 21
	for _, counts := range []struct{ remoteOnly, localOnly int }{{100, 100}, {2000, 0}, {5000, 5000}, {300_000, 0}} {
		var estimates []int
		for salt := range uint64(trialCount) {
			symbols := newSymbols(salt, counts.remoteOnly+counts.localOnly)
			difference, estimate := sketch.New(symbols[:counts.remoteOnly], sketch.MinCellCount).Subtract(symbols[counts.remoteOnly:])
			if estimates = append(estimates, estimate); difference != nil {
				t.Fatalf("%d cells decoded %+v differences", sketch.MinCellCount, counts)
			}
		}
		slices.Sort(estimates)
		if median, expected := estimates[trialCount/2], counts.remoteOnly+counts.localOnly; median < expected*4/5 || median > expected*6/5 {
			t.Errorf("the median estimate is %d, expected %d within 20%%", median, expected)
		}
	}
}

func TestSetAgreesWithAMap(t *testing.T) {
	var set sketch.Set
	random := rand.New(rand.NewPCG(1, 0))
	for _, symbolRange := range []uint64{5000, 3, 200} {
		expected := map[uint64]bool{}
		for range 4000 {
			symbol := random.Uint64N(symbolRange) << 32
			if set.Contains(symbol) != expected[symbol] || set.Add(symbol) == expected[symbol] {
				t.Fatalf("the set disagrees about %#x, expected its presence to be %t", symbol, expected[symbol])
			}
			expected[symbol] = true
		}
		set.Clear()
	}
}

func FuzzSketch(f *testing.F) { codectest.FuzzRoundTrip(f, sketch.New(newSymbols(1, 100), 8)) }

func FuzzSubtract(f *testing.F) {
	local := newSymbols(1, 100)
	f.Add(codec.Encode(sketch.New(local[3:], 8)))
	cycle := sketch.New(local, 8) // a symbol in only some of its cells
	cycle.Cells[0], cycle.Cells[1] = sketch.New(local[1:], 8).Cells[0], sketch.New(local[1:], 8).Cells[1]
	f.Add(codec.Encode(cycle))
	f.Fuzz(func(t *testing.T, data []byte) {
		var remote sketch.Sketch
		if codec.Decode(data, &remote) != nil {
			return
		}
		if difference, estimate := remote.Subtract(local); estimate < 0 || difference != nil && len(difference.RemoteOnly) > len(remote.Cells)+len(remote.Symbols)+1 {
			t.Errorf("%d cells and %d symbols gave the difference %+v and the estimate %d", len(remote.Cells), len(remote.Symbols), difference, estimate)
		}
	})
}

func BenchmarkNew(b *testing.B) {
	symbols := newSymbols(1, 665_000)
	for b.Loop() {
		sketch.New(symbols, sketch.MinCellCount)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(symbols)), "ns/symbol")
}
