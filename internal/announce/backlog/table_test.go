package backlog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

func newArea(version keyspace.Version, firstOffset, lastOffset, firstSerial, lastSerial uint64) Area {
	return Area{version, OffsetRange{firstOffset, lastOffset}, record.SerialRange{First: firstSerial, Last: lastSerial}}
}

func listAreas(t *Table, states State) (areas []Area) {
	for row := range t.Select(states, NewKeyspaceArea(AllKeyspaces)) {
		areas = append(areas, row.Area)
	}
	return areas
}

func TestRepeatedFailureOfAnIDCountsOnce(t *testing.T) {
	var table Table
	for _, serial := range []uint64{7, 9, 7, 8, 20} {
		table.Add(Row{Area: NewSerialArea(serial, serial), State: Failed, Count: 1})
	}
	expected := []Area{NewSerialArea(7, 9), NewSerialArea(20, 20)}
	if areas, count := listAreas(&table, Failed), table.Sum(Failed, NewKeyspaceArea(2)).Count; !slices.Equal(areas, expected) || count != 4 {
		t.Errorf("the rows are %v with %d ids, expected %v with 4", areas, count, expected)
	}
}

func TestPageTakesOnlyEarlierRowsWhoseSerialsItHas(t *testing.T) {
	var table Table
	for _, area := range []Area{newArea(2, 0, 99, 10, 19), newArea(2, 0, 99, 30, 60), newArea(1, 0, 99, 10, 19)} {
		table.Add(Row{Area: area, State: Deferred, FillDeadline: 5})
	}
	number := table.GetNumber()
	table.Add(Row{Area: newArea(2, 45, 45, 1, 1), State: Deferred})
	taken := table.Subtract(Deferred, newArea(2, 40, 49, 1, 50), number)
	if sum := taken.Sum(AllStates, NewKeyspaceArea(2)); sum.Area != newArea(2, 40, 49, 10, 19) || sum.FillDeadline != 5 {
		t.Errorf("the page took %+v, expected offsets 40 to 49 of serials 10 to 19, with their deadline", sum)
	}
	expected := []Area{newArea(2, 0, 99, 30, 60), newArea(1, 0, 99, 10, 19), newArea(2, 45, 45, 1, 1), newArea(2, 0, 39, 10, 19), newArea(2, 50, 99, 10, 19)}
	if areas := listAreas(&table, Deferred); !slices.Equal(areas, expected) {
		t.Errorf("the rows are %v, expected %v", areas, expected)
	}
}

func TestDeferredRowWaitsOnlyForEarlierTransfers(t *testing.T) {
	var table Table
	earlier := table.Begin(NewSerialArea(1, 10), 10)
	table.Add(Row{Area: newArea(1, 0, 9, 1, 10), State: Deferred, Expiry: 100})
	table.Add(Row{Area: newArea(1, 20, 29, 1, 10), State: Failed})
	table.Begin(NewSerialArea(11, 20), 10)
	if due := table.ListDue(); len(due) != 1 || due[0].State != Failed {
		t.Errorf("%d rows are due during the earlier transfer, expected only the failed one", len(due))
	}
	table.Delete(earlier)
	if due := table.ListDue(); len(due) != 2 || due[0].State != Deferred {
		t.Errorf("%d rows are due after the earlier transfer, expected 2, and the one with an expiry first", len(due))
	}
}

func TestClearExpiriesKeepsThoseOfIDsThatThePageMayLack(t *testing.T) {
	const now = 1000
	var table Table
	cleared := newArea(2, 10, 19, 1, 1)
	table.Add(Row{Area: cleared, State: Deferred, Expiry: now + 1})
	table.Add(Row{Area: newArea(2, 10, 19, 3, 3), State: Deferred, Expiry: now})
	table.Add(Row{Area: newArea(2, 10, 60, 5, 5), State: Deferred, Expiry: now + 1})
	number := table.GetNumber()
	table.Add(Row{Area: newArea(2, 10, 19, 7, 7), State: Deferred, Expiry: now + 1})
	table.ClearExpiries(newArea(2, 0, 50, 1, 9), number, now)
	for row := range table.Select(Deferred, NewKeyspaceArea(2)) {
		if (row.Expiry == 0) != (row.Area == cleared) {
			t.Errorf("the row of %v has the expiry %d, expected 0 only for %v", row.Area, row.Expiry, cleared)
		}
	}
}

