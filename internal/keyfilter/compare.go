package keyfilter

import (
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// MaxUnsplitCount is the entries of a part at or below which a difference costs less to send than to locate.
	MaxUnsplitCount = 16
	// splitCount is the parts into which a differing range is divided.
	splitCount = 16
	// blockBitCount is the bits, beyond the prefix of a selection's keys, that decide most of its entries.
	blockBitCount = 10
)

// Scanner is the read side of a Table.
type Scanner interface {
	Scan(first, last Fingerprint, cutoff int64, visit func(Entry) bool)
}

// Range is the fingerprints from First to Last, inclusive.
type Range struct{ First, Last Fingerprint }

// NewRange returns the fingerprints of the positions under prefix.
func NewRange(prefix keyspace.Prefix) Range {
	return Range{NewFingerprint(prefix.First()), NewFingerprint(prefix.Last())}
}

// Part is the digest of the entries in a range.
type Part struct {
	Range
	Count int
	Hash  uint64
}

// Code implements codec.Value.
func (p *Part) Code(c *codec.Codec) {
	var hash [8]byte
	binary.BigEndian.PutUint64(hash[:], p.Hash)
	width := p.Last - p.First
	codec.Uint(c, &p.First)
	codec.Uint(c, &width)
	codec.Uint(c, &p.Count)
	if c.Fixed(hash[:]); p.First > MaxFingerprint || width > MaxFingerprint-p.First {
		c.Fail("the range of %#x fingerprints from %#x ends above %#x", width, p.First, MaxFingerprint)
	} else if c.IsDecoding() {
		p.Last, p.Hash = p.First+width, binary.BigEndian.Uint64(hash[:])
	}
}

func (p *Part) add(entry Entry, salt uint64) {
	p.Count++
	p.Hash += mix(mix(uint64(entry.Fingerprint)^salt) + uint64(entry.Expiry) + mix(uint64(entry.Deadline)+salt))
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Selection is the entries of a filter that two servers compare.
type Selection struct {
	Filter Scanner
	// Keys selects each fingerprint that one of them has.
	Keys keyspace.Set
	// Cutoff omits the entries that expire at or before it.
	Cutoff int64
	// Salt must be unknown to providers, who could otherwise choose entries whose hashes cancel.
	Salt uint64
}

// scan visits the entries in bounds until visit returns false.
func (s *Selection) scan(bounds Range, visit func(Entry) bool) {
	blockLength := min(s.Keys.GetEnclosingPrefix().Len()+blockBitCount, BitCount)
	var nextBlock Fingerprint
	var hasAny, hasAll bool
	s.Filter.Scan(bounds.First, bounds.Last, s.Cutoff, func(entry Entry) bool {
		if entry.Fingerprint >= nextBlock {
			block := keyspace.NewPrefix(entry.Fingerprint.GetFirstPosition(), blockLength)
			hasAny, hasAll = s.Keys.Classify(block)
			nextBlock = entry.Fingerprint | (1<<(BitCount-blockLength) - 1) + 1
		}
		isSelected := hasAll
		if hasAny && !hasAll {
			isSelected, _ = s.Keys.Classify(entry.Fingerprint.GetPrefix())
		}
		return !isSelected || visit(entry)
	})
}

// ComputePart returns the digest of bounds.
func (s *Selection) ComputePart(bounds Range) Part {
	part := Part{Range: bounds}
	s.scan(bounds, func(entry Entry) bool {
		part.add(entry, s.Salt)
		return true
	})
	return part
}

// AppendSplit appends parts that together have the range of whole, and similar shares of its count.
func (s *Selection) AppendSplit(parts []Part, whole Part) []Part {
	maxCount := max((whole.Count+splitCount-1)/splitCount, MaxUnsplitCount/2)
	part, maxLength := Part{Range: whole.Range}, len(parts)+splitCount
	s.scan(whole.Range, func(entry Entry) bool {
		if part.Count == maxCount && len(parts)+1 < maxLength {
			part.Last = entry.Fingerprint - 1
			parts, part = append(parts, part), Part{Range: Range{entry.Fingerprint, whole.Last}}
		}
		part.add(entry, s.Salt)
		return true
	})
	return append(parts, part)
}

// Difference answers another server's parts, which are in ascending order.
type Difference struct {
	// Entries has all of each differing part that is not in NeedsSplit, up to Last.
	Entries Entries
	// NeedsSplit is the ascending indexes of the differing parts that are too large to send.
	NeedsSplit []int
	// Last is where the comparison ended.
	Last Fingerprint
}

// Compare returns the difference from parts, with at most maxCount entries, which must be positive.
func (s *Selection) Compare(parts []Part, maxCount int) (difference Difference) {
	for index, part := range parts {
		if part.Count > 0 {
			own := s.ComputePart(part.Range)
			if own == part || own.Count == 0 {
				continue
			}
			if part.Count > MaxUnsplitCount && part.Count >= own.Count/2 {
				difference.NeedsSplit = append(difference.NeedsSplit, index)
				continue
			}
		}
		s.scan(part.Range, func(entry Entry) bool {
			difference.Entries, difference.Last = append(difference.Entries, entry), entry.Fingerprint
			return len(difference.Entries) < maxCount
		})
		if len(difference.Entries) == maxCount {
			return difference
		}
	}
	difference.Last = MaxFingerprint
	return difference
}
