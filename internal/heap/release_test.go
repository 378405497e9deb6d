package heap

import (
	"testing"
	"time"
)

func TestLargeHeapIsReleasedOnceAfterABurst(t *testing.T) {
	const large, small, burst, calm = 100 << 20, 10 << 20, 50 << 20, 1 << 20
	var state releaseState
	for _, step := range []struct {
		seconds                 int64
		liveSize, allocatedSize uint64
		isDue                   bool
	}{
		{0, large, calm, false}, {2, small, burst, false}, {4, small, calm, false}, {6, large, burst, false}, {8, large, calm, true},
		{10, large, burst, false}, {12, large, calm, false}, {38, large, calm, true}, {100, large, calm, false},
	} {
		if isDue := state.isReleaseDue(time.Unix(step.seconds, 0), step.liveSize, step.allocatedSize); isDue != step.isDue {
			t.Errorf("isReleaseDue is %t in step %+v", isDue, step)
		}
	}
}
