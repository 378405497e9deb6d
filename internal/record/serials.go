package record

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sort"

	"github.com/wayfern/wayfern/internal/codec"
)

// These limits keep a lease small, since it travels in every reply. A provider
// with more ranges signs several leases.
const (
	// MaxSerialRangeCount is the highest number of ranges in a lease.
	MaxSerialRangeCount = 128
	// maxPackedSize is the highest number of bytes for the ranges after the first.
	maxPackedSize = 256
)

// SerialRange is the serials from First to Last, inclusive.
type SerialRange struct{ First, Last uint64 }

// AppendSerial adds serial, which must exceed all serials in ranges, to ranges.
func AppendSerial(ranges []SerialRange, serial uint64) []SerialRange {
	if count := len(ranges); count > 0 && ranges[count-1].Last+1 == serial {
		ranges[count-1].Last = serial
		return ranges
	}
	return append(ranges, SerialRange{serial, serial})
}

// ContainsSerial reports whether ascending, disjoint ranges have serial.
func ContainsSerial(ranges []SerialRange, serial uint64) bool {
	index := sort.Search(len(ranges), func(i int) bool { return ranges[i].Last >= serial })
	return index < len(ranges) && ranges[index].First <= serial
}

// SplitSerials divides ascending, disjoint ranges into lists that each fit a lease.
func SplitSerials(ranges []SerialRange) (lists [][]SerialRange) {
	for len(ranges) > 0 {
		count := min(len(ranges), MaxSerialRangeCount)
		for len(packRanges(ranges[:count])) > maxPackedSize {
			count = count * 7 / 8
		}
		lists, ranges = append(lists, ranges[:count:count]), ranges[count:]
	}
	return lists
}

// codeSerials codes the count, the first range, and the others packed. Unless
// rest is nil, it has those others, and ranges only the first.
func codeSerials(c *codec.Codec, ranges *[]SerialRange, rest *packedRanges) {
	count := len(*ranges)
	if rest != nil {
		count = rest.count
	}
	if codec.Uint(c, &count); count == 0 {
		return
	}
	var first, span uint64
	var packed []byte
	if c.IsEncoding() {
		if first, span, packed = (*ranges)[0].First, (*ranges)[0].Last-(*ranges)[0].First, packRanges(*ranges); rest != nil {
			packed = rest.data
		}
	}
	codec.Uint(c, &first)
	if codec.Uint(c, &span); count > 1 {
		codec.Bytes(c, &packed, maxPackedSize)
	}
	if !c.IsDecoding() {
		return
	}
	if count > MaxSerialRangeCount {
		c.Fail("a lease has %d serial ranges, expected at most %d", count, MaxSerialRangeCount)
	} else if rest != nil {
		*ranges, *rest = []SerialRange{{first, first + span}}, packedRanges{count, packed}
	} else if *ranges = unpackRanges(first, span, count, packed); *ranges == nil {
		c.Fail("serial ranges are truncated, overflow or have the wrong code orders")
	}
}

// chooseOrders returns the code orders for the gaps and the spans of the ranges
// after the first: one less than the median bit length of each.
func chooseOrders(ranges []SerialRange) (orders [2]int) {
	var counts [2][65]int
	for i := 1; i < len(ranges); i++ {
		counts[0][bits.Len64(ranges[i].First-ranges[i-1].Last-1)]++
		counts[1][bits.Len64(ranges[i].Last-ranges[i].First)]++
	}
	for kind := range orders {
		length := 0
		for total := counts[kind][0]; total < len(ranges)/2; total += counts[kind][length] {
			length++
		}
		orders[kind] = max(length-1, 0)
	}
	return orders
}

// packRanges returns the two orders, then the gap and the span of each range
// after the first.
func packRanges(ranges []SerialRange) []byte {
	if len(ranges) < 2 {
		return nil
	}
	orders := chooseOrders(ranges)
	stream := bitStream{data: append(make([]byte, 0, 2+2*len(ranges)), byte(orders[0]), byte(orders[1])), offset: 16}
	for i := 1; i < len(ranges); i++ {
		stream.writeNumber(ranges[i].First-ranges[i-1].Last-1, orders[0])
		stream.writeNumber(ranges[i].Last-ranges[i].First, orders[1])
	}
	return stream.data
}

