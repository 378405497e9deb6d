package completeness

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/wire"
)

// Checkpoint is a deciding round at the end of its reading. Its misses can take a
// record lifetime to settle, and a new sample would have new ones, so coordinators
// replicate it. It is immutable, which keeps settled misses out of their log.
type Checkpoint struct {
	presentCount, abandonedCount int
	isExhaustive                 bool
	misses                       []wire.Miss
}

// Code implements codec.Value.
func (checkpoint *Checkpoint) Code(c *codec.Codec) {
	codec.Uint(c, &checkpoint.presentCount)
	codec.Uint(c, &checkpoint.abandonedCount)
	c.Flags(&checkpoint.isExhaustive)
	codec.Slice(c, &checkpoint.misses, maxMissCount)
}

// hasAllMisses is false for a full checkpoint, which an earlier release wrote after it had dropped misses.
func (checkpoint *Checkpoint) hasAllMisses() bool { return len(checkpoint.misses) < maxMissCount }

// getCheckpoint returns nil unless r is a deciding round that has a result, has not failed, and fits.
func (r *round) getCheckpoint() *Checkpoint {
	if !r.isDeciding || r.hasFailed || !r.hasResult() {
		return nil
	}
	if r.hasUnfollowedMisses() { // only this leader can recheck them
		r.checkpoint = nil
	} else if r.checkpoint == nil && len(r.misses) < maxMissCount {
		r.checkpoint = &Checkpoint{presentCount: r.presentCount, abandonedCount: r.abandonedCount, isExhaustive: r.isExhaustive()}
		for _, t := range r.misses {
			r.checkpoint.misses = append(r.checkpoint.misses, *t.miss)
		}
	}
	return r.checkpoint
}

// restore replaces the ranges of a new round with checkpoint, whose misses are all due.
func (r *round) restore(checkpoint *Checkpoint) {
	r.checkpoint, r.presentCount, r.abandonedCount = checkpoint, checkpoint.presentCount, checkpoint.abandonedCount
	if checkpoint.isExhaustive {
		r.ranges = nil
	}
	r.addMisses(checkpoint.misses, 0)
}
