package keyfilter

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLoaderMatchesAdd(t *testing.T) {
	random, expected, loader := rand.New(rand.NewPCG(3, 4)), &Table{}, &Loader{Table: &Table{}}
	for count := 0; count < loaderBatchSize*5/4; {
		row := make([]Entry, random.IntN(3000))
		for i := range row {
			if row[i] = drawEntry(random); i%2 == 0 {
				row[i].Fingerprint = Fingerprint(random.Uint64()) & MaxFingerprint
			}
		}
		expected.Add(row...)
		loader.Add(row)
		count += len(row)
	}
	loader.Flush()
	if loaded, added := listEntries(loader.Table, 0, MaxFingerprint, 0), listEntries(expected, 0, MaxFingerprint, 0); !slices.Equal(loaded, added) {
		t.Errorf("the %d loaded entries differ from the %d added ones", len(loaded), len(added))
	}
}
