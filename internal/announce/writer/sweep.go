package writer

import (
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// journal/queued-stores.md has the measurements behind these values.
const (
	// RegionConcurrency is the usual regions in flight, with about 160 requests.
	RegionConcurrency = 4
	// maxRegionConcurrency is for a window that holds several regions, and slotCount is the load of those.
	maxRegionConcurrency = 16
	slotCount            = 3 * maxRegionConcurrency
	// windowsInFlight is the bytes of those regions, in windows. A region also waits for its intent.
	windowsInFlight = 4
	// cursorBitCount is the leading bits of the positions that share a cursor. Each cursor fetches one view at a time.
	cursorBitCount = 3
)

// regionSweep starts the regions of some records of a write.
type regionSweep struct {
	write *Write
	// previous is the records' last attempt. isFirst means that they have had none.
	previous *regionAttempt
	isFirst  bool
	// A region leaves slots once half of its servers have finished, so a slow server delays only its own copies. It leaves regions at its end.
	slots, regions *flow.Pipeline
}

// sweep writes the records at indexes, which ascend by position. previous is their last attempt, or nil for those of Start.
func (w *Write) sweep(indexes []int, previous *regionAttempt, done func()) {
	s := &regionSweep{write: w, previous: previous, isFirst: previous == nil, slots: flow.NewPipeline(slotCount), regions: flow.NewPipeline(math.MaxInt)}
	if s.isFirst {
		s.previous, w.hasQueuedRegions = &regionAttempt{}, true
	}
	s.runCursor(indexes, s.isFirst && !w.IsBackground, func() {
		if s.isFirst {
			w.endLingering()
			s.slots.Close(w.OnMostlySent)
		}
		s.regions.Close(done)
	})
}

// runCursor starts the regions of indexes in order, and then runs done. With canSplit it hands those after the first to several cursors.
func (s *regionSweep) runCursor(indexes []int, canSplit bool, done func()) {
	w := s.write
	startRegion := func() {
		first := w.Records[indexes[0]].Position
		w.resolve(first, func(v *view.View, closest []identity.Endpoint) {
			if !w.IsEnabled() {
				done()
				return
			}
			region, remaining := w.splitAfter(indexes, GetSharedPrefix(first, v, closest))
			s.addRegion(region, v, closest)
			var parts [][]int
			for len(remaining) > 0 {
				var part []int
				var prefix keyspace.Prefix
				if canSplit && v != nil { // regions of up to twice this size stay whole
					prefix = keyspace.NewPrefix(w.Records[remaining[0]].Position, min(max(v.Prefix.Len()-1, 0), cursorBitCount))
				}
				part, remaining = w.splitAfter(remaining, prefix)
				parts = append(parts, part)
			}
			host.ForEach(len(parts), len(parts), func(number int, finish func()) {
				s.slots.AwaitRoom(func() { s.runCursor(parts[number], false, finish) })
			}, done)
		})
	}
	switch {
	case len(indexes) == 0 || w.shouldYield():
		done()
	case s.isFirst && w.IsBackground:
		w.Throttle.retries.waitForTurn(w.deadline, startRegion, done)
	default:
		startRegion()
	}
}

// splitAfter returns the first of indexes with those that follow it under prefix, and the others.
func (w *Write) splitAfter(indexes []int, prefix keyspace.Prefix) (head, tail []int) {
	count, _ := slices.BinarySearchFunc(indexes[1:], prefix, func(index int, prefix keyspace.Prefix) int {
		if prefix.Contains(w.Records[index].Position) {
			return -1
		}
		return 1
	})
	return indexes[:1+count], indexes[1+count:]
}

func (s *regionSweep) addRegion(indexes []int, v *view.View, closest []identity.Endpoint) {
	s.regions.Add(1, func(finishRegion func()) {
		s.slots.Add(slotCount/s.write.getRegionConcurrency(len(indexes)), func(releaseSlot func()) {
			s.write.writeRegion(indexes, v, closest, s.previous, releaseSlot, func() {
				releaseSlot()
				finishRegion()
			})
		})
	})
}

// getRegionConcurrency returns how many regions of recordCount records may be in flight.
func (w *Write) getRegionConcurrency(recordCount int) int {
	switch now, shareSize := w.Router.Uptime(), recordCount*TypicalEntrySize; {
	case w.Throttle.denials.isOverloaded(now): // further regions would only add Reserves
		return 1
	case w.Throttle.busy.isOverloaded(now) || w.Mode.IsRenewal() || shareSize < 2*MaxUnthrottledSize: // small requests bypass the window
		return RegionConcurrency
	default:
		return min(max(windowsInFlight*w.Throttle.limit/(shareSize*keyspace.ReplicaCount), RegionConcurrency), maxRegionConcurrency)
	}
}
