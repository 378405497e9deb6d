package heap

import "testing"

func TestGCPercentFallsAsTheLiveHeapGrows(t *testing.T) {
	for liveSize, expected := range map[uint64]int{0: 100, 12 << 20: 100, 24 << 20: 50, 40 << 20: 30, 4 << 30: 30} {
		if percent := getGCPercent(liveSize); percent != expected {
			t.Errorf("the percent for %d live bytes is %d, expected %d", liveSize, percent, expected)
		}
	}
}
