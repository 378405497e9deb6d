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

// NewSketchProbe returns a probe with a sketch of about cellCount cells.
func (s *Selection) NewSketchProbe(bounds Range, cellCount int) Probe {
	symbols := s.listSymbols(bounds)
	defer symbolsPool.Put(symbols)
	part := Part{Range: bounds, Count: len(symbols.Values)}
	for _, symbol := range symbols.Values {
		part.Hash += symbol
	}
	return Probe{part, sketch.New(symbols.Values, cellCount)}
}

// OpenProbe is a probe that differs, but does not show how.
type OpenProbe struct {
	Index int
	// DifferenceCount is an estimate if the probe has a sketch, and otherwise a lower bound.
	DifferenceCount int
	// Count is that of the server's own Part.
	Count int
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
func (s *Selection) Compare(probes []Probe, maxCount int) (difference Difference) {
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
		if differenceCount := s.visitNeeded(probe, own, add); differenceCount > 0 {
			difference.Open = append(difference.Open, OpenProbe{index, differenceCount, own.Count})
		}
		if len(difference.Entries) == maxCount {
			return difference
		}
	}
	difference.Last = MaxFingerprint
	return difference
}

// visitNeeded visits, in ascending order, at least the entries that the caller of probe lacks, until visit
// returns false. If a further probe would find those at less cost, it returns the number of differences instead.
// own is the local digest of the range, unless the caller has nothing there.
func (s *Selection) visitNeeded(probe Probe, own Part, visit func(Entry) bool) (differenceCount int) {
	if probe.Count == 0 {
		s.scan(probe.Range, visit)
		return 0
	}
	switch differenceCount = max(own.Count-probe.Count, probe.Count-own.Count, 1); {
	case own == probe.Part || own.Count == 0:
		return 0
	case probe.Count <= max(MaxUnsplitCount, own.Count/minSplitShare) || own.Count <= maxResentCount && differenceCount > own.Count/entriesPerDifference:
		s.scan(probe.Range, visit)
		return 0
	case probe.Sketch == nil || own.Count > 2*MaxSketchedCount:
		return differenceCount
	}
	symbols := s.listSymbols(probe.Range)
	defer symbolsPool.Put(symbols)
	switch difference, estimatedCount := probe.Sketch.Subtract(symbols.Values); {
	case difference == nil && estimatedCount > own.Count/entriesPerDifference:
		s.scan(probe.Range, visit)
	case difference == nil:
		return max(differenceCount, estimatedCount)
	default:
		// A write may raise a needed entry meanwhile, so it is found by its fingerprint and not by another scan.
		for _, fingerprint := range symbols.listFingerprints(difference.LocalOnly) {
			if entry := s.Filter.Get(fingerprint); entry.Expiry > s.Cutoff && !visit(entry) {
				break
			}
		}
	}
	return 0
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
