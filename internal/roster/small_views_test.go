package roster

import (
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

func TestSmallViewsOutlastTheHistoryUntilTheFilterHorizon(t *testing.T) {
	parameters := newTestParameters()
	r := New(parameters)
	for index := range keyspace.ReplicaCount + 1 {
		applyEncoded(t, r, &Entry{Base: r.GetEpoch(), Epoch: r.GetEpoch() + 10, Changes: []Changes{{Keyspace: 2, Joins: []Join{{Endpoint: newTestEndpoint(index, 1)}}}}})
	}
	applyEncoded(t, r, &Entry{Base: r.GetEpoch(), Epoch: view.Epoch(2 * parameters.GetHorizon().Milliseconds())})
	r, err := Decode(parameters, r.Encode())
	if err != nil || r.GetFloor() < 1000 {
		t.Fatalf("Decode returned the error %v, or the history is not pruned", err)
	}
	for memberCount := range keyspace.ReplicaCount + 2 {
		first := view.Epoch(10 * memberCount)
		small, exists := r.GetMembership(2).FindSmallView(first + 5)
		if exists != (memberCount < keyspace.ReplicaCount) || exists && (len(small.View.Members) != memberCount || small.View.Epoch != first || small.LastEpoch != first+9) {
			t.Errorf("FindSmallView(%d) = %+v, %t, where the view had %d members", first+5, small, exists, memberCount)
		}
	}
	applyEncoded(t, r, &Entry{Base: r.GetEpoch(), Epoch: 1000 + view.Epoch(getFilterHorizonAge(parameters).Milliseconds())})
	if count := len(r.GetMembership(2).smallViews); count != 0 {
		t.Errorf("%d small views precede the filter horizon, expected 0", count)
	}
}
