// Package heap sets how much memory a process trades for less garbage collection.
package heap

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// minGarbageSize bounds how often a server's heap is collected. A smaller heap
	// gets that much only under load, and otherwise may double.
	minGarbageSize = 12 << 20
	// clientGarbageSize is what a client adds to that in a shared process. A process
	// of its own would have a heap of at least minHeapSize.
	clientGarbageSize = 512 << 10
	// A heap is under load if it would double within busyIntervalCount intervals.
	busyIntervalCount = 32
	// A burst of allocation, as in a copy, gets up to maxBurstGarbageSize to limit the collections of one adjustInterval to maxCollectionCount.
	maxCollectionCount, maxBurstGarbageSize = 4, 64 << 20
	// minHeapSize is the runtime's, which it multiplies by the percent.
	minHeapSize = 4 << 20
	// minGCPercent is the growth that a large heap is allowed between collections. A large
	// server's heap is mostly its index, which has no pointers, so a collection is short.
	minGCPercent     = 10
	defaultGCPercent = 100
	relaxedGCPercent = 200
	// adjustInterval is how soon the collector follows a change of the live heap.
	adjustInterval = 2 * time.Second
	// growthInterval replaces it after a start, and after the live heap has exceeded its peak by a quarter, as when stores open.
	growthInterval = 100 * time.Millisecond
	// A busy client may keep the garbage of one adjustInterval, up to maxLoadedGarbageSize.
	maxLoadedGarbageSize = 256 << 20
)

// Limit paces the garbage collector of a server, and releases what its bursts leave, until ctx ends, unless GOGC is set. It affects
// the whole process, so only a command may call it.
func Limit(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	var release releaseState
	go paceCollector(ctx, func(liveSize, allocatedSize uint64) int {
		if release.isReleaseDue(time.Now(), liveSize, allocatedSize) {
			debug.FreeOSMemory()
		}
		return getGCPercent(liveSize, allocatedSize, PeerCounts{ServerCount: 1})
	})
}

// PeerCounts describes the peers that share a process.
type PeerCounts struct{ ServerCount, ClientCount int }

// LimitShared paces the collector of a process that runs several peers. Each gets at most
// the garbage that it would in a process of its own.
func LimitShared(ctx context.Context, countPeers func() PeerCounts) {
	if os.Getenv("GOGC") == "" {
		go paceCollector(ctx, func(liveSize, allocatedSize uint64) int { return getGCPercent(liveSize, allocatedSize, countPeers()) })
	}
}

// RelaxUnderLoad lets the small heap of a busy client grow more between collections,
// until ctx ends and unless GOGC is set. Only a command may call it.
func RelaxUnderLoad(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		go paceCollector(ctx, getLoadedGCPercent)
	}
}

// getLoadedGCPercent takes the bytes allocated in the last adjustInterval.
func getLoadedGCPercent(liveSize, allocatedSize uint64) int {
	return (1 + int(min(allocatedSize, maxLoadedGarbageSize)/max(liveSize, minHeapSize))) * defaultGCPercent
}

// Relax lets the heap of a coordinator triple between collections, unless GOGC is
// set. Renewals make much garbage, and the roster is small but slow to scan.
func Relax() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(relaxedGCPercent)
	}
}

// paceCollector polls only while there is load. Once that has ended, it follows the collections.
func paceCollector(ctx context.Context, getPercent func(liveSize, allocatedSize uint64) int) {
	interval := growthInterval
	timer := time.NewTimer(interval)
	defer timer.Stop()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var previousAllocatedSize, settledSize uint64
	quietCount := 0
	for percent, growthTime := defaultGCPercent, time.Now(); ; timer.Reset(interval) {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		metrics.Read(samples)
		liveSize, allocatedSize := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		intervalSize := (allocatedSize - previousAllocatedSize) * uint64(adjustInterval/interval)
		if quietCount++; !isQuiet(liveSize, intervalSize) {
			quietCount = 0
		}
		if next := getPercent(liveSize, intervalSize); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
		if liveSize > max(settledSize+settledSize/4, minGarbageSize) {
			settledSize, growthTime = liveSize, time.Now()
		}
		if previousAllocatedSize, interval = allocatedSize, adjustInterval; time.Since(growthTime) < adjustInterval {
			interval, quietCount = growthInterval, 0
		} else if quietCount >= quietIntervalCount {
			waitForCollection(ctx)
			metrics.Read(samples)
			previousAllocatedSize, interval = samples[1].Value.Uint64(), growthInterval
		}
	}
}

// getGCPercent returns a multiple of 10, since each change stops the world briefly.
func getGCPercent(liveSize, allocatedSize uint64, peers PeerCounts) int {
	garbageSize := uint64(peers.ServerCount)*minGarbageSize + uint64(peers.ClientCount)*clientGarbageSize
	garbageSize = max(garbageSize, min(allocatedSize/maxCollectionCount, maxBurstGarbageSize))
	percent := int(10*garbageSize/max(liveSize, minHeapSize)) * 10
	if allocatedSize*busyIntervalCount <= liveSize {
		percent = min(percent, defaultGCPercent)
	}
	if peers.ServerCount == 0 {
		return max(percent, defaultGCPercent)
	}
	return max(percent, minGCPercent)
}
