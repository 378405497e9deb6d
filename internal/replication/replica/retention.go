package replica

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

const (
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
	// hasFailedWrite means that the store has refused a write since the latest TakeFailedWrite.
	hasFailedWrite bool
}

// GetHiddenKeys returns the keys whose retained records sessions must not see.
func (rp *Replica) GetHiddenKeys() keyspace.Set {
	if r := &rp.retention; len(r.written) > 0 {
		length := revealedBitCount
		if v := rp.Member.GetView(); v != nil {
			length = min(length+v.Prefix.Len(), keyspace.BitCount)
		}
		r.hiddenKeys, r.written = r.hiddenKeys.Subtract(uniteRanges(r.written, length)), nil
	}
	return rp.retention.hiddenKeys
}

// uniteRanges returns the keys that share length bits with any of positions, which is not empty.
func uniteRanges(positions []keyspace.Position, length int) keyspace.Set {
	if len(positions) == 1 {
		return keyspace.NewPrefix(positions[0], length).Set()
	}
	middle := len(positions) / 2
	return uniteRanges(positions[:middle], length).Union(uniteRanges(positions[middle:], length))
}

// RevealKeys makes sessions see the retained records in keys again.
func (rp *Replica) RevealKeys(keys keyspace.Set) {
	rp.retention.hiddenKeys = rp.retention.hiddenKeys.Subtract(keys)
	rp.Member.SetRetainedKeys(rp.Member.GetRetainedKeys().Subtract(keys))
}

// RevealWrite must run before a write at position, in the view of epoch, is acknowledged.
func (rp *Replica) RevealWrite(position keyspace.Position, epoch view.Epoch) {
	r, ownKeys := &rp.retention, rp.Member.GetKeys()
	if !r.hiddenKeys.Contains(position) {
		return
	}
	switch isOwn := ownKeys.Contains(position); {
	case !isOwn && rp.HasNewerView(epoch):
		// The writer gets the view with the reply, and repeats the write at the replicas.
	case r.revealedCount < maxRevealedCount:
		r.written, r.revealedCount = append(r.written, position), r.revealedCount+1
	case isOwn:
		rp.RevealKeys(ownKeys)
	default:
		rp.RevealKeys(keyspace.FullSet().Subtract(ownKeys))
	}
}

// NoteFailedWrite frees the space of the retained records.
func (rp *Replica) NoteFailedWrite(err error) {
	rp.writeError.Record(rp.Router, err)
	if !rp.retention.hasFailedWrite {
		rp.retention.hasFailedWrite = true
		rp.OnFailedWrite()
	}
}

// RetainKeys hides the records in keys from sessions.
func (rp *Replica) RetainKeys(keys keyspace.Set) {
	rp.retention.hiddenKeys, rp.retention.revealedCount = rp.GetHiddenKeys().Union(keys), 0
	rp.Member.SetRetainedKeys(rp.Member.GetRetainedKeys().Union(keys))
}

// TakeFailedWrite reports whether the store has refused a write since the previous call.
func (rp *Replica) TakeFailedWrite() bool {
	hasFailed := rp.retention.hasFailedWrite
	rp.retention.hasFailedWrite = false
	return hasFailed
}

// GetHiddenSuperset returns the hidden keys, possibly with positions that writes have revealed. It computes nothing.
func (rp *Replica) GetHiddenSuperset() keyspace.Set { return rp.retention.hiddenKeys }
