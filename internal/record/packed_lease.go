package record

import (
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
)

// packedRanges is the encoding of a lease's serial ranges after the first.
type packedRanges struct {
	// count includes the first range.
	count int
	data  []byte
}

// DecodePackedLease decodes a lease that was decoded whole before, but leaves the ranges after the first
// packed, so a fragmented lease costs no more than another. Its Serials has only the first range.
// It suits a Page: Covers, Code and the methods that use them see all ranges.
func DecodePackedLease(encoded []byte, lease *Lease) error {
	*lease = Lease{packed: &packedRanges{}}
	err := codec.Decode(encoded, lease)
	if lease.packed.count <= 1 {
		lease.packed = nil
	}
	return err
}

// getAllSerials is Serials, unless the lease is packed.
func (lease *Lease) getAllSerials() []SerialRange {
	if lease.packed == nil {
		return lease.Serials
	}
	first := lease.Serials[0]
	return unpackRanges(first.First, first.Last-first.First, lease.packed.count, lease.packed.data)
}

// findCoveringLease returns the index of the first of a page's leases that covers id, or -1. A page
// has a lease for each claim, so a packed one that is its provider's only one needs no check.
func findCoveringLease(leases []*Lease, id ClaimID) int {
	hasProvider := func(lease *Lease) bool { return lease.Provider == id.Provider }
	if first := slices.IndexFunc(leases, hasProvider); first >= 0 && leases[first].packed != nil && !slices.ContainsFunc(leases[first+1:], hasProvider) {
		return first
	}
	return slices.IndexFunc(leases, func(lease *Lease) bool { return lease.Covers(id) })
}
