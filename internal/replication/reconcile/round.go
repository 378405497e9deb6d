package reconcile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/summary"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxSplitCount is the highest number of parts into which a round divides a range.
	maxSplitCount = 16
	// leafSize is the number of records whose list is about as long as the
	// digests of a split and the list that would follow it.
	leafSize = 24
	// maxRemoteCount bounds a count that a server reports, so that sums cannot overflow.
	maxRemoteCount = 1 << 30
)

// difference is a range in which the server had other records than this peer.
type difference struct {
	bounds record.Range
	remote wire.Digest
	// isStale means that remote is outdated, or about other keys than the session has now.
	isStale bool
	// shortList, if not nil, names the server's records.
	shortList *wire.ShortList
	// needsFullList means that short IDs have failed to explain a difference in this range.
	needsFullList bool
}

func newDifference(bounds record.Range, remote wire.Digest) difference {
	remote.Count = min(remote.Count, maxRemoteCount)
	return difference{bounds: bounds, remote: remote}
}

// round is one request of a session.
type round struct {
	salt  uint64
	parts []wire.Part
	// locals has an element for each part.
	locals  []localPart
	filters []wire.Filter
	// pageSize is the records after which the server may truncate its reply. It is set when the round is sent.
	pageSize int
	// needsShortIDs means that some digest could use the server's short IDs.
	needsShortIDs bool
	// acceptsPoints means that the session only pulls.
	acceptsPoints bool
	// absentRanges is where the server has nothing, so that no comparison is needed.
	absentRanges []record.Range
	// consumedCount is the number of pending ranges that the round deals with.
	consumedCount int
	localCount    int
	listedCount   int
	// deficit is a lower bound of the records to pull in those ranges, and
	// listedDeficit of those in the reply.
	deficit, listedDeficit int
	// filteredCount is the short IDs in filters, which bounds the records that their parts pull.
	filteredCount int
}

// localPart is what the initiator remembers of a part.
type localPart struct {
	// acceptsShortIDs and needsFullList are for a digest.
	acceptsShortIDs, needsFullList bool
	// items and remoteCount are for a listed part.
	items       []record.Item
	remoteCount int
	// match is nil unless the part lists the remainder of a match.
	match *match
}

func (r *round) addPart(part wire.Part, local localPart) {
	r.parts, r.locals = append(r.parts, part), append(r.locals, local)
}

func (r *round) addDigest(bounds record.Range, digest wire.Digest, needsFullList bool) {
	local := localPart{needsFullList: needsFullList, acceptsShortIDs: !needsFullList && 0 < digest.Count && digest.Count <= wire.MaxListSize}
	r.addPart(wire.Part{Range: bounds, Digest: digest}, local)
	r.localCount, r.needsShortIDs = r.localCount+digest.Count, r.needsShortIDs || local.acceptsShortIDs
}

func (r *round) addList(d difference, items []record.Item, cutoff int64) {
	part := wire.Part{Range: d.bounds, IsListed: true, Records: make([]wire.ListedRecord, len(items))}
	for i := range items {
		part.Records[i] = newListedRecord(&items[i], r.salt, cutoff)
	}
	r.addPart(part, localPart{items: items, remoteCount: d.remote.Count})
	r.listedCount += len(items)
}

func (r *round) isFull() bool {
	return len(r.parts)+max(maxSplitCount, leafSize) > wire.MaxPartCount || r.listedCount+wire.MaxListSize > wire.MaxListedCount || r.getExpectedCount() >= pageSize
}

// getExpectedCount returns the records for which the reply needs room.
func (r *round) getExpectedCount() int { return r.listedDeficit + r.filteredCount }

// getLoad returns the share of the download queue of the round.
func (r *round) getLoad(canBeExclusive bool) int {
	if canBeExclusive && 0 < r.deficit && r.deficit <= pageSize {
		return maxDownloadLoad // otherwise several sources would bisect for the same few records
	}
	return min(r.deficit+r.filteredCount+(r.listedCount+len(r.parts)*leafSize/2)/comparisonsPerLoad, maxRoundLoad)
}

