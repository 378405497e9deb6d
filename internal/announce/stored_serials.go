package announce

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
)

// maxStoredSerialCount keeps the saved state, which every addition writes, below 40 kB.
const maxStoredSerialCount = 1024

// itemKey is an item of the catalog in one keyspace.
type itemKey struct {
	version keyspace.Version
	serial  uint64
}

// storedSerial is the serial of the claim that stands for an item whose key is full.
type storedSerial struct {
	item   itemKey
	serial uint64
	// expiry is that of the latest lease for serial, in Unix milliseconds.
	expiry int64
}

// storedSerials lets a write renew stored claims that no refusal names: it sends only leases, or servers take no entries.
type storedSerials map[itemKey]storedSerial

func (s *storedSerials) Code(c *codec.Codec) {
	list := slices.SortedFunc(maps.Values(*s), func(a, b storedSerial) int {
		return cmp.Or(cmp.Compare(a.item.version, b.item.version), cmp.Compare(a.item.serial, b.item.serial))
	})
	codec.SliceFunc(c, &list, maxStoredSerialCount, func(stored *storedSerial) {
		stored.item.version.Code(c)
		codec.Uint(c, &stored.item.serial)
		codec.Uint(c, &stored.serial)
		codec.Uint(c, &stored.expiry)
	})
	if c.IsDecoding() {
		*s = storedSerials{}
		for _, stored := range list {
			(*s)[stored.item] = stored
		}
	}
}

func (s storedSerials) add(stored storedSerial) {
	if previous, exists := s[stored.item]; exists || len(s) < maxStoredSerialCount {
		stored.expiry = max(stored.expiry, previous.expiry)
		s[stored.item] = stored
	}
}

// findItems returns the indexes of the items that have a stored serial in version.
func (s storedSerials) findItems(version keyspace.Version, items []store.Provided) map[int]bool {
	indexes := map[int]bool{}
	for index := 0; index < len(items) && len(s) > 0; index++ {
		if _, exists := s[itemKey{version, items[index].Serial}]; exists {
			indexes[index] = true
		}
	}
	return indexes
}

// getUnexpired removes the serials that have expired by now, and returns a copy of the others, or nil.
func (s storedSerials) getUnexpired(now int64) *storedSerials {
	if maps.DeleteFunc(s, func(_ itemKey, stored storedSerial) bool { return stored.expiry <= now }); len(s) == 0 {
		return nil
	}
	return new(maps.Clone(s))
}

// extendStoredSerials follows w, the write of b. It sends leases of the same expiry for the stored claims
// of the unconfirmed items, or of all if w sent only leases. If that fails, those items are unconfirmed.
func (p *Provider) extendStoredSerials(w *writer.Write, b batch, done func()) {
	extended := batch{leaseTime: b.leaseTime, replacementCount: maxLeaseReplacementCount}
	var indexes []int
	var serials []uint64
	_, expiry := getExpiryRange(b.leases)
	for index := 0; index < len(b.items) && len(p.storedSerials) > 0; index++ {
		item := b.items[index]
		if stored, exists := p.storedSerials[itemKey{w.Keyspace, item.Serial}]; exists && (w.Mode.SendsOnlyLeases() || !w.Placements[index].IsConfirmed) {
			item.Serial, stored.expiry = stored.serial, expiry
			p.storedSerials.add(stored)
			extended.items, indexes, serials = append(extended.items, item), append(indexes, index), append(serials, item.Serial)
		}
	}
	if len(indexes) == 0 {
		done()
		return
	}
	placements := make([]writer.Placement, len(indexes))
	finish := func(bool) {
		for i, index := range indexes {
			w.Placements[index].IsConfirmed = w.Placements[index].IsConfirmed && placements[i].IsConfirmed
			w.Placements[index].IsExtended = w.Placements[index].IsExtended && placements[i].IsExtended
		}
		done()
	}
	p.editCatalog(func(e *edit) error {
		extended.leases = e.signLeases(newSerialRanges(serials), expiry)
		return p.Catalog.SaveState(e.encodeState())
	}, func(err error) {
		if err != nil {
			finish(false)
			return
		}
		options := p.newLeaseOptions()
		options.hasStoredClaims, options.timeout = true, w.GetRemainingTime()
		p.startWrite(w.Keyspace, extended, options, placements, finish)
	})
}
