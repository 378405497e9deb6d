package announce

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
)

// maxPageSize bounds the items in memory. Up to it, a server gets one batch.
const maxPageSize = 1 << 16

// page is the selected items whose offsets are from first to last, in one region.
type page struct {
	batch
	first, last uint64
	// regionStart is the first offset of the region.
	regionStart uint64
	expiry      int64
}

// pager reads the catalog in the order of one keyspace.
type pager struct {
	provider *Provider
	version  keyspace.Version
	// serials selects the items.
	serials record.SerialRange
	// members, if not nil, selects among those. The leases cover the others too.
	members serialSet
	// lastOffset ends the last page.
	lastOffset uint64

	// splitSerial, if not 0, is a serial that no lease spans: each lies below it or starts from it.
	splitSerial uint64

	// indexLimit, if not 0, is the last serial for a seek, which then takes the index as it is.
	indexLimit uint64

	// indexedSerial is the last serial that the index had at the last seek.
	indexedSerial uint64
	// The next page reuses these while they are recent.
	expiry int64
	ranges []record.SerialRange
	leases []*record.Lease
}

func (p *Provider) newPager(area backlog.Area) pager {
	return pager{provider: p, version: area.Keyspace, serials: area.Serials, lastOffset: area.Offsets.Last}
}

// newArea returns the selected items at offsets.
func (g *pager) newArea(offsets backlog.OffsetRange) backlog.Area {
	return backlog.Area{Keyspace: g.version, Offsets: offsets, Serials: g.serials}
}

func (g *pager) isSelected(item store.Provided) bool {
	return g.serials.First <= item.Serial && item.Serial <= g.serials.Last && (g.members == nil || g.members.contains(item.Serial))
}

// seek finds the first selected item from start onwards.
func (g *pager) seek(start uint64, done func(offset uint64, exists bool, err error)) {
	p := g.provider
	g.indexedSerial = cmp.Or(g.indexLimit, p.lastSerial)
	var offset uint64
	var exists bool
	scan := func() error {
		return p.scanIndex(g.version, start, func(itemOffset uint64, item store.Provided) bool {
			offset, exists = itemOffset, g.isSelected(item) && itemOffset <= g.lastOffset
			return !exists && itemOffset <= g.lastOffset
		})
	}
	if g.indexLimit == 0 {
		p.readIndex(g.version, scan, func(err error) { done(offset, exists, err) })
		return
	}
	var err error
	p.offloadCatalog(func() { err = scan() }, func() { done(offset, exists, err) })
}

// load returns up to about maxCount items from first, the result of a seek, to
// the end of its region. The page may be empty.
func (g *pager) load(first uint64, maxCount int, done func(*page, error)) {
	p, result := g.provider, &page{first: first, last: g.lastOffset}
	read := func(v *view.View, _ []identity.Endpoint) {
		if v != nil {
			result.regionStart, result.last = record.GetOffset(v.Prefix.First()), min(record.GetOffset(v.Prefix.Last()), g.lastOffset)
		}
		// The expiry is fixed before the catalog is read, so an id that is withdrawn
		// meanwhile gets none later than a lifetime after its withdrawal.
		if now := p.getNow(); !isReusable(p.Router.Network, now, g.expiry) {
			g.expiry, g.leases = getExpiry(p.Router.Network, now), nil
		}
		result.expiry, result.leaseTime = g.expiry, p.Router.Uptime()
		p.latestPageExpiry = max(p.latestPageExpiry, g.expiry)
		var ranges []record.SerialRange
		var err error
		p.offloadCatalog(func() {
			if err = g.readItems(result, maxCount); err == nil && len(result.items) > 0 {
				ranges, err = g.selectRanges(result)
			}
		}, func() {
			if err != nil || len(result.items) == 0 {
				done(result, err)
				return
			}
			p.editCatalogFirst(func(e *edit) error { return g.sign(e, result, ranges) }, func(err error) { done(result, err) })
		})
	}
	p.Router.ResolveSerially(g.version, record.GetFirstPosition(first), read)
}

// readItems blocks.
func (g *pager) readItems(result *page, maxCount int) error {
	var arena []byte
	var previousOffset uint64
	return g.provider.scanIndex(g.version, result.first, func(offset uint64, item store.Provided) bool {
		if len(result.items) >= maxCount && offset > previousOffset {
			result.last = min(result.last, offset-1)
		}
		if offset <= result.last && item.Serial <= g.indexedSerial && g.isSelected(item) {
			if cap(arena)-len(arena) < len(item.Multihash) {
				arena = make([]byte, 0, min(2*cap(arena)+record.MaxMultihashLength, 1<<16))
			}
			arena = append(arena, item.Multihash...)
			item.Multihash = slices.Clip(arena[len(arena)-len(item.Multihash):])
			result.items, previousOffset = append(result.items, item), offset
		}
		return offset <= result.last
	})
}

// selectRanges returns the catalog's serial ranges that have an item of the page.
// An unbroken catalog has one, and the most fragmented one per item, so a server
// never pays for gaps outside its region. It drops withdrawn items, and blocks.
func (g *pager) selectRanges(result *page) (ranges []record.SerialRange, err error) {
	serials := make([]uint64, len(result.items))
	for i, item := range result.items {
		serials[i] = item.Serial
	}
	slices.Sort(serials)
	bounds := record.SerialRange{First: g.serials.First, Last: min(g.serials.Last, g.indexedSerial)}
	err = g.provider.Catalog.ScanSerials(bounds, func(r record.SerialRange) bool {
		for len(serials) > 0 && serials[0] < r.First {
			serials = serials[1:]
		}
		if len(serials) > 0 && serials[0] <= r.Last {
			ranges = append(ranges, r)
		}
		return len(serials) > 0
	})
	if err != nil {
		return nil, err
	}
	result.items = slices.DeleteFunc(result.items, func(item store.Provided) bool { return !record.ContainsSerial(ranges, item.Serial) })
	return ranges, nil
}

// setSplitSerial applies to the next load.
func (g *pager) setSplitSerial(serial uint64) {
	if g.splitSerial != serial {
		g.splitSerial, g.leases = serial, nil
	}
}

// splitRanges returns the parts of ranges below serial, and the others.
func splitRanges(ranges []record.SerialRange, serial uint64) (lower, upper []record.SerialRange) {
	for _, r := range ranges {
		if r.First < serial {
			lower = append(lower, record.SerialRange{First: r.First, Last: min(r.Last, serial-1)})
		}
		if r.Last >= serial {
			upper = append(upper, record.SerialRange{First: max(r.First, serial), Last: r.Last})
		}
	}
	return lower, upper
}

func (g *pager) sign(e *edit, result *page, ranges []record.SerialRange) error {
	if g.leases == nil || !slices.Equal(ranges, g.ranges) || !slices.EqualFunc(g.leases[0].Addresses, e.addresses, bytes.Equal) {
		lower, upper := splitRanges(ranges, g.splitSerial)
		leases := slices.Concat(e.renewLeases(lower, result.expiry), e.renewLeases(upper, result.expiry))
		if err := g.provider.Catalog.SaveState(e.encodeState()); err != nil {
			return err
		}
		g.ranges, g.leases = ranges, leases
	}
	result.leases = g.leases
	return nil
}
