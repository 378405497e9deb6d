package coordinator

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec/codectest"
)

func FuzzTimestampRequest(f *testing.F) {
	codectest.FuzzRoundTrip(f, &timestampRequest{epoch: 9, policySequence: 2, lifetime: time.Hour})
}
