package proof

import (
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

func newServer() *Server { return &Server{} }

// newMembers returns count members under prefix, with incarnation 1.
func newMembers(prefix keyspace.Prefix, count int) (members []view.Member) {
	for index := 0; len(members) < count; index++ {
		if member := view.NewMember(virtual.NewEndpoint(virtual.NewKey(index), index), 1); prefix.Contains(member.Position()) {
			members = append(members, member)
		}
	}
	return members
}

func TestSourceIsListedUnlessTheViewShowsItsRemoval(t *testing.T) {
	region := keyspace.Prefix{}.Child(0)
	members := newMembers(region, 3)
	listed, wiped, removed, outsider := members[0], members[1], members[2], newMembers(keyspace.Prefix{}.Child(1), 1)[0]
	tracker := &Tracker{NewServer: newServer, view: &view.View{ID: view.ID{Prefix: region, Epoch: 20}, Members: []view.Member{listed, view.NewMember(wiped.Endpoint, 2)}}}
	gap := wire.Gap{Epoch: 9, MemberBits: []byte{1}, Others: []view.Member{wiped, removed, outsider}}
	sources := tracker.listSources(&Evidence{viewEpoch: 20, standing: &wire.Standing{Gaps: []wire.Gap{gap}}}, 10)
	if len(sources) != 4 {
		t.Fatalf("the gap has %d sources, expected 4", len(sources))
	}
	for _, source := range sources {
		expected := source.Witness == &tracker.getServer(listed.Endpoint).witness || source.Witness == &tracker.getServer(outsider.Endpoint).witness
		if source.IsListed != expected || source.Incarnation != 1 {
			t.Errorf("a source is %+v, expected incarnation 1 and IsListed %t", source, expected)
		}
	}
}

func TestSourceOfAnotherRegionIsRemovedOnlyByAReportSinceTheViewBegan(t *testing.T) {
	region := keyspace.Prefix{}.Child(0)
	members, outsiders := newMembers(region, 1), newMembers(keyspace.Prefix{}.Child(1), 2)
	for removalEpoch, isCurrent := range map[view.Epoch]bool{19: false, 20: true, 25: true} {
		tracker := &Tracker{NewServer: newServer, view: &view.View{ID: view.ID{Prefix: region, Epoch: 20}, Members: members}}
		gap := wire.Gap{Epoch: 9, Others: slices.Concat(outsiders, members), RemovedBits: []byte{0b101}, RemovalEpoch: removalEpoch}
		sources := tracker.listSources(&Evidence{viewEpoch: 20, standing: &wire.Standing{Gaps: []wire.Gap{gap}}}, 10)
		if len(sources) != 3 {
			t.Fatalf("the gap has %d sources, expected 3", len(sources))
		}
		for _, source := range sources {
			if expected := !isCurrent || source.Witness != &tracker.getServer(outsiders[0].Endpoint).witness; source.IsListed != expected {
				t.Errorf("with removalEpoch %d a source is %+v, expected IsListed %t", removalEpoch, source, expected)
			}
		}
	}
}

func TestUnusableGapHasNoSources(t *testing.T) {
	members := newMembers(keyspace.Prefix{}, 2)
	tracker := &Tracker{NewServer: newServer, view: &view.View{ID: view.ID{Epoch: 20}, Members: members}}
	for name, test := range map[string]struct {
		viewEpoch view.Epoch
		gap       wire.Gap
	}{
		"bits of another view": {15, wire.Gap{Epoch: 9, MemberBits: []byte{3}}},
		"another epoch":        {20, wire.Gap{Epoch: 8, MemberBits: []byte{3}}},
		"another region":       {20, wire.Gap{Epoch: 9, Prefix: keyspace.Prefix{}.Child(1), MemberBits: []byte{3}}},
		"a repeated server":    {20, wire.Gap{Epoch: 9, MemberBits: []byte{3}, Others: members[:1]}},
	} {
		if sources := tracker.listSources(&Evidence{viewEpoch: test.viewEpoch, standing: &wire.Standing{Gaps: []wire.Gap{test.gap}}}, 10); sources != nil {
			t.Errorf("a gap with %s has %d sources, expected none", name, len(sources))
		}
	}
}

func TestEveryPageNeedsTheCoverageOfTheFirst(t *testing.T) {
	newEvidence := func(incarnation uint64, epochs ...coverage.Interval) *Evidence {
		return &Evidence{viewEpoch: 20, standing: &wire.Standing{Incarnation: incarnation}, epochs: epochs}
	}
	first := newEvidence(1, coverage.Interval{First: 10, Last: 20})
	if !first.isContinuedBy(newEvidence(1, coverage.Interval{First: 10, Last: 25})) {
		t.Error("a page after a renewal does not continue the first")
	}
	for name, next := range map[string]*Evidence{
		"a deletion":         {viewEpoch: 20},
		"a wipe":             newEvidence(2, coverage.Interval{First: 10, Last: 20}),
		"a later interval":   newEvidence(1, coverage.Interval{First: 15, Last: 20}),
		"a shorter interval": newEvidence(1, coverage.Interval{First: 10, Last: 15}),
	} {
		if first.isContinuedBy(next) {
			t.Errorf("a page after %s continues the first", name)
		}
	}
}
