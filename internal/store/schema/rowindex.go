package schema

import (
	"encoding/binary"
	"math/bits"
	"sort"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/kv"
)

const (
	// maxPlainRangeCount bounds the serial ranges that a read decodes for a row without an index.
	maxPlainRangeCount = 8
	// A descriptor has a lease's digest, and the end of its encoding in indexedRow.encodings.
	descriptorEndOffset = len(digest{})
	descriptorSize      = descriptorEndOffset + 4
)

// indexedRow is the encoding of a fragmented leaseRow, which reads search without decoding
// it. It has slices of the stored value. docs/storage.md describes the layout.
type indexedRow struct {
	record.SerialRange
	provider identity.PeerID
	// descriptors is in descending order of preference.
	descriptors []byte
	// boundaries has, in ascending order, each serial at which the preferred lease changes: its
	// offset from First, and the lease's index plus 1, or 0 for none.
	boundaries              []byte
	offsetWidth, indexWidth int
	// encodings has the leases that are not shared.
	encodings []byte
}

// needsIndex reports whether decoding the row would cost more than a seek.
func (row *leaseRow) needsIndex() bool {
	rangeCount := 0
	for _, lease := range row.leases {
		rangeCount += len(lease.Serials)
	}
	return rangeCount > maxPlainRangeCount
}

// getOmittedPart returns the bytes of provider that its providerKey lacks.
func getOmittedPart(provider *identity.PeerID) []byte {
	return provider[len(providerKey{})-1 : len(provider)-1]
}

// getByteWidth returns the number of bytes that hold the numbers up to maxValue.
func getByteWidth(maxValue uint64) int { return max(1, (bits.Len64(maxValue)+7)/8) }

func appendFixedWidth(buffer []byte, value uint64, width int) []byte {
	return binary.LittleEndian.AppendUint64(buffer, value)[:len(buffer)+width]
}

func parseFixedWidth(data []byte) (value uint64) {
	for i, part := range data {
		value |= uint64(part) << (8 * i)
	}
	return value
}

// encodeLeaseRow returns the stored value of row.
func encodeLeaseRow(row *leaseRow) []byte {
	if !row.needsIndex() {
		return codec.Encode(row)
	}
	var descriptors, boundaries, encodings []byte
	numbers := map[digest]uint64{}
	for index, lease := range row.leases {
		if numbers[lease.digest] = uint64(index) + 1; !row.isShared(lease) {
			encodings = codec.Append(encodings, &lease.Lease)
		}
		descriptors = append(descriptors, lease.digest[:]...)
		descriptors = binary.LittleEndian.AppendUint32(descriptors, uint32(len(encodings)))
	}
	offsetWidth, indexWidth := getByteWidth(row.Last-row.First), getByteWidth(uint64(len(row.leases)))
	addBoundary := func(serial, number uint64) {
		boundaries = appendFixedWidth(appendFixedWidth(boundaries, serial-row.First, offsetWidth), number, indexWidth)
	}
	segments := leasePool{}.getSegments([]*leaseRow{row})
	for i, part := range segments {
		addBoundary(part.First, numbers[part.lease.digest])
		if part.Last < row.Last && (i+1 == len(segments) || segments[i+1].First > part.Last+1) {
			addBoundary(part.Last+1, 0)
		}
	}
	data := make([]byte, 0, 5*binary.MaxVarintLen64+len(identity.PeerID{})+len(descriptors)+len(boundaries)+len(encodings))
	// The 0 stands where a plain row has its number of leases.
	for _, field := range []uint64{uint64(row.getEarliestExpiry()), row.Last - row.First, 0, uint64(len(row.leases)), uint64(len(boundaries))} {
		data = binary.AppendUvarint(data, field)
	}
	return append(append(append(append(data, getOmittedPart(&row.leases[0].Provider)...), descriptors...), boundaries...), encodings...)
}

