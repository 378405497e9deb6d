package heap

import "testing"

func TestGCPercentFallsAsTheLiveHeapGrows(t *testing.T) {
	for liveSize, expected := range map[uint64]int{0: 100, 12 << 20: 100, 24 << 20: 50, 40 << 20: 30, 4 << 30: 10} {
		if percent := getGCPercent(liveSize, 0, PeerCounts{ServerCount: 1}); percent != expected || getGCPercent(20*liveSize, 0, PeerCounts{ServerCount: 20}) != expected || getGCPercent(liveSize, 0, PeerCounts{}) != 100 {
			t.Errorf("the percent for %d live bytes is %d, expected %d also for 20 such servers, and 100 for none", liveSize, percent, expected)
		}
	}
}

func TestGCPercentRisesOnlyForASmallBusyHeap(t *testing.T) {
	for sizes, expected := range map[[2]uint64]int{{4 << 20, 1 << 20}: 100, {32 << 20, 128 << 20}: 500, {32 << 20, 8 << 30}: 900, {300 << 20, 8 << 30}: 100} {
		if percent := getLoadedGCPercent(sizes[0], sizes[1]); percent != expected {
			t.Errorf("the percent for %d live and %d allocated bytes is %d, expected %d", sizes[0], sizes[1], percent, expected)
		}
	}
}

func TestGCPercentUnderLoadStaysWithinTheGarbageOfThePeers(t *testing.T) {
	for _, test := range []struct {
		liveSize uint64
		peers    PeerCounts
		expected int
	}{
		{2 << 20, PeerCounts{ServerCount: 1}, 300},
		{6 << 20, PeerCounts{ServerCount: 1}, 200},
		{40 << 20, PeerCounts{ServerCount: 1}, 30},
		{40 << 20, PeerCounts{ServerCount: 2, ClientCount: 32}, 100},
		{40 << 20, PeerCounts{ClientCount: 1}, 100},
		{40 << 20, PeerCounts{}, 100},
	} {
		if percent := getGCPercent(test.liveSize, test.liveSize, test.peers); percent != test.expected {
			t.Errorf("the percent for %d live bytes and %+v is %d, expected %d", test.liveSize, test.peers, percent, test.expected)
		}
	}
}

func TestBurstOfAllocationGetsBoundedGarbage(t *testing.T) {
	for allocatedSize, expected := range map[uint64]int{40 << 20: 10, 160 << 20: 50, 8 << 30: 80} {
		if percent := getGCPercent(80<<20, allocatedSize, PeerCounts{ServerCount: 1}); percent != expected {
			t.Errorf("the percent for %d allocated bytes is %d, expected %d", allocatedSize, percent, expected)
		}
	}
}
