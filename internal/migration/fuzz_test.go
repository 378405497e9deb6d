package migration

import (
	"encoding/json"
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/config"
)

func FuzzPhase(f *testing.F) { codectest.FuzzText(f, PreferNew) }

func FuzzState(f *testing.F) {
	seed, err := decodeState(new(config.NewProductionParameters()), nil)
	if err != nil {
		f.Fatal(err)
	}
	seed.target, seed.readingEpoch, seed.isReadingValid = NewOnly, 1000, true
	codectest.FuzzRoundTrip(f, seed)
}

// FuzzStatus covers what the command line prints from a coordinator's reply.
func FuzzStatus(f *testing.F) {
	decode := func(data []byte) (status Status, err error) {
		if err = json.Unmarshal(data, &status); err == nil {
			_ = status.Format()
		}
		return status, err
	}
	encode := func(status Status) ([]byte, error) { return json.Marshal(status) }
	seed, err := encode(Status{Phase: PreferNew, PendingPhase: new(NewOnly)})
	if err != nil {
		f.Fatal(err)
	}
	codectest.FuzzFormat(f, decode, encode, seed)
}
