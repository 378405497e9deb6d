package record

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

const (
	// MaxAddressCount is the highest number of multiaddrs in a lease.
	MaxAddressCount = 16
	// MaxAddressLength is the highest number of bytes in one of them.
	MaxAddressLength = 256
	// withdrawalMarker is coded, and signed, instead of the address count of a withdrawal.
	withdrawalMarker = 127
	// fillPendingMarker is added to the address count of a lease with IsFillPending.
	fillPendingMarker = 64
	// uptimeFactor times UptimeHours is added to it too.
	uptimeFactor = 128
	// MaxUptimeHours is the production lifetime of a record. With more, a provider that has
	// missed its renewal would rank above fresh ones until its record expires.
	MaxUptimeHours = 48
)

// Lease is a provider's signed statement that its claims with these serials
// are alive until Expiry or, with IsWithdrawal, that they have ended. It is immutable once signed.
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
	// IsWithdrawal overrides every other lease of the serials, for good: an id that is announced again
	// gets a new serial. A withdrawal has no Addresses. Holders keep and repair it until its Expiry,
	// which its provider sets after that of every earlier lease.
	IsWithdrawal bool
	// IsFillPending says that the base keyspace, which is required again, may still lack records
	// that the provider keeps alive in a later one. A withdrawal does not have it.
	IsFillPending bool
	// UptimeHours is how long the provider had run when it signed, at most MaxUptimeHours. It is 0 in a withdrawal.
	UptimeHours uint8
	Signature   identity.Signature
	// packed is set only by DecodePackedLease.
	packed *packedRanges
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

// GetRank orders the providers of a key that has too many for one page, highest first. A
// provider that has run for some time is likely to run about as long again, so each hour of
// uptime counts like a renewal an hour later.
func (lease *Lease) GetRank() int64 {
	return lease.Expiry + int64(lease.UptimeHours)*time.Hour.Milliseconds()
}

// Covers reports whether the lease applies to the claim.
func (lease *Lease) Covers(id ClaimID) bool {
	return lease.Provider == id.Provider && ContainsSerial(lease.getAllSerials(), id.Serial)
}

// Outlasts reports whether a holder prefers lease to other, which may be nil: it alone is a
// withdrawal, or it expires later, or at the same time with a higher sequence.
func (lease *Lease) Outlasts(other *Lease) bool {
	if other != nil && lease.IsWithdrawal != other.IsWithdrawal {
		return lease.IsWithdrawal
	}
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
	codeSerials(c, &lease.Serials, lease.packed)
	lease.codeAddresses(c)
}

func (lease *Lease) codeAddresses(c *codec.Codec) {
	count := len(lease.Addresses)
	if lease.IsWithdrawal {
		count = withdrawalMarker
	} else if count += uptimeFactor * int(lease.UptimeHours); lease.IsFillPending {
		count += fillPendingMarker
	}
	if codec.Uint(c, &count); c.IsDecoding() && count/uptimeFactor <= MaxUptimeHours && count%uptimeFactor != withdrawalMarker {
		lease.UptimeHours, count = uint8(count/uptimeFactor), count%uptimeFactor
	}
	if c.IsDecoding() && count >= fillPendingMarker && count <= fillPendingMarker+MaxAddressCount {
		lease.IsFillPending, count = true, count-fillPendingMarker
	}
	switch {
	case c.IsEncoding():
	case count == withdrawalMarker:
		lease.IsWithdrawal = true
	case count > MaxAddressCount:
		c.Fail("a lease has %d addresses, expected at most %d", count, MaxAddressCount)
	case count > 0:
		lease.Addresses = make([][]byte, count)
	}
	for index := 0; index < len(lease.Addresses) && !lease.IsWithdrawal; index++ {
		codec.Bytes(c, &lease.Addresses[index], MaxAddressLength)
	}
}

// Code implements codec.Value.
func (lease *Lease) Code(c *codec.Codec) {
	lease.codeSignedFields(c)
	c.Fixed(lease.Signature[:])
}

// indexedLease is a lease in a list that ascends by first serial.
type indexedLease struct {
	*Lease
	// maxSerial is the highest serial of this lease and those before it.
	maxSerial uint64
}

// LeaseIndex finds the lease of a claim in a list of leases.
type LeaseIndex map[identity.PeerID][]indexedLease

// NewLeaseIndex indexes leases by provider and serial.
func NewLeaseIndex(leases []*Lease) LeaseIndex {
	index := LeaseIndex{}
	for _, lease := range leases {
		if len(lease.Serials) > 0 {
			index[lease.Provider] = append(index[lease.Provider], indexedLease{lease, lease.Serials[len(lease.Serials)-1].Last})
		}
	}
	for _, list := range index {
		slices.SortStableFunc(list, func(a, b indexedLease) int { return cmp.Compare(a.Serials[0].First, b.Serials[0].First) })
		for i := 1; i < len(list); i++ {
			list[i].maxSerial = max(list[i].maxSerial, list[i-1].maxSerial)
		}
	}
	return index
}

// Find returns the covering lease that outlasts the others, or nil.
func (index LeaseIndex) Find(id ClaimID) (best *Lease) {
	list := index[id.Provider]
	for _, lease := range list[sort.Search(len(list), func(i int) bool { return list[i].maxSerial >= id.Serial }):] {
		if lease.Serials[0].First > id.Serial {
			break
		}
		if lease.Outlasts(best) && ContainsSerial(lease.Serials, id.Serial) {
			best = lease.Lease
		}
	}
	return best
}

// FindLease returns the lease that covers the claim and outlasts the others, or nil.
func FindLease(leases []*Lease, id ClaimID) (best *Lease) {
	for _, lease := range leases {
		if lease.Outlasts(best) && lease.Covers(id) {
			best = lease
		}
	}
	return best
}
