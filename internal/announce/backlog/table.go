// Package backlog is a provider's table of the ids that a keyspace may lack. It does no I/O and reads no clock.
//
// Invariant: every id of the catalog that a written keyspace has not confirmed is in a row, and every stored id
// lasts until the expiry in its schedule or in one of its rows. Rows may have other ids too, whose retry then
// compares digests and sends no record. So the table merges rows to bound its size, and never drops one.
package backlog

import (
	"cmp"
	"iter"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// maxGroupSize bounds the rows of one state and keyspace in memory, and maxSavedGroupSize
	// those in the saved state, which every addition to the catalog writes.
	maxGroupSize      = 1024
	maxSavedGroupSize = 8
	maxSavedCount     = 8 * int(keyspace.MaxVersion+1) * maxSavedGroupSize
)

// Number counts the additions to a Table.
type Number uint64

// Table is the rows of one provider. The zero value is empty.
type Table struct {
	rows   []*Row
	number Number
}

// GetNumber returns that of the latest addition. A page takes it before it reads the catalog.
func (t *Table) GetNumber() Number { return t.number }

func (t *Table) assignNumber(row *Row) {
	t.number++
	row.firstNumber, row.lastNumber, row.LastExpiry = t.number, t.number, max(row.LastExpiry, row.Expiry)
}

// Begin adds a Sending row, whose Count the caller may change until it calls Delete.
func (t *Table) Begin(area Area, count int) *Row {
	row := &Row{Area: area, State: Sending, Count: count}
	t.assignNumber(row)
	t.rows = append(t.rows, row)
	return row
}

// Delete removes row, if the table still has it.
func (t *Table) Delete(row *Row) {
	t.rows = slices.DeleteFunc(t.rows, func(other *Row) bool { return other == row })
}

// Add takes a row that is not Sending.
func (t *Table) Add(row Row) {
	t.assignNumber(&row)
	groupSize := 1
	t.rows = slices.DeleteFunc(t.rows, func(other *Row) bool {
		if compareGroups(&row, other) != 0 {
			return false
		}
		if !formsOneArea(row.Area, other.Area) {
			groupSize++
			return false
		}
		row.Merge(other)
		return true
	})
	if t.rows = append(t.rows, &row); groupSize > maxGroupSize {
		t.rows = shrinkGroups(t.rows, maxGroupSize)
	}
}

func compareGroups(a, b *Row) int {
	return cmp.Or(cmp.Compare(a.State, b.State), cmp.Compare(a.Keyspace, b.Keyspace))
}

// formsOneArea reports whether merging a and b adds no id.
func formsOneArea(a, b Area) bool {
	hasGap := func(a, b OffsetRange) bool {
		return a.Last < b.First && a.Last+1 < b.First || b.Last < a.First && b.Last+1 < a.First
	}
	return a.Offsets == b.Offsets && !hasGap(OffsetRange(a.Serials), OffsetRange(b.Serials)) || a.Serials == b.Serials && !hasGap(a.Offsets, b.Offsets)
}

// shrinkGroups merges neighbors until each group that is not Sending has at most maxSize rows. It overwrites rows.
func shrinkGroups(rows []*Row, maxSize int) (shrunk []*Row) {
	slices.SortStableFunc(rows, func(a, b *Row) int {
		return cmp.Or(compareGroups(a, b), cmp.Compare(a.Offsets.First, b.Offsets.First), cmp.Compare(a.Serials.First, b.Serials.First))
	})
	for len(rows) > 0 {
		size := 1
		for size < len(rows) && compareGroups(rows[0], rows[size]) == 0 {
			size++
		}
		mergedCount := (size + maxSize - 1) / maxSize
		if rows[0].State == Sending {
			mergedCount = 1
		}
		for neighbors := range slices.Chunk(rows[:size], mergedCount) {
			for _, other := range neighbors[1:] {
				neighbors[0].Merge(other)
			}
			shrunk = append(shrunk, neighbors[0])
		}
		rows = rows[size:]
	}
	return shrunk
}

// Select returns the rows in states that overlap area. The caller may change their
// times and narrow their Serials, but must not add or remove a row meanwhile.
func (t *Table) Select(states State, area Area) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		for _, row := range t.rows {
			if row.State&states != 0 && row.Overlaps(area) && !yield(row) {
				return
			}
		}
	}
}

// Sum returns the smallest row that has the rows of Select, or the zero value if there are none.
func (t *Table) Sum(states State, area Area) (sum Row) {
	for row := range t.Select(states, area) {
		if sum.State == 0 {
			sum = *row
		} else {
			sum.Merge(row)
		}
	}
	return sum
}

