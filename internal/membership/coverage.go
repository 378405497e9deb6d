package membership

import (
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// GetGeneration is as in wire.Source.
func (m *Member) GetGeneration() uint64 { return m.generation }

// NewSource describes what the store accounts for to a successor in epoch. It
// returns nil unless the disk is validated and fenced at that epoch.
func (m *Member) NewSource(keys keyspace.Set, epoch view.Epoch) *wire.Source {
	if !m.isValidated || max(m.state.knownEpoch, m.fenceEpoch) < epoch {
		return nil
	}
	return &wire.Source{
		Incarnation: m.state.incarnation,
		Generation:  m.generation,
		Floor:       m.state.floor,
		Coverage:    m.state.coverage.Restrict(keys),
	}
}

// FindGap returns the newest epoch that some of the server's keys do not cover,
// and those keys. They are empty if the server has caught up.
func (m *Member) FindGap() (view.Epoch, keyspace.Set) {
	return m.state.coverage.FindNewestGap(m.keys, m.state.knownEpoch)
}

// GetCoveredKeys returns the keys for which the server accounts for some
// epoch whose writes may be unexpired.
func (m *Member) GetCoveredKeys() (keys keyspace.Set) {
	for _, cell := range m.state.coverage {
		if count := len(cell.Epochs); count > 0 && cell.Epochs[count-1].Last > m.horizon {
			keys = keys.Union(cell.Keys)
		}
	}
	return keys
}

// CanCopy reports whether a copy that starts now can add coverage.
func (m *Member) CanCopy() bool { return m.isValidated && !m.hasLeft && m.deletingKeys.IsEmpty() }

// IsCaughtUp reports whether the server has keys and covers all their epochs.
func (m *Member) IsCaughtUp() bool {
	_, gapKeys := m.FindGap()
	return m.isValidated && !m.keys.IsEmpty() && gapKeys.IsEmpty()
}

// Cover adds coverage whose records are durable. It has no effect if the
// generation has changed since the copy began.
func (m *Member) Cover(generation uint64, added coverage.Map) {
	if generation == m.generation {
		m.setCoverage(m.state.coverage.Merge(added))
	}
}

// Drop durably forgets the coverage of keys, of which the server is not a
// replica, and then offloads remove, which deletes their records.
func (m *Member) Drop(keys keyspace.Set, remove func() error, done func(error)) {
	m.generation++
	m.deletingKeys = keys
	m.state.floor = m.state.knownEpoch + 1
	m.setCoverage(m.state.coverage.Restrict(keyspace.FullSet().Subtract(keys)))
	m.saver.Save(func(err error) {
		m.config.Host.Offload(func() {
			if err == nil {
				err = remove()
			}
		}, func() {
			m.deletingKeys = keyspace.Set{}
			done(err)
		})
	})
}
