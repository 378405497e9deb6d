package node

import (
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/lookup"
)

// The status page and alerts estimate a quantile within its bucket.
func TestLatencyBucketIsAtMostAQuarterAboveItsLookups(t *testing.T) {
	for _, seconds := range []float64{0.0011, 0.14, 2.1, lookup.DefaultTimeout.Seconds()} {
		if index, _ := slices.BinarySearch(latencyBuckets, seconds); latencyBuckets[index] > 1.25*seconds {
			t.Errorf("a lookup of %g s is in the bucket up to %g s", seconds, latencyBuckets[index])
		}
	}
}
