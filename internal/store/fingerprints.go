package store

import "github.com/wayfern/wayfern/internal/record"

// IndexedLease is the lease of an IndexEntry.
type IndexedLease struct {
	Digest record.LeaseDigest
	Expiry int64
	// Offset is that of an entry which has it.
	Offset uint64
}

// FingerprintBatch is the Offset and the Fingerprint of some entries. Leases has at least
// those of their leases that no earlier batch of the scan had, and no others than theirs.
type FingerprintBatch struct {
	Offsets, Fingerprints []uint64
	Leases                []IndexedLease
}

// NewFingerprintBatch returns the batch of entries.
func NewFingerprintBatch(entries []IndexEntry) *FingerprintBatch {
	batch := &FingerprintBatch{make([]uint64, len(entries)), make([]uint64, len(entries)), make([]IndexedLease, len(entries))}
	for i := range entries {
		batch.Offsets[i], batch.Fingerprints[i], batch.Leases[i] = entries[i].Offset, entries[i].Fingerprint, IndexedLease{entries[i].LeaseDigest, entries[i].Expiry, entries[i].Offset}
	}
	return batch
}
