package membership

import (
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

func FuzzDurableState(f *testing.F) {
	member := view.NewMember(virtual.NewEndpoint(virtual.NewKey(1), 1), 5)
	codectest.FuzzRoundTrip(f, &durableState{
		incarnation: 5, counter: 2, knownEpoch: 9, floor: 3,
		view:     &view.View{ID: view.ID{Keyspace: keyspace.BaseVersion, Epoch: 7}, Members: []view.Member{member}},
		coverage: coverage.Map{}.Add(keyspace.FullSet(), coverage.Interval{First: 7, Last: 9}),
		verification: Verification{
			Keys: keyspace.FullSet(), FirstEpoch: 7, ShrinkEpoch: 8, Causes: CauseShrink,
			Sources: []PastReplica{{Member: member, Keys: keyspace.FullSet(), RestartEpoch: 9}},
		},
		hasStoppedCleanly: true,
		rebuildEpoch:      4,
		departures:        &departureList{{PossibleHolder: wire.PossibleHolder{Endpoint: member.Endpoint, Keys: keyspace.FullSet(), LastEpoch: 6}, Incarnation: 5, Counter: 2}},
		suspects:          wire.SuspectList{{ID: member.Endpoint.ID, Incarnation: 5, Keys: keyspace.FullSet()}},
	})
}
