// Package codec implements the binary encoding of every wire and stored format.
//
// A type describes its layout once, in a Code method that both encodes and
// decodes. Decoding never panics and allocates in proportion to the input.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Value is a type with a binary layout. Code must not modify the value while
// encoding, because encoded values are shared between goroutines.
type Value interface {
	Code(c *Codec)
}

// Codec is an encoder or a decoder. After the first decoding error every
// operation does nothing.
type Codec struct {
	buffer   []byte
	decoding bool
	err      error
	// An encoder with isSizing adds to size, and leaves buffer empty.
	isSizing bool
	size     int
	// scratch is the buffer that Encode reuses.
	scratch []byte
}

// maxScratchSize bounds the buffer that an idle Codec keeps.
const maxScratchSize = 64 << 10

// codecPool avoids an allocation per call, since a Codec escapes through Value.Code.
var codecPool = sync.Pool{New: func() any { return &Codec{} }}

func acquireCodec() *Codec {
	c, _ := codecPool.Get().(*Codec)
	return c
}

// release returns the buffer and the error of c, which must not be used again.
func (c *Codec) release() ([]byte, error) {
	buffer, err := c.buffer, c.err
	c.buffer, c.decoding, c.err = nil, false, nil
	codecPool.Put(c)
	return buffer, err
}

// Append appends the encoding of value to buffer.
func Append(buffer []byte, value Value) []byte {
	c := acquireCodec()
	c.buffer = buffer
	value.Code(c)
	buffer, _ = c.release() // an encoder has no error
	return buffer
}

// GetSize returns the length of the encoding of value.
func GetSize(value Value) int {
	c := acquireCodec()
	c.isSizing, c.size = true, 0
	value.Code(c)
	size := c.size
	c.isSizing = false
	_, _ = c.release() // an encoder has no error
	return size
}

// Encode returns the encoding of value. Up to maxScratchSize it allocates once.
func Encode(value Value) []byte {
	c := acquireCodec()
	c.buffer = c.scratch[:0]
	if value.Code(c); cap(c.buffer) <= maxScratchSize {
		c.scratch, c.buffer = c.buffer, append([]byte{}, c.buffer...)
	}
	encoded, _ := c.release() // an encoder has no error
	return encoded
}

// Decode fills the zero value from all of data. The value does not alias data.
func Decode(data []byte, value Value) error {
	c := acquireCodec()
	c.buffer, c.decoding = data, true
	if value.Code(c); len(c.buffer) > 0 {
		c.Fail("%d trailing bytes", len(c.buffer))
	}
	_, err := c.release()
	return err
}

// Func adapts a layout function to Value.
type Func func(c *Codec)

// Code calls f.
func (f Func) Code(c *Codec) { f(c) }

// IsDecoding reports whether c is a decoder that has not failed.
func (c *Codec) IsDecoding() bool { return c.decoding && c.err == nil }

// IsEncoding reports whether c is an encoder.
func (c *Codec) IsEncoding() bool { return !c.decoding }

// Fail records a decoding error, unless one is recorded already.
func (c *Codec) Fail(format string, arguments ...any) {
	if c.decoding && c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
		c.buffer = nil
	}
}

func (c *Codec) consume(length int) []byte {
	if length > len(c.buffer) {
		c.Fail("expected %d more bytes, got %d", length, len(c.buffer))
		return nil
	}
	data := c.buffer[:length]
	c.buffer = c.buffer[length:]
	return data
}

// Fixed codes exactly len(data) bytes.
func (c *Codec) Fixed(data []byte) {
	switch {
	case c.decoding:
		copy(data, c.consume(len(data)))
	case c.isSizing:
		c.size += len(data)
	default:
		c.buffer = append(c.buffer, data...)
	}
}

// Uint codes a non-negative integer as an unsigned LEB128 varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](c *Codec, value *T) {
	if !c.decoding {
		if c.isSizing {
			c.size += (bits.Len64(uint64(*value)|1) + 6) / 7
		} else {
			c.buffer = binary.AppendUvarint(c.buffer, uint64(*value))
		}
		return
	}
	decoded, length := binary.Uvarint(c.buffer)
	switch {
	case length <= 0:
		c.Fail("truncated or overlong varint")
	case T(decoded) < 0 || uint64(T(decoded)) != decoded:
		c.Fail("integer %d is out of range", decoded)
	default:
		c.buffer = c.buffer[length:]
		*value = T(decoded)
	}
}

