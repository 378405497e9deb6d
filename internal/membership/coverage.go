package membership

import (
	"slices"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// GetGeneration is as in wire.Source.
func (m *Member) GetGeneration() uint64 { return m.generation }

// NewSource describes what the store accounts for to a successor in epoch. It
// returns nil unless the disk is validated and fenced at that epoch. isHandoff means
// that the caller only pushes, and needs no more than the confirmed writes, which a shrink keeps.
func (m *Member) NewSource(keys keyspace.Set, epoch view.Epoch, isHandoff bool) *wire.Source {
	if !m.isValidated || max(m.state.knownEpoch, m.fenceEpoch) < epoch {
		return nil
	}
	source := &wire.Source{
		Incarnation: m.state.incarnation,
		Generation:  m.generation,
		Floor:       m.state.floor,
		Coverage:    m.state.coverage.Restrict(keys),
	}
	if v := &m.state.verification; !keys.Intersect(v.Keys).IsEmpty() && (!isHandoff || v.Causes != CauseShrink) {
		source.Floor, source.Coverage = wire.WithheldFloor, m.getVerifiedCoverage().Restrict(keys)
	}
	return source
}

// GetCoverage returns what the disk has covered throughout a read that began at s
// and has now ended. It needs no lease, and fences nothing.
func (m *Member) GetCoverage(s Snapshot) (incarnation uint64, covered coverage.Map) {
	if s.generation != m.generation {
		return 0, nil
	}
	return s.incarnation, s.coverage
}

// GetHorizon returns the highest epoch whose writes are known to have expired.
func (m *Member) GetHorizon() view.Epoch { return m.horizon }

// ListGaps returns the gaps after the horizon, newest first, in present and former keys.
func (m *Member) ListGaps() []coverage.Gap {
	return slices.DeleteFunc(m.state.coverage.ListGaps(), func(gap coverage.Gap) bool { return gap.Epoch < m.horizon })
}

// CoverPastView adds the coverage that needs no source quorum, of a view that was in force
// through lastEpoch: where this disk was a replica, where nothing was confirmed, and where
// an operator has waived the gap. The last two are withheld until the listed holders are pulled.
func (m *Member) CoverPastView(past *view.View, lastEpoch view.Epoch) {
	lastEpoch = min(lastEpoch, m.state.knownEpoch)
	m.CoverPastFilterView(past, lastEpoch)
	m.setCoverage(m.state.coverage.Add(m.GetKeysIn(past), coverage.Interval{First: max(past.Epoch, m.state.floor), Last: lastEpoch}))
	for _, gap := range m.ListGaps() {
		if gap.Epoch < past.Epoch || gap.Epoch > lastEpoch {
			continue
		}
		keys, cause := gap.Keys.Intersect(past.Prefix.Set()), CauseSmallKeyspace
		isLost := past.Epoch < m.GetRebuildEpoch()
		if isLost || m.canConfirmWrites(past) {
			keys, cause = keys.Intersect(m.GetWaivedKeys(gap.Epoch).Union(m.selectKeysOfWaivedSources(past))), CauseWaiver
			m.recordGapView(past)
		}
		if isLost || len(past.Members) > 0 {
			m.requireVerification(cause, keys, past.Epoch, past)
		}
		m.setCoverage(m.state.coverage.Add(keys, coverage.Interval{First: past.Epoch, Last: gap.Epoch}))
	}
}

// GetWaivedKeys returns the keys for which an operator has given up the writes of epoch
// that no listed server holds.
func (m *Member) GetWaivedKeys(epoch view.Epoch) (keys keyspace.Set) {
	for _, waiver := range m.waivers {
		if waiver.Epoch >= epoch {
			keys = keys.Union(waiver.Prefix.Set())
		}
	}
	return keys
}

// FindGap returns the newest epoch that some of keys do not cover, and those keys.
// They are empty if there is no gap.
func (m *Member) FindGap(keys keyspace.Set) (view.Epoch, keyspace.Set) {
	return m.state.coverage.FindNewestGap(keys, m.state.knownEpoch)
}

// GetGapKeys returns the server's keys that lack the coverage of some epoch.
func (m *Member) GetGapKeys() keyspace.Set {
	return m.keys.Subtract(m.state.coverage.GetKeys(coverage.Interval{Last: m.state.knownEpoch}))
}

// GetOldestEpochs returns the epochs up to the first after the horizon. A server
// that covers them for a key has had all its records at some time.
func (m *Member) GetOldestEpochs() coverage.Interval { return coverage.Interval{Last: m.horizon + 1} }

// GetOldestCoveredKeys returns the keys that cover GetOldestEpochs.
func (m *Member) GetOldestCoveredKeys() keyspace.Set {
	return m.state.coverage.GetKeys(m.GetOldestEpochs())
}

// GetLastCompleteKeys returns those of GetOldestCoveredKeys whose first gap is the latest.
func (m *Member) GetLastCompleteKeys() keyspace.Set {
	epochs := m.GetOldestEpochs()
	for _, cell := range m.state.coverage {
		if len(cell.Epochs) > 0 && cell.Epochs[0].First == 0 {
			epochs.Last = max(epochs.Last, cell.Epochs[0].Last)
		}
	}
	return m.state.coverage.GetKeys(epochs)
}

// GetCoveredKeys returns the keys for which the server accounts for some
// epoch whose writes may be unexpired.
func (m *Member) GetCoveredKeys() keyspace.Set { return m.GetKeysCoveredAfter(m.horizon) }

// GetKeysCoveredAfter returns the keys for which the server accounts for some epoch after epoch.
func (m *Member) GetKeysCoveredAfter(epoch view.Epoch) (keys keyspace.Set) {
	for _, cell := range m.state.coverage {
		if count := len(cell.Epochs); count > 0 && cell.Epochs[count-1].Last > epoch {
			keys = keys.Union(cell.Keys)
		}
	}
	return keys
}

// GetKeysCovering returns the keys that cover epochs, including the withheld ones.
func (m *Member) GetKeysCovering(epochs coverage.Interval) keyspace.Set {
	return m.state.coverage.GetKeys(epochs)
}

// CanCopy reports whether a copy that starts now can add coverage.
func (m *Member) CanCopy() bool { return m.isValidated && !m.hasLeft && m.deletingKeys.IsEmpty() }

// IsCaughtUp reports whether the server has keys and covers all their epochs.
func (m *Member) IsCaughtUp() bool { return m.IsCaughtUpIn(m.keys) }

// IsCaughtUpIn reports whether the server has keys, and no gap in those of keys.
func (m *Member) IsCaughtUpIn(keys keyspace.Set) bool {
	return m.isValidated && !m.keys.IsEmpty() && m.GetGapKeys().Intersect(keys).IsEmpty()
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
	m.ConfirmCoverage(keys)
	m.removeDepartedKeys(keys)
	m.state.floor = m.state.knownEpoch + 1
	m.state.filter.coverage = m.state.filter.coverage.Restrict(keyspace.FullSet().Subtract(keys))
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
