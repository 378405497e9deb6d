package completeness

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// DecidingCount present records without a miss show, with 95% confidence, that
	// v2 lacks under one record in 100,000.
	DecidingCount = 300_000
	// previewCount is the size of the rounds that only inform operators.
	previewCount = 10_000
	// maxRangeCount spreads a deciding round over about as many servers as it has requests.
	maxRangeCount = 1024
	// minDecidingRangeCount keeps a small network from waiting for its longest range,
	// since a range has one request in flight.
	minDecidingRangeCount = 4 * requestConcurrency
	// maxMissCount bounds the misses of a checkpoint. A deciding round follows more only
	// to have minProviderMissCount of each provider, and fails beyond maxFollowedCount.
	maxMissCount         = 4096
	minProviderMissCount = 4
	maxFollowedCount     = 8 * maxMissCount
)

// task is a range that is still to be read, or a miss to be checked again.
type task struct {
	bounds record.Range
	// miss is nil for a range.
	miss         *wire.Miss
	attemptCount int
	dueTime      time.Duration
	isRunning    bool
	// isRecheck marks a range that is read again.
	isRecheck bool
}

// round is one sample. Positions are hashes, so the records that follow random
// positions are a uniform sample, and reading on ends with all records.
//
// A deciding round follows each miss until it has settled. It was a write in flight if
// v2 gains the record. It was abandoned if it expires, as an unconfirmed record does
// whose provider has gone. It fails the round if its provider renews it in v1 alone,
// however late.
type round struct {
	isDeciding      bool
	waivedProviders []identity.PeerID

	ranges, misses               []*task
	presentCount, abandonedCount int
	hasFailed                    bool
	// maxSampledExpiry bounds the leases that were signed before the reading ended.
	maxSampledExpiry int64
	// unfollowedExpiry, unless it is 0, is at least that of every miss that trimMisses has dropped.
	unfollowedExpiry int64
	recheck          recheck
	// updateTime is that of the last reply.
	updateTime time.Duration
	// checkpoint caches the result of getCheckpoint.
	checkpoint *Checkpoint
}

// newRound divides v1 at random offsets.
func newRound(random *rand.Rand, input Input) *round {
	r := &round{isDeciding: input.IsDue, waivedProviders: slices.Clone(input.WaivedProviders)}
	offsets, rangeCount := []uint64{0}, min(len(input.Servers)/2, maxRangeCount)
	if r.isDeciding {
		rangeCount = max(rangeCount, minDecidingRangeCount)
	}
	for range rangeCount {
		offsets = append(offsets, random.Uint64())
	}
	slices.Sort(offsets)
	offsets = slices.Compact(offsets)
	for _, index := range random.Perm(len(offsets)) {
		last := uint64(math.MaxUint64)
		if index+1 < len(offsets) {
			last = offsets[index+1] - 1
		}
		r.ranges = append(r.ranges, &task{bounds: record.NewOffsetRange(offsets[index], last)})
	}
	return r
}

func (r *round) getCheckedCount() int { return r.presentCount + r.abandonedCount + len(r.misses) }

func (r *round) isExhaustive() bool { return len(r.ranges) == 0 }

// hasResult reports whether the round has read enough records.
func (r *round) hasResult() bool {
	return r.hasFailed || r.isExhaustive() || r.presentCount >= DecidingCount || !r.isDeciding && r.getCheckedCount() >= previewCount
}

func (r *round) hasPassed() bool {
	return r.isDeciding && !r.hasFailed && r.hasResult() && len(r.misses) == 0 && !r.hasUnfollowedMisses()
}

func (r *round) hasUnfollowedMisses() bool {
	return r.unfollowedExpiry != 0 || len(r.recheck.tasks) > 0
}

func (r *round) isOver() bool { return r.hasFailed || r.hasPassed() || !r.isDeciding && r.hasResult() }

// takeTask returns a due task, or nil. Ranges take turns.
func (r *round) takeTask(now time.Duration) *task {
	switch {
	case r.isOver():
		return nil
	case !r.hasResult():
		return takeDueTask(r.ranges, now)
	}
	if t := takeDueTask(r.recheck.tasks, now); t != nil {
		return t
	}
	return takeDueTask(r.misses, now)
}

func takeDueTask(tasks []*task, now time.Duration) *task {
	index := slices.IndexFunc(tasks, func(t *task) bool { return !t.isRunning && t.dueTime <= now })
	if index < 0 {
		return nil
	}
	t := tasks[index]
	copy(tasks[index:], tasks[index+1:])
	tasks[len(tasks)-1], t.isRunning = t, true
	return t
}

