package store

import (
	"bytes"
	"cmp"

	"github.com/wayfern/wayfern/internal/record"
)

// IndexEntry is what a record store keeps in memory about an entry and its preferred lease.
// Offset and Fingerprint identify the entry, though a provider can make two of its own collide.
type IndexEntry struct {
	// Offset is record.GetOffset of the position.
	Offset uint64
	// Fingerprint is record.Record.ComputeFingerprint.
	Fingerprint uint64
	Provider    record.ProviderKey
	Serial      uint64
	// Expiry and LeaseDigest describe the lease, and IsWithdrawn means that it is a withdrawal.
	Expiry      int64
	LeaseDigest record.LeaseDigest
	IsWithdrawn bool
}

// CompareIndexEntries orders entries by Offset, Provider, Serial and Fingerprint.
func CompareIndexEntries(a, b IndexEntry) int {
	if a.Offset != b.Offset {
		return cmp.Compare(a.Offset, b.Offset)
	}
	return cmp.Or(bytes.Compare(a.Provider[:], b.Provider[:]), cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Fingerprint, b.Fingerprint))
}

// UnleasedRecord has a nil Lease, and a claim with a zero provider.
type UnleasedRecord struct {
	record.Record
	Provider record.ProviderKey
	// LeaseDigest and FirstSerial describe the lease.
	LeaseDigest record.LeaseDigest
	FirstSerial uint64
}

// ComputeFingerprint returns that of the whole record.
func (r *UnleasedRecord) ComputeFingerprint() uint64 {
	return record.ComputeFingerprint(r.Position, r.Provider, r.Entry.Claim.Serial, r.Entry.Claim.Signature[:], r.Entry.Tag)
}
