package announce

import (
	"testing"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/codec/codectest"
)

func FuzzProviderState(f *testing.F) {
	state := &savedState{counters: counters{serial: 1 << 60, sequence: 7}, orderedVersion: 2, rows: backlog.Snapshot{{Area: backlog.NewSerialArea(5, 9), State: backlog.Failed, Count: 2, Expiry: 1 << 40}}}
	state.schedules[1] = &schedule{cursor: 1 << 63, cursorTime: 1 << 40}
	state.restoreSequence, state.sentCopies = new(savedSequence(6)), &sentCopies{policySequence: 3, unknown: copyBounds{9, 1 << 40}}
	codectest.FuzzRoundTrip(f, state)
}

func FuzzProviderStateWithTiming(f *testing.F) {
	codectest.FuzzRoundTrip(f, &savedState{orderedVersion: 2, timing: &timing{lifetime: 96_000, interval: 44_000, priorExpiry: 1 << 40, priorOutage: 26_000}})
}
