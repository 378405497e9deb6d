package schema

import (
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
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

// groupLeases returns the leases of a Put by provider, in ascending order of provider.
func groupLeases(records []record.Record, leases []*record.Lease) (groups [][]*storedLease) {
	var all []*storedLease
	var buffer []byte
	isSeen := map[*record.Lease]bool{}
	addLease := func(lease *record.Lease) {
		if lease != nil && len(lease.Serials) > 0 && !isSeen[lease] {
			stored := &storedLease{Lease: *lease}
			buffer = codec.Append(buffer[:0], lease)
			stored.setEncoding(buffer)
			all, isSeen[lease] = append(all, stored), true
		}
	}
	for i := range records {
		addLease(records[i].Lease)
	}
	for _, lease := range leases {
		addLease(lease)
	}
	slices.SortFunc(all, func(a, b *storedLease) int { return a.Provider.Compare(b.Provider) })
	return slices.Collect(splitRuns(all, func(a, b **storedLease) bool { return (*a).Provider == (*b).Provider }))
}

// planLeaseEdits appends the edits that store leases, all of one provider. Its
// cost follows the rows that they overlap. A lease that is preferred for no
// serial is dropped.
func (t *transaction) planLeaseEdits(edits []leaseEdit, leases []*storedLease) []leaseEdit {
	provider, pool := newProviderKey(leases[0].Provider), leasePool{}
	var added []segment
	for _, lease := range leases {
		if !t.isStored(provider, lease) {
			added = pool.appendSegments(added, lease, record.SerialRange{Last: math.MaxUint64})
		}
	}
	for added = sortSegments(added); len(added) > 0 && t.Err() == nil; {
		rows, count := t.readOverlappedRows(provider, added)
		previous := pool.getSegments(rows)
		if merged := mergeSegments(previous, added[:count]); !slices.Equal(previous, merged) {
			edits = append(edits, leaseEdit{provider: provider, removed: rows, added: packRows(merged)})
		} else {
			for _, row := range rows { // so that the next Put of these leases reads nothing
				if !row.needsIndex() {
					t.cache.add(provider, row, t.changeCount)
				}
			}
		}
		added = added[count:]
	}
	return edits
}

// isStored reports whether an earlier Put has merged all serials of lease into the rows. It decodes
// no row, so it misses a lease in a plain row that is not cached.
func (t *transaction) isStored(provider providerKey, lease *storedLease) bool {
	if row := t.cache.get(provider, lease.Serials[0].First); row != nil {
		return row.hasAllOf(lease) || hasSharedLease(t.Reader, provider, lease.digest)
	}
	for key, data := range scanLeaseRows(t.Reader, provider, lease.Serials[0].First) {
		if row, isIndexed := parseIndexedRow(t.Reader, key, data); isIndexed && row.hasAllOf(lease) {
			return true
		}
		break
	}
	return hasSharedLease(t.Reader, provider, lease.digest)
}

// readOverlappedRows returns consecutive rows, and the count of segments that are
// to be merged with them. No other row lies between these segments, and no later
// segment overlaps these rows.
func (t *transaction) readOverlappedRows(provider providerKey, segments []segment) (rows []*leaseRow, count int) {
	neededCount := 0
	for key, data := range scanLeaseRows(t.Reader, provider, segments[0].First) {
		row := t.cache.decodeRow(t.Reader, key, data)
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

func (t *transaction) applyLeaseEdit(edit *leaseEdit) {
	rows := edit.removed
	if len(rows) == 0 {
		rows = edit.added
	}
	t.cache.beginChange(edit.provider, record.SerialRange{First: rows[0].First, Last: rows[len(rows)-1].Last})
	t.changedProviders = append(t.changedProviders, edit.provider)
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
