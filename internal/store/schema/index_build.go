package schema

import (
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/index"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// maxBuildSegmentCount bounds the memory for the leases of one provider while an index is built.
const maxBuildSegmentCount = 64 << 10

// buildIndex fills an empty index. It adds all entries as orphans, and then gives them their leases.
func buildIndex(reader kv.Reader, built *index.Index) {
	var additions []index.Addition
	for key, data := range kv.ScanPrefix(reader, entryTable.newKey()) {
		value, isValid := parseEntryValue(reader, key, data)
		if !isValid || !checkKeySize(reader, key, entryKeySize) {
			return
		}
		id := parseEntryKey(key)
		if additions = append(additions, index.Addition{Key: value.getIndexKey(&id), Lease: index.NoLease}); len(additions) == chunkSize {
			built.Apply(&index.Change{Additions: additions})
			additions = additions[:0]
		}
	}
	built.Apply(&index.Change{Additions: additions})

	var decoded digestCache
	var open index.LeaseChange
	applyOpen := func() {
		if len(open.Segments) > 0 {
			built.Apply(&index.Change{Leases: []index.LeaseChange{open}})
		}
		open.Segments = open.Segments[:0]
	}
	for key, data := range kv.ScanPrefix(reader, leaseTable.newKey()) {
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
		for _, part := range (leasePool{}).getSegments([]*leaseRow{row}) {
			segments = append(segments, index.Segment{SerialRange: part.SerialRange, Lease: part.lease.describe(row.getLocation(part.lease))})
		}
	}
	return segments
}

// newLeaseChange returns the effect of edit on the index.
func newLeaseChange(edit *leaseEdit) index.LeaseChange {
	change := index.LeaseChange{Provider: edit.provider, Span: edit.getSpan(), Segments: appendIndexSegments(nil, edit.added...), IsFirst: true}
	rest := change.Segments
	for _, previous := range appendIndexSegments(nil, edit.removed...) {
		for len(rest) > 0 && rest[0].Last < previous.First {
			rest = rest[1:]
		}
		if len(rest) == 0 || rest[0].Lease != previous.Lease || rest[0].First > previous.First || rest[0].Last < previous.Last {
			change.IsFirst = false
			break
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
