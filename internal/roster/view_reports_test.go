package roster

import (
	"bytes"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/view"
)

// testLeader proposes each entry from a snapshot, and without the reports of removed servers.
type testLeader struct {
	t                *testing.T
	roster           *Roster
	isEarlierRelease bool
	// reportedEpoch is the view that every member has reported.
	reportedEpoch view.Epoch
}

func (l *testLeader) commitChanges(changes Changes) {
	l.t.Helper()
	changes.Keyspace = keyspace.BaseVersion
	entry := &Entry{Base: l.roster.GetEpoch(), Epoch: l.roster.GetEpoch() + 1000, Changes: []Changes{changes}}
	if !l.isEarlierRelease {
		l.roster.AddViewReports(entry, func(*Server) view.Epoch { return l.reportedEpoch })
	}
	l.roster.RenewHolds(entry, Reports{IsPending: func(*Membership, *Server) bool { return false }})
	applyEncoded(l.t, l.roster, entry)
	var err error
	if l.roster, err = Decode(l.roster.parameters, l.roster.Encode()); err != nil {
		l.t.Fatal(err)
	}
}

func (l *testLeader) addServers(firstIndex, count int) {
	var changes Changes
	for index := range count {
		changes.Joins = append(changes.Joins, Join{Endpoint: newTestEndpoint(firstIndex+index, 1), Incarnation: 1})
	}
	l.commitChanges(changes)
}

func (l *testLeader) advanceTwoHorizons() {
	for start := l.roster.GetEpoch(); l.roster.GetEpoch().Since(start) < 2*l.roster.parameters.GetHorizon(); {
		l.commitChanges(Changes{})
	}
}

func listTestIDs(firstIndex, count int) (ids []identity.PeerID) {
	for index := range count {
		ids = append(ids, newTestEndpoint(firstIndex+index, 1).ID)
	}
	return ids
}

func TestHoldDependsOnTheSmallestViewSinceTheLastReport(t *testing.T) {
	for name, test := range map[string]struct {
		reportedCount, departureCount, joinCount, firstIndex, suspectCount int
		isEarlierRelease, isHeld, isKnownBug                               bool
	}{
		"3 of 16":                         {reportedCount: 16, suspectCount: 3},
		"3 of 8":                          {reportedCount: 8, joinCount: 8, suspectCount: 3, isHeld: true},
		"8 of 17":                         {reportedCount: 17, joinCount: 3, suspectCount: 8},
		"9 of 17":                         {reportedCount: 17, joinCount: 3, suspectCount: 9, isHeld: true},
		"9 of 20":                         {reportedCount: 20, suspectCount: 9},
		"9 of 20 that were 17 meanwhile":  {reportedCount: 20, departureCount: 3, joinCount: 3, suspectCount: 9, isHeld: true},
		"3 of 16 under an earlier leader": {reportedCount: 16, firstIndex: 3, suspectCount: 3, isEarlierRelease: true},
		"the 3 oldest of 16 under an earlier leader": {reportedCount: 16, suspectCount: 3, isEarlierRelease: true, isKnownBug: true},
		"the 9 oldest of 17 under an earlier leader": {reportedCount: 17, suspectCount: 9, isEarlierRelease: true, isHeld: true},
		"9 of 17 under an earlier leader":            {reportedCount: 17, joinCount: 3, firstIndex: 3, suspectCount: 9, isEarlierRelease: true, isHeld: true},
	} {
		t.Run(name, func(t *testing.T) {
			l := &testLeader{t: t, roster: New(newTestParameters()), isEarlierRelease: test.isEarlierRelease}
			l.addServers(0, 3)
			l.addServers(3, test.reportedCount-3)
			l.reportedEpoch = l.roster.GetEpoch()
			l.commitChanges(Changes{Departures: listTestIDs(test.suspectCount, test.departureCount)})
			l.addServers(test.reportedCount, test.joinCount)
			l.advanceTwoHorizons()
			suspects := listTestIDs(test.firstIndex, test.suspectCount)
			l.commitChanges(Changes{Expiries: suspects, Suspects: suspects})
			l.advanceTwoHorizons()
			assertHold := func(t testing.TB) {
				if count := l.roster.GetMembership(keyspace.BaseVersion).GetSuspectCount(); (count > 0) != test.isHeld {
					t.Errorf("%d suspects remain after two horizons, expected isHeld = %t", count, test.isHeld)
				}
			}
			if test.isKnownBug {
				knownbug.ExpectFailure(t, 213, assertHold)
			}
			assertHold(t)
		})
	}
}

