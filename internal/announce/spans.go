package announce

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// spanAlignment divides long serial ranges, since holders repair every record whose lease changes.
	spanAlignment = 1 << 20
	// maxSpanCount bounds the memory of a spanCache.
	maxSpanCount = 4096
)

// spanCache has the recent leases for ids that are announced again. Each covers every
// serial of the catalog from its first to its last, and serves all calls while it is
// reusable. A lease for only the serials of one call would interleave with those of the
// other calls, and holders would have to store and rewrite all of them together.
type spanCache struct {
	// leases is ascending and disjoint.
	leases []*record.Lease
	// expiry is that for which the first of leases was signed.
	expiry int64
}

func getLastSerial(lease *record.Lease) uint64 { return lease.Serials[len(lease.Serials)-1].Last }

// findIndex returns the index of the first lease that does not end before serial.
func (c *spanCache) findIndex(serial uint64) int {
	return sort.Search(len(c.leases), func(i int) bool { return getLastSerial(c.leases[i]) >= serial })
}

// leaseSpans returns leases that cover ascending serials of the catalog. It blocks.
func (p *Provider) leaseSpans(e *edit, serials []uint64) (leases []*record.Lease, err error) {
	c, expiry, hasSigned := &e.spans, getExpiry(e.network, e.now), false
	if !isReusable(e.network, e.now, c.expiry) || len(c.leases) >= maxSpanCount {
		*c = spanCache{expiry: expiry}
	}
	for _, serial := range serials {
		index := c.findIndex(serial)
		if index == len(c.leases) || c.leases[index].Serials[0].First > serial {
			bounds := backlog.AllSerials
			if index > 0 {
				bounds.First = getLastSerial(c.leases[index-1]) + 1
			}
			if index < len(c.leases) {
				bounds.Last = c.leases[index].Serials[0].First - 1
			}
			ranges, err := readSpan(p.Catalog, bounds, serial)
			if err != nil {
				*c = spanCache{}
				return nil, err
			}
			c.leases, hasSigned = slices.Insert(c.leases, index, e.renewLeases(ranges, expiry)...), true
			index = c.findIndex(serial)
		}
		if len(leases) == 0 || leases[len(leases)-1] != c.leases[index] {
			leases = append(leases, c.leases[index])
		}
	}
	if hasSigned {
		if err = p.Catalog.SaveState(e.encodeState()); err != nil {
			*c = spanCache{}
		}
	}
	return leases, err
}

// readSpan returns consecutive serial ranges of catalog within bounds, one of which has serial. It blocks.
func readSpan(catalog store.Catalog, bounds record.SerialRange, serial uint64) (ranges []record.SerialRange, err error) {
	aligned := record.SerialRange{First: serial - serial%spanAlignment, Last: serial | (spanAlignment - 1)}
	last := uint64(0)
	err = catalog.ScanSerials(bounds, func(r record.SerialRange) bool {
		// A range that crosses a multiple of spanAlignment is a boundary between spans.
		isLong := r.First/spanAlignment != r.Last/spanAlignment
		switch isFull := len(ranges) == record.MaxSerialRangeCount; {
		case last >= serial && (isFull || isLong):
			return false
		case isLong && r.Last < serial:
			ranges = nil
			return true
		case isFull, r.First < aligned.First && r.Last >= serial:
			ranges = nil
		}
		if isLong {
			ranges = append(ranges, record.SerialRange{First: max(r.First, aligned.First), Last: min(r.Last, aligned.Last)})
			last = math.MaxUint64
			return r.Last <= aligned.Last
		}
		ranges, last = append(ranges, r), r.Last
		return true
	})
	if err == nil && !record.ContainsSerial(ranges, serial) {
		err = fmt.Errorf("the catalog has an id with serial %d, which its serial index lacks", serial)
	}
	return ranges, err
}
