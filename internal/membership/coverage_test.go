package membership

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/view"
)

// newJoiner returns a leased replica of all keys that covers epochs 10 to 20.
func newJoiner() *Member {
	self := virtual.NewEndpoint(virtual.NewKey(1), 1)
	h := virtual.NewNetwork(1).AddHost(self)
	m := &Member{config: Config{Host: h, Network: &config.Network{}, Self: self}, isValidated: true, leaseEnd: time.Hour}
	m.saver = store.NewSaver(h.Offload, memory.NewState(), func() []byte { return nil })
	m.state.knownEpoch = 20
	m.setView(&view.View{ID: view.ID{Epoch: 10}, Members: []view.Member{view.NewMember(self, 0)}})
	return m
}

func TestReadReportsOnlyCoverageThatLastedThroughIt(t *testing.T) {
	all, older := keyspace.FullSet(), coverage.Map{}.Add(keyspace.FullSet(), coverage.Interval{Last: 9})
	drop := func(m *Member) { m.Drop(all, func() error { return nil }, func(error) {}) }
	for name, test := range map[string]struct {
		before, during func(*Member)
		isCovered      bool
	}{
		"no change":                  {isCovered: true},
		"no lease":                   {before: func(m *Member) { m.leaseEnd = 0 }, isCovered: true},
		"a copy ends during it":      {during: func(m *Member) { m.Cover(m.generation, older) }, isCovered: true},
		"a deletion starts":          {during: drop},
		"regained during a deletion": {before: func(m *Member) { drop(m); m.extendView(20) }},
		"the disk is not accepted":   {before: func(m *Member) { m.isValidated = false }},
	} {
		m := newJoiner()
		if test.before != nil {
			test.before(m)
		}
		snapshot := m.NewSnapshot()
		if test.during != nil {
			test.during(m)
		}
		_, covered := m.GetCoverage(snapshot)
		epochs := covered.FindEpochs(keyspace.Position{})
		if isCovered := len(epochs) > 0; isCovered != test.isCovered || isCovered && epochs[0] != (coverage.Interval{First: 10, Last: 20}) {
			t.Errorf("%s: the read covers %v, expected epochs 10 to 20: %t", name, epochs, test.isCovered)
		}
	}
}

func TestConditionalKeysNeedAllOfAuthorityButCoverage(t *testing.T) {
	for name, withhold := range map[string]func(*Member){
		"no lease":           func(m *Member) { m.leaseEnd = 0 },
		"a suspected split":  func(m *Member) { m.suspectKeys = keyspace.FullSet() },
		"a suspension":       func(m *Member) { m.checkRestart() },
		"an unaccepted disk": func(m *Member) { m.isValidated = false },
		"a departure":        func(m *Member) { m.hasLeft = true },
	} {
		m := newJoiner()
		if snapshot := m.NewSnapshot(); m.GetConditionalKeys(snapshot) != keyspace.FullSet() || !m.GetAuthority(snapshot).IsEmpty() {
			t.Fatal("a joiner must have all keys as conditional ones, and no authority")
		}
		if withhold(m); !m.GetConditionalKeys(m.NewSnapshot()).IsEmpty() {
			t.Errorf("a server has conditional keys despite %s", name)
		}
		if name == "a suspected split" { // setView derives the authority from the suspects
			continue
		}
		m = newJoiner()
		m.Cover(m.generation, coverage.Map{}.Add(keyspace.FullSet(), coverage.Interval{Last: 9}))
		if m.GetAuthority(m.NewSnapshot()).IsEmpty() {
			t.Fatal("a server without a gap must have authority")
		}
		if withhold(m); !m.GetAuthority(m.NewSnapshot()).IsEmpty() {
			t.Errorf("a server without a gap has authority despite %s", name)
		}
	}
}
