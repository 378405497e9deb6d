package schema

import (
	"bytes"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/index"
)

// leaseEdit replaces consecutive rows of one provider, both in ascending order.
type leaseEdit struct {
	provider       providerKey
	removed, added []*leaseRow
}

// getGrowth returns by how many bytes the edit changes the size of the rows.
func (edit *leaseEdit) getGrowth() (growth int) {
	for _, row := range edit.added {
		growth += row.getSize()
	}
	for _, row := range edit.removed {
		growth -= row.getSize()
	}
	return growth
}

// offeredLease is a lease of a Put.
type offeredLease struct {
	*store.DigestedLease
	provider providerKey
	// groupUnlocatedLeases sets group and the Location of described, to the results of transaction.findLocation.
	described index.Lease
	group     index.GroupNumber
}

func newOfferedLeases(leases []store.DigestedLease) []offeredLease {
	offers := make([]offeredLease, len(leases))
	for i := range leases {
		offers[i] = offeredLease{DigestedLease: &leases[i], provider: record.NewProviderKey(leases[i].Provider), described: describeLease(leases[i].Lease, leases[i].Digest, index.LocationNone)}
	}
	return offers
}

func (offer *offeredLease) newStoredLease() *storedLease {
	return &storedLease{Lease: *offer.Lease, digest: offer.Digest, encodedSize: offer.Size}
}

// groupUnlocatedLeases returns those of offers that no entry is known to have, by provider, in ascending order of their keys.
func (t *transaction) groupUnlocatedLeases(offers []offeredLease) [][]*offeredLease {
	var unlocated []*offeredLease
	for i := range offers {
		offer := &offers[i]
		if offer.described.Location, offer.group = t.findLocation(offer.provider, offer.described); offer.described.Location == index.LocationNone {
			unlocated = append(unlocated, offer)
		}
	}
	slices.SortFunc(unlocated, func(a, b *offeredLease) int { return bytes.Compare(a.provider[:], b.provider[:]) })
	return slices.Collect(splitRuns(unlocated, func(a, b **offeredLease) bool { return (*a).provider == (*b).provider }))
}

// planLeaseEdits appends the edits that store leases, all of one provider. Its
// cost follows the rows that they overlap. A lease that is preferred for no
// serial is dropped.
func (t *transaction) planLeaseEdits(edits []leaseEdit, leases []*offeredLease) []leaseEdit {
	provider, pool := leases[0].provider, leasePool{}
	var added []segment
	for _, offer := range leases {
		if lease := offer.newStoredLease(); !t.isStored(provider, lease) {
			added = pool.appendSegments(added, lease, record.SerialRange{Last: math.MaxUint64})
		}
	}
	for added = sortSegments(added); len(added) > 0 && t.Err() == nil; {
		rows, count := t.readOverlappedRows(provider, added)
		previous := pool.getSegments(rows)
		if merged := mergeSegments(previous, added[:count]); !slices.Equal(previous, merged) {
			edits = append(edits, leaseEdit{provider: provider, removed: rows, added: packRows(merged)})
		} else {
			for _, row := range rows { // the new entries need their leases
				t.rows.add(provider, row)
			}
		}
		added = added[count:]
	}
	return edits
}

// isStored reports whether an earlier Put has merged all serials of lease into the rows. It decodes
// no row, so it misses a lease in a plain row.
func (t *transaction) isStored(provider providerKey, lease *storedLease) bool {
	if t.isFree(provider, lease.Serials[0].First) {
		return false
	}
	for key, data := range scanLeaseRows(t.Reader, provider, lease.Serials[0].First) {
		row, isIndexed := parseIndexedRow(t.Reader, key, data)
		if _, lastSerial := parseLeaseKey(t.Reader, key); !isIndexed && lastSerial >= lease.getLastSerial() {
			return false // a merge with one plain row costs less than another seek
		}
		return isIndexed && row.hasAllOf(lease) || hasSharedLease(t.Reader, provider, lease.digest)
	}
	return false
}

// readOverlappedRows returns consecutive rows, and the count of segments that are
// to be merged with them. No other row lies between these segments, and no later
// segment overlaps these rows.
func (t *transaction) readOverlappedRows(provider providerKey, segments []segment) (rows []*leaseRow, count int) {
	if t.isFree(provider, segments[0].First) {
		return nil, len(segments)
	}
	neededCount := 0
	for key, data := range scanLeaseRows(t.Reader, provider, segments[0].First) {
		row := decodeLeaseRow(t.Reader, t.decoded, key, data)
		if row == nil {
			break
		}
		for ; count < len(segments) && segments[count].First <= row.Last; count++ {
			neededCount = len(rows)
		}
		if rows = append(rows, row); segments[count-1].Last >= row.First {
			neededCount = len(rows)
		}
		if count == len(segments) && segments[count-1].Last <= row.Last || len(rows) > neededCount {
			return rows[:neededCount], count
		}
	}
	return rows, len(segments)
}

// applyLeaseEdit takes the edits of a transaction in ascending order.
func (t *transaction) applyLeaseEdit(edit *leaseEdit) {
	t.change.Leases = append(t.change.Leases, newLeaseChange(edit))
	for _, row := range edit.removed {
		if index := findRow(edit.added, row.Last); index == len(edit.added) || edit.added[index].Last != row.Last {
			t.batch.Delete(newLeaseKey(edit.provider, row.Last))
		}
	}
	for _, row := range edit.added {
		t.batch.Set(newLeaseKey(edit.provider, row.Last), encodeLeaseRow(row))
		t.earliestExpiry = min(t.earliestExpiry, row.getEarliestExpiry())
	}
	t.references.addEdit(edit)
	t.addUsage(account(edit.provider[:]), usage{leaseSize: edit.getGrowth()})
}
