// Package index keeps in memory what scans, duplicate checks and reads of absent keys need to know
// about the entries of a record store. It takes up to 32 bytes an entry and 76 a lease, and has no
// pointer for either. docs/storage.md describes how the store keeps it current.
package index

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/sorted"
)

// maxLockedCount bounds the entries that a change handles while readers wait.
const maxLockedCount = 256

// Index is safe for any number of readers and one caller of Apply. The zero value is empty.
type Index struct {
	mutex sync.RWMutex
	// entries has the offset as its key, and is in the order of store.CompareIndexEntries.
	entries   sorted.Map[entry]
	providers providerIndex
	leases    leaseTable
}

type entry struct {
	fingerprint uint64
	// groupNumber is a row of Index.leases.
	groupNumber uint32
	serialLow   uint32
}

// Key identifies an entry.
type Key struct {
	Offset      uint64
	Provider    record.ProviderKey
	Serial      uint64
	Fingerprint uint64
}

// Addition is a new entry with its preferred lease.
type Addition struct {
	Key
	Lease Lease
	// LikelyGroup saves a search if it is right, and may be 0.
	LikelyGroup GroupNumber
}

// GroupNumber names the entries of a provider with one lease, until none is left.
type GroupNumber uint32

// Segment is consecutive serials with the same preferred lease.
type Segment struct {
	record.SerialRange
	Lease Lease
}

// LeaseChange gives a span of a provider's serials their new preferred leases.
type LeaseChange struct {
	Provider record.ProviderKey
	Span     record.SerialRange
	// Segments is ascending and disjoint. The other serials of Span get NoLease.
	Segments []Segment
	// FirstReplaced is at most the lowest serial that loses a lease which it had, and nil if there is none.
	FirstReplaced *uint64
}

func (change *LeaseChange) findLease(serial uint64) (lease Lease, isInSpan bool) {
	if serial < change.Span.First || serial > change.Span.Last {
		return lease, false
	}
	segments := change.Segments
	if i := sort.Search(len(segments), func(i int) bool { return segments[i].Last >= serial }); i < len(segments) && segments[i].First <= serial {
		return segments[i].Lease, true
	}
	return NoLease, true
}

// Change is the effect of one update of the store. Its parts apply in the order of its fields.
type Change struct {
	// Leases is in ascending order of provider and span. The spans of a provider are disjoint.
	Leases []LeaseChange
	// Additions is in ascending order of offset.
	Additions []Addition
	Removals  []Key
}

// GetLeaseChanges returns those of provider.
func (change *Change) GetLeaseChanges(provider record.ProviderKey) []LeaseChange {
	all := change.Leases
	first := sort.Search(len(all), func(i int) bool { return bytes.Compare(all[i].Provider[:], provider[:]) >= 0 })
	return all[first : first+sort.Search(len(all)-first, func(i int) bool { return all[first+i].Provider != provider })]
}

// FindLease returns the new lease of serial, if one of the changes of a provider spans it.
func FindLease(changes []LeaseChange, serial uint64) (lease Lease, isChanged bool) {
	if i := sort.Search(len(changes), func(i int) bool { return changes[i].Span.Last >= serial }); i < len(changes) {
		return changes[i].findLease(serial)
	}
	return lease, false
}

// Apply makes change. Readers may see a part of it before it returns.
func (x *Index) Apply(change *Change) {
	for first := 0; first < len(change.Leases); {
		changes := change.GetLeaseChanges(change.Leases[first].Provider)
		if first += len(changes); x.leases.orphanCount > 0 || slices.ContainsFunc(changes, x.mayReplaceLease) {
			x.changeLeases(changes)
		}
	}
	for additions := range slices.Chunk(change.Additions, maxLockedCount) {
		x.add(additions)
	}
	for keys := range slices.Chunk(change.Removals, maxLockedCount) {
		x.remove(keys)
	}
	x.listShrunkProviders()
}