// parseIndexedRow reads only the header. isIndexed is false for a plain row, and if it fails reader.
func parseIndexedRow(reader kv.Reader, key, data []byte) (row indexedRow, isIndexed bool) {
	var fields [5]uint64
	const spanField, markerField, leaseCountField, boundarySizeField = 1, 2, 3, 4
	for i := range fields {
		value, size := binary.Uvarint(data)
		if i <= markerField && size <= 0 || i == markerField && value != 0 {
			return row, false
		} else if size <= 0 {
			return row, failIndex(reader, key)
		}
		fields[i], data = value, data[size:]
	}
	provider, lastSerial := parseLeaseKey(reader, key)
	row.Last = lastSerial
	span, leaseCount, boundarySize, size := fields[spanField], fields[leaseCountField], fields[boundarySizeField], uint64(len(data))
	if span > row.Last || leaseCount == 0 || max(leaseCount, boundarySize) > size || uint64(len(getOmittedPart(&row.provider)))+leaseCount*uint64(descriptorSize)+boundarySize > size {
		return row, failIndex(reader, key)
	}
	row.First, row.offsetWidth, row.indexWidth = row.Last-span, getByteWidth(span), getByteWidth(leaseCount)
	row.provider[len(row.provider)-1] = provider[copy(row.provider[:], provider[:len(provider)-1])]
	data = data[copy(getOmittedPart(&row.provider), data):]
	row.descriptors, data = data[:int(leaseCount)*descriptorSize], data[int(leaseCount)*descriptorSize:]
	row.boundaries, row.encodings = data[:boundarySize], data[boundarySize:]
	return row, reader.Err() == nil
}

// failIndex fails reader and returns false.
func failIndex(reader kv.Reader, key []byte) bool {
	reader.Fail(newRowError(key, "its index does not match its leases"))
	return false
}

func (row *indexedRow) getKey() []byte {
	return newLeaseKey(record.NewProviderKey(row.provider), row.Last)
}

func (row *indexedRow) getLeaseCount() int { return len(row.descriptors) / descriptorSize }

func (row *indexedRow) getDigest(index int) digest {
	return digest(row.descriptors[index*descriptorSize:])
}

// getEncodingBounds returns where a lease lies in encodings. They are equal for a shared lease.
func (row *indexedRow) getEncodingBounds(index int) (start, end uint32) {
	if index > 0 {
		start = binary.LittleEndian.Uint32(row.descriptors[(index-1)*descriptorSize+descriptorEndOffset:])
	}
	return start, binary.LittleEndian.Uint32(row.descriptors[index*descriptorSize+descriptorEndOffset:])
}

// findIndex returns the index of the preferred lease of serial, which is at most row.Last.
func (row *indexedRow) findIndex(reader kv.Reader, serial uint64) (index int, exists bool) {
	if serial < row.First {
		return 0, false
	}
	width := row.offsetWidth + row.indexWidth
	end := width * sort.Search(len(row.boundaries)/width, func(i int) bool {
		return parseFixedWidth(row.boundaries[i*width:][:row.offsetWidth]) > serial-row.First
	})
	if end == 0 {
		return 0, false
	}
	number := parseFixedWidth(row.boundaries[end-row.indexWidth : end])
	if number > uint64(row.getLeaseCount()) {
		return 0, failIndex(reader, row.getKey())
	}
	return int(number) - 1, number > 0
}

// readLease decodes at most one lease. It returns nil if it fails reader, and may call reader.Get.
func (row *indexedRow) readLease(reader kv.Reader, cache *digestCache, index int) *storedLease {
	start, end := row.getEncodingBounds(index)
	if start > end || uint64(end) > uint64(len(row.encodings)) {
		failIndex(reader, row.getKey())
		return nil
	}
	return cache.readLease(reader, record.NewProviderKey(row.provider), row.getDigest(index), row.encodings[start:end])
}

// decode returns the whole row, which only writes need, or nil if it fails reader.
func (row *indexedRow) decode(reader kv.Reader, cache *digestCache) *leaseRow {
	decoded := &leaseRow{SerialRange: row.SerialRange, leases: make([]*storedLease, row.getLeaseCount())}
	for index := range decoded.leases {
		if decoded.leases[index] = row.readLease(reader, cache, index); decoded.leases[index] == nil {
			return nil
		}
		if start, end := row.getEncodingBounds(index); start == end {
			decoded.markShared(decoded.leases[index])
		}
	}
	return decoded
}

// hasAllOf reports whether the row accounts for every serial of lease.
func (row *indexedRow) hasAllOf(lease *storedLease) bool {
	if row.First > lease.Serials[0].First || lease.getLastSerial() > row.Last {
		return false
	}
	for index := range row.getLeaseCount() {
		if row.getDigest(index) == lease.digest {
			return true
		}
	}
	return false
}
