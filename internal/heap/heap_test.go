package heap

import "testing"

func TestGCPercentFallsAsTheLiveHeapGrows(t *testing.T) {
	for liveSize, expected := range map[uint64]int{0: 100, 12 << 20: 100, 24 << 20: 50, 40 << 20: 30, 4 << 30: 30} {
		if percent := getGCPercent(liveSize, 1); percent != expected || getGCPercent(20*liveSize, 20) != expected || getGCPercent(liveSize, 0) != 100 {
			t.Errorf("the percent for %d live bytes is %d, expected %d also for 20 such servers, and 100 for none", liveSize, percent, expected)
		}
	}
}
