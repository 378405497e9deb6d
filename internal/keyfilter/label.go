package keyfilter

import (
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/codec"
)

// labelBitCount gives a reply of 24 labels a false match in 1 of 2,700 reads.
const labelBitCount = 16

// Label tells the fingerprints under a reader's prefix apart, so that the reader never names its own.
type Label uint16

// GetLabel returns the bits of f that follow a prefix of prefixLength, or its last ones.
func (f Fingerprint) GetLabel(prefixLength int) Label {
	return Label(f >> max(BitCount-labelBitCount-prefixLength, 0))
}

// Code implements codec.Value.
func (label *Label) Code(c *codec.Codec) {
	var encoded [2]byte
	binary.BigEndian.PutUint16(encoded[:], uint16(*label))
	if c.Fixed(encoded[:]); c.IsDecoding() {
		*label = Label(binary.BigEndian.Uint16(encoded[:]))
	}
}