// Has reports whether a row in states overlaps area.
func (t *Table) Has(states State, area Area) bool {
	for range t.Select(states, area) {
		return true
	}
	return false
}

// Subtract follows a page that has sent every id of area, in one keyspace. It takes the page's offsets from the rows in states
// whose serials it had, and that were added by number. It returns the parts that it has taken. states must not have Sending.
func (t *Table) Subtract(states State, area Area, number Number) (taken *Table) {
	taken = &Table{}
	var remainders []*Row
	t.rows = slices.DeleteFunc(t.rows, func(row *Row) bool {
		hasSerials := area.Serials.First <= row.Serials.First && row.Serials.Last <= area.Serials.Last
		if row.State&states == 0 || row.Keyspace != area.Keyspace || !row.Overlaps(area) || !hasSerials || row.lastNumber > number {
			return false
		}
		if lower := *row; row.Offsets.First < area.Offsets.First {
			lower.Offsets.Last, row.Offsets.First = area.Offsets.First-1, area.Offsets.First
			remainders = append(remainders, &lower)
		}
		if upper := *row; row.Offsets.Last > area.Offsets.Last {
			upper.Offsets.First, row.Offsets.Last = area.Offsets.Last+1, area.Offsets.Last
			remainders = append(remainders, &upper)
		}
		taken.rows = append(taken.rows, row)
		return true
	})
	t.rows = append(t.rows, remainders...)
	return taken
}

// SubtractSerials takes ranges, which ascend and are disjoint, from row. It returns the lowest serial that it has taken, or 0.
func (t *Table) SubtractSerials(row *Row, ranges []record.SerialRange) (firstTaken uint64) {
	keep := func(first, last uint64) {
		part := *row
		part.Serials, part.Count = record.SerialRange{First: first, Last: last}, int(min(uint64(row.Count), last-first+1))
		t.rows = append(t.rows, &part)
	}
	next, hasRest := row.Serials.First, true
	for _, r := range ranges {
		if r.Last < next || r.First > row.Serials.Last {
			continue
		}
		if r.First > next {
			keep(next, r.First-1)
		}
		firstTaken, next, hasRest = cmp.Or(firstTaken, max(r.First, next)), r.Last+1, r.Last < row.Serials.Last
	}
	if firstTaken != 0 {
		if t.Delete(row); hasRest {
			keep(next, row.Serials.Last)
		}
	}
	return firstTaken
}

// ClearExpiries follows a page that has extended the stored ids of area to the expiry in their schedule. It applies to
// the Deferred rows within area that were added by number, and had not lapsed at now. One with AllOffsets may have ids that no index has yet.
func (t *Table) ClearExpiries(area Area, number Number, now int64) {
	for row := range t.Select(Deferred, area) {
		isWithin := area.Offsets.First <= row.Offsets.First && row.Offsets.Last <= area.Offsets.Last && row.Offsets != AllOffsets
		if isWithin && row.lastNumber <= number && row.Expiry > now {
			row.Expiry, row.LastExpiry = 0, 0
		}
	}
}

// Remove deletes and returns the rows of version in states, which must not have Sending.
func (t *Table) Remove(states State, version keyspace.Version) (removed []*Row) {
	t.rows = slices.DeleteFunc(t.rows, func(row *Row) bool {
		isRemoved := row.State&states != 0 && row.Keyspace == version
		if isRemoved {
			removed = append(removed, row)
		}
		return isRemoved
	})
	return removed
}

// ListDue returns the Failed rows, and the Deferred ones that wait for no Sending row, by ascending deadline.
func (t *Table) ListDue() (due []*Row) {
	oldestSending := t.number + 1
	for _, row := range t.rows {
		if row.State == Sending {
			oldestSending = min(oldestSending, row.firstNumber)
		}
	}
	for _, row := range t.rows {
		if row.State == Failed || row.State == Deferred && row.firstNumber < oldestSending {
			due = append(due, row)
		}
	}
	slices.SortStableFunc(due, func(a, b *Row) int { return cmp.Compare(a.getDeadline(), b.getDeadline()) })
	return due
}

// Snapshot is the rows with which a provider resumes after a restart.
type Snapshot []*Row

// Code implements codec.Value.
func (s *Snapshot) Code(c *codec.Codec) { codec.Pointers(c, (*[]*Row)(s), maxSavedCount) }

// NewSnapshot returns copies of the rows, in which those that are Sending have Failed.
func (t *Table) NewSnapshot() Snapshot {
	rows := make([]*Row, len(t.rows))
	for i, row := range t.rows {
		if rows[i] = new(*row); row.State == Sending {
			rows[i].State = Failed
		}
	}
	return shrinkGroups(rows, maxSavedGroupSize)
}
