package record

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
)

// outlineMarker starts no encoded Page, which has at most MaxPageSize leases.
const outlineMarker = 0x7f

// OutlineEntry names a record by its fingerprint and its lease, or a withdrawal, with a fingerprint of 0.
type OutlineEntry struct {
	Fingerprint uint64
	LeaseDigest LeaseDigest
}

// Outline names the records and withdrawals of a page that has all those of its position.
// A store has it in memory, so its hash costs no read of the page.
type Outline []OutlineEntry

// NewOutline returns the outline of page as scheme stores it, or nil if it has none.
func NewOutline(scheme Scheme, network identity.NetworkID, multihash []byte, page *Page) (outline Outline) {
	if page.HasMore {
		return nil
	}
	for _, claim := range page.Claims {
		index := slices.IndexFunc(page.Leases, func(lease *Lease) bool { return lease.Covers(claim.ClaimID) })
		if index < 0 {
			return nil
		}
		r := NewRecord(scheme, network, multihash, claim, page.Leases[index])
		outline = append(outline, OutlineEntry{r.ComputeFingerprint(), r.Lease.ComputeDigest()})
	}
	for _, withdrawal := range page.Withdrawals {
		outline = append(outline, OutlineEntry{LeaseDigest: withdrawal.ComputeDigest()})
	}
	return outline
}

// ComputeOutlineHash sorts outline, and returns a hash that stands for that of its page.
func (h *PageHasher) ComputeOutlineHash(outline Outline) PageHash {
	slices.SortFunc(outline, func(a, b OutlineEntry) int {
		return cmp.Or(cmp.Compare(a.Fingerprint, b.Fingerprint), bytes.Compare(a.LeaseDigest[:], b.LeaseDigest[:]))
	})
	preimage := append(append(make([]byte, 0, 256), h.prefix...), outlineMarker)
	for _, entry := range outline {
		preimage = append(binary.BigEndian.AppendUint64(preimage, entry.Fingerprint), entry.LeaseDigest[:]...)
	}
	hash := sha256.Sum256(preimage)
	return PageHash(hash[:])
}
