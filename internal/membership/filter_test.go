package membership

import (
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// newFilterReplica returns a leased replica of all keys, in view 10, whose filter covers epochs 0 to 20.
func newFilterReplica() *Member {
	m := newJoiner()
	m.state.legacyDeadline, m.state.view.Keyspace = record.NoLegacyClaims, keyspace.BaseVersion
	m.CoverFilter(coverage.Map{}.Add(keyspace.FullSet(), coverage.Interval{Last: 9}))
	return m
}

func newWholeFilterAnswer(m *Member) *wire.FilterAnswer {
	return m.NewFilterAnswer(func(keys keyspace.Set) keyspace.Set { return keys })
}

func expectAnsweredEpochs(t *testing.T, m *Member, situation string, expected ...coverage.Interval) {
	t.Helper()
	if epochs := newWholeFilterAnswer(m).Coverage.FindEpochs(keyspace.Position{}); !slices.Equal(epochs, expected) {
		t.Errorf("%s the filter covers %v, expected %v", situation, epochs, expected)
	}
}

func TestUncleanStartWithholdsTheFilterCoverageOfTheSavedView(t *testing.T) {
	m := newFilterReplica()
	acceptGrant := func(epoch, horizon view.Epoch) {
		m.acceptFilterGrant(&wire.Grant{Epoch: epoch, FilterHorizon: horizon})
		m.extendView(epoch)
	}
	expectAnsweredEpochs(t, m, "before the start", coverage.Interval{Last: 20})
	m.checkRestart()
	acceptGrant(30, 0)
	acceptGrant(40, 0)
	m.CoverPastFilterView(m.state.view, 40)
	expectAnsweredEpochs(t, m, "after the start", coverage.Interval{Last: 9})
	acceptGrant(50, 29)
	expectAnsweredEpochs(t, m, "with a horizon between the view and the start", coverage.Interval{Last: 9})
	if gaps := m.ListFilterGaps(); len(gaps) != 1 || gaps[0].Epoch != 30 {
		t.Errorf("the gaps are %v, expected one in epoch 30", gaps)
	}
	acceptGrant(60, 30)
	expectAnsweredEpochs(t, m, "with a horizon at the start", coverage.Interval{Last: 60})
}

func TestFilterAnswerNeedsAnAcceptedDiskAndNoLegacyClaims(t *testing.T) {
	for name, test := range map[string]struct {
		change              func(*Member)
		hasAnswer, isLeased bool
	}{
		"a lease":             {func(*Member) {}, true, true},
		"no lease":            {func(m *Member) { m.leaseEnd = 0 }, true, false},
		"a departure":         {func(m *Member) { m.hasLeft = true }, true, false},
		"an unaccepted disk":  {func(m *Member) { m.isValidated = false }, false, false},
		"an unknown deadline": {func(m *Member) { m.state.legacyDeadline = record.UnknownLegacyDeadline }, false, false},
		"legacy claims":       {func(m *Member) { m.state.legacyDeadline = record.LegacyDeadline(m.config.Host.Now().UnixMilli() + 1) }, false, false},
	} {
		m := newFilterReplica()
		test.change(m)
		if answer := newWholeFilterAnswer(m); (answer != nil) != test.hasAnswer || answer != nil && answer.Leased.IsEmpty() == test.isLeased {
			t.Errorf("with %s the answer is %+v, expected one: %t, with leased keys: %t", name, answer, test.hasAnswer, test.isLeased)
		}
	}
}

func TestFilterSourceMustBeFenced(t *testing.T) {
	m := newFilterReplica()
	if source := m.NewFilterSource(keyspace.FullSet(), 21); source != nil {
		t.Errorf("a server in epoch 20 is the source %+v of a copy in epoch 21", source)
	}
	if m.fenceEpoch = 21; m.NewFilterSource(keyspace.FullSet(), 21) == nil {
		t.Error("a fenced server is no source")
	}
	if m.isValidated = false; m.NewFilterSource(keyspace.FullSet(), 21) != nil {
		t.Error("a server with an unaccepted disk is a source")
	}
}

func TestFilterCoverageIsSaved(t *testing.T) {
	saved, loaded := newJoiner(), newFilterReplica()
	saved.state.view.Keyspace, saved.state.filter.floor, loaded.state = keyspace.BaseVersion, 5, durableState{legacyDeadline: record.NoLegacyClaims}
	if err := codec.Decode(codec.Encode(&saved.state), &loaded.state); err != nil || loaded.state.filter.floor != 5 {
		t.Fatalf("the loaded floor is %d, expected 5: %v", loaded.state.filter.floor, err)
	}
	expectAnsweredEpochs(t, loaded, "after a load", coverage.Interval{First: 10, Last: 20})
}
