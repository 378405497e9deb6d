package schema

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/kv"
)

const (
	leaseKeySize = 1 + len(providerKey{}) + 8
	// maxLeaseRowSize bounds what one lookup decodes, but for the row's last lease.
	maxLeaseRowSize = 64 << 10
)

// leaseRow is an immutable span of one provider's serials, with the leases that
// are the preferred one of some serial in it. A provider's rows are disjoint, so
// one seek finds the lease of a serial, however many leases the provider has.
type leaseRow struct {
	record.SerialRange
	// leases is in descending order of preference.
	leases []*storedLease
	// encodingHash is set by leaseCache.decodeRow.
	encodingHash uint64
	// isCurrent is mutable, and belongs to the leaseCache and its mutex.
	isCurrent bool
}

func newLeaseKey(provider providerKey, lastSerial uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(make([]byte, 0, leaseKeySize), byte(leaseTable)), provider[:]...), lastSerial)
}

// parseLeaseKey fails reader for a key of another length.
func parseLeaseKey(reader kv.Reader, key []byte) (provider providerKey, lastSerial uint64) {
	if checkKeySize(reader, key, leaseKeySize) {
		return providerKey(key[1:]), binary.BigEndian.Uint64(key[leaseKeySize-8:])
	}
	return provider, 0
}

// scanLeaseRows yields the rows of provider that do not end before serial.
func scanLeaseRows(reader kv.Reader, provider providerKey, serial uint64) iter.Seq2[[]byte, []byte] {
	return reader.Scan(newLeaseKey(provider, serial), leaseTable.newKey(provider[:], maxKeySuffix[:9]))
}

func (row *leaseRow) getEarliestExpiry() int64 { return row.leases[len(row.leases)-1].Expiry }

// Code starts with the earliest expiry, which is all that Expire reads of most rows.
func (row *leaseRow) Code(c *codec.Codec) {
	var earliestExpiry int64
	if c.IsEncoding() {
		earliestExpiry = row.getEarliestExpiry()
	}
	span := row.Last - row.First
	codec.Uint(c, &earliestExpiry)
	if codec.Uint(c, &span); c.IsDecoding() {
		row.First = row.Last - min(span, row.Last)
	}
	codec.SliceFunc(c, &row.leases, maxLeaseRowSize, func(lease **storedLease) {
		var encoded []byte
		if c.IsEncoding() {
			encoded = codec.Encode(&(*lease).Lease)
		}
		if codec.Bytes(c, &encoded, math.MaxInt); c.IsDecoding() {
			*lease = &storedLease{}
			if err := codec.Decode(encoded, &(*lease).Lease); err != nil || len((*lease).Serials) == 0 {
				c.Fail("invalid lease %x", encoded)
			}
			(*lease).setEncoding(encoded)
		}
	})
}

// decodeLeaseRow returns nil if it fails reader.
func decodeLeaseRow(reader kv.Reader, key, data []byte) *leaseRow {
	row := &leaseRow{}
	if _, row.Last = parseLeaseKey(reader, key); reader.Err() != nil || !decodeRow(reader, key, data, row) {
		return nil
	}
	return row
}

// getSize returns the bytes that the row counts against a quota.
func (row *leaseRow) getSize() (size int) {
	for _, lease := range row.leases {
		size += leaseKeySize + lease.encodedSize
	}
	return size
}

// findRanges returns the ranges of lease that do not end before serial.
func findRanges(lease *storedLease, serial uint64) []record.SerialRange {
	return lease.Serials[sort.Search(len(lease.Serials), func(i int) bool { return lease.Serials[i].Last >= serial }):]
}

// find returns the preferred lease of a serial in the row, or nil.
func (row *leaseRow) find(serial uint64) *record.Lease {
	for _, lease := range row.leases {
		if ranges := findRanges(lease, serial); len(ranges) > 0 && ranges[0].First <= serial {
			return &lease.Lease
		}
	}
	return nil
}

// hasAllOf reports whether the row accounts for every serial of lease.
func (row *leaseRow) hasAllOf(lease *storedLease) bool {
	return row.First <= lease.Serials[0].First && lease.getLastSerial() <= row.Last &&
		slices.ContainsFunc(row.leases, func(stored *storedLease) bool { return stored.digest == lease.digest })
}

// leasePool gives equal leases one address, by which segments are compared.
type leasePool map[digest]*storedLease

// appendSegments appends the parts of lease that lie in span.
func (pool leasePool) appendSegments(segments []segment, lease *storedLease, span record.SerialRange) []segment {
	if pool[lease.digest] == nil {
		pool[lease.digest] = lease
	}
	lease = pool[lease.digest]
	for _, serials := range findRanges(lease, span.First) {
		if serials.First > span.Last {
			break
		}
		segments = append(segments, segment{record.SerialRange{First: max(serials.First, span.First), Last: min(serials.Last, span.Last)}, lease})
	}
	return segments
}

// getSegments returns each serial of ascending rows with its preferred lease.
func (pool leasePool) getSegments(rows []*leaseRow) (segments []segment) {
	for _, row := range rows {
		for _, lease := range row.leases {
			segments = pool.appendSegments(segments, lease, row.SerialRange)
		}
	}
	return sortSegments(segments)
}

// packRows divides ascending, disjoint segments into rows. A lease that spans
// several rows is stored in each, so a row ends only once the leases that go on
// are at most half of it. Below maxLeaseRowSize that at most doubles the size.
func packRows(segments []segment) (rows []*leaseRow) {
	type leaseState struct {
		lastIndex int
		row       *leaseRow
	}
	states := map[*storedLease]leaseState{}
	for i := range segments {
		states[segments[i].lease] = leaseState{lastIndex: i}
	}
	var row *leaseRow
	var size, endedSize int
	for i, part := range segments {
		if row == nil {
			row, size, endedSize = &leaseRow{SerialRange: part.SerialRange}, 0, 0
		}
		state := states[part.lease]
		if row.Last = part.Last; state.row != row {
			states[part.lease] = leaseState{state.lastIndex, row}
			row.leases, size = append(row.leases, part.lease), size+part.lease.encodedSize
		}
		if state.lastIndex == i && part.lease.getLastSerial() <= segments[len(segments)-1].Last {
			endedSize += part.lease.encodedSize
		}
		if 2*endedSize >= size || size >= maxLeaseRowSize || i == len(segments)-1 {
			sort.Slice(row.leases, func(a, b int) bool { return row.leases[a].isPreferredTo(row.leases[b]) })
			rows, row = append(rows, row), nil
		}
	}
	return rows
}
