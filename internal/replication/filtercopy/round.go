package filtercopy

import (
	"fmt"
	"slices"
	"sort"

	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// firstCellCount fits into one datagram. It decodes about 35 differences, and estimates the number of more.
	firstCellCount = 64
	// entriesPerCell is the entries of a first sketch whose Bloom filter may be twice as large as one cell.
	entriesPerCell = 32
	// maxSketchCount is the sketches of one range, with the first, after which it is split.
	maxSketchCount = 4
	// maxProbeCount leaves room in a request for the probes of one more range.
	maxProbeCount = wire.MaxFilterProbeCount - 16
)

// pendingRange is a range whose difference is not known yet.
type pendingRange struct {
	// Part is that of the range's last probe, and open its answer. Their counts are 0 before the first.
	keyfilter.Part
	open keyfilter.OpenProbe
	// isFiltered means that the last probe had only the symbols in a Bloom filter.
	isFiltered  bool
	sketchCount int
	// isStreamed marks the rest of a range of which the server sends every entry, so that it needs no digest.
	isStreamed bool
}

// getSurplus returns by how much the local count exceeded the server's.
func (r *pendingRange) getSurplus() int { return max(r.Count-r.open.Count, 0) }

// newProbes returns the next probes of the range, or nil if it needs a split. It blocks.
func (r *pendingRange) newProbes(local *keyfilter.Selection) []keyfilter.Probe {
	switch {
	case r.isStreamed:
		return []keyfilter.Probe{{Part: keyfilter.Part{Range: r.Range}}}
	case r.open.DifferenceCount == 0:
		if part := local.ComputePart(r.Range); part.Count <= keyfilter.MaxUnsplitCount || part.Count > keyfilter.MaxSketchedCount {
			return []keyfilter.Probe{{Part: part}}
		}
		return []keyfilter.Probe{local.NewSketchProbe(r.Range, firstCellCount)}
	case r.Count > keyfilter.MaxSketchedCount || r.sketchCount == maxSketchCount || keyfilter.LacksManyEntries(r.Count, r.open.Count):
		return nil
	case len(r.open.BloomFilter) > 0 && !r.isFiltered: // the estimate includes the symbols that the sketches now omit
		return local.NewResolvingProbes(r.Range, r.open, 0)
	}
	// The estimate has an error of a fifth, and writes change the difference between two requests.
	return local.NewResolvingProbes(r.Range, r.open, r.open.DifferenceCount*(r.sketchCount+2)/2)
}

// round is one request. ranges has the state of each probe's range.
type round struct {
	probes    []keyfilter.Probe
	ranges    []pendingRange
	cellCount int
	// isFull means that the request has reached its limit of cells, or may cause Bloom filters of twice that size.
	isFull bool
}

// newRound describes the first of pending, up to about maxCellCount cells, and returns the others. It blocks.
func newRound(local *keyfilter.Selection, pending []pendingRange, maxCellCount int) (r round, remaining []pendingRange) {
	for firstSketchedCount := 0; len(pending) > 0 && len(r.probes) < maxProbeCount && !r.isFull; {
		next := pending[0]
		probes := next.newProbes(local)
		if pending = pending[1:]; probes == nil {
			var parts []pendingRange
			for _, bounds := range local.Split(next.Part) {
				parts = append(parts, pendingRange{Part: keyfilter.Part{Range: bounds}})
			}
			pending = slices.Concat(parts, pending)
		}
		next.isFiltered, next.sketchCount = len(next.open.BloomFilter) > 0, next.sketchCount+1
		for _, probe := range probes {
			if r.probes, r.ranges = append(r.probes, probe), append(r.ranges, next); probe.Sketch == nil {
				continue
			}
			if r.cellCount += getCellCount(probe); next.sketchCount == 1 {
				firstSketchedCount += probe.Count
			}
		}
		r.isFull = max(r.cellCount, firstSketchedCount/entriesPerCell) >= maxCellCount
	}
	return r, pending
}

// getCellCount returns a bound of the differences that probe can decode.
func getCellCount(probe keyfilter.Probe) int {
	if probe.Sketch == nil {
		return 0
	}
	return len(probe.Sketch.Cells) + len(probe.Sketch.Symbols)
}

// listUnsettledRanges returns what difference leaves open of r, in ascending order.
func (r *round) listUnsettledRanges(difference *keyfilter.Difference) (unsettled []pendingRange, err error) {
	open, entries := difference.Open, difference.Entries
	for index, probe := range r.probes {
		switch isOpen := len(open) > 0 && open[0].Index == index; {
		case isOpen && probe.Count <= keyfilter.MaxUnsplitCount:
			return nil, fmt.Errorf("the reply leaves a range of %d entries open, expected more than %d", probe.Count, keyfilter.MaxUnsplitCount)
		case isOpen:
			next, previousFilter := r.ranges[index], r.ranges[index].open.BloomFilter
			next.Part, next.open, open = probe.Part, open[0], open[1:]
			next.open.Count, next.open.DifferenceCount = min(next.open.Count, keyfilter.MaxOpenCount), min(max(next.open.DifferenceCount, 1), probe.Count)
			if len(next.open.BloomFilter) == 0 {
				next.open.BloomFilter = previousFilter
			}
			unsettled = append(unsettled, next)
		case probe.Last > difference.Last:
			sentCount := len(entries) - sort.Search(len(entries), func(i int) bool { return entries[i].Fingerprint >= probe.First })
			probe.First = max(probe.First, difference.Last+1)
			unsettled = append(unsettled, pendingRange{Part: keyfilter.Part{Range: probe.Range}, isStreamed: sentCount > getCellCount(probe)})
		}
	}
	if len(open) > 0 {
		return nil, fmt.Errorf("the reply leaves probe %d of %d open, out of order", open[0].Index, len(r.probes))
	}
	return unsettled, nil
}
