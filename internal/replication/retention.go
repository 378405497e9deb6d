package replication

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// maxRetainedFactor bounds the retained records, as a multiple of the others.
	maxRetainedFactor = 2
	// revealedBitCount is the bits beyond the region's prefix that a write reveals. Such
	// a range has about a tenth of a record in a store of production size.
	revealedBitCount = 24
	// maxRevealedCount bounds the ranges that writes cut out of the hidden keys.
	maxRevealedCount = 1024
)

// retention keeps the records that a handoff has passed on. This server is the likeliest
// successor of the newcomer that displaced it, and then copies only the difference.
//
// Sessions treat those records as deleted, since they fall behind, and a comparison
// with them would list a whole range. A write reveals its own position, so the
// server still shows copiers all that it has acknowledged.
type retention struct {
	// hiddenKeys includes the positions in written.
	hiddenKeys keyspace.Set
	written    []keyspace.Position
	// revealedCount is the positions that were written since keys were last hidden.
	revealedCount int
	// recordCount is the retained records at the latest check.
	recordCount int
	// hasFailedWrite means that the store has refused a write since that check.
	hasFailedWrite bool
}

func (h *Holder) getHiddenKeys() keyspace.Set {
	if r := &h.retention; len(r.written) > 0 {
		length := revealedBitCount
		if v := h.Member.GetView(); v != nil {
			length = min(length+v.Prefix.Len(), keyspace.BitCount)
		}
		r.hiddenKeys, r.written = r.hiddenKeys.Subtract(uniteRanges(r.written, length)), nil
	}
	return h.retention.hiddenKeys
}

// uniteRanges returns the keys that share length bits with any of positions, which is not empty.
func uniteRanges(positions []keyspace.Position, length int) keyspace.Set {
	if len(positions) == 1 {
		return keyspace.NewPrefix(positions[0], length).Set()
	}
	middle := len(positions) / 2
	return uniteRanges(positions[:middle], length).Union(uniteRanges(positions[middle:], length))
}

// revealKeys makes sessions see the retained records in keys again.
func (h *Holder) revealKeys(keys keyspace.Set) {
	h.retention.hiddenKeys = h.retention.hiddenKeys.Subtract(keys)
	h.Member.SetRetainedKeys(h.Member.GetRetainedKeys().Subtract(keys))
}

// revealWrite must run before a write at position, in the view of epoch, is acknowledged.
func (h *Holder) revealWrite(position keyspace.Position, epoch view.Epoch) {
	r, ownKeys := &h.retention, h.Member.GetKeys()
	if !r.hiddenKeys.Contains(position) {
		return
	}
	switch isOwn := ownKeys.Contains(position); {
	case !isOwn && h.hasNewerView(epoch):
		// The writer gets the view with the reply, and repeats the write at the replicas.
	case r.revealedCount < maxRevealedCount:
		r.written, r.revealedCount = append(r.written, position), r.revealedCount+1
	case isOwn:
		h.revealKeys(ownKeys)
	default:
		h.revealKeys(keyspace.FullSet().Subtract(ownKeys))
	}
}

// noteFailedWrite frees the space of the retained records.
func (h *Holder) noteFailedWrite(err error) {
	h.writeError.Record(h.Router, err)
	if !h.retention.hasFailedWrite {
		h.retention.hasFailedWrite = true
		h.handoff.timer.Schedule(h.Router.Network.ProbeInterval)
	}
}

// checkSpace counts the retained records, and reports whether the store can keep
// them. Below half of each quota, they cause no refusal.
func (h *Holder) checkSpace(done func(hasSpace bool)) {
	r := &h.retention
	h.countRetained(func() {
		count, quota := h.Records.GetCount(), h.Records.GetQuota()
		isBelowHalf := func(limit int) bool { return limit == 0 || count <= limit/2 }
		hasSpace := !r.hasFailedWrite && isBelowHalf(quota.MaxEntries) && isBelowHalf(quota.MaxEntriesPerWriter) &&
			r.recordCount <= maxRetainedFactor*(count-r.recordCount)
		r.hasFailedWrite = false
		done(hasSpace)
	})
}

func (h *Holder) countRetained(done func()) {
	retained := selection{records: h.Records, keys: h.Member.GetRetainedKeys(), cutoff: h.Router.GetRetentionCutoff()}
	if retained.keys.IsEmpty() {
		h.retention.recordCount = 0
		done()
		return
	}
	var count int
	h.readSummaries(func() error {
		digest, err := computeDigest(retained.newSummaryReader(), record.Range{})
		count = digest.Count
		return err
	}, func(err error) {
		if err == nil { // repair reports the error
			if h.retention.recordCount = count; count == 0 {
				h.revealKeys(retained.keys)
			}
		}
		done()
	})
}

// dropKeys gives up the coverage of foreign keys that were handed off. It retains
// the records of retainedKeys, and deletes those of deletedKeys.
func (h *Holder) dropKeys(retainedKeys, deletedKeys keyspace.Set, done func()) {
	keys := retainedKeys.Union(deletedKeys)
	if keys.IsEmpty() {
		done()
		return
	}
	h.retention.hiddenKeys, h.retention.revealedCount = h.getHiddenKeys().Union(retainedKeys), 0
	h.Member.SetRetainedKeys(h.Member.GetRetainedKeys().Union(retainedKeys))
	generation := h.Member.GetGeneration()
	h.Member.Drop(keys, func() error {
		if deletedKeys.IsEmpty() {
			return nil
		}
		return h.Records.Delete(deletedKeys)
	}, func(err error) {
		if err != nil {
			h.Logger.Error("cannot delete records that were handed off", "keyspace", h.version, "error", err)
		}
		h.catchUp.timer.Schedule(0)
		h.countRetained(done)
	})
	h.pullLog.removeKeys(keys, generation, h.Member.GetGeneration())
}
