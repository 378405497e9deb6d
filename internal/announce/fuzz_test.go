package announce

import (
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
)

func FuzzCounters(f *testing.F) { codectest.FuzzRoundTrip(f, &counters{serial: 1 << 60, sequence: 7}) }
