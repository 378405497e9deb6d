package sketch

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func drawSymbolList(random *rand.Rand, count int) (symbols []uint64) {
	for range count {
		symbols = append(symbols, random.Uint64())
	}
	return symbols
}

func buildSketch(symbols []uint64, cellCount int) *Sketch {
	builder := NewBuilder(cellCount)
	for batch := range slices.Chunk(symbols, 7) {
		builder.AddAll(batch)
	}
	return builder.GetSketch()
}

// Up to 96 symbols, a sketch of 64 cells is a list, so the counts give each pair of forms.
func TestBuiltSketchesSubtractInEveryForm(t *testing.T) {
	const cellCount = 64
	random := rand.New(rand.NewPCG(1, 2))
	for _, counts := range [][3]int{{0, 0, 0}, {20, 3, 5}, {90, 10, 2}, {90, 2, 10}, {5000, 8, 9}} {
		shared, remoteOnly, localOnly := drawSymbolList(random, counts[0]), drawSymbolList(random, counts[1]), drawSymbolList(random, counts[2])
		remoteSymbols := slices.Concat(shared, remoteOnly)
		remote, expected := buildSketch(remoteSymbols, cellCount), New(remoteSymbols, cellCount)
		if !slices.Equal(remote.Cells, expected.Cells) || !slices.Equal(remote.Symbols, expected.Symbols) {
			t.Errorf("for the counts %v the builder's sketch differs from that of New", counts)
		}
		difference, _ := remote.SubtractSketch(buildSketch(slices.Concat(shared, localOnly), cellCount))
		isSameSet := func(a, b []uint64) bool {
			return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
		}
		if difference == nil || !isSameSet(difference.RemoteOnly, remoteOnly) || !isSameSet(difference.LocalOnly, localOnly) {
			t.Errorf("for the counts %v the difference is %v, expected %v and %v", counts, difference, remoteOnly, localOnly)
		}
	}
}

func TestSketchesOfDifferentSizesDoNotSubtract(t *testing.T) {
	symbols := drawSymbolList(rand.New(rand.NewPCG(1, 2)), 500)
	if difference, _ := New(symbols, 32).SubtractSketch(New(symbols, 64)); difference != nil {
		t.Errorf("the difference is %v, expected nil", difference)
	}
}
