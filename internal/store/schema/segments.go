package schema

import (
	"bytes"
	"math"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/index"
)

type digest = record.LeaseDigest

type storedLease struct {
	record.Lease
	digest      digest
	encodedSize int
}

func (lease *storedLease) setEncoding(encoded []byte) {
	lease.digest, lease.encodedSize = record.ComputeLeaseDigest(encoded), len(encoded)
}

func (lease *storedLease) describe(location index.Location) index.Lease {
	return describeLease(&lease.Lease, lease.digest, location)
}

func describeLease(lease *record.Lease, leaseDigest digest, location index.Location) index.Lease {
	return index.Lease{Expiry: lease.Expiry, Digest: leaseDigest, FirstSerial: lease.Serials[0].First, Location: location, IsWithdrawal: lease.IsWithdrawal}
}

func (lease *storedLease) getLastSerial() uint64 { return lease.Serials[len(lease.Serials)-1].Last }

// isPreferredTo extends Outlasts to a total order, so that the order of arrival
// does not matter even if a provider reuses a sequence number.
func (lease *storedLease) isPreferredTo(other *storedLease) bool {
	return lease.Outlasts(&other.Lease) || !other.Outlasts(&lease.Lease) && bytes.Compare(lease.digest[:], other.digest[:]) > 0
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

// sortSegments is a merge sort of segments that may overlap. It starts from the runs that are sorted
// already, such as the ranges of one lease.
func sortSegments(segments []segment) []segment {
	var runs [][]segment
	for start, end := 0, 1; end <= len(segments); end++ {
		if end == len(segments) || !segments[end].follows(&segments[end-1]) {
			runs, start = append(runs, segments[start:end]), end
		}
	}
	return mergeRuns(runs)
}

// follows reports whether mergeSegments would leave s after previous, and apart from it.
func (s *segment) follows(previous *segment) bool {
	return s.First > previous.Last && (s.lease != previous.lease || s.First > previous.Last+1)
}

func mergeRuns(runs [][]segment) []segment {
	switch len(runs) {
	case 0:
		return nil
	case 1:
		return runs[0]
	}
	return mergeSegments(mergeRuns(runs[:len(runs)/2]), mergeRuns(runs[len(runs)/2:]))
}
