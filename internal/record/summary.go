package record

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// Summary is the count of a set of records and the sum of their hashes, modulo
// 2^256. Summaries of disjoint sets add up, so a store can cache them by range.
type Summary struct {
	Count int
	sum   [4]uint64
}

// Add includes the record with id and expiry.
func (s *Summary) Add(id ID, expiry int64) {
	var buffer [len(id) + 8]byte
	binary.BigEndian.PutUint64(buffer[copy(buffer[:], id[:]):], uint64(expiry))
	hash, added := sha256.Sum256(buffer[:]), Summary{Count: 1}
	for i := range added.sum {
		added.sum[i] = binary.LittleEndian.Uint64(hash[8*i:])
	}
	s.Merge(added)
}

// Merge includes the records of other.
func (s *Summary) Merge(other Summary) {
	s.Count += other.Count
	var carry uint64
	for i := range s.sum {
		s.sum[i], carry = bits.Add64(s.sum[i], other.sum[i], carry)
	}
}

// ComputeHash returns the first 16 bytes of SHA-256 of the little-endian sum.
func (s *Summary) ComputeHash() [16]byte {
	var buffer [32]byte
	for i, word := range s.sum {
		binary.LittleEndian.PutUint64(buffer[8*i:], word)
	}
	hash := sha256.Sum256(buffer[:])
	return [16]byte(hash[:])
}
