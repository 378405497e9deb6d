package reconcile

import (
	"slices"

	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// streamBuilder collects a streamed page in the form in which it is sent.
type streamBuilder struct {
	filter store.Filter
	batch  record.Batch
	// leaseSymbols has that of each entry.
	leaseSymbols []uint64
}

// reserve makes room for count entries in all.
func (b *streamBuilder) reserve(count int) {
	count -= len(b.leaseSymbols)
	b.batch.Entries, b.batch.Deadlines, b.leaseSymbols = slices.Grow(b.batch.Entries, count), slices.Grow(b.batch.Deadlines, count), slices.Grow(b.leaseSymbols, count)
}

func (b *streamBuilder) add(r *store.UnleasedRecord, leaseSymbol uint64) {
	r.Entry.Claim.Serial -= r.FirstSerial
	b.batch.Entries, b.leaseSymbols = append(b.batch.Entries, r.Entry), append(b.leaseSymbols, leaseSymbol)
	b.batch.Deadlines = append(b.batch.Deadlines, b.filter.Get(keyfilter.NewFingerprint(r.Position)).Deadline)
}

// finish returns the first maxCount entries.
func (b *streamBuilder) finish(maxCount int) (record.Batch, *wire.LeaseReferences) {
	count := min(len(b.leaseSymbols), maxCount)
	return record.Batch{Entries: b.batch.Entries[:count], Deadlines: b.batch.Deadlines[:count]}, newLeaseReferences(b.leaseSymbols[:count])
}

// newLeaseReferences takes the symbol of each entry's lease.
func newLeaseReferences(symbols []uint64) *wire.LeaseReferences {
	references, indexes := &wire.LeaseReferences{Indexes: make([]int, len(symbols))}, make(map[uint64]int, len(symbols)/2)
	for i, symbol := range symbols {
		index, exists := indexes[symbol]
		if !exists {
			index, references.Symbols = len(references.Symbols), append(references.Symbols, symbol)
			indexes[symbol] = index
		}
		references.Indexes[i] = index
	}
	return references
}