func TestSuspectsWithoutAReportAreJudgedByTheirFirstView(t *testing.T) {
	l := &testLeader{t: t, roster: New(newTestParameters())}
	l.addServers(0, 17)
	l.addServers(17, 3)
	l.advanceTwoHorizons()
	l.commitChanges(Changes{Expiries: listTestIDs(0, 9), Suspects: listTestIDs(0, 9)})
	l.advanceTwoHorizons()
	if count := l.roster.GetMembership(keyspace.BaseVersion).GetSuspectCount(); count != 9 {
		t.Errorf("%d suspects remain after two horizons, expected 9", count)
	}
}

func TestSnapshotWithTooFewReportStatesIsRefused(t *testing.T) {
	l := &testLeader{t: t, roster: New(newTestParameters())}
	l.addServers(0, 2)
	encodeStates := func(count int) []byte {
		states := new(slices.Repeat(reportStates{{minViewSize: 2}}, count))
		return codec.Encode(codec.Func(func(c *codec.Codec) { codec.Extension(c, reportsExtension, &states) }))
	}
	snapshot, hasStates := bytes.CutSuffix(l.roster.Encode(), encodeStates(2))
	if !hasStates {
		t.Fatal("the snapshot does not end with 2 report states")
	}
	if _, err := Decode(newTestParameters(), append(snapshot, encodeStates(1)...)); err == nil {
		t.Error("Decode accepted 1 report state for 2 status changes")
	}
}

func TestSpreadReportCoversOnlyItsLossAndTheMembersOfItsEpoch(t *testing.T) {
	l := &testLeader{t: t, roster: New(newTestParameters())}
	expectSpread := func(index int, isExpected bool) {
		t.Helper()
		m := l.roster.GetMembership(keyspace.BaseVersion)
		if m.HasReportedSpread(m.byNumber[uint64(index+1)], m.byNumber[1]) != isExpected {
			t.Errorf("HasReportedSpread is %t for server %d", !isExpected, index)
		}
	}
	l.addServers(0, 8)
	l.commitChanges(Changes{Expiries: listTestIDs(0, 2)})
	expectSpread(2, false)
	entry, m := &Entry{Base: l.roster.GetEpoch(), Epoch: l.roster.GetEpoch() + 1}, l.roster.GetMembership(keyspace.BaseVersion)
	m.AddSpreadReport(entry, m.byNumber[1])
	applyEncoded(t, l.roster, entry)
	l.addServers(1, 1)
	expectSpread(1, false)
	expectSpread(2, true)
	l.addServers(0, 1)
	expectSpread(2, false)
	l.commitChanges(Changes{Expiries: listTestIDs(0, 1)})
	expectSpread(2, false)
}

// The listing lasts so long that a pruning leaves it as the server's first status.
func TestListingWithoutAGrantDoesNotEndTheHoldOfAListingQuorum(t *testing.T) {
	l := &testLeader{t: t, roster: New(newTestParameters())}
	l.addServers(0, 17)
	l.commitChanges(Changes{Expiries: listTestIDs(0, 9), Suspects: listTestIDs(0, 9)})
	l.advanceTwoHorizons()
	l.addServers(0, 1)
	for start := l.roster.GetEpoch(); l.roster.GetEpoch().Since(start) < l.roster.parameters.GetHorizon()/4; {
		l.commitChanges(Changes{})
	}
	l.commitChanges(Changes{Expiries: listTestIDs(0, 1), Suspects: listTestIDs(0, 1)})
	l.advanceTwoHorizons()
	if count := l.roster.GetMembership(keyspace.BaseVersion).GetSuspectCount(); count != 9 {
		t.Errorf("%d suspects remain after two horizons, expected 9", count)
	}
}
