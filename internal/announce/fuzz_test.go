package announce

import (
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
)

func FuzzProviderState(f *testing.F) {
	state := &savedState{counters: counters{serial: 1 << 60, sequence: 7}, orderedVersion: 2, pending: pendingSet{5, 2, 1 << 40}}
	state.schedules[1] = &schedule{cursor: 1 << 63, cursorTime: 1 << 40, resendCount: 3}
	codectest.FuzzRoundTrip(f, state)
}
