package keyfilter

import (
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/sketch"
)

const (
	// MaxSketchedCount bounds the entries, and so the memory and time, of one sketch.
	MaxSketchedCount = 1 << 17
	// entriesPerDifference is the sent entries that cost as much as one difference in a sketch.
	entriesPerDifference = 8
	// maxResentCount is the entries of a range up to which the server sends them all if the counts differ by an eighth.
	// A larger range is split first, unless the caller has under 1/minSplitShare: what it lacks is often contiguous.
	maxResentCount, minSplitShare = 1 << 14, 8
	// A Bloom filter pays for the difference from 1/bloomDifferenceShare of a range. For
	// up to maxUnfilteredCount entries it saves less than the further request costs.
	bloomDifferenceShare, maxUnfilteredCount = 24, 2048
	// MaxOpenCount is more entries than a filter has.
	MaxOpenCount = 1 << 30
	// minPreallocatedCount is the entries from which a reply is likely to fill its page.
	minPreallocatedCount = 2048
)

// Probe describes the caller's entries in one range. A digest shows whether they differ, and a sketch how.
type Probe struct {
	Part
	// Sketch may be nil.
	Sketch *sketch.Sketch
}

// Code implements codec.Value.
func (p *Probe) Code(c *codec.Codec) {
	p.Part.Code(c)
	codec.Optional(c, &p.Sketch)
}

// listSymbols returns those of bounds, which the caller must put back into symbolsPool.
func (s *Selection) listSymbols(bounds Range) *Symbols {
	all := acquireSymbols()
	for selected := range s.scanRanges(bounds) {
		s.Filter.AppendSymbols(all, selected, s.Cutoff, s.Salt)
	}
	return all
}

// OpenProbe is a probe that differs, but does not show how.
type OpenProbe struct {
	Index int
	// DifferenceCount is an estimate if the probe has a sketch, and otherwise a lower bound.
	DifferenceCount int
	// Count is that of the server's own Part.
	Count int
	// BloomFilter has the server's symbols in the range, or is empty. The message codes it.
	BloomFilter sketch.BloomFilter
}

// Code implements codec.Value.
func (p *OpenProbe) Code(c *codec.Codec) {
	codec.Uint(c, &p.Index)
	codec.Uint(c, &p.DifferenceCount)
	codec.Uint(c, &p.Count)
}

// Difference answers another server's probes, which are in ascending order.
type Difference struct {
	// Entries has, up to Last, at least those that the caller lacks in the probes that are not Open.
	Entries Entries
	Open    []OpenProbe
	// Last is where the comparison ended.
	Last Fingerprint
}

// Compare returns the difference from probes, with at most maxCount entries, which must be positive.
// With acceptsBloomFilters, an open probe that differs widely gets one.
func (s *Selection) Compare(probes []Probe, maxCount int, acceptsBloomFilters bool) (difference Difference) {
	add := func(entry Entry) bool {
		if len(difference.Entries) == minPreallocatedCount { // append would copy a full page five times
			difference.Entries = slices.Grow(difference.Entries, maxCount-minPreallocatedCount)
		}
		difference.Entries, difference.Last = append(difference.Entries, entry), entry.Fingerprint
		return len(difference.Entries) < maxCount
	}
	for index, probe := range probes {
		own := probe.Part
		if probe.Count > 0 {
			own = s.ComputePart(probe.Range)
		}
		if differenceCount, filter := s.visitNeeded(probe, own, acceptsBloomFilters, add); differenceCount > 0 {
			difference.Open = append(difference.Open, OpenProbe{index, differenceCount, own.Count, filter})
		}
		if len(difference.Entries) == maxCount {
			return difference
		}
	}
	difference.Last = MaxFingerprint
	return difference
}

// LacksManyEntries reports whether a caller with callerCount entries in a range lacks too many of the server's for a sketch.
func LacksManyEntries(callerCount, serverCount int) bool {
	return serverCount-callerCount > serverCount/entriesPerDifference
}

// visitNeeded visits, in ascending order, at least the entries that the caller of probe lacks, until visit
// returns false. If a further probe would find those at less cost, it returns the number of differences instead.
// own is the local digest of the range, unless the caller has nothing there.
func (s *Selection) visitNeeded(probe Probe, own Part, acceptsBloomFilter bool, visit func(Entry) bool) (differenceCount int, filter sketch.BloomFilter) {
	if probe.Count == 0 {
		s.scan(probe.Range, visit)
		return 0, nil
	}
	lacksMany, isSmall := LacksManyEntries(probe.Count, own.Count), own.Count <= maxResentCount
	switch differenceCount = max(own.Count-probe.Count, probe.Count-own.Count, 1); {
	case own == probe.Part || own.Count == 0:
		return 0, nil
	case probe.Count <= max(MaxUnsplitCount, own.Count/minSplitShare) || isSmall && (lacksMany || probe.Sketch == nil && differenceCount > own.Count/entriesPerDifference):
		s.scan(probe.Range, visit)
		return 0, nil
	case probe.Sketch == nil || lacksMany || own.Count > sketch.MaxBloomSymbolCount:
		return differenceCount, nil
	}
	symbols := s.listSymbols(probe.Range)
	defer symbolsPool.Put(symbols)
	difference, estimatedCount := probe.Sketch.Subtract(symbols.Values)
	switch differenceCount = max(differenceCount, estimatedCount); {
	case difference == nil && acceptsBloomFilter && own.Count > maxUnfilteredCount && differenceCount-max(own.Count-probe.Count, 0)*3/2 > own.Count/bloomDifferenceShare:
		return differenceCount, sketch.NewBloomFilter(symbols.Values)
	case difference == nil && isSmall && (differenceCount > own.Count/entriesPerDifference || own.Count <= maxUnfilteredCount):
		s.scan(probe.Range, visit)
	case difference == nil:
		return differenceCount, nil
	default:
		// A write may raise a needed entry meanwhile, so it is found by its fingerprint and not by another scan.
		for _, fingerprint := range symbols.listFingerprints(difference.LocalOnly) {
			if entry := s.Filter.Get(fingerprint); entry.Expiry > s.Cutoff && !visit(entry) {
				break
			}
		}
	}
	return 0, nil
}

// listFingerprints returns the distinct fingerprints of the selected values, in ascending order.
func (s *Symbols) listFingerprints(selected []uint64) (fingerprints []Fingerprint) {
	var set sketch.Set
	set.AddAll(selected)
	for i := 0; i < len(s.Values) && len(fingerprints) < len(selected); i++ {
		if set.Contains(s.Values[i]) {
			fingerprints = append(fingerprints, s.Fingerprints[i])
		}
	}
	slices.Sort(fingerprints)
	return slices.Compact(fingerprints)
}
