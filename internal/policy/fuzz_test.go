package policy

import (
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
)

func FuzzCommand(f *testing.F) { codectest.FuzzRoundTrip(f, &Command{Kind: CommandWaive, Sequence: 3}) }
