package schema

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"math"
	"slices"
	"sort"

	"github.com/wayfern/wayfern/internal/record"
)

// digest identifies a lease, or a set of leases, by content.
type digest [16]byte

type storedLease struct {
	*record.Lease
	digest      digest
	encodedSize int
}

func newStoredLease(lease *record.Lease, encoded []byte) *storedLease {
	hash := sha256.Sum256(encoded)
	return &storedLease{Lease: lease, digest: digest(hash[:]), encodedSize: len(encoded)}
}

// isPreferredTo extends Outlasts to a total order, so that the order of arrival
// does not matter even if a provider reuses a sequence number.
func (lease *storedLease) isPreferredTo(other *storedLease) bool {
	return lease.Outlasts(other.Lease) || !other.Outlasts(lease.Lease) && bytes.Compare(lease.digest[:], other.digest[:]) > 0
}

// segment is consecutive serials that have the same preferred lease.
type segment struct {
	record.SerialRange
	lease *storedLease
}

// mergeSegments gives each serial of two ascending, disjoint lists its
// preferred lease.
func mergeSegments(left, right []segment) []segment {
	merged := make([]segment, 0, len(left)+len(right))
	var next uint64 // every lower serial is merged
	for {
		for len(left) > 0 && left[0].Last < next {
			left = left[1:]
		}
		for len(right) > 0 && right[0].Last < next {
			right = right[1:]
		}
		if len(right) > 0 && (len(left) == 0 || startsBefore(&right[0], &left[0], next)) {
			left, right = right, left
		}
		if len(left) == 0 {
			return merged
		}
		part := left[0]
		part.First = max(part.First, next)
		if len(right) > 0 && right[0].First > part.First {
			part.Last = min(part.Last, right[0].First-1)
		} else if len(right) > 0 {
			part.Last = min(part.Last, right[0].Last)
		}
		if last := len(merged) - 1; last >= 0 && merged[last].lease == part.lease && merged[last].Last+1 == part.First {
			merged[last].Last = part.Last
		} else {
			merged = append(merged, part)
		}
		if part.Last == math.MaxUint64 {
			return merged
		}
		next = part.Last + 1
	}
}

// startsBefore orders segments by their first serial from next onwards, and
// then by preference.
func startsBefore(a, b *segment, next uint64) bool {
	firstA, firstB := max(a.First, next), max(b.First, next)
	return firstA < firstB || firstA == firstB && a.lease.isPreferredTo(b.lease)
}

// sortSegments is a merge sort of segments that may overlap.
func sortSegments(segments []segment) []segment {
	if len(segments) <= 1 {
		return segments
	}
	middle := len(segments) / 2
	return mergeSegments(sortSegments(segments[:middle]), sortSegments(segments[middle:]))
}

// leaseSet is the immutable leases of one provider, without the dominated ones:
// those that are not the preferred lease of any serial.
type leaseSet struct {
	segments []segment
	leases   map[digest]*storedLease
	// digest is the XOR of the digests of leases.
	digest         digest
	earliestExpiry int64
	// size estimates the bytes of memory that the set retains.
	size int
}

var emptyLeaseSet = newLeaseSet(nil, 0)

func newLeaseSet(segments []segment, expectedLeaseCount int) *leaseSet {
	const setOverhead, leaseOverhead, segmentSize = 400, 250, 24
	set := &leaseSet{
		segments:       segments,
		leases:         make(map[digest]*storedLease, expectedLeaseCount),
		earliestExpiry: math.MaxInt64,
		size:           setOverhead + segmentSize*cap(segments),
	}
	for i := range segments {
		if lease := segments[i].lease; set.leases[lease.digest] == nil {
			set.leases[lease.digest] = lease
			subtle.XORBytes(set.digest[:], set.digest[:], lease.digest[:])
			set.earliestExpiry = min(set.earliestExpiry, lease.Expiry)
			set.size += leaseOverhead + lease.encodedSize
		}
	}
	return set
}

// add returns the set with more leases.
func (set *leaseSet) add(leases []*storedLease) *leaseSet {
	var added []segment
	for _, lease := range leases {
		if set.leases[lease.digest] == nil {
			for _, serials := range lease.Serials {
				added = append(added, segment{serials, lease})
			}
		}
	}
	if len(added) == 0 {
		return set
	}
	return newLeaseSet(mergeSegments(set.segments, sortSegments(added)), len(set.leases)+len(leases))
}

// isChangedBy reports whether lease is new and covers a serial that the set covers.
func (set *leaseSet) isChangedBy(lease *storedLease) bool {
	return set.leases[lease.digest] == nil && slices.ContainsFunc(lease.Serials, func(serials record.SerialRange) bool {
		index := set.findSegment(serials.First)
		return index < len(set.segments) && set.segments[index].First <= serials.Last
	})
}

// findSegment returns the index of the first segment that does not end before serial.
func (set *leaseSet) findSegment(serial uint64) int {
	return sort.Search(len(set.segments), func(i int) bool { return set.segments[i].Last >= serial })
}

// removeExpired returns the set without the leases that end at or before
// cutoff. Their serials have no later lease, or it would have been preferred.
func (set *leaseSet) removeExpired(cutoff int64) *leaseSet {
	var remaining []segment
	for _, part := range set.segments {
		if part.lease.Expiry > cutoff {
			remaining = append(remaining, part)
		}
	}
	return newLeaseSet(remaining, 0)
}

// find returns the preferred lease of serial, or nil.
func (set *leaseSet) find(serial uint64) *record.Lease {
	index := set.findSegment(serial)
	if index == len(set.segments) || set.segments[index].First > serial {
		return nil
	}
	return set.segments[index].lease.Lease
}
