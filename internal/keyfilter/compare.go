package keyfilter

import (
	"encoding/binary"
	"iter"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// MaxUnsplitCount is the entries of a part at or below which a difference costs less to send than to locate.
	MaxUnsplitCount = 16
	// splitCount is the parts into which a differing range is divided.
	splitCount = 16
	// minEvenSplitCount is the entries from which a range is divided by its width, which needs no walk over them.
	minEvenSplitCount = 4096
)

// Scanner is the read side of a Table.
type Scanner interface {
	Scan(first, last Fingerprint, cutoff int64, visit func(Entry) bool)
	ComputePart(bounds Range, cutoff int64, salt uint64) Part
	AppendSymbols(symbols *Symbols, bounds Range, cutoff int64, salt uint64)
	Get(fingerprint Fingerprint) Entry
}

// Range is the fingerprints from First to Last, inclusive.
type Range struct{ First, Last Fingerprint }

// NewRange returns the fingerprints of the positions under prefix.
func NewRange(prefix keyspace.Prefix) Range {
	return Range{NewFingerprint(prefix.First()), NewFingerprint(prefix.Last())}
}

// Part is the digest of the entries in a range: the count and the sum of their Symbols.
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

// scanRanges yields the parts of bounds that Keys selects.
func (s *Selection) scanRanges(bounds Range) iter.Seq[Range] {
	const shift = 64 - BitCount
	return func(yield func(Range) bool) {
		for words := range s.Keys.ScanWordRanges(uint64(bounds.First)<<shift, uint64(bounds.Last)<<shift, BitCount) {
			selected, isContinued := Range{Fingerprint(words.First >> shift), Fingerprint(words.Last >> shift)}, true
			if words.IsPartial {
				s.Filter.Scan(selected.First, selected.Last, s.Cutoff, func(entry Entry) bool {
					hasAny, _ := s.Keys.ClassifyWord(uint64(entry.Fingerprint)<<shift, BitCount)
					isContinued = !hasAny || yield(Range{entry.Fingerprint, entry.Fingerprint})
					return isContinued
				})
			} else {
				isContinued = yield(selected)
			}
			if !isContinued {
				return
			}
		}
	}
}

// scan visits the entries in bounds until visit returns false.
func (s *Selection) scan(bounds Range, visit func(Entry) bool) {
	isContinued := true
	for selected := range s.scanRanges(bounds) {
		s.Filter.Scan(selected.First, selected.Last, s.Cutoff, func(entry Entry) bool {
			isContinued = visit(entry)
			return isContinued
		})
		if !isContinued {
			return
		}
	}
}

// ComputePart returns the digest of bounds.
func (s *Selection) ComputePart(bounds Range) Part {
	part := Part{Range: bounds}
	for selected := range s.scanRanges(bounds) {
		added := s.Filter.ComputePart(selected, s.Cutoff, s.Salt)
		part.Count, part.Hash = part.Count+added.Count, part.Hash+added.Hash
	}
	return part
}

// Split returns ranges that together have that of whole, and similar shares of its count or of its width.
func (s *Selection) Split(whole Part) (ranges []Range) {
	first := whole.First
	if step := (whole.Last - whole.First + 1) / splitCount; whole.Count >= minEvenSplitCount && step > 0 {
		for ; len(ranges)+1 < splitCount; first += step {
			ranges = append(ranges, Range{first, first + step - 1})
		}
		return append(ranges, Range{first, whole.Last})
	}
	maxCount, count := max((whole.Count+splitCount-1)/splitCount, MaxUnsplitCount/2), 0
	s.scan(whole.Range, func(entry Entry) bool {
		if count == maxCount {
			ranges, first, count = append(ranges, Range{first, entry.Fingerprint - 1}), entry.Fingerprint, 0
		}
		count++
		return len(ranges)+1 < splitCount
	})
	return append(ranges, Range{first, whole.Last})
}
