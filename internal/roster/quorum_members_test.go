package roster

import (
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/policy"
)

// newFourRegionLeader returns the ids of memberCount members of each region.
func newFourRegionLeader(t *testing.T, memberCount int) (*testLeader, [][]identity.PeerID) {
	l := &testLeader{t: t, roster: New(newTestParameters())}
	return l, l.addServersByPrefix(2, memberCount)
}

func (l *testLeader) rejoinServers(ids []identity.PeerID) {
	var changes Changes
	for _, id := range ids {
		changes.Joins = append(changes.Joins, Join{Endpoint: l.getBase().FindServer(id).endpoint, Incarnation: 1})
	}
	l.commitChanges(changes)
	l.reportCurrentViews()
}

func (l *testLeader) expectNoSuspectAfterWriteGrace() {
	l.t.Helper()
	for start := l.roster.GetEpoch(); l.roster.GetEpoch().Since(start) <= l.roster.parameters.WriteGrace; {
		l.commitChanges(Changes{})
	}
	if count := l.getBase().GetSuspectCount(); count != 0 {
		l.t.Errorf("%d suspects remain after WriteGrace, expected 0", count)
	}
}

func TestListingQuorumProlongsTheHoldsOfOtherRegions(t *testing.T) {
	for _, returnCount := range []int{1, 11} {
		l, ids := newFourRegionLeader(t, 31)
		l.addSuspects(ids[0][:11], ids[1][:3], ids[3][:3])
		l.expectLastingSuspects(17)
		start := l.roster.GetEpoch()
		for l.rejoinServers(ids[0][:returnCount]); l.roster.GetEpoch().Since(start) < l.roster.parameters.GetHorizon(); l.commitChanges(Changes{}) {
			if count := l.getBase().GetSuspectCount(); count != 17-returnCount {
				t.Fatalf("%d suspects remain within a horizon of %d returns, expected %d", count, returnCount, 17-returnCount)
			}
		}
		l.expectLastingSuspects(0)
	}
}

func TestLaterListingQuorumProlongsAHoldOfItsRegionUntilItReturns(t *testing.T) {
	l, ids := newFourRegionLeader(t, 39)
	l.addSuspects(ids[0][11:14])
	l.reportCurrentViews()
	for _, suspects := range [][]identity.PeerID{nil, ids[0][:11]} {
		start := l.roster.GetEpoch()
		for l.addSuspects(suspects); l.roster.GetEpoch().Since(start) < l.roster.parameters.GetHorizon()*2/3; {
			l.commitChanges(Changes{})
		}
	}
	if count := l.getBase().GetSuspectCount(); count != 14 {
		t.Fatalf("%d suspects remain before the return, expected 14", count)
	}
	l.rejoinServers(ids[0][:11])
	l.expectNoSuspectAfterWriteGrace()
}

func TestDeclaredListingQuorumProlongsNoHoldOfAnotherRegion(t *testing.T) {
	l, ids := newFourRegionLeader(t, 31)
	l.addSuspects(ids[0][:11], ids[1][:3])
	l.expectLastingSuspects(14)
	command := &policy.Command{Sequence: 1, Kind: policy.CommandDeclareCrashed, Prefix: keyspace.NewPrefix(keyspace.Position{}, 2)}
	applyEncoded(t, l.roster, &Entry{Base: l.roster.GetEpoch(), Epoch: l.roster.GetEpoch() + 1, Command: command})
	l.expectNoSuspectAfterWriteGrace()
}

// With 20 members, the removals merge the regions.
func TestSuspectsOfSiblingRegionsAreNoListingQuorum(t *testing.T) {
	for _, memberCount := range []int{20, 26} {
		l, ids := newFourRegionLeader(t, memberCount)
		l.addSuspects(ids[0][:6], ids[1][:5])
		l.expectLastingSuspects(0)
	}
}

func TestLaterListingQuorumProlongsAHoldUnlessThreeDisksReturn(t *testing.T) {
	l, ids := newFourRegionLeader(t, 39)
	l.addSuspects(ids[0][11:14])
	l.reportCurrentViews()
	l.addSuspects(ids[0][:11])
	l.expectLastingSuspects(14)
	var wipes Changes
	for _, id := range ids[0][2:5] {
		wipes.Joins = append(wipes.Joins, Join{Endpoint: l.getBase().FindServer(id).endpoint, Incarnation: 2})
	}
	start := l.roster.GetEpoch()
	l.commitChanges(wipes)
	for l.rejoinServers(ids[0][:2]); l.roster.GetEpoch().Since(start) < l.roster.parameters.GetHorizon(); l.commitChanges(Changes{}) {
		if count := l.getBase().GetSuspectCount(); count != 9 {
			t.Fatalf("%d suspects remain within a horizon of the returns, expected 9", count)
		}
	}
	l.expectLastingSuspects(0)
}

func TestHoldOfThreeSuspectsEndsBesideElevenCrashedServersOfAnotherRegion(t *testing.T) {
	l, ids := newFourRegionLeader(t, 31)
	l.addSuspects(ids[0][:11], ids[1][:3])
	l.advanceTwoHorizons()
	knownbug.ExpectFailure(t, 2, func(t testing.TB) {
		if count := l.getBase().GetSuspectCount(); count > 11 {
			t.Errorf("%d suspects remain after two horizons, expected at most 11", count)
		}
	})
}
