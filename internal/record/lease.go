package record

import (
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

const (
	// MaxSerialRangeCount keeps a lease small, since it travels in every reply.
	// A provider with more ranges signs several leases.
	MaxSerialRangeCount = 32
	// MaxAddressCount is the highest number of multiaddrs in a lease.
	MaxAddressCount = 16
	// MaxAddressLength is the highest number of bytes in one of them.
	MaxAddressLength = 256
)

// SerialRange is the serials from First to Last, inclusive.
type SerialRange struct{ First, Last uint64 }

// AppendSerial adds serial, which must exceed all serials in ranges, to ranges.
func AppendSerial(ranges []SerialRange, serial uint64) []SerialRange {
	if count := len(ranges); count > 0 && ranges[count-1].Last+1 == serial {
		ranges[count-1].Last = serial
		return ranges
	}
	return append(ranges, SerialRange{serial, serial})
}

// Lease is a provider's signed statement that its claims with these serials
// are alive until Expiry. It is immutable once signed.
type Lease struct {
	Provider identity.PeerID
	// Sequence identifies the lease. The highest one has the newest addresses.
	Sequence uint64
	// Expiry is in Unix milliseconds.
	Expiry int64
	// Serials is ascending and disjoint.
	Serials []SerialRange
	// Addresses holds binary multiaddrs.
	Addresses [][]byte
	Signature identity.Signature
}

// LeaseID identifies a lease. A provider never reuses a sequence number.
type LeaseID struct {
	Provider identity.PeerID
	Sequence uint64
}

// ID returns the lease's identifier.
func (lease *Lease) ID() LeaseID { return LeaseID{lease.Provider, lease.Sequence} }

// GetExpiryTime returns Expiry as a time.
func (lease *Lease) GetExpiryTime() time.Time { return time.UnixMilli(lease.Expiry) }

// Covers reports whether the lease applies to the claim.
func (lease *Lease) Covers(id ClaimID) bool {
	return lease.Provider == id.Provider && slices.ContainsFunc(lease.Serials, func(r SerialRange) bool {
		return r.First <= id.Serial && id.Serial <= r.Last
	})
}

// Outlasts reports whether a holder prefers lease to other, which may be nil:
// it expires later, or at the same time with a higher sequence.
func (lease *Lease) Outlasts(other *Lease) bool {
	return other == nil || lease.Expiry > other.Expiry || lease.Expiry == other.Expiry && lease.Sequence > other.Sequence
}

// Sign sets Provider and Signature.
func (lease *Lease) Sign(network identity.NetworkID, key identity.Key) {
	lease.Provider = key.ID()
	lease.Signature = key.Sign(network.NewPreimage("lease", codec.Func(lease.codeSignedFields)))
}

// Verify reports whether the provider signed the lease. It ignores the time.
func (lease *Lease) Verify(network identity.NetworkID) bool {
	return lease.Provider.Verify(network.NewPreimage("lease", codec.Func(lease.codeSignedFields)), lease.Signature)
}

func (lease *Lease) codeSignedFields(c *codec.Codec) {
	lease.Provider.Code(c)
	codec.Uint(c, &lease.Sequence)
	codec.Uint(c, &lease.Expiry)
	var previous uint64
	codec.SliceFunc(c, &lease.Serials, MaxSerialRangeCount, func(r *SerialRange) {
		gap, span := r.First-previous, r.Last-r.First
		codec.Uint(c, &gap)
		codec.Uint(c, &span)
		if c.IsDecoding() {
			if gap > math.MaxUint64-previous || span > math.MaxUint64-previous-gap {
				c.Fail("serial range overflows")
			}
			*r = SerialRange{previous + gap, previous + gap + span}
		}
		previous = r.Last
	})
	codec.SliceFunc(c, &lease.Addresses, MaxAddressCount, func(address *[]byte) { codec.Bytes(c, address, MaxAddressLength) })
}

// Code implements codec.Value.
func (lease *Lease) Code(c *codec.Codec) {
	lease.codeSignedFields(c)
	c.Fixed(lease.Signature[:])
}

// LeaseIndex finds the lease of a claim in a list of leases.
type LeaseIndex map[identity.PeerID][]*Lease

// NewLeaseIndex indexes leases by provider.
func NewLeaseIndex(leases []*Lease) LeaseIndex {
	index := LeaseIndex{}
	for _, lease := range leases {
		index[lease.Provider] = append(index[lease.Provider], lease)
	}
	return index
}

// Find returns the covering lease that outlasts the others, or nil.
func (index LeaseIndex) Find(id ClaimID) *Lease { return FindLease(index[id.Provider], id) }

// FindLease returns the lease that covers the claim and outlasts the others, or nil.
func FindLease(leases []*Lease, id ClaimID) (best *Lease) {
	for _, lease := range leases {
		if lease.Outlasts(best) && lease.Covers(id) {
			best = lease
		}
	}
	return best
}