// The model has each id by itself. The table may have more, but never fewer or a later expiry.
func TestMergedAndSavedRowsKeepEveryIDAndItsExpiry(t *testing.T) {
	const offsetCount, serialCount = 1 << 16, 1 << 12
	random, expiries := rand.New(rand.NewPCG(1, 0)), map[Area]int64{}
	var table Table
	for range 8 * maxGroupSize {
		version, offset, serial := keyspace.Version(1+random.IntN(2)), random.Uint64N(offsetCount), 1+random.Uint64N(serialCount)
		if random.IntN(8) > 0 {
			id, expiry := newArea(version, offset, offset, serial, serial), 1+random.Int64N(1000)
			expiries[id] = GetEarlier(expiries[id], expiry)
			table.Add(Row{Area: id, State: Deferred, Count: 1, Expiry: expiry})
			continue
		}
		page := newArea(version, offset, offset+20, 1, serial)
		table.Subtract(Deferred, page, table.GetNumber())
		for id := range expiries {
			if id.Overlaps(page) {
				delete(expiries, id)
			}
		}
	}
	restored := &Table{rows: table.NewSnapshot()}
	if len(table.rows) > 3*maxGroupSize || len(restored.rows) > 2*maxSavedGroupSize || len(expiries) < 4*maxGroupSize {
		t.Errorf("%d ids have %d rows and %d saved ones, expected at most %d and %d", len(expiries), len(table.rows), len(restored.rows), 3*maxGroupSize, 2*maxSavedGroupSize)
	}
	for id, expiry := range expiries {
		for _, checked := range []*Table{&table, restored} {
			if sum := checked.Sum(Deferred, id); sum.Expiry == 0 || sum.Expiry > expiry {
				t.Fatalf("the rows of %v are %+v, expected an expiry of at most %d", id, sum, expiry)
			}
		}
	}
}

func TestSendingRowIsSavedAsFailed(t *testing.T) {
	var table Table
	sending := table.Begin(NewSerialArea(5, 9), 5)
	if saved := table.NewSnapshot(); len(saved) != 1 || saved[0].State != Failed || saved[0].Area != sending.Area || sending.State != Sending {
		t.Errorf("%+v is saved as %v, expected one failed row", *sending, saved)
	}
}

func FuzzSnapshot(f *testing.F) {
	codectest.FuzzRoundTrip(f, &Snapshot{{Area: newArea(2, 1, 1<<60, 5, 9), State: Unfilled, Count: 3, Expiry: 1 << 40, LastExpiry: 1 << 41, FillDeadline: NoDeadlineYet}})
}

func TestSubtractSerialsLeavesTheOtherIDs(t *testing.T) {
	var table Table
	table.Add(Row{Area: NewSerialArea(10, 29), State: Failed, Count: 20})
	row := table.ListDue()[0]
	if first := table.SubtractSerials(row, []record.SerialRange{{First: 1, Last: 9}, {First: 30, Last: 31}}); first != 0 {
		t.Errorf("ranges beside the row took the serial %d, expected none", first)
	}
	first := table.SubtractSerials(row, []record.SerialRange{{First: 5, Last: 11}, {First: 20, Last: 20}})
	expected := []Area{NewSerialArea(12, 19), NewSerialArea(21, 29)}
	if areas, count := listAreas(&table, Failed), table.Sum(Failed, NewKeyspaceArea(1)).Count; first != 10 || !slices.Equal(areas, expected) || count != 17 {
		t.Errorf("%v remain with %d ids after the serial %d was taken, expected %v, 17 and 10", areas, count, first, expected)
	}
}
