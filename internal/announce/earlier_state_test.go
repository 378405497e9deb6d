package announce

import (
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// encodeFormat3 returns a state with pending ids, a fill of v1, and the remainingCount buckets of a verification of v2.
func encodeFormat3(remainingCount int64) []byte {
	return codec.Encode(codec.Func(func(c *codec.Codec) {
		codeValues := func(values ...uint64) {
			for i := range values {
				codec.Uint(c, &values[i])
			}
		}
		codeValues(3, 900, 7, 2)
		c.Fixed(make([]byte, 8))
		codeValues(500, 20, 4000)
		schedules := [keyspace.MaxVersion + 1]*earlierSchedule{1: {schedule{cursor: 11}, 30}, 2: {schedule{cursor: 22}, 0}}
		for version := range schedules {
			codec.Optional(c, &schedules[version])
		}
		codeValues(6000, 1000)
		const watermarkExtension = 8
		codec.Extension(c, verificationExtension, new(&earlierVerifications{2: {remainingCount, 800}}))
		codec.Extension(c, fillDeadlineExtension, new(&earlierPair{5000, 800}))
		codec.Extension(c, watermarkExtension, new(&earlierPair{}))
		codec.Extension(c, baseCopiesExtension, new(&copyBounds{800, 6000}))
	}))
}

func TestStateOfFormat3BecomesRows(t *testing.T) {
	rows := []backlog.Row{
		{Area: backlog.NewSerialArea(500, backlog.AllSerials.Last), State: backlog.Failed, Count: 20, Expiry: 4000, FillDeadline: 5000},
		{Area: backlog.NewKeyspaceArea(1), State: backlog.Unfilled, FillDeadline: 5000},
		{Area: backlog.NewKeyspaceArea(2), State: backlog.Unverified, FillDeadline: 5000},
	}
	for remainingCount, expected := range [][]backlog.Row{rows[:2], rows} {
		var state savedState
		if err := codec.Decode(encodeFormat3(int64(remainingCount)), &state); err != nil {
			t.Fatal(err)
		}
		if !slices.EqualFunc(state.rows, expected, func(a *backlog.Row, b backlog.Row) bool { return *a == b }) {
			t.Errorf("with %d unverified buckets the state has %d rows, expected %+v", remainingCount, len(state.rows), expected)
		}
		if state.serial != 900 || state.highestExpiry != 6000 || state.schedules[1].cursor != 11 || state.schedules[2].cursor != 22 || state.baseCopies == nil {
			t.Errorf("the state is %+v, expected the saved counters, schedules and base copies", state)
		}
	}
}
