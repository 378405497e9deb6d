package roster

import (
	"bytes"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

func (l *testLeader) getBase() *Membership { return l.roster.GetMembership(keyspace.BaseVersion) }

// addServersByPrefix lists count new servers under each prefix of prefixLength bits, and returns their ids by prefix.
func (l *testLeader) addServersByPrefix(prefixLength, count int) [][]identity.PeerID {
	var changes Changes
	ids := make([][]identity.PeerID, 1<<prefixLength)
	for index := 0; len(changes.Joins) < count*len(ids); index++ {
		endpoint := newTestEndpoint(index, 1)
		if group := &ids[endpoint.ID.Position()[0]>>(8-prefixLength)]; len(*group) < count && l.getBase().FindServer(endpoint.ID) == nil {
			*group, changes.Joins = append(*group, endpoint.ID), append(changes.Joins, Join{Endpoint: endpoint, Incarnation: 1})
		}
	}
	l.commitChanges(changes)
	return ids
}

// reportCurrentViews commits that every member has the view of its region.
func (l *testLeader) reportCurrentViews(changes ...Changes) {
	entry := &Entry{Base: l.roster.GetEpoch(), Epoch: l.roster.GetEpoch() + 1, Changes: changes}
	l.roster.AddViewReports(entry, func(server *Server) view.Epoch { return l.getBase().GetViewID(server.position).Epoch })
	applyEncoded(l.t, l.roster, entry)
}

func (l *testLeader) addSuspects(groups ...[]identity.PeerID) {
	l.commitChanges(Changes{Expiries: slices.Concat(groups...), Suspects: slices.Concat(groups...)})
}

func (l *testLeader) expectLastingSuspects(expectedCount int) {
	l.t.Helper()
	l.advanceTwoHorizons()
	if count := l.getBase().GetSuspectCount(); count != expectedCount {
		l.t.Errorf("%d suspects remain after two horizons, expected %d", count, expectedCount)
	}
}

// replacePrefixLengths returns the snapshot with another value of the extension, which may be nil.
func (l *testLeader) replacePrefixLengths(replacement *prefixLengths) []byte {
	encodeLengths := func(lengths *prefixLengths) []byte {
		return codec.Encode(codec.Func(func(c *codec.Codec) { codec.Extension(c, prefixLengthsExtension, &lengths) }))
	}
	var lengths prefixLengths
	for change := range l.roster.getStatusChanges() {
		lengths = append(lengths, change.minPrefixLength)
	}
	before, after, isFound := bytes.Cut(l.roster.Encode(), encodeLengths(&lengths))
	if !isFound {
		l.t.Fatal("the snapshot has no prefix lengths")
	}
	return slices.Concat(before, encodeLengths(replacement), after)
}

func TestRegionSplitsDoNotEndTheHoldOfAListingQuorum(t *testing.T) {
	for name, test := range map[string]struct{ isRemovalLate, isEarlierSnapshot, isPruned bool }{
		"splits after the removal":       {},
		"splits before a late removal":   {isRemovalLate: true},
		"snapshot of an earlier release": {isEarlierSnapshot: true},
		"the same after two horizons":    {isEarlierSnapshot: true, isPruned: true},
	} {
		t.Run(name, func(t *testing.T) {
			l := &testLeader{t: t, roster: New(newTestParameters())}
			side := slices.Concat(l.addServersByPrefix(2, 5)...)[:11]
			if l.reportCurrentViews(); !test.isRemovalLate {
				l.addSuspects(side)
			}
			if l.addServersByPrefix(3, 20); test.isRemovalLate {
				l.advanceTwoHorizons()
				l.addSuspects(side)
			}
			if l.reportCurrentViews(); test.isEarlierSnapshot {
				if test.isPruned {
					l.advanceTwoHorizons()
				}
				var err error
				if l.roster, err = Decode(newTestParameters(), l.replacePrefixLengths(nil)); err != nil {
					t.Fatal(err)
				}
			}
			l.expectLastingSuspects(11)
		})
	}
}

// The merge is in the entry that has the reports of the earlier views.
func TestUnreportedViewOfMergedRegionsCountsInAHold(t *testing.T) {
	l := &testLeader{t: t, roster: New(newTestParameters())}
	ids := l.addServersByPrefix(2, 20)
	l.reportCurrentViews(Changes{Keyspace: keyspace.BaseVersion, Departures: slices.Concat(ids[0][6:], ids[1][6:])})
	l.addServersByPrefix(2, 20)
	l.addSuspects(ids[0][:6], ids[3][:5])
	l.expectLastingSuspects(11)
}

func TestReportedRegionSplitsSeparateSuspects(t *testing.T) {
	l := &testLeader{t: t, roster: New(newTestParameters())}
	ids := l.addServersByPrefix(2, 6)
	l.addServersByPrefix(2, 20)
	l.reportCurrentViews()
	l.addSuspects(ids[0], ids[3])
	l.expectLastingSuspects(0)
}

func TestSnapshotWithTooFewPrefixLengthsIsRefused(t *testing.T) {
	l := &testLeader{t: t, roster: New(newTestParameters())}
	l.addServersByPrefix(1, 20)
	if _, err := Decode(newTestParameters(), l.replacePrefixLengths(&prefixLengths{1})); err == nil {
		t.Error("Decode accepted 1 prefix length for 40 status changes")
	}
}
