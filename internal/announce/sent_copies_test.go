package announce

import (
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

func TestSaveMarksOnlyTheUsedSerialsOfSendingKeyspaces(t *testing.T) {
	e := &edit{signer: &signer{counters: counters{serial: 120, highestExpiry: 9000}}, sendingKeyspaces: keyspace.NewVersions(2)}
	e.state.orderedVersion, e.sentCopies.bounds[1] = 2, copyBounds{50, 4000}
	var saved savedState
	if err := codec.Decode(e.encodeState(), &saved); err != nil {
		t.Fatal(err)
	}
	if bounds := saved.sentCopies.bounds; bounds[1] != (copyBounds{50, 4000}) || bounds[2] != (copyBounds{119, 9000}) {
		t.Errorf("the saved bounds are %+v, expected v1's unchanged, and all serials and leases in v2", bounds)
	}
	p := &Provider{lastSerial: 104}
	if p.commitSentCopies(e); p.sentCopies.bounds[2] != (copyBounds{104, 9000}) {
		t.Errorf("the bounds of v2 are %+v, expected them to end at the last used serial, 104", p.sentCopies.bounds[2])
	}
}