func (t *task) postpone(dueTime time.Duration) {
	t.attemptCount, t.dueTime, t.isRunning = t.attemptCount+1, dueTime, false
}

// isValidReply keeps a faulty server from inflating the sample or stalling a range.
func isValidReply(reply *wire.SampleReply, bounds record.Range) bool {
	return max(reply.PresentCount, reply.AbandonedCount) <= wire.MaxSampleCount &&
		(len(reply.Next) == 0 || bytes.Compare(bounds.Lower, reply.Next) < 0 && (len(bounds.Upper) == 0 || bytes.Compare(reply.Next, bounds.Upper) < 0))
}

// finishTask applies a reply that arrived at now. Misses are due again at retryTime.
// Records up to cutoff, in Unix milliseconds, have expired for every reader.
func (r *round) finishTask(t *task, reply *wire.SampleReply, now, retryTime time.Duration, cutoff int64) {
	if r.isOver() {
		return
	}
	r.updateTime = now
	if t.miss != nil {
		r.settleMiss(t, reply, retryTime, cutoff)
		return
	}
	if t.isRecheck {
		r.finishRecheck(t, reply, retryTime)
		return
	}
	r.recheck.addMissRange(t.bounds, reply)
	r.presentCount, r.abandonedCount = r.presentCount+reply.PresentCount, r.abandonedCount+reply.AbandonedCount
	r.addMisses(reply.Misses, retryTime)
	if t.bounds.Lower, t.attemptCount, t.isRunning = reply.Next, 0, false; len(reply.Next) == 0 {
		r.ranges = slices.DeleteFunc(r.ranges, func(other *task) bool { return other == t })
	}
}

func (r *round) addMisses(misses []wire.Miss, dueTime time.Duration) {
	for _, miss := range misses {
		r.misses = append(r.misses, &task{bounds: getRange(miss.Key), miss: &miss, dueTime: dueTime})
	}
	if r.isDeciding && len(misses) > 0 && len(r.misses) >= maxMissCount {
		r.trimMisses()
	}
}

// trimMisses divides maxMissCount evenly among the providers, but leaves each minProviderMissCount.
// Each keeps the misses that expire last, which are the likeliest to be renewed. The others are
// left to the recheck.
func (r *round) trimMisses() {
	slices.SortStableFunc(r.misses, func(a, b *task) int { return cmp.Compare(b.miss.Expiry, a.miss.Expiry) })
	r.unfollowedExpiry = max(r.unfollowedExpiry, r.misses[0].miss.Expiry)
	// A miss's rank is its index among those of its provider.
	ranks, rankSizes, providerSizes := make([]int, len(r.misses)), make([]int, len(r.misses)), map[identity.PeerID]int{}
	for i, t := range r.misses {
		ranks[i] = providerSizes[t.miss.Key.Provider]
		providerSizes[t.miss.Key.Provider]++
		rankSizes[ranks[i]]++
	}
	keptCount := 0
	for rank := range rankSizes {
		if rank >= minProviderMissCount {
			rankSizes[rank] = min(rankSizes[rank], max(0, maxMissCount-keptCount))
		}
		keptCount += rankSizes[rank]
	}
	kept := make([]*task, 0, keptCount)
	for i, t := range r.misses {
		if rankSizes[ranks[i]]--; rankSizes[ranks[i]] >= 0 {
			kept = append(kept, t)
		} else {
			r.recheck.addUnfollowed(t.miss.Key)
		}
	}
	r.abandonedCount += len(r.misses) - keptCount
	r.misses, r.hasFailed = kept, r.hasFailed || keptCount > maxFollowedCount || len(r.recheck.unfollowed) > maxUnfollowedCount
}

func (r *round) settleMiss(t *task, reply *wire.SampleReply, retryTime time.Duration, cutoff int64) {
	// A replica may lack a record that others have, so an empty reply settles only an expired miss.
	if len(reply.Misses)+reply.AbandonedCount > 0 || reply.PresentCount == 0 && t.miss.Expiry > cutoff {
		// A later expiry alone is no renewal, since the sampled replica may have lacked a lease.
		for _, miss := range reply.Misses {
			r.hasFailed = r.hasFailed || miss.Expiry > max(t.miss.Expiry, r.maxSampledExpiry)
			t.miss.Expiry = max(t.miss.Expiry, miss.Expiry)
		}
		t.postpone(retryTime)
		return
	}
	if reply.PresentCount > 0 {
		r.presentCount++
	} else {
		r.abandonedCount++
	}
	r.misses = slices.DeleteFunc(r.misses, func(other *task) bool { return other == t })
}
