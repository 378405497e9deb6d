package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// Item is what reconciliation needs to know about a record.
type Item struct {
	// Position is the first 64 bits of the record's position.
	Position uint64
	Expiry   int64
	// Hash is the first 16 bytes of SHA-256 of the record's ID.
	Hash [16]byte
}

// NewItem returns the item of the record with id and expiry.
func NewItem(id *ID, expiry int64) Item {
	hash := sha256.Sum256(id[:])
	return Item{Position: binary.BigEndian.Uint64(id[:]), Expiry: expiry, Hash: [16]byte(hash[:])}
}

// hashWith returns SHA-256 of the item's hash and number.
func (item *Item) hashWith(number uint64) [sha256.Size]byte {
	var buffer [len(item.Hash) + 8]byte
	binary.BigEndian.PutUint64(buffer[copy(buffer[:], item.Hash[:]):], number)
	return sha256.Sum256(buffer[:])
}

// ComputeFingerprint returns a short name of the record. A random salt keeps
// providers from constructing records whose fingerprints collide.
func (item *Item) ComputeFingerprint(salt uint64) [8]byte {
	hash := item.hashWith(salt)
	return [8]byte(hash[:])
}

// ComputeShortID returns a 16-bit name of the record, by multiply-shift hashing. Short IDs
// collide often, so a sum of GetChecksum must confirm whatever they suggest.
func (item *Item) ComputeShortID(salt uint64) uint16 {
	return uint16(binary.BigEndian.Uint64(item.Hash[:]) * (salt | 1) >> 48)
}

// GetChecksum returns the bits of the record's hash that its short ID does not depend on.
func (item *Item) GetChecksum() uint64 { return binary.BigEndian.Uint64(item.Hash[8:]) }

// Summary is the count of a set of records and the sum of their hashes, modulo
// 2^256. Summaries of disjoint sets add up, so a store can cache them by range.
type Summary struct {
	Count int
	sum   [4]uint64
}

// Add includes the record of item.
func (s *Summary) Add(item Item) {
	hash, added := item.hashWith(uint64(item.Expiry)), Summary{Count: 1}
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

// Overlaps reports whether r and other, which are not empty, have an ID in common.
func (r Range) Overlaps(other Range) bool {
	startsBelow := func(a, b Range) bool { return len(b.Upper) == 0 || bytes.Compare(a.Lower, b.Upper) < 0 }
	return startsBelow(r, other) && startsBelow(other, r)
}

// Intersect returns the IDs in both r and other, which must overlap.
func (r Range) Intersect(other Range) Range {
	if bytes.Compare(other.Lower, r.Lower) > 0 {
		r.Lower = other.Lower
	}
	if len(r.Upper) == 0 || len(other.Upper) > 0 && bytes.Compare(other.Upper, r.Upper) < 0 {
		r.Upper = other.Upper
	}
	return r
}

// NewWordRange returns the IDs whose first 64 bits are from first to last, inclusive.
func NewWordRange(first, last uint64) Range {
	newBound := func(word uint64) []byte { return bytes.TrimRight(binary.BigEndian.AppendUint64(nil, word), "\x00") }
	return Range{Lower: newBound(first), Upper: newBound(last + 1)} // an overflow is unbounded
}