// Flags codes up to 64 booleans as one varint, first flag in the lowest bit. A
// decoder that has failed clears them, so that it enters no optional field.
func (c *Codec) Flags(flags ...*bool) {
	var bits uint64
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	Uint(c, &bits)
	if !c.decoding {
		return
	}
	if bits>>len(flags) != 0 {
		c.Fail("unknown flag in %#x", bits)
	}
	for i, flag := range flags {
		*flag = c.err == nil && bits>>i&1 == 1
	}
}

func (c *Codec) codeLength(length, maxLength int) int {
	Uint(c, &length)
	if c.decoding && length > min(maxLength, len(c.buffer)) {
		c.Fail("length %d exceeds the limit of %d or the remaining %d bytes", length, maxLength, len(c.buffer))
		return 0
	}
	return length
}

// Bytes codes a length and that many bytes. Zero bytes decode to nil.
func Bytes[T ~[]byte](c *Codec, value *T, maxLength int) {
	length := c.codeLength(len(*value), maxLength)
	if !c.decoding {
		c.Fixed(*value)
	} else if length > 0 {
		*value = slices.Clone(c.consume(length))
	}
}

// String codes a string like Bytes.
func (c *Codec) String(value *string, maxLength int) {
	data := []byte(*value)
	Bytes(c, &data, maxLength)
	if c.decoding {
		*value = string(data)
	}
}

// maxPreallocatedCount keeps a false count from allocating much more than the input.
const maxPreallocatedCount = 16

// sizeSampleCount is the elements from which an encoder estimates the size of a slice.
const sizeSampleCount = 256

// SliceFunc codes a count and that many elements of at least one byte each.
func SliceFunc[T any](c *Codec, values *[]T, maxCount int, codeElement func(*T)) {
	count := c.codeLength(len(*values), maxCount)
	if c.decoding {
		*values = slices.Grow(*values, min(count, maxPreallocatedCount))
	}
	for i, startSize := 0, len(c.buffer); i < count && c.err == nil; i++ {
		if c.decoding {
			if i > 0 && i == cap(*values) { // as many as the input can hold, at the size of those so far
				*values = slices.Grow(*values, min(count-i, i*len(c.buffer)/max(startSize-len(c.buffer), i)+i))
			}
			var element T
			*values = append(*values, element)
		} else if i == sizeSampleCount && !c.isSizing { // append would copy a long encoding five times
			c.buffer = slices.Grow(c.buffer, (len(c.buffer)-startSize)*(count+count/16-i)/i)
		}
		codeElement(&(*values)[i])
	}
}

type pointerTo[T any] interface {
	*T
	Value
}

// Slice codes a count and that many values.
func Slice[T any, P pointerTo[T]](c *Codec, values *[]T, maxCount int) {
	SliceFunc(c, values, maxCount, func(element *T) { P(element).Code(c) })
}

// Pointers codes a slice of non-nil pointers like Slice.
func Pointers[T any, P pointerTo[T]](c *Codec, values *[]*T, maxCount int) {
	SliceFunc(c, values, maxCount, func(element **T) {
		if c.decoding {
			*element = new(T)
		}
		P(*element).Code(c)
	})
}

// Optional codes a presence byte and, for a non-nil pointer, the value.
func Optional[T any, P pointerTo[T]](c *Codec, value **T) {
	present := *value != nil
	c.Flags(&present)
	if !present {
		return
	}
	if c.decoding {
		*value = new(T)
	}
	P(*value).Code(c)
}

// FormatVersions is FormatVersion for a format that also decodes the versions from
// oldest on. It encodes newest, and returns the version in use.
func (c *Codec) FormatVersions(name string, oldest, newest uint64) uint64 {
	version := newest
	Uint(c, &version)
	if version < oldest || version > newest {
		c.Refuse("%s has format version %d, but only versions %d to %d are supported", name, version, oldest, newest)
	}
	return version
}

// FormatVersion codes the version number of a format and rejects any other.
func (c *Codec) FormatVersion(name string, supported uint64) {
	version := supported
	Uint(c, &version)
	if version != supported {
		c.Refuse("%s has format version %d, but only version %d is supported", name, version, supported)
	}
}