// unpackRanges reverses packRanges. It returns nil for malformed input.
func unpackRanges(first, span uint64, count int, packed []byte) []SerialRange {
	if span > math.MaxUint64-first || count > 1 && len(packed) < 2 {
		return nil
	}
	ranges := append(make([]SerialRange, 0, count), SerialRange{first, first + span})
	if count == 1 {
		return ranges
	}
	orders, stream := [2]int{int(packed[0]), int(packed[1])}, bitStream{data: packed, offset: 16}
	for last := first + span; len(ranges) < count; last = ranges[len(ranges)-1].Last {
		gap, span := stream.readNumber(orders[0]), stream.readNumber(orders[1])
		if stream.isMalformed || gap >= math.MaxUint64-last || span > math.MaxUint64-(last+gap+1) {
			return nil
		}
		ranges = append(ranges, SerialRange{last + gap + 1, last + gap + 1 + span})
	}
	// With other orders, the signed encoding could exceed maxPackedSize.
	if orders != chooseOrders(ranges) || (stream.offset+7)/8 != len(packed) {
		return nil
	}
	return ranges
}

// bitStream holds numbers in an exponential Golomb code, lowest bit first. A
// number is n zeros and a one, where n is its bit length beyond the order, and
// then its bits below the leading one, or its order's bits if n is 0.
type bitStream struct {
	data        []byte
	offset      int
	isMalformed bool
}

// wordBitCount is the bits that one access of 8 bytes reaches at any offset.
const wordBitCount = 56

func (s *bitStream) writeBits(value uint64, count int) {
	for ; count > 0; count -= wordBitCount {
		step, start := min(count, wordBitCount), s.offset/8
		word := value & (1<<step - 1) << (s.offset % 8)
		if start < len(s.data) {
			word |= uint64(s.data[start])
		}
		value, s.offset = value>>step, s.offset+step
		s.data = binary.LittleEndian.AppendUint64(s.data[:start], word)[:(s.offset+7)/8]
	}
}

func (s *bitStream) writeNumber(number uint64, order int) {
	excess := bits.Len64(number >> order)
	length := order + max(excess-1, 0)
	if excess+1+length <= wordBitCount {
		s.writeBits((number<<1|1)<<excess, excess+1+length)
		return
	}
	s.writeBits(0, excess)
	s.writeBits(1, 1)
	s.writeBits(number, length)
}

// peekBits returns at least the next wordBitCount bits, with zeros after the end.
func (s *bitStream) peekBits() uint64 {
	rest := s.data[s.offset/8:]
	if len(rest) >= 8 {
		return binary.LittleEndian.Uint64(rest) >> (s.offset % 8)
	}
	var padded [8]byte
	copy(padded[:], rest)
	return binary.LittleEndian.Uint64(padded[:]) >> (s.offset % 8)
}

func (s *bitStream) readBits(count int) (value uint64) {
	if s.isMalformed = s.isMalformed || s.offset+count > 8*len(s.data); s.isMalformed {
		return 0
	}
	for readCount := 0; readCount < count; readCount += wordBitCount {
		step := min(count-readCount, wordBitCount)
		value |= s.peekBits() & (1<<step - 1) << readCount
		s.offset += step
	}
	return value
}

func (s *bitStream) readNumber(order int) uint64 {
	word := s.peekBits()
	excess := bits.TrailingZeros64(word)
	if count := order + max(excess-1, 0); excess+1+count <= min(wordBitCount, 8*len(s.data)-s.offset) {
		s.offset += excess + 1 + count
		return uint64(min(excess, 1))<<count | word>>(excess+1)&(1<<count-1)
	}
	length := order
	for s.readBits(1) == 0 && !s.isMalformed {
		length++
	}
	if s.isMalformed = s.isMalformed || length > 64; length == order {
		return s.readBits(order)
	}
	return 1<<(length-1) | s.readBits(length-1)
}
