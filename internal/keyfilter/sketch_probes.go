package keyfilter

import "github.com/wayfern/wayfern/internal/sketch"

// maxRangeCellCount keeps the sketches of one range under 200 kB.
const maxRangeCellCount = 4 * sketch.MaxCellCount

// NewSketchProbe returns a probe with a sketch of about cellCount cells.
func (s *Selection) NewSketchProbe(bounds Range, cellCount int) Probe {
	symbols := s.listSymbols(bounds)
	defer symbolsPool.Put(symbols)
	return newSketchProbe(bounds, symbols.Values, cellCount)
}

func newSketchProbe(bounds Range, symbols []uint64, cellCount int) Probe {
	part := Part{Range: bounds, Count: len(symbols)}
	for _, symbol := range symbols {
		part.Hash += symbol
	}
	return Probe{part, sketch.New(symbols, cellCount)}
}

// NewResolvingProbes returns probes whose sketches have room for the difference that open leaves in bounds, and for
// at least minDifferenceCount. It returns one empty probe if the server's entries cost less, and nil if bounds needs a split.
//
// The sketches omit the symbols that the server's Bloom filter lacks, so their size follows what the caller lacks,
// and not what the server does. An omitted symbol only makes the server send an entry that the caller has.
func (s *Selection) NewResolvingProbes(bounds Range, open OpenProbe, minDifferenceCount int) (probes []Probe) {
	symbols, rejectedCount := s.listSharedSymbols(bounds, open.BloomFilter)
	defer symbolsPool.Put(symbols)
	differenceCount, count := minDifferenceCount, len(symbols.Values)
	if len(open.BloomFilter) > 0 {
		// Each false positive is a difference, and hides another from the counts. Writes since the filter was built add more.
		falsePositiveCount := int(float64(rejectedCount) * sketch.BloomFalsePositiveRate / (1 - sketch.BloomFalsePositiveRate))
		differenceCount = max(differenceCount, (max(open.Count-count, 0)+2*falsePositiveCount)*9/8+open.Count/256)
	}
	cellCount := sketch.GetCellCount(count, differenceCount)
	switch {
	case differenceCount > max(open.Count/entriesPerDifference, MaxUnsplitCount) && (len(open.BloomFilter) > 0 || open.Count <= maxResentCount):
		return []Probe{{Part: Part{Range: bounds}}}
	case cellCount > maxRangeCellCount:
		return nil
	}
	const maxCellCount = sketch.MaxCellCount - sketch.MinCellCount
	for probeCount, first := (cellCount+maxCellCount-1)/maxCellCount, 0; len(probes) < probeCount; {
		end, part := max((len(probes)+1)*count/probeCount, first), bounds
		for 0 < end && end < count && symbols.Fingerprints[end] == symbols.Fingerprints[end-1] {
			end++
		}
		if end < count {
			part.Last, bounds.First = symbols.Fingerprints[end]-1, symbols.Fingerprints[end]
		}
		probes, first = append(probes, newSketchProbe(part, symbols.Values[first:end], cellCount/probeCount+sketch.MinCellCount)), end
	}
	return probes
}

// listSharedSymbols returns the symbols of bounds that remote contains, or all if it is empty, in ascending order of
// fingerprint. The caller must put them back into symbolsPool. A deadline also stands for the intent that preceded it.
func (s *Selection) listSharedSymbols(bounds Range, remote sketch.BloomFilter) (symbols *Symbols, rejectedCount int) {
	symbols = acquireSymbols()
	deadlineHasher, intentHasher := newHashers(s.Salt)
	tryAdd := func(hasher *sketch.Hasher, fingerprint Fingerprint, time int64) bool {
		symbol := hasher.Hash(uint64(fingerprint), uint64(roundToSeconds(time)))
		if len(remote) > 0 && !remote.Contains(symbol) {
			rejectedCount++
			return false
		}
		symbols.Values, symbols.Fingerprints = append(symbols.Values, symbol), append(symbols.Fingerprints, fingerprint)
		return true
	}
	s.scan(bounds, func(entry Entry) bool {
		if entry.Deadline > s.Cutoff && !tryAdd(&deadlineHasher, entry.Fingerprint, entry.Deadline) {
			tryAdd(&intentHasher, entry.Fingerprint, entry.Deadline)
		}
		if entry.Expiry > entry.Deadline {
			tryAdd(&intentHasher, entry.Fingerprint, entry.Expiry)
		}
		return true
	})
	return symbols, rejectedCount
}
