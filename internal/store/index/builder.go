package index

import (
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
)

// Builder fills an empty Index that has no reader yet. It takes all entries, and then all leases.
// It is about three times as fast as Apply, which visits the entries of a provider at random addresses.
type Builder struct {
	index     *Index
	providers map[record.ProviderKey]builtProvider
	// providerKeys is a key of Index.providers for each entry, in any order, until FinishEntries.
	providerKeys []uint64
}

// builtProvider describes the entries of one provider.
type builtProvider struct {
	// span has their serials, and groupNumber is that of the last one.
	span        record.SerialRange
	groupNumber uint32
}

// NewBuilder returns the builder of built. entryCount is a hint.
func NewBuilder(built *Index, entryCount int) *Builder {
	return &Builder{index: built, providers: map[record.ProviderKey]builtProvider{}, providerKeys: make([]uint64, 0, entryCount)}
}

// AddOrphan adds an entry without a lease. It is fastest in ascending order.
func (b *Builder) AddOrphan(key Key) {
	x := b.index
	provider, exists := b.providers[key.Provider]
	if !exists {
		provider.span = record.SerialRange{First: key.Serial, Last: key.Serial}
	}
	g := newGroup(key.Provider, key.Serial, NoLease)
	provider = builtProvider{record.SerialRange{First: min(provider.span.First, key.Serial), Last: max(provider.span.Last, key.Serial)}, x.leases.acquire(&g, provider.groupNumber)}
	b.providers[key.Provider] = provider
	x.entries.Insert(x.seek(&key), key.Offset, entry{key.Fingerprint, provider.groupNumber, uint32(key.Serial)})
	b.providerKeys = append(b.providerKeys, hashProvider(key.Provider).newKey(key.Offset))
}

// FinishEntries must follow the last AddOrphan.
func (b *Builder) FinishEntries() {
	slices.Sort(b.providerKeys)
	for rest := b.providerKeys; len(rest) > 0; {
		hash := providerHash(rest[0] >> 32)
		count := slices.IndexFunc(rest, func(key uint64) bool { return providerHash(key>>32) != hash })
		if count < 0 {
			count = len(rest)
		}
		if count >= getLargeThreshold(len(b.providerKeys)) {
			b.index.providers.markLarge(hash, 0)
		}
		for _, key := range rest[:count] {
			b.index.providers.add(hash, key<<32, 0)
		}
		rest = rest[count:]
	}
	b.providerKeys = nil
}

// SetLeases gives the entries in the span of change their leases.
func (b *Builder) SetLeases(change LeaseChange) {
	provider, exists := b.providers[change.Provider]
	if !exists {
		return
	}
	span := provider.span
	// Only the first change is sure to find the group as it was built.
	b.providers[change.Provider] = builtProvider{span: record.SerialRange{Last: math.MaxUint64}}
	for _, part := range change.Segments {
		if part.First <= span.First && span.Last <= part.Last && span.First>>32 == span.Last>>32 {
			b.index.leases.adoptOrphans(provider.groupNumber, part.Lease)
			return
		}
	}
	b.index.changeLeases([]LeaseChange{change})
}

// adoptOrphans gives a lease to all entries of the group with number. No other group may have the same provider.
func (t *leaseTable) adoptOrphans(number uint32, lease Lease) {
	row := &t.rows[number]
	c, _, _ := t.seek(&row.group)
	t.numbers.Delete(c)
	row.Lease, t.orphanCount = lease, t.orphanCount-int(row.entryCount)
	t.countWithdrawn(&row.group, int(row.entryCount))
	c, hash, _ := t.seek(&row.group)
	t.numbers.Insert(c, hash, number)
}
