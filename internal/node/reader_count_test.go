package node

import "testing"

func TestLoopsAreAddedLaterWhileTheirRequestsShareDatagrams(t *testing.T) {
	for _, c := range []struct {
		lookupCount int
		bundleLoad  float64
		expected    int
	}{{10, 0.2, 1}, {100, 2, 1}, {100, 1, 6}, {590, 12, 4}, {590, 2, 30}} {
		if count := computeReaderCount(c.lookupCount, c.bundleLoad); count != c.expected {
			t.Errorf("computeReaderCount(%d, %g) = %d, expected %d", c.lookupCount, c.bundleLoad, count, c.expected)
		}
	}
}
