package membership

import (
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

func TestStateOfAnEarlierReleaseCountsAsACleanStop(t *testing.T) {
	earlier := newJoiner().state
	earlier.view.Keyspace = keyspace.BaseVersion
	encoded := codec.Encode(codec.Func(func(c *codec.Codec) {
		c.FormatVersion("membership state", 2)
		codec.Uint(c, &earlier.incarnation)
		codec.Uint(c, &earlier.counter)
		codec.Optional(c, &earlier.view)
		codec.Uint(c, &earlier.knownEpoch)
		codec.Uint(c, &earlier.floor)
		earlier.coverage.Code(c)
		earlier.retained.Code(c)
	}))
	m := newJoiner()
	if err := codec.Decode(encoded, &m.state); err != nil {
		t.Fatal(err)
	}
	if m.checkRestart(); !m.GetVerification().Keys.IsEmpty() {
		t.Error("the server withholds its coverage, expected that it is trusted as the earlier release did")
	}
}
