package heap

import (
	"time"
)

const (
	// minReleasedHeapSize is the live heap from which the runtime's reserve of a tenth is worth a collection.
	minReleasedHeapSize = 32 << 20
	// minReleaseInterval bounds the collections that frequent bursts cause.
	minReleaseInterval = 30 * time.Second
)

// releaseState decides when a large heap returns its free memory to the system: once a burst of allocations has ended.
type releaseState struct {
	// hadBurst means that there was one since releaseTime.
	hadBurst    bool
	releaseTime time.Time
}

// isReleaseDue takes the bytes allocated in the last adjustInterval.
func (s *releaseState) isReleaseDue(now time.Time, liveSize, allocatedSize uint64) bool {
	isBurst := allocatedSize >= minGarbageSize/2
	s.hadBurst = s.hadBurst || isBurst
	if isBurst || !s.hadBurst || liveSize < minReleasedHeapSize || now.Sub(s.releaseTime) < minReleaseInterval {
		return false
	}
	s.hadBurst, s.releaseTime = false, now
	return true
}
