package completeness

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxUnfollowedCount bounds recheck.unfollowed to about 20 MB. A round fails beyond it.
const maxUnfollowedCount = 1 << 20

// recheck settles the misses that a round does not follow one by one. Once they should all have
// expired, it reads their ranges again. One that is still there has a later lease.
type recheck struct {
	// unfollowed has the fingerprint of each such miss.
	unfollowed map[uint64]bool
	// missRanges is the ranges whose replies had a miss, and tasks those that are being read again.
	missRanges []record.Range
	tasks      []*task
}

// getFingerprint needs no hash, since positions and ids are random. A collision cannot make a round pass.
func getFingerprint(key wire.ProviderKey) uint64 {
	return record.GetOffset(key.Position) ^ binary.BigEndian.Uint64(key.Provider[:])
}

// addMissRange takes the reply to a first reading of bounds.
func (c *recheck) addMissRange(bounds record.Range, reply *wire.SampleReply) {
	if len(reply.Next) > 0 {
		bounds.Upper = reply.Next
	}
	if len(reply.Misses) > 0 {
		c.missRanges = append(c.missRanges, bounds)
	}
}

func (c *recheck) addUnfollowed(key wire.ProviderKey) {
	if c.unfollowed == nil {
		c.unfollowed = map[uint64]bool{}
	}
	c.unfollowed[getFingerprint(key)] = true
}

// startRecheck runs once the unfollowed misses have expired by cutoff, in Unix milliseconds.
func (r *round) startRecheck(cutoff int64) {
	if r.unfollowedExpiry == 0 || r.unfollowedExpiry > cutoff || !r.hasResult() {
		return
	}
	r.unfollowedExpiry, r.recheck.tasks = 0, nil
	for _, bounds := range r.recheck.missRanges {
		r.recheck.tasks = append(r.recheck.tasks, &task{bounds: bounds, isRecheck: true})
	}
}

// finishRecheck follows the unfollowed misses that reply still has. They are due at retryTime.
func (r *round) finishRecheck(t *task, reply *wire.SampleReply, retryTime time.Duration) {
	var remaining []wire.Miss
	for _, miss := range reply.Misses {
		if r.recheck.unfollowed[getFingerprint(miss.Key)] {
			remaining, r.hasFailed = append(remaining, miss), r.hasFailed || miss.Expiry > r.maxSampledExpiry
		}
	}
	r.abandonedCount = max(r.abandonedCount-len(remaining), 0)
	r.addMisses(remaining, retryTime)
	if t.bounds.Lower, t.attemptCount, t.isRunning = reply.Next, 0, false; len(reply.Next) == 0 {
		r.recheck.tasks = slices.DeleteFunc(r.recheck.tasks, func(other *task) bool { return other == t })
	}
}