// mayReplaceLease saves a scan of all entries when a large provider leases serials ahead of its last entry.
func (x *Index) mayReplaceLease(change LeaseChange) bool {
	large := x.providers.large[hashProvider(change.Provider)]
	return change.FirstReplaced != nil && (large == nil || *change.FirstReplaced <= large.maxSerial)
}

// seek returns the cursor of the first entry that is not below key.
func (x *Index) seek(key *Key) sorted.Cursor[entry] {
	return x.entries.SeekFunc(key.Offset, func(e *entry) bool {
		g := &x.leases.rows[e.groupNumber].group
		return cmp.Or(bytes.Compare(g.provider[:], key.Provider[:]), cmp.Compare(g.getSerial(e), key.Serial), cmp.Compare(e.fingerprint, key.Fingerprint)) < 0
	})
}

// seekProvider is seek. It also returns the group of that entry if it has the offset and the provider of key.
func (x *Index) seekProvider(key *Key) (sorted.Cursor[entry], *group) {
	c := x.seek(key)
	if c.HasKey(key.Offset) {
		if g := &x.leases.rows[c.GetValue().groupNumber].group; g.provider == key.Provider {
			return c, g
		}
	}
	return c, nil
}

func (x *Index) add(additions []Addition) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	var groupNumber uint32
	for i := range additions {
		if i%sorted.MaxSeekCount == 0 {
			x.prefetch(additions[i:min(i+sorted.MaxSeekCount, len(additions))])
		}
		added := &additions[i]
		g := newGroup(added.Provider, added.Serial, added.Lease)
		groupNumber = x.leases.acquire(&g, cmp.Or(uint32(added.LikelyGroup), groupNumber))
		x.entries.Insert(x.seek(&added.Key), added.Offset, entry{added.Fingerprint, groupNumber, uint32(added.Serial)})
		x.providers.add(hashProvider(added.Provider), added.Offset, added.Serial)
	}
	// A provider with many additions soon has the first one.
	x.providers.unlistIfLarge(hashProvider(additions[0].Provider), x.entries.Len())
}

// prefetch takes up to sorted.MaxSeekCount additions.
func (x *Index) prefetch(additions []Addition) {
	offsets := make([]uint64, 0, sorted.MaxSeekCount)
	for i := range additions {
		offsets = append(offsets, additions[i].Offset)
	}
	x.entries.Prefetch(offsets)
}

func (x *Index) remove(keys []Key) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for i := range keys {
		key := &keys[i]
		if c, g := x.seekProvider(key); g != nil && g.getSerial(c.GetValue()) == key.Serial && c.GetValue().fingerprint == key.Fingerprint {
			x.leases.release(c.GetValue().groupNumber)
			x.entries.Delete(c)
			x.providers.remove(hashProvider(key.Provider), key.Offset)
		}
	}
}

// changeLeases takes the changes of one provider. It reads without the lock, since only Apply writes.
func (x *Index) changeLeases(changes []LeaseChange) {
	provider := changes[0].Provider
	var groupNumber uint32
	count, maxSerial := 0, uint64(0)
	for _, entries := range x.scanProvider(provider, 0, math.MaxUint64) {
		isLocked := false
		for i := range entries {
			previous := &x.leases.rows[entries[i].groupNumber].group
			if previous.provider != provider {
				continue
			}
			count++
			serial := previous.getSerial(&entries[i])
			lease, exists := FindLease(changes, serial)
			if maxSerial = max(maxSerial, serial); !exists || lease == previous.Lease {
				continue
			}
			if !isLocked {
				x.mutex.Lock()
				isLocked = true
			}
			groupNumber = x.leases.acquire(&group{lease, provider, previous.serialHigh}, groupNumber)
			x.leases.release(entries[i].groupNumber)
			entries[i].groupNumber = groupNumber
		}
		if isLocked {
			x.mutex.Unlock()
		}
	}
	if large := x.providers.large[hashProvider(provider)]; large != nil && large.count == count {
		large.maxSerial = maxSerial
	}
}
