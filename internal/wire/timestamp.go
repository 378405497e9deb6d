package wire

import "github.com/wayfern/wayfern/internal/codec"

// expectedTimestampSize is the encoding of a policy.Timestamp of 3 coordinators.
const expectedTimestampSize = 150

// TimestampRequest asks a server for its policy.Timestamp if that is after KnownTime.
type TimestampRequest struct {
	// KnownTime is in Unix milliseconds, or 0.
	KnownTime int64
}

// Code implements codec.Value.
func (m *TimestampRequest) Code(c *codec.Codec) { codec.Uint(c, &m.KnownTime) }

// codeFlagged codes an optional value whose presence is in an earlier Flags.
func codeFlagged[T any, P interface {
	*T
	codec.Value
}](c *codec.Codec, isPresent bool, value **T) {
	if !isPresent {
		return
	}
	if *value == nil { // also after an error in an earlier field
		*value = new(T)
	}
	P(*value).Code(c)
}
