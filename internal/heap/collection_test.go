package heap

import (
	"runtime"
	"testing"
	"time"
)

func TestWaitEndsAfterACollection(t *testing.T) {
	ended, timeout := make(chan struct{}), time.After(time.Minute)
	go func() {
		defer close(ended)
		waitForCollection(t.Context())
	}()
	for {
		select {
		case <-ended:
			return
		case <-timeout:
			t.Fatal("waitForCollection has not returned after a minute of collections")
		default:
			runtime.GC()
		}
	}
}

func TestQuietAllocationRateGivesTheIdlePercent(t *testing.T) {
	for _, liveSize := range []uint64{minHeapSize, 6 << 20, 40 << 20, 4 << 30} {
		for allocatedSize := uint64(1); isQuiet(liveSize, allocatedSize); allocatedSize *= 2 {
			peers := PeerCounts{ServerCount: 1}
			if percent, expected := getGCPercent(liveSize, allocatedSize, peers), getGCPercent(liveSize, 0, peers); percent != expected || getLoadedGCPercent(liveSize, allocatedSize) != defaultGCPercent {
				t.Errorf("the percent for %d live and %d allocated bytes is %d, expected %d, and the default for a client", liveSize, allocatedSize, percent, expected)
			}
		}
	}
}
