package schema

import (
	"bytes"
	"sync"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// pageBuffer is the records of one page, and the bytes of their keys and tags.
type pageBuffer struct {
	records []record.Record
	fields  []byte
}

var pageBuffers = sync.Pool{New: func() any { return &pageBuffer{} }}

// pageReader is one call of ReadPages.
type pageReader struct {
	*leaseReader
	*pageBuffer
	rankings  *rankingCache
	withdrawn withdrawnRecords
	// changeCount is that of rankings before the snapshot.
	changeCount uint64
	after       *record.ClaimID
	pageSize    int
	cutoff      int64
	visit       func(page []record.Record, hasMore bool) bool
}

// ReadPages implements store.Records.
func (r *Records) ReadPages(prefix keyspace.Prefix, after *record.ClaimID, pageSize int, cutoff int64, visit func(page []record.Record, hasMore bool) bool) error {
	p := pageReader{rankings: &r.rankings, changeCount: r.rankings.getChangeCount(), after: after, pageSize: pageSize, cutoff: cutoff, visit: visit}
	p.pageBuffer, _ = pageBuffers.Get().(*pageBuffer)
	defer pageBuffers.Put(p.pageBuffer)
	first, last := prefix.First(), prefix.Last()
	return r.viewWithoutWaiting(func(leases *leaseReader) {
		mayHaveEntries := leases.index == nil
		if !mayHaveEntries {
			leases.index.ScanOffsets(record.GetOffset(first), record.GetOffset(last), -1, func(uint64) bool { mayHaveEntries = true; return false })
		}
		if !mayHaveEntries {
			return
		}
		leases.packed = &r.packedLeases
		p.leaseReader, p.records, p.fields = leases, p.records[:0], p.fields[:0]
		// Unlike a successor, this upper bound keeps one position within one filter prefix.
		for lower, upper := entryTable.newKey(first[:]), newPositionEnd(last); lower != nil; {
			lower = p.readUntilSeek(lower, upper)
		}
	})
}

// newPositionEnd returns a key above all entries of position, and below the next position's.
func newPositionEnd(position keyspace.Position) []byte {
	return entryTable.newKey(position[:], maxKeySuffix)
}

// readUntilSeek visits pages from lower on. It returns the key at which to go
// on after skipping entries, or nil at the end.
func (p *pageReader) readUntilSeek(lower, upper []byte) (next []byte) {
	var position keyspace.Position
	// A seek past p.after continues its position.
	hasPosition := len(lower) == entryKeySize+1 && lower[entryKeySize] == 0
	copy(position[:], lower[1:])
	for row := range p.scanSkippingWithdrawn(lower, upper, p.skipWithdrawn) {
		key, data, id, lease := row.key, row.data, row.id, row.lease
		if hasPosition && !bytes.Equal(id[:positionSize], position[:]) && !p.finishPage(p.records, false) {
			return nil
		}
		position, hasPosition = id.getPosition(), true
		if p.after != nil {
			if last := newEntryID(position, *p.after); bytes.Compare(id[:], last[:]) <= 0 && checkKeySize(p.Reader, key, entryKeySize) {
				return append(appendEntryKey(nil, &last), 0)
			}
		}
		if lease == nil || lease.Expiry <= p.cutoff {
			continue
		}
		if lease.IsWithdrawal {
			p.withdrawn.add(position, lease)
			continue
		}
		if len(p.records) == p.pageSize {
			page := p.records
			if p.after == nil {
				page = p.rankings.getHighest(p.leaseReader, p.changeCount, position, p.pageSize, p.cutoff)
			}
			if !checkKeySize(p.Reader, key, entryKeySize) || !p.finishPage(page, true) {
				return nil
			}
			return newPositionEnd(position)
		}
		if value, isValid := parseEntryValue(p.Reader, key, data); isValid {
			p.records = append(p.records, value.newRecord(&id, lease, &p.fields))
		}
	}
	if hasPosition {
		p.finishPage(p.records, false)
	}
	return nil
}

func (p *pageReader) finishPage(page []record.Record, hasMore bool) (isContinued bool) {
	page = append(page, p.withdrawn.records...)
	p.records, p.fields, p.withdrawn = p.records[:0], p.fields[:0], withdrawnRecords{records: p.withdrawn.records[:0]}
	return p.Err() == nil && p.visit(page, hasMore)
}
