package heap

import (
	"context"
	"runtime"
)

// quietIntervalCount intervals without load outlast a pending release.
const quietIntervalCount = int(minReleaseInterval/adjustInterval) + 1

// isQuiet reports whether allocatedSize bytes in an adjustInterval change no setting.
func isQuiet(liveSize, allocatedSize uint64) bool {
	return allocatedSize*busyIntervalCount <= min(max(liveSize, minHeapSize), minGarbageSize)
}

// waitForCollection returns after the next garbage collection, or when ctx ends.
func waitForCollection(ctx context.Context) {
	collected := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(signal chan struct{}) { close(signal) }, collected) // an object without pointers could share its slot
	select {
	case <-collected:
	case <-ctx.Done():
	}
}
