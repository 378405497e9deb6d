package codec

import "encoding/binary"

// Word codes an integer as all its bytes, little-endian. That is shorter than a varint for hashes.
func Word[T uint32 | uint64](c *Codec, value *T) {
	var data [8]byte
	size := 8
	if uint64(^T(0))>>32 == 0 {
		size = 4
	}
	binary.LittleEndian.PutUint64(data[:], uint64(*value))
	if c.Fixed(data[:size]); c.IsDecoding() {
		*value = T(binary.LittleEndian.Uint64(data[:]))
	}
}

// Words codes a count and that many values of Word.
func Words[T uint32 | uint64](c *Codec, values *[]T, maxCount int) {
	SliceFunc(c, values, maxCount, func(value *T) { Word(c, value) })
}
