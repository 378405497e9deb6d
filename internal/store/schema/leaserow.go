package schema

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/index"
	"github.com/wayfern/wayfern/internal/store/kv"
)

const (
	leaseKeySize = 1 + len(providerKey{}) + 8
	// smallRowLeaseCount keeps what one changed serial rewrites small.
	smallRowLeaseCount = 4
	// maxLeaseRowSize bounds the leases of a row. In format 1 the row's last lease could exceed it.
	maxLeaseRowSize = 64 << 10
	// maxRowSegmentCount keeps a row with its index within about one block of the database. Where many
	// leases alternate, a row may have minSegmentsPerLease for each, so that few rows name one lease.
	maxRowSegmentCount  = 640
	minSegmentsPerLease = 16
)

// leaseRow is an immutable span of one provider's serials, with the leases that
// are the preferred one of some serial in it. A provider's rows are disjoint, so
// one seek finds the lease of a serial, however many leases the provider has.
type leaseRow struct {
	record.SerialRange
	// leases is in descending order of preference.
	leases []*storedLease
	// sharedDigests names those of leases that are stored in sharedLeaseTable.
	sharedDigests map[digest]bool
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

// getEarliestExpiry cannot use the order of preference, in which withdrawals come first.
func (row *leaseRow) getEarliestExpiry() int64 {
	return slices.MinFunc(row.leases, func(a, b *storedLease) int { return cmp.Compare(a.Expiry, b.Expiry) }).Expiry
}

func (row *leaseRow) isShared(lease *storedLease) bool { return row.sharedDigests[lease.digest] }

func (row *leaseRow) getLocation(lease *storedLease) index.Location {
	return getLocation(len(row.leases), row.isShared(lease))
}

func getLocation(rowLeaseCount int, isShared bool) index.Location {
	switch {
	case isShared:
		return index.LocationShared
	case rowLeaseCount == 1:
		return index.LocationOwnRow
	}
	return index.LocationRow
}

func (row *leaseRow) markShared(lease *storedLease) {
	if row.sharedDigests == nil {
		row.sharedDigests = map[digest]bool{}
	}
	row.sharedDigests[lease.digest] = true
}

func (row *leaseRow) spansLease(lease *storedLease) bool {
	return row.First <= lease.Serials[0].First && lease.getLastSerial() <= row.Last
}

// Code codes a row without an index. Both kinds start with the earliest expiry, which is all that Expire reads of most rows.
// It decodes only the digest of a shared lease. Any encoded lease is longer.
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
		if c.IsEncoding() && row.isShared(*lease) {
			encoded = (*lease).digest[:]
		} else if c.IsEncoding() {
			encoded = codec.Encode(&(*lease).Lease)
		}
		switch codec.Bytes(c, &encoded, math.MaxInt); {
		case !c.IsDecoding():
		case len(encoded) == len(digest{}):
			*lease = &storedLease{digest: digest(encoded)}
			row.markShared(*lease)
		default:
			if *lease = decodeStoredLease(encoded, false); *lease == nil {
				c.Fail("invalid lease %x", encoded)
			}
		}
	})
}

// decodeStoredLease returns nil for an invalid encoding.
func decodeStoredLease(encoded []byte, isPacked bool) *storedLease {
	lease := &storedLease{}
	var err error
	if isPacked {
		err = record.DecodePackedLease(encoded, &lease.Lease)
	} else {
		err = codec.Decode(encoded, &lease.Lease)
	}
	if err != nil || len(lease.Serials) == 0 {
		return nil
	}
	lease.setEncoding(encoded)
	return lease
}

// decodeLeaseRow returns nil if it fails reader. It may call reader.Get.
func decodeLeaseRow(reader kv.Reader, cache *digestCache, key, data []byte) *leaseRow {
	if _, isIndexed := parseIndexedRow(reader, key, data); isIndexed {
		// data may be the value of a Get, which the read of a shared lease invalidates.
		indexed, _ := parseIndexedRow(reader, key, slices.Clone(data))
		return indexed.decode(reader, cache)
	}
	provider, lastSerial := parseLeaseKey(reader, key)
	row := &leaseRow{SerialRange: record.SerialRange{Last: lastSerial}}
	if reader.Err() != nil || !decodeRow(reader, key, data, row) {
		return nil
	}
	for i, lease := range row.leases {
		if row.isShared(lease) {
			if row.leases[i] = cache.readLease(reader, provider, lease.digest, nil); row.leases[i] == nil {
				return nil
			}
		}
	}
	return row
}

