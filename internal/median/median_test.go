package median

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
)

func TestCountMissingIsTheFewestSamplesThatRaiseTheMedian(t *testing.T) {
	const minValue = 3
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		var samples Samples[int]
		for server := range 1 + random.IntN(2*maxSampleCount) {
			samples.Add(identity.PeerID{byte(server)}, random.IntN(minValue+2))
		}
		raised, expected := slices.Clone(samples), 0
		for ; raised.GetMedian() < minValue; expected++ {
			raised.Add(identity.PeerID{0, byte(1 + expected)}, minValue)
		}
		if count := samples.CountMissing(minValue); count != expected {
			t.Fatalf("CountMissing(%d) of %v is %d, expected %d", minValue, samples, count, expected)
		}
	}
}
