package store

import (
	"fmt"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
)

// DigestedLease is a lease with the digest and the size of its encoding.
type DigestedLease struct {
	*record.Lease
	Digest record.LeaseDigest
	Size   int
}

// NewDigestedLease encodes and hashes lease.
func NewDigestedLease(lease *record.Lease) DigestedLease {
	encoded := codec.Encode(lease)
	return DigestedLease{lease, record.ComputeLeaseDigest(encoded), len(encoded)}
}

// Page is records with the hashes that a store needs. A copier has computed them already, and each lease once for all its pages.
type Page struct {
	Records []record.Record
	// Fingerprints has that of each record, and LeaseIndexes the index in Leases of its lease, which covers it.
	Fingerprints []uint64
	LeaseIndexes []int
	// Leases may have some that no record uses. Each has serials.
	Leases []DigestedLease
}

// NewPage returns the page of records and further leases. It fails if a record's lease does not cover it.
func NewPage(records []record.Record, leases []*record.Lease) (*Page, error) {
	page, indexes := &Page{Records: records, Fingerprints: make([]uint64, len(records)), LeaseIndexes: make([]int, len(records))}, map[*record.Lease]int{}
	addLease := func(lease *record.Lease) int {
		index, exists := indexes[lease]
		if !exists {
			index, indexes[lease], page.Leases = len(page.Leases), len(page.Leases), append(page.Leases, NewDigestedLease(lease))
		}
		return index
	}
	for i := range records {
		r := &records[i]
		if r.Lease == nil || !r.Lease.Covers(r.Entry.Claim.ClaimID) {
			return nil, fmt.Errorf("claim %d of provider %s has no lease", r.Entry.Claim.Serial, r.Entry.Claim.Provider)
		}
		if page.Fingerprints[i] = r.ComputeFingerprint(); i > 0 && r.Lease == records[i-1].Lease {
			page.LeaseIndexes[i] = page.LeaseIndexes[i-1]
		} else {
			page.LeaseIndexes[i] = addLease(r.Lease)
		}
	}
	for _, lease := range leases {
		if lease != nil && len(lease.Serials) > 0 {
			addLease(lease)
		}
	}
	return page, nil
}
