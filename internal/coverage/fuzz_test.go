package coverage

import (
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/keyspace"
)

func FuzzMap(f *testing.F) {
	half := keyspace.Prefix{}.Child(1).Set()
	seed := Map{}.Add(keyspace.FullSet(), Interval{First: 2, Last: 4}).Add(half, Interval{First: 7, Last: 9})
	codectest.FuzzRoundTrip(f, &seed)
}
