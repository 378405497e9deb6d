package reconcile

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// withdrawalLifetime puts a withdrawal above every other lease in wire.ListedRecord.Lifetime.
const withdrawalLifetime = 1 << 48

// namer gives entries and leases their symbols under one salt. Only those of leases are odd.
type namer struct{ hasher sketch.Hasher }

func newNamer(salt uint64) *namer { return &namer{sketch.NewHasher(salt)} }

func (n *namer) nameFingerprint(offset, fingerprint uint64) uint64 {
	return n.hasher.Hash(offset, fingerprint) &^ 1
}

func (n *namer) nameEntry(entry *store.IndexEntry) uint64 {
	return n.nameFingerprint(entry.Offset, entry.Fingerprint)
}

func (n *namer) nameRecord(r *record.Record) uint64 {
	return n.nameFingerprint(record.GetOffset(r.Position), r.ComputeFingerprint())
}

func (n *namer) nameLease(digest *record.LeaseDigest) uint64 {
	return n.hasher.Hash(binary.LittleEndian.Uint64(digest[:]), binary.LittleEndian.Uint64(digest[8:])) | 1
}

// nameProvider returns the symbol under which a lease of provider is offered.
func (n *namer) nameProvider(provider *record.ProviderKey) uint64 {
	return n.nameLease((*record.LeaseDigest)(provider))
}

func isLeaseSymbol(symbol uint64) bool { return symbol&1 == 1 }

func (n *namer) newListedRecord(entry *store.IndexEntry, cutoff int64) wire.ListedRecord {
	listed := wire.ListedRecord{Symbol: n.nameEntry(entry), Lifetime: max(entry.Expiry-cutoff, 0)}
	if entry.IsWithdrawn {
		listed.Lifetime += withdrawalLifetime
	}
	return listed
}

// newIndexEntries describes records as a store's index would.
func newIndexEntries(records []record.Record) []store.IndexEntry {
	entries, digests := make([]store.IndexEntry, len(records)), map[*record.Lease]record.LeaseDigest{}
	for i := range records {
		r := &records[i]
		digest, isKnown := digests[r.Lease]
		if !isKnown {
			digest = r.Lease.ComputeDigest()
			digests[r.Lease] = digest
		}
		entries[i] = store.IndexEntry{
			Offset: record.GetOffset(r.Position), Fingerprint: r.ComputeFingerprint(), Provider: record.NewProviderKey(r.Entry.Claim.Provider),
			Serial: r.Entry.Claim.Serial, Expiry: r.Lease.Expiry, LeaseDigest: digest, IsWithdrawn: r.Lease.IsWithdrawal,
		}
	}
	return entries
}

// inventory is the symbols of some entries, and of the leases that they use.
type inventory struct {
	namer     *namer
	digest    wire.Digest
	minExpiry int64
	// symbols stays empty unless hasSymbols.
	symbols    []uint64
	hasSymbols bool
	leases     sketch.Set
	// builder, if not nil, gets the symbols instead.
	builder *sketch.Builder
}

var inventoryPool = sync.Pool{New: func() any { return &inventory{} }}

// acquireInventory returns an empty inventory, which the caller must release. It keeps the symbols unless symbolCount, their expected number, is 0.
func acquireInventory(n *namer, symbolCount int) *inventory {
	v, _ := inventoryPool.Get().(*inventory)
	v.leases.Clear()
	*v = inventory{namer: n, minExpiry: math.MaxInt64, symbols: slices.Grow(v.symbols[:0], symbolCount), hasSymbols: symbolCount > 0, leases: v.leases}
	return v
}

func (v *inventory) release() { inventoryPool.Put(v) }

func (v *inventory) addBatch(batch *store.FingerprintBatch) {
	count, sum := len(v.symbols), v.digest.Entries.Sum
	v.symbols = slices.Grow(v.symbols, len(batch.Offsets))[:count+len(batch.Offsets)]
	symbols, fingerprints := v.symbols[count:], batch.Fingerprints[:len(batch.Offsets)]
	for i, offset := range batch.Offsets {
		symbol := v.namer.nameFingerprint(offset, fingerprints[i])
		symbols[i], sum = symbol, sum+symbol
	}
	v.digest.Entries = wire.SymbolSum{Count: v.digest.Entries.Count + len(symbols), Sum: sum}
	for i := range batch.Leases {
		if symbol := v.namer.nameLease(&batch.Leases[i].Digest); v.leases.Add(symbol) {
			v.digest.Leases.Add(symbol)
			v.symbols, v.minExpiry = append(v.symbols, symbol), min(v.minExpiry, batch.Leases[i].Expiry)
		}
	}
	if v.builder != nil {
		v.builder.AddAll(v.symbols)
	}
	if !v.hasSymbols {
		v.symbols = v.symbols[:0]
	}
}

// summary describes the local records of a range at the time of one scan.
type summary struct {
	digest    wire.Digest
	minExpiry int64
	// sketch has the form that cellCount asks for. It is nil if that is 0.
	sketch    *sketch.Sketch
	cellCount int
}

// newSummary needs an inventory that has its symbols.
func (v *inventory) newSummary(cellCount int) summary {
	return summary{v.digest, v.minExpiry, sketch.New(v.symbols, cellCount), cellCount}
}

func countSymbols(digest wire.Digest) int { return digest.Entries.Count + digest.Leases.Count }

// DescribeRecords returns the two forms in which a request with salt and cutoff describes
// records, which are all that the caller has in bounds and at most wire.MaxListSize.
func DescribeRecords(records []record.Record, bounds record.Range, salt uint64, cutoff int64) (digest, list wire.Part) {
	entries, local := newIndexEntries(records), acquireInventory(newNamer(salt), 0)
	defer local.release()
	local.addBatch(store.NewFingerprintBatch(entries))
	return wire.Part{Range: bounds, Digest: local.digest}, newListedPart(bounds, entries, local.namer, cutoff)
}

func newListedPart(bounds record.Range, entries []store.IndexEntry, n *namer, cutoff int64) wire.Part {
	part := wire.Part{Range: bounds, IsListed: true, Records: make([]wire.ListedRecord, len(entries))}
	for i := range entries {
		part.Records[i] = n.newListedRecord(&entries[i], cutoff)
	}
	return part
}