// plan fills the round from the first of differences, which are pending in s. It blocks.
func (r *round) plan(s *Session, differences []difference) error {
	summaries := s.Local.newSummaryReader()
	for ; r.consumedCount < len(differences) && !r.isFull(); r.consumedCount++ {
		d := differences[r.consumedCount]
		local, err := computeDigest(summaries, d.bounds)
		canPull, canPush := s.CanPull && d.remote.Count > 0, s.CanPush && local.Count > 0
		switch {
		case err != nil:
		case d.isStale:
			r.addDigest(d.bounds, local, d.needsFullList)
		case local == d.remote || !canPull && !canPush:
		case d.remote.Count == 0:
			r.absentRanges = append(r.absentRanges, d.bounds)
		case d.shortList != nil:
			if hasRoom, err := r.addRemainder(s, summaries, d); err != nil || !hasRoom {
				return err
			}
		default:
			err = r.addComparison(s, summaries, d, local.Count)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addComparison lists a range that is small, or has a difference in most of its
// leaves and no use for short IDs. It splits any other.
func (r *round) addComparison(s *Session, summaries *summary.Reader, d difference, localCount int) error {
	deficit, surplus := d.remote.Count-localCount, localCount-d.remote.Count
	usesShortIDs := !d.needsFullList && canUseShortIDs(localCount, d.remote.Count)
	isDense := !usesShortIDs && max(localCount, d.remote.Count) <= wire.MaxListSize && max(deficit, surplus)*leafSize >= localCount
	if deficit < 0 || !s.CanPull {
		deficit = 0
	}
	// The server has sent no points, or its short IDs have collided. Pulling all its records costs less than listing the local ones.
	if !s.CanPush && (isSparse(d.remote.Count, localCount) || d.needsFullList && d.remote.Count <= localCount/sparseFactor) && d.remote.Count <= pageSize {
		r.addList(d, nil, s.Local.cutoff)
		r.deficit, r.listedDeficit = r.deficit+d.remote.Count/sparseFactor, r.listedDeficit+d.remote.Count
		return nil
	}
	if r.deficit += deficit; localCount <= leafSize && !s.needsSplit(d) || isDense {
		items, err := summaries.ListItems(d.bounds, wire.MaxListSize+1)
		if !s.CanPull && len(items) <= leafSize && isSparse(len(items), d.remote.Count) {
			r.addPointLists(d, items, s.Local.cutoff)
			return err
		}
		if err != nil || len(items) <= wire.MaxListSize { // writes may have arrived since the digest
			r.addList(d, items, s.Local.cutoff)
			r.listedDeficit += deficit
			return err
		}
	}
	partCount, recordCount, partSize := 2, localCount, leafSize/2
	if usesShortIDs || localCount <= leafSize {
		recordCount, partSize = max(localCount, d.remote.Count), wire.MaxShortIDCount*3/4
	}
	for partCount < maxSplitCount && partCount*partSize < recordCount {
		partCount *= 2
	}
	uppers, err := s.Local.split(d.bounds, localCount, partCount)
	if err != nil {
		return err
	}
	lower := d.bounds.Lower
	for _, upper := range append(uppers, d.bounds.Upper) {
		bounds := record.Range{Lower: lower, Upper: upper}
		digest, err := computeDigest(summaries, bounds)
		if err != nil {
			return err
		}
		r.addDigest(bounds, digest, d.needsFullList)
		lower = upper
	}
	return nil
}

// findDifferences returns the ranges that still differ after reply, in ascending
// order. last is the last record of a truncated reply, and nil otherwise.
func (r *round) findDifferences(reply *wire.ReconcileReply, last *record.ID) (differences []difference, err error) {
	if reply.IsTruncated && (last == nil || len(reply.Batch.Entries) < r.pageSize) {
		return nil, fmt.Errorf("the server truncated its reply after %d records, expected %d", len(reply.Batch.Entries), r.pageSize)
	}
	// Otherwise inflated counts would make a round of every leaf.
	if r.listedDeficit >= pageSize && len(reply.Batch.Entries) < r.pageSize/2 {
		return nil, fmt.Errorf("the server sent %d records after it reported at least %d more", len(reply.Batch.Entries), r.listedDeficit)
	}
	remaining, shortIDs := reply.Differences, *cmp.Or(reply.ShortIDs, &wire.ShortIDReply{})
	for index, part := range r.parts {
		switch local := r.locals[index]; {
		case local.match != nil && last != nil && bytes.Compare(last[:], part.Range.Lower) < 0:
			differences = append(differences, local.match.difference)
		case local.match != nil:
			var remainder uint64
			if len(shortIDs.Checksums) > 0 {
				remainder, shortIDs.Checksums = shortIDs.Checksums[0], shortIDs.Checksums[1:]
			}
			if !local.match.isConfirmed(remainder) || last != nil && part.Range.Contains(*last) {
				differences = append(differences, local.match.getFallback())
			}
		case !part.IsListed && len(remaining) > 0 && remaining[0].PartIndex == index:
			if differences, err = r.appendDifference(differences, remaining[0], &shortIDs); err != nil {
				return nil, err
			}
			remaining = remaining[1:]
		case !part.IsListed || last == nil:
		case part.Range.Contains(*last):
			rest := record.Range{Lower: slices.Concat(last[:], []byte{0}), Upper: part.Range.Upper}
			// More than a page means that the server has gained records since a digest of fewer.
			remote := wire.Digest{Count: max(local.remoteCount-len(part.Records)-len(reply.Batch.Entries), 1)}
			differences = append(differences, difference{bounds: rest, remote: remote, isStale: local.remoteCount <= len(reply.Batch.Entries)})
		case bytes.Compare(last[:], part.Range.Lower) < 0:
			differences = append(differences, difference{bounds: part.Range, remote: wire.Digest{Count: local.remoteCount}})
		}
	}
	if len(remaining) > 0 {
		return nil, errors.New("the server's differences do not match the digests of the request")
	}
	return differences, nil
}

// appendDifference adds the ranges of a part whose digest differs, and removes its list from lists.
func (r *round) appendDifference(differences []difference, reported wire.Difference, lists *wire.ShortIDReply) ([]difference, error) {
	local, d := r.locals[reported.PartIndex], newDifference(r.parts[reported.PartIndex].Range, reported.Digest)
	if len(lists.PointLists) > 0 && lists.PointLists[0].PartIndex == reported.PartIndex {
		points := lists.PointLists[0].Points
		if lists.PointLists = lists.PointLists[1:]; r.acceptsPoints && isSparse(len(points), r.parts[reported.PartIndex].Digest.Count) {
			return appendPoints(differences, d.bounds, points)
		}
	}
	if len(lists.Lists) > 0 && lists.Lists[0].PartIndex == reported.PartIndex {
		if local.acceptsShortIDs {
			d.shortList = &lists.Lists[0]
		}
		lists.Lists = lists.Lists[1:]
	}
	d.needsFullList = local.needsFullList
	return append(differences, d), nil
}
