package reconcile

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/summary"
	"github.com/wayfern/wayfern/internal/wire"
)

// answer is a server's reply to the parts of one request, while it is built. Its methods block.
type answer struct {
	local     Selection
	summaries *summary.Reader
	request   *wire.Reconcile

	differences []wire.Difference
	shortIDs    wire.ShortIDReply
	pointCount  int
	isMissing   []bool
	// page has one record more than pageSize if the reply is truncated.
	page     []record.Record
	pageSize int
}

// answerParts compares the parts of request with the local records. It blocks.
func answerParts(local Selection, request *wire.Reconcile, reply *wire.ReconcileReply) (err error) {
	a := &answer{local: local, summaries: local.newSummaryReader(), request: request, pageSize: pageSize}
	if request.PageLimit != nil {
		a.pageSize = min(max(request.PageLimit.RecordCount, minPageSize), pageSize)
	}
	filters := cmp.Or(request.ShortIDs, &wire.ShortIDRequest{}).Filters
	for index, part := range request.Parts {
		switch {
		case !part.IsListed:
			err = a.compareDigest(index, part)
		case a.isTruncated(): // the caller lists the remaining parts again
		case len(filters) > 0 && filters[0].PartIndex == index:
			err, filters = a.compareListed(part, &filters[0]), filters[1:]
		default:
			err = a.compareListed(part, nil)
		}
		if err != nil {
			return err
		}
	}
	reply.Differences, reply.IsTruncated = a.differences, a.isTruncated()
	reply.Batch, reply.Missing = record.NewBatch(a.page[:min(len(a.page), a.pageSize)]), wire.PackBits(a.isMissing)
	if len(a.shortIDs.Lists)+len(a.shortIDs.PointLists)+len(a.shortIDs.Checksums) > 0 {
		reply.ShortIDs = new(a.shortIDs)
	}
	return nil
}

func (a *answer) isTruncated() bool { return len(a.page) > a.pageSize }

func (a *answer) compareDigest(index int, part wire.Part) error {
	digest, err := computeDigest(a.summaries, part.Range)
	if err != nil || digest == part.Digest {
		return err
	}
	a.differences = append(a.differences, wire.Difference{PartIndex: index, Digest: digest})
	isPointList := a.request.NeedsRecords && isSparse(digest.Count, part.Digest.Count)
	isShortList := part.Digest.Count <= wire.MaxListSize && canUseShortIDs(part.Digest.Count, digest.Count)
	maxCount := wire.MaxShortIDCount
	if isPointList {
		maxCount = min(wire.MaxPointCount, wire.MaxListedCount-a.pointCount)
	}
	if a.request.ShortIDs == nil || digest.Count == 0 || digest.Count > maxCount || !isPointList && !isShortList {
		return nil
	}
	items, err := a.summaries.ListItems(part.Range, maxCount+1)
	switch {
	case len(items) > maxCount: // writes have arrived since the digest
	case isPointList:
		a.shortIDs.PointLists, a.pointCount = append(a.shortIDs.PointLists, newPointList(index, items)), a.pointCount+len(items)
	default:
		a.shortIDs.Lists = append(a.shortIDs.Lists, newShortList(index, items, a.request))
	}
	return err
}

// compareListed sends only the records that pass filter, which may be nil.
func (a *answer) compareListed(part wire.Part, filter *wire.Filter) error {
	// So many items that their unlisted ones overflow a page.
	maxItemCount := len(part.Records) + wire.MaxListSize
	items, err := a.summaries.ListItems(part.Range, maxItemCount)
	if err != nil {
		return err
	}
	isNeeded, isMissing := compareList(items, part.Records, a.request)
	if filter != nil {
		a.shortIDs.Checksums = append(a.shortIDs.Checksums, applyFilter(items, isNeeded, filter.IDs, a.request.ShortIDs.Salt))
	}
	if a.isMissing = append(a.isMissing, isMissing...); !a.request.NeedsRecords {
		return nil
	}
	if a.page, err = a.local.appendRecords(a.page, part.Range, items, isNeeded, a.pageSize+1); err == nil && filter == nil && !a.isTruncated() && len(items) == maxItemCount {
		return wire.NewFailure(wire.FailureBusy, "records were removed while the server read them")
	}
	return err
}

// compareList reports which of items the caller needs, and which of its listed
// records this server needs.
func compareList(items []record.Item, listed []wire.ListedRecord, request *wire.Reconcile) (isNeeded, isMissing []bool) {
	indexes := make(map[[8]byte]int, len(listed))
	for i := range listed {
		indexes[listed[i].Fingerprint] = i
	}
	isNeeded, isMissing = slices.Repeat([]bool{true}, len(items)), slices.Repeat([]bool{true}, len(listed))
	for i := 0; i < len(items) && len(listed) > 0; i++ {
		ours := newListedRecord(&items[i], request.Salt, request.Cutoff)
		index, isListed := indexes[ours.Fingerprint]
		if isNeeded[i] = !isListed || listed[index].Lifetime < ours.Lifetime; isListed {
			isMissing[index] = ours.Lifetime < listed[index].Lifetime
		}
	}
	return isNeeded, isMissing
}

func newListedRecord(item *record.Item, salt uint64, cutoff int64) wire.ListedRecord {
	return wire.ListedRecord{Fingerprint: item.ComputeFingerprint(salt), Lifetime: item.Expiry - cutoff}
}