func (lease *storedLease) getQuotaSize() int { return leaseKeySize + lease.encodedSize }

// getSize returns the bytes that the row counts against a quota, without its shared leases.
func (row *leaseRow) getSize() (size int) {
	for _, lease := range row.leases {
		if row.isShared(lease) {
			size += referenceSize
		} else {
			size += lease.getQuotaSize()
		}
	}
	return size
}

// findRanges returns the ranges of lease that do not end before serial.
func findRanges(lease *storedLease, serial uint64) []record.SerialRange {
	return lease.Serials[sort.Search(len(lease.Serials), func(i int) bool { return lease.Serials[i].Last >= serial }):]
}

// find returns the preferred lease of a serial in the row, or nil.
func (row *leaseRow) find(serial uint64) *storedLease {
	for _, lease := range row.leases {
		if ranges := findRanges(lease, serial); len(ranges) > 0 && ranges[0].First <= serial {
			return lease
		}
	}
	return nil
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
	var unsorted []segment
	for _, row := range rows {
		unsorted = unsorted[:0]
		for _, lease := range row.leases {
			unsorted = pool.appendSegments(unsorted, lease, row.SerialRange)
		}
		sorted := sortSegments(unsorted)
		if last := len(segments) - 1; last >= 0 && len(sorted) > 0 && sorted[0].lease == segments[last].lease && sorted[0].First == segments[last].Last+1 { // a range that rows have divided
			segments[last].Last, sorted = sorted[0].Last, sorted[1:]
		}
		segments = append(growByDoubling(segments, len(sorted)), sorted...)
	}
	return segments
}

// growByDoubling makes room for count more values. append adds only a quarter to a large slice, and so copies it five times over.
func growByDoubling[T any](values []T, count int) []T {
	if len(values)+count <= cap(values) {
		return values
	}
	return slices.Grow(values, max(count, len(values)))
}

// packRows divides ascending, disjoint segments into small rows. Where a few leases alternate
// so often that small rows would name each many times, it makes a large one instead.
func packRows(segments []segment) (rows []*leaseRow) {
	for len(segments) > 0 {
		large, count := packRow(segments, math.MaxInt)
		var small []*leaseRow
		for rest := segments[:count]; len(rest) > 0; {
			row, rowSegmentCount := packRow(rest, smallRowLeaseCount)
			small, rest = append(small, row), rest[rowSegmentCount:]
		}
		if segments = segments[count:]; smallRowLeaseCount*len(small) > 2*len(large.leases) {
			small = []*leaseRow{large}
		}
		rows = append(rows, small...)
	}
	for _, row := range rows {
		sort.Slice(row.leases, func(a, b int) bool { return row.leases[a].isPreferredTo(row.leases[b]) })
		for _, lease := range row.leases {
			if !row.spansLease(lease) {
				row.markShared(lease)
			}
		}
	}
	return rows
}

// packRow returns the unsorted row of the first count segments, which have up to
// maxLeaseCount leases of less than maxLeaseRowSize together.
func packRow(segments []segment, maxLeaseCount int) (row *leaseRow, count int) {
	row = &leaseRow{SerialRange: segments[0].SerialRange}
	isAdded, size := map[*storedLease]bool{}, 0
	for ; count < min(len(segments), max(maxRowSegmentCount, minSegmentsPerLease*len(row.leases))); count++ {
		if lease := segments[count].lease; !isAdded[lease] {
			if size += lease.getQuotaSize(); count > 0 && (len(row.leases) == maxLeaseCount || size >= maxLeaseRowSize) {
				break
			}
			row.leases, isAdded[lease] = append(row.leases, lease), true
		}
		row.Last = segments[count].Last
	}
	return row, count
}
