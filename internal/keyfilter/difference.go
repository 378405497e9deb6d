package keyfilter

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/sketch"
)

const (
	// MaxSketchedCount bounds the entries, and so the memory and time, of one sketch.
	MaxSketchedCount = 1 << 17
	// entriesPerDifference is the sent entries that cost as much as one difference in a sketch.
	entriesPerDifference = 5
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

// listSymbols returns a symbol for each entry in bounds, in ascending order of fingerprint.
func (s *Selection) listSymbols(bounds Range, expectedCount int) []uint64 {
	symbols, hasher := make([]uint64, 0, expectedCount), sketch.NewHasher(s.Salt)
	s.scan(bounds, func(entry Entry) bool {
		symbols = append(symbols, s.computeSymbol(&hasher, entry))
		return true
	})
	return symbols
}

// computeSymbol ignores a deadline that a Part ignores.
func (s *Selection) computeSymbol(hasher *sketch.Hasher, entry Entry) uint64 {
	if entry.Deadline <= s.Cutoff {
		entry.Deadline = 0
	}
	return hasher.Hash(uint64(entry.Fingerprint), uint64(roundToSeconds(entry.Expiry))<<32|uint64(roundToSeconds(entry.Deadline)))
}

// NewSketchProbe returns a probe with a sketch of about cellCount cells.
func (s *Selection) NewSketchProbe(bounds Range, cellCount int) Probe {
	part := s.ComputePart(bounds)
	return Probe{part, sketch.New(s.listSymbols(bounds, part.Count), cellCount)}
}

// OpenProbe is a probe that differs, but does not show how.
type OpenProbe struct {
	Index int
	// DifferenceCount is an estimate if the probe has a sketch, and otherwise a lower bound.
	DifferenceCount int
}

// Code implements codec.Value.
func (p *OpenProbe) Code(c *codec.Codec) {
	codec.Uint(c, &p.Index)
	codec.Uint(c, &p.DifferenceCount)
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
	for index, probe := range probes {
		isNeeded, differenceCount := s.judgeProbe(probe)
		if isNeeded == nil {
			if differenceCount > 0 {
				difference.Open = append(difference.Open, OpenProbe{index, differenceCount})
			}
			continue
		}
		s.scan(probe.Range, func(entry Entry) bool {
			if isNeeded(entry) {
				difference.Entries, difference.Last = append(difference.Entries, entry), entry.Fingerprint
			}
			return len(difference.Entries) < maxCount
		})
		if len(difference.Entries) == maxCount {
			return difference
		}
	}
	difference.Last = MaxFingerprint
	return difference
}

// judgeProbe returns which entries to send. Otherwise it returns the number of differences, or 0 if the caller lacks nothing.
func (s *Selection) judgeProbe(probe Probe) (isNeeded func(Entry) bool, differenceCount int) {
	selectAll := func(Entry) bool { return true }
	if probe.Count == 0 {
		return selectAll, 0
	}
	own := s.ComputePart(probe.Range)
	switch differenceCount = max(own.Count-probe.Count, probe.Count-own.Count, 1); {
	case own == probe.Part || own.Count == 0:
		return nil, 0
	case probe.Count <= MaxUnsplitCount || own.Count-probe.Count > own.Count/entriesPerDifference:
		return selectAll, 0
	case probe.Sketch == nil || own.Count > 2*MaxSketchedCount:
		return nil, differenceCount
	}
	symbols := s.listSymbols(probe.Range, own.Count)
	difference, estimatedCount := probe.Sketch.Subtract(symbols)
	switch {
	case difference == nil && estimatedCount > own.Count/entriesPerDifference:
		return selectAll, 0
	case difference == nil:
		return nil, max(differenceCount, estimatedCount)
	case len(difference.LocalOnly) == 0:
		return nil, 0
	}
	// The test is for the symbols that the caller has, since a write may raise a needed entry before it is sent.
	var shared sketch.Set
	shared.AddAll(sketch.SubtractList(symbols, difference.LocalOnly))
	hasher := sketch.NewHasher(s.Salt)
	return func(entry Entry) bool { return !shared.Contains(s.computeSymbol(&hasher, entry)) }, 0
}
