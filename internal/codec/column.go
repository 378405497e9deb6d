package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// MaxColumnLength is the highest number of values in one call of Column.
const MaxColumnLength = 64

// Column codes 1 to MaxColumnLength values, whose number the caller knows. It has their minimum, the greatest
// common divisor of their distances from it, and each distance as a multiple of that, in as few bits as all fit.
func Column(c *Codec, values []uint64) {
	var minimum, step uint64
	var bitCount uint8
	if c.IsEncoding() {
		minimum = slices.Min(values)
		for i := 0; i < len(values) && step != 1; i++ {
			step = ComputeDivisor(values[i]-minimum, step)
		}
		bitCount = uint8(bits.Len64((slices.Max(values) - minimum) / max(step, 1)))
	}
	if Uint(c, &minimum); len(values) > 1 {
		Uint(c, &step)
	}
	if step != 0 {
		Uint(c, &bitCount)
	}
	if bitCount > 64 {
		c.Fail("a column has %d bits for each value, expected at most 64", bitCount)
		return
	}
	var packed [8*MaxColumnLength + 16]byte
	for i := 0; c.IsEncoding() && step != 0 && i < len(values); i++ {
		multiple, offset := values[i]-minimum, i*int(bitCount)
		if step > 1 {
			multiple /= step
		}
		binary.LittleEndian.PutUint64(packed[offset/8:], uint64(packed[offset/8])|multiple<<(offset%8))
		packed[offset/8+8] = byte(multiple >> (64 - offset%8))
	}
	c.Fixed(packed[:(len(values)*int(bitCount)+7)/8])
	for i := 0; c.IsDecoding() && i < len(values); i++ {
		offset := i * int(bitCount)
		multiple := binary.LittleEndian.Uint64(packed[offset/8:])>>(offset%8) | uint64(packed[offset/8+8])<<(64-offset%8)
		values[i] = minimum + multiple&(math.MaxUint64>>(64-bitCount))*step
	}
}

// ComputeDivisor returns the greatest common divisor of a and b. It is fastest if that is b.
func ComputeDivisor(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// Groups codes a count and that many elements, in groups of up to MaxColumnLength that take at least one byte each.
func Groups[T any](c *Codec, values *[]T, maxCount int, codeGroup func([]T)) {
	count := len(*values)
	if Uint(c, &count); c.decoding {
		if count > min(maxCount, len(c.buffer)*MaxColumnLength) {
			c.Fail("count %d exceeds the limit of %d or what the remaining %d bytes can hold", count, maxCount, len(c.buffer))
		}
		if c.err != nil || count == 0 {
			return
		}
		*values = make([]T, count)
	}
	for first := 0; first < count && c.err == nil; first += MaxColumnLength {
		codeGroup((*values)[first:min(first+MaxColumnLength, count)])
	}
}
