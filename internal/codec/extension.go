package codec

import (
	"errors"
	"fmt"
	"math"
)

// ErrUnsupported is wrapped, beside ErrMalformed, by the decoding errors of
// input that another release may have written.
var ErrUnsupported = errors.New("incompatible release")

// Refuse is Fail for an unknown format version, type or required extension.
func (c *Codec) Refuse(format string, arguments ...any) {
	if c.IsDecoding() {
		c.Fail(format, arguments...)
		c.err = fmt.Errorf("%w: %w", ErrUnsupported, c.err)
	}
}

// Extension codes an optional field as its number, its length and its value.
// Extensions follow all other fields of an outermost value, in ascending order
// of number. A decoder that does not know one skips it if the number is even,
// and refuses the input if it is odd.
func Extension[T any, P pointerTo[T]](c *Codec, number uint64, value **T) {
	var data []byte
	switch {
	case c.IsEncoding() && *value != nil:
		data = Encode(P(*value))
		Uint(c, &number)
		Bytes(c, &data, math.MaxInt)
	case c.skipExtensionsBelow(number):
		Uint(c, &number)
		Bytes(c, &data, math.MaxInt)
		*value = new(T)
		if err := Decode(data, P(*value)); err != nil {
			c.Fail("extension %d: %v", number, err)
		}
	}
}

// SkipExtensions ends an outermost value. It consumes the unknown extensions.
func (c *Codec) SkipExtensions() { c.skipExtensionsBelow(math.MaxUint64) }

// skipExtensionsBelow reports whether the input continues with extension limit.
func (c *Codec) skipExtensionsBelow(limit uint64) bool {
	for c.IsDecoding() && len(c.buffer) > 0 {
		var number uint64
		rest := c.buffer
		if Uint(c, &number); c.err == nil && number >= limit {
			c.buffer = rest
			return number == limit
		}
		if c.consume(c.codeLength(0, math.MaxInt)); number%2 == 1 {
			c.Refuse("required extension %d is unknown", number)
		}
	}
	return false
}
