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
	// digest is the XOR of the digests of the leases.
	digest         digest
	earliestExpiry int64
	// size estimates the bytes of memory that the set retains.
	size int
}

// leaseDifference is what turns one leaseSet into the next.
type leaseDifference struct{ added, removed []*storedLease }

var emptyLeaseSet = &leaseSet{earliestExpiry: math.MaxInt64, size: 400}

func (lease *storedLease) getMemorySize() int {
	const leaseOverhead, segmentSize = 250, 24
	return leaseOverhead + lease.encodedSize + segmentSize*len(lease.Serials)
}

// has reports whether the set has a lease with the content of lease.
func (set *leaseSet) has(lease *storedLease) bool {
	return slices.ContainsFunc(lease.Serials, func(serials record.SerialRange) bool {
		return slices.ContainsFunc(set.getSegments(serials), func(part segment) bool { return part.lease.digest == lease.digest })
	})
}

// getSegments returns the segments that overlap serials.
func (set *leaseSet) getSegments(serials record.SerialRange) []segment {
	rest := set.segments[set.findSegment(serials.First):]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].First > serials.Last })]
}

// findAbsent returns the distinct leases of segments that the set lacks.
func (set *leaseSet) findAbsent(segments []segment) (leases []*storedLease) {
	isSeen := map[digest]bool{}
	for _, part := range segments {
		if lease := part.lease; !isSeen[lease.digest] {
			if isSeen[lease.digest] = true; !set.has(lease) {
				leases = append(leases, lease)
			}
		}
	}
	return leases
}

// replace returns the set with other segments in place of those from first to
// before end. Apart from one copy of the list, its cost follows what changes.
func (set *leaseSet) replace(first, end int, segments []segment) (*leaseSet, leaseDifference) {
	next := *set
	next.segments = slices.Concat(set.segments[:first], segments, set.segments[end:])
	difference := leaseDifference{added: set.findAbsent(segments), removed: next.findAbsent(set.segments[first:end])}
	for _, lease := range difference.added {
		subtle.XORBytes(next.digest[:], next.digest[:], lease.digest[:])
		next.earliestExpiry, next.size = min(next.earliestExpiry, lease.Expiry), next.size+lease.getMemorySize()
	}
	for _, lease := range difference.removed {
		subtle.XORBytes(next.digest[:], next.digest[:], lease.digest[:])
		next.size -= lease.getMemorySize()
	}
	if slices.ContainsFunc(difference.removed, func(lease *storedLease) bool { return lease.Expiry == set.earliestExpiry }) {
		next.earliestExpiry = math.MaxInt64
		for i := range next.segments {
			next.earliestExpiry = min(next.earliestExpiry, next.segments[i].lease.Expiry)
		}
	}
	return &next, difference
}

// add returns the set with more leases.
func (set *leaseSet) add(leases []*storedLease) (*leaseSet, leaseDifference) {
	var added []segment
	for _, lease := range leases {
		if !set.has(lease) {
			for _, serials := range lease.Serials {
				added = append(added, segment{serials, lease})
			}
		}
	}
	if len(added) == 0 {
		return set, leaseDifference{}
	}
	added = sortSegments(added)
	first := set.findSegment(added[0].First)
	overlapped := set.getSegments(record.SerialRange{First: added[0].First, Last: added[len(added)-1].Last})
	return set.replace(first, first+len(overlapped), mergeSegments(overlapped, added))
}

// isChangedBy reports whether lease is new and covers a serial that the set covers.
func (set *leaseSet) isChangedBy(lease *storedLease) bool {
	return !set.has(lease) && slices.ContainsFunc(lease.Serials, func(serials record.SerialRange) bool { return len(set.getSegments(serials)) > 0 })
}

// findSegment returns the index of the first segment that does not end before serial.
func (set *leaseSet) findSegment(serial uint64) int {
	return sort.Search(len(set.segments), func(i int) bool { return set.segments[i].Last >= serial })
}

// removeExpired returns the set without the leases that end at or before
// cutoff. Their serials have no later lease, or it would have been preferred.
func (set *leaseSet) removeExpired(cutoff int64) (*leaseSet, leaseDifference) {
	var remaining []segment
	for _, part := range set.segments {
		if part.lease.Expiry > cutoff {
			remaining = append(remaining, part)
		}
	}
	return set.replace(0, len(set.segments), remaining)
}

// find returns the preferred lease of serial, or nil.
func (set *leaseSet) find(serial uint64) *record.Lease {
	index := set.findSegment(serial)
	if index == len(set.segments) || set.segments[index].First > serial {
		return nil
	}
	return set.segments[index].lease.Lease
}
