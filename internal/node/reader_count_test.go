package node

import "testing"

func TestLoopsAreAddedLaterWhileTheirRequestsShareDatagrams(t *testing.T) {
	for _, c := range []struct {
		lookupCount             int
		utilization, bundleLoad float64
		expected                int
	}{{10, 0.1, 0.2, 1}, {100, 0.5, 2, 1}, {100, 0.5, 0, 6}, {150, 1, 3, 2}, {590, 2.5, 12, 4}, {590, 2.5, 2, 30}} {
		if count := computeReaderCount(c.lookupCount, c.utilization, c.bundleLoad); count != c.expected {
			t.Errorf("computeReaderCount(%d, %g, %g) = %d, expected %d", c.lookupCount, c.utilization, c.bundleLoad, count, c.expected)
		}
	}
}
