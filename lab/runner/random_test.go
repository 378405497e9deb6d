package runner

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/openloop"
)

func TestHeavyTailedSessionsEndAtTheMeanRateFromTheStart(t *testing.T) {
	const peerCount, mean, window = 100_000, time.Hour, 6 * time.Minute
	for _, shape := range []float64{0, 1.3, 3} {
		random, endCount := rand.New(rand.NewPCG(1, 2)), 0.0
		for range peerCount {
			for end := drawSession(random, mean, shape, true); end < window; end += drawSession(random, mean, shape, false) {
				endCount++
			}
		}
		if math.Abs(endCount-peerCount/10) > 400 {
			t.Errorf("shape %g: %g sessions ended, expected about %d", shape, endCount, peerCount/10)
		}
	}
}

func TestZipfGivesTheFirstIndexItsShare(t *testing.T) {
	for exponent, expected := range map[float64]float64{0: 0.01, 1: math.Ln2 / math.Log(101), 2: 0.5 / (1 - 1.0/101)} {
		random, counts := rand.New(rand.NewPCG(1, 2)), make([]float64, 100)
		for range 100_000 {
			counts[openloop.Zipf{Exponent: exponent}.Draw(random, len(counts))]++
		}
		if share := counts[0] / 100_000; math.Abs(share-expected) > 0.004 {
			t.Errorf("exponent %g: index 0 has the share %g, expected %g", exponent, share, expected)
		}
	}
}
