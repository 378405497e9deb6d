package runner

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// finalLookupConcurrency is small enough to overload no reader.
	finalLookupConcurrency = 8
	// finalAttemptCount is the failures that the checker needs to report a lost record.
	finalAttemptCount = 3
	// finalLookupDuration bounds the time in which final lookups start. It is below
	// drainTimeout and sharedDrainTime by more than a lookup's timeout.
	finalLookupDuration = 15 * time.Second
)

// startFinalLookups looks up every tracked record with a reader of each version, so
// that the checker's "never found again" does not depend on what the load has drawn.
func (r *runner) startFinalLookups() {
	// The last machine is never dedicated to coordinators.
	if share := r.options.Share; share != nil && share.Index != share.MachineCount-1 {
		return
	}
	tracked := slices.DeleteFunc(slices.Clone(r.contents.announced), func(c *content) bool { return !c.isTracked })
	versions, deadline := []keyspace.Version{world.OldVersion, world.NewVersion}, r.getTime()+finalLookupDuration
	skippedCount := 0
	host.ForEach(len(tracked)*len(versions), finalLookupConcurrency, func(index int, finish func()) {
		if r.getTime() > deadline {
			skippedCount++
			finish()
			return
		}
		r.runFinalLookup(tracked[index/len(versions)], versions[index%len(versions)], finalAttemptCount, deadline, finish)
	}, func() {
		if skippedCount > 0 {
			r.addWarning("%d final lookups did not start within %v", skippedCount, finalLookupDuration)
		}
	})
}

// runFinalLookup repeats an UNAVAILABLE lookup from a newly drawn reader, up to attemptCount
// lookups in all. It makes none if no reader of version is available.
func (r *runner) runFinalLookup(c *content, version keyspace.Version, attemptCount int, deadline history.Time, done func()) {
	readers := slices.DeleteFunc(slices.Clone(r.population.localSlots[""]), func(s *slot) bool { return s.node.version != version || s.node.isIsolated })
	reader := drawAvailable(r.loadRandom, readers)
	if reader == nil {
		done()
		return
	}
	event := newLookupEvent(reader, r.getTime(), c)
	event.IsFinal = true
	r.find(reader, &scenario.LookupLoad{}, event, c, func() {
		if (event.Outcome == history.Unavailable || event.Outcome == history.Aborted) && attemptCount > 1 && r.getTime() <= deadline {
			r.runFinalLookup(c, version, attemptCount-1, deadline, done)
		} else {
			done()
		}
	})
}
