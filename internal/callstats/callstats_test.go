package callstats

import (
	"encoding/json"
	"fmt"
	"maps"
	"testing"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestTableSeparatesTypesPurposesAndOutcomes(t *testing.T) {
	var table Table
	read := &wire.Query{Read: &wire.Read{}}
	table.CountCall(read, 10).CountResult(100, nil)
	earlier := table.GetTotals()
	table.CountCall(read, 10).CountResult(0, fmt.Errorf("wrapped: %w", host.ErrTimeout))
	table.CountCall(read, 10).CountResult(5, wire.NewFailure(wire.FailureBusy, ""))
	table.CountCall(read, 10).CountResult(5, wire.NewFailure(wire.FailureInvalid, ""))
	table.CountCall(&wire.Query{}, 1).CountCancellation()
	table.CountCall(&wire.Store{Purpose: wire.PurposeHandoff}, 7).Retransmissions.Add(2)
	expected := Totals{
		{"Query", wire.PurposeRead}:    {Calls: 3, RequestBytes: 30, ReplyBytes: 10, Timeouts: 1, Refusals: 1, Errors: 1},
		{"Query", wire.PurposeProbe}:   {Calls: 1, RequestBytes: 1, Cancellations: 1},
		{"Store", wire.PurposeHandoff}: {Calls: 1, RequestBytes: 7, Retransmissions: 2},
	}
	encoded, err := json.Marshal(table.GetTotals().Subtract(earlier))
	var actual Totals
	if err != nil || json.Unmarshal(encoded, &actual) != nil || !maps.Equal(actual, expected) {
		t.Errorf("totals are %s (error %v), expected %v", encoded, err, expected)
	}
	if sum := actual.Add(earlier).Sum(wire.PurposeRead, wire.PurposeProbe); sum.Calls != 5 || sum.GetByteCount() != 151 {
		t.Errorf("sum is %+v, expected 5 calls and 151 bytes", sum)
	}
	if count := testing.AllocsPerRun(100, func() { table.CountCall(read, 1).CountResult(1, nil) }); count != 0 {
		t.Errorf("counting a call makes %g allocations, expected 0", count)
	}
}

func BenchmarkCountCall(b *testing.B) {
	var table Table
	read := &wire.Query{Read: &wire.Read{}}
	for b.Loop() {
		table.CountCall(read, 1).CountResult(1, nil)
	}
}
