// Package codectest has the fuzz target that the coordinators' formats share.
package codectest

import (
	"bytes"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
)

// FuzzRoundTrip checks that seed decodes, that no input makes the decoder
// panic, and that whatever it accepts has a stable encoding.
func FuzzRoundTrip[T any, P interface {
	*T
	codec.Value
}](f *testing.F, seed P) {
	encodedSeed := codec.Encode(seed)
	f.Add(encodedSeed)
	f.Fuzz(func(t *testing.T, data []byte) {
		first, second := P(new(T)), P(new(T))
		err := codec.Decode(data, first)
		encoded := encodedSeed
		if err == nil {
			encoded = codec.Encode(first)
		}
		if bytes.Equal(data, encodedSeed) && (err != nil || !bytes.Equal(encoded, data)) {
			t.Fatalf("the seed %x became %x, with error %v", data, encoded, err)
		}
		if err := codec.Decode(encoded, second); err != nil || !bytes.Equal(codec.Encode(second), encoded) {
			t.Fatalf("the encoding %x is not stable, with error %v", encoded, err)
		}
	})
}
