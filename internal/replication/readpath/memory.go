package readpath

import (
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxPeekCount bounds the work of a read on the event loop.
const maxPeekCount = 4 * wire.MaxGroupCount

var peekBuffers = sync.Pool{New: func() any { return new([maxPeekCount]store.IndexEntry) }}

// readFromMemory fills reply from the store's index, without blocking. It returns false,
// and leaves reply unchanged, if the read needs the rows of some record.
func (r *read) readFromMemory(reply *wire.QueryReply) bool {
	buffer, _ := peekBuffers.Get().(*[maxPeekCount]store.IndexEntry)
	defer peekBuffers.Put(buffer)
	entries, isComplete := r.Records.PeekIndex(r.prefix, buffer[:0])
	switch {
	case !isComplete:
		return false
	case r.NeedsDigests && r.OmitsHashes:
		return listLabels(entries, reply)
	}
	entries = slices.DeleteFunc(entries, func(entry store.IndexEntry) bool { return entry.Expiry <= r.cutoff })
	return len(entries) == 0 || r.NeedsDigests && r.After == nil && r.listOutlineDigests(entries, reply)
}

// splitKeys returns the leading entries that share an offset, and the others.
func splitKeys(entries []store.IndexEntry) (first, rest []store.IndexEntry) {
	count := 1
	for count < len(entries) && entries[count].Offset == entries[0].Offset {
		count++
	}
	return entries[:count], entries[count:]
}

func getPosition(entries []store.IndexEntry) keyspace.Position {
	return record.GetFirstPosition(entries[0].Offset)
}

func listLabels(entries []store.IndexEntry, reply *wire.QueryReply) (isComplete bool) {
	labels := make([]record.PageLabel, 0, len(entries))
	for len(entries) > 0 {
		labels = append(labels, record.GetPageLabel(getPosition(entries)))
		_, entries = splitKeys(entries)
	}
	if isComplete = len(labels) <= wire.MaxGroupCount; isComplete {
		reply.Labels = labels
	}
	return isComplete
}

// listOutlineDigests takes unexpired entries. Like a label, the digest of a dormant claim
// serves nothing: a reader that lacks the page asks for it.
func (r *read) listOutlineDigests(entries []store.IndexEntry, reply *wire.QueryReply) (isComplete bool) {
	hasher, digests := record.NewPageHasher(r.network, r.Salt), make([]record.PageDigest, 0, len(entries))
	outline := make(record.Outline, 0, firstPageSize)
	for len(entries) > 0 {
		var page []store.IndexEntry
		page, entries = splitKeys(entries)
		if outline, isComplete = appendOutline(outline[:0], page, r.pageSize); !isComplete || len(digests) == wire.MaxGroupCount {
			return false
		}
		digests = append(digests, record.PageDigest{Label: record.GetPageLabel(getPosition(page)), Hash: hasher.ComputeOutlineHash(outline)})
	}
	reply.Digests = digests
	return true
}

// appendOutline takes the unexpired entries of one position. It returns false if the page would omit any.
func appendOutline(outline record.Outline, entries []store.IndexEntry, pageSize int) (_ record.Outline, isComplete bool) {
	var previousClaim *store.IndexEntry
	claimCount := 0
	for i := range entries {
		switch entry := &entries[i]; {
		case entry.IsWithdrawn:
			if withdrawal := (record.OutlineEntry{LeaseDigest: entry.LeaseDigest}); !slices.Contains(outline, withdrawal) {
				outline = append(outline, withdrawal)
			}
		case previousClaim != nil && entry.Provider == previousClaim.Provider:
			return outline, false // with two claims of one provider, a reader could not tell which lease each has
		default:
			outline = append(outline, record.OutlineEntry{Fingerprint: entry.Fingerprint, LeaseDigest: entry.LeaseDigest})
			previousClaim, claimCount = entry, claimCount+1
		}
	}
	return outline, claimCount <= pageSize && len(entries)-claimCount <= record.MaxPageWithdrawalCount
}
