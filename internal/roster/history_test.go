package roster

import (
	"bytes"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

func TestViewFromBeforeGrowthIsScannedOnce(t *testing.T) {
	r, joinCount := New(newTestParameters()), 0
	applyJoins := func(count int) {
		changes := Changes{Keyspace: keyspace.BaseVersion}
		for ; count > 0; count, joinCount = count-1, joinCount+1 {
			changes.Joins = append(changes.Joins, Join{Endpoint: newTestEndpoint(joinCount, 1), Incarnation: 1})
		}
		applyEncoded(t, r, &Entry{Base: r.GetEpoch(), Epoch: r.GetEpoch() + 1, Changes: []Changes{changes}})
	}
	applyJoins(10)
	membership, epoch := r.GetMembership(keyspace.BaseVersion), r.GetEpoch()
	expected := codec.Encode(membership.FindView(keyspace.Position{}, epoch))
	applyJoins(minWideScanCount)
	for attempt := range 2 {
		if got := membership.FindView(keyspace.Position{}, epoch); !bytes.Equal(codec.Encode(got), expected) {
			t.Fatalf("attempt %d returned %d members, expected the 10 of epoch %d", attempt, len(got.Members), epoch)
		}
		membership.byPosition = positionIndex{} // a second scan would find no server
	}
}
