package schema

import (
	"context"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/index"
	"github.com/wayfern/wayfern/internal/store/kv"
)

const (
	// maxBuildSegmentCount bounds the memory for the leases of one provider while an index is built.
	maxBuildSegmentCount = 64 << 10
	// maxPreallocatedCount bounds what a corrupt count of entries can allocate.
	maxPreallocatedCount = 1 << 20
)

// buildIndex fills an empty index. It adds all entries as orphans, and then gives them their leases.
func buildIndex(ctx context.Context, reader kv.Reader, built *index.Index) {
	builder := index.NewBuilder(built, int(min(getCounter(reader, countTable.newKey()), maxPreallocatedCount)))
	for key, data := range kv.ScanPrefix(reader, entryTable.newKey()) {
		reader.Fail(ctx.Err())
		value, isValid := parseEntryValue(reader, key, data)
		if !isValid || !checkKeySize(reader, key, entryKeySize) {
			return
		}
		id := parseEntryKey(key)
		builder.AddOrphan(value.getIndexKey(&id))
	}
	builder.FinishEntries()

	var decoded digestCache
	var open index.LeaseChange
	applyOpen := func() {
		if len(open.Segments) > 0 {
			builder.SetLeases(open)
		}
		open.Segments = open.Segments[:0]
	}
	for key, data := range kv.ScanPrefix(reader, leaseTable.newKey()) {
		reader.Fail(ctx.Err())
		row := decodeLeaseRow(reader, &decoded, key, data)
		if row == nil {
			return
		}
		if provider, _ := parseLeaseKey(reader, key); provider != open.Provider || len(open.Segments) == 0 || len(open.Segments) >= maxBuildSegmentCount {
			applyOpen()
			open.Provider, open.Span.First = provider, row.First
		}
		open.Span.Last, open.Segments = row.Last, appendIndexSegments(open.Segments, row)
	}
	applyOpen()
}

// appendIndexSegments appends each serial of ascending rows with its preferred lease.
func appendIndexSegments(segments []index.Segment, rows ...*leaseRow) []index.Segment {
	for _, row := range rows {
		if len(row.leases) == 1 && len(row.leases[0].Serials) == 1 && row.spansLease(row.leases[0]) { // the usual row needs no merge
			lease := row.leases[0]
			segments = append(segments, index.Segment{SerialRange: lease.Serials[0], Lease: lease.describe(row.getLocation(lease))})
			continue
		}
		parts := leasePool{}.getSegments([]*leaseRow{row})
		segments = growByDoubling(segments, len(parts))
		for _, part := range parts {
			segments = append(segments, index.Segment{SerialRange: part.SerialRange, Lease: part.lease.describe(row.getLocation(part.lease))})
		}
	}
	return segments
}

// newLeaseChange returns the effect of edit on the index.
func newLeaseChange(edit *leaseEdit) index.LeaseChange {
	change := index.LeaseChange{Provider: edit.provider, Span: edit.getSpan(), Segments: appendIndexSegments(nil, edit.added...)}
	rest := change.Segments
	for _, row := range edit.removed {
		for _, previous := range appendIndexSegments(nil, row) {
			for len(rest) > 0 && rest[0].Last < previous.First {
				rest = rest[1:]
			}
			if len(rest) == 0 || rest[0].Lease != previous.Lease || rest[0].First > previous.First {
				change.FirstReplaced = &previous.First
				return change
			} else if rest[0].Last < previous.Last {
				change.FirstReplaced = new(rest[0].Last + 1)
				return change
			}
		}
	}
	return change
}

// getSpan returns the serials from the first of the edit's rows to the last.
func (edit *leaseEdit) getSpan() record.SerialRange {
	span := record.SerialRange{First: ^uint64(0)}
	for _, rows := range [][]*leaseRow{edit.removed, edit.added} {
		if len(rows) > 0 {
			span = record.SerialRange{First: min(span.First, rows[0].First), Last: max(span.Last, rows[len(rows)-1].Last)}
		}
	}
	return span
}
