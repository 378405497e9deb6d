package membership

import (
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// filterExtension is the number of durableState.filter.
	filterExtension = 22
	// unknownFloor is filterState.floor from an unclean start until the next grant.
	unknownFloor view.Epoch = math.MaxUint64
)

// filterState is the coverage of the key filter. Of the servers that cover an epoch for a key, fewer
// than Q lack an entry that was confirmed in it. A handoff only forgets coverage: the entries stay until they expire.
type filterState struct {
	coverage coverage.Map
	// floor is the lowest epoch for which being a replica implies coverage.
	floor view.Epoch
}

func (s *filterState) Code(c *codec.Codec) {
	s.coverage.Code(c)
	codec.Uint(c, &s.floor)
}

// codeFilter gives the state of a release without filters every epoch that it knows, since none of those had an intent.
func (s *durableState) codeFilter(c *codec.Codec) {
	var saved *filterState
	if c.IsEncoding() {
		saved = &s.filter
	}
	switch codec.Extension(c, filterExtension, &saved); {
	case !c.IsDecoding():
	case saved != nil:
		s.filter = *saved
	case s.view != nil:
		s.filter.coverage = coverage.Map{}.Add(s.view.Prefix.Set(), coverage.Interval{Last: s.knownEpoch})
	}
}

// coverOwnEpochs records that this disk was a replica of keys in epochs.
func (s *filterState) coverOwnEpochs(keys keyspace.Set, epochs coverage.Interval) {
	s.coverage = s.coverage.Add(keys, coverage.Interval{First: max(epochs.First, s.floor), Last: epochs.Last})
}

// withhold follows an unclean start with the view saved. The disk may be a backup, which lacks entries
// that the server has acknowledged under that view or a later one.
func (s *filterState) withhold(saved *view.View) {
	s.coverage, s.floor = s.coverage.Truncate(keyspace.FullSet(), saved.Epoch), unknownFloor
}

// acceptFilterGrant runs for a grant of the member's view, before that is extended to the grant's epoch.
func (m *Member) acceptFilterGrant(grant *wire.Grant) {
	s := &m.state.filter
	if s.floor == unknownFloor {
		s.floor, m.filterFloorTime = grant.Epoch+1, m.config.Host.Uptime()
	}
	s.coverage = s.coverage.Add(m.state.view.Prefix.Set(), coverage.Interval{Last: grant.FilterHorizon}).Trim(grant.FilterHorizon)
	if suspension := grant.FilterSuspension; suspension != nil {
		m.filterSuspensionEnd = m.config.Host.Uptime() + suspension.End.Since(grant.Epoch)
	}
}

// GetEarlierRetention returns for how much longer the deadlines of earlier parameters can last. It may be negative.
func (m *Member) GetEarlierRetention() time.Duration {
	return m.filterSuspensionEnd - m.config.Host.Uptime()
}

// GetFilterFloor returns the epoch after the first grant since the latest unclean start, or 0, and the uptime of that grant.
func (m *Member) GetFilterFloor() (view.Epoch, time.Duration) {
	return m.state.filter.floor, m.filterFloorTime
}

// ListFilterGaps returns the gaps of the key filter in the server's keys, newest first.
func (m *Member) ListFilterGaps() []coverage.Gap {
	return m.state.filter.coverage.Restrict(m.keys).ListGaps()
}

// GetFilterGapKeys returns the server's keys for which the filter lacks the coverage of some epoch.
func (m *Member) GetFilterGapKeys() keyspace.Set {
	return m.keys.Subtract(m.state.filter.coverage.GetKeys(coverage.Interval{Last: m.state.knownEpoch}))
}

// CoverFilter adds coverage whose entries are durable.
func (m *Member) CoverFilter(added coverage.Map) {
	m.state.filter.coverage = m.state.filter.coverage.Merge(added)
}

// CoverPastFilterView adds the filter coverage that needs no copy, of a view that was in force
// through lastEpoch: where this disk was a replica, and where nobody was.
func (m *Member) CoverPastFilterView(past *view.View, lastEpoch view.Epoch) {
	epochs := coverage.Interval{First: past.Epoch, Last: min(lastEpoch, m.state.knownEpoch)}
	if m.state.filter.coverOwnEpochs(m.GetKeysIn(past), epochs); len(past.Members) == 0 && past.Epoch >= m.GetRebuildEpoch() {
		m.CoverFilter(coverage.Map{}.Add(past.Prefix.Set(), epochs))
	}
}

// NewFilterSource is NewSource for the key filter.
func (m *Member) NewFilterSource(keys keyspace.Set, epoch view.Epoch) *wire.Source {
	if !m.isValidated || max(m.state.knownEpoch, m.fenceEpoch) < epoch {
		return nil
	}
	return &wire.Source{Incarnation: m.state.incarnation, Generation: m.generation, Floor: m.state.filter.floor, Coverage: m.state.filter.coverage.Restrict(keys)}
}

// NewFilterAnswer returns an answer without labels, or nil while filters prove nothing. narrow reduces a set to the keys of the read.
func (m *Member) NewFilterAnswer(narrow func(keyspace.Set) keyspace.Set) *wire.FilterAnswer {
	if !m.isValidated || !m.IsFilterEnabled(m.config.Host.Now()) {
		return nil
	}
	answer, current := &wire.FilterAnswer{}, coverage.Interval{First: m.state.view.Epoch, Last: m.state.knownEpoch}
	if m.IsLeased() && !m.hasLeft {
		answer.Leased = narrow(m.keys)
	}
	for _, cell := range m.state.filter.coverage {
		if cell.Keys = narrow(cell.Keys); cell.Keys.IsEmpty() {
			continue
		}
		// A reader asks only for the first epoch of the view, which the horizon may cover although a restart has left a later gap.
		part := coverage.Map{cell}
		if part.GetKeys(current).IsEmpty() {
			part = part.Truncate(cell.Keys, current.First)
		}
		answer.Coverage = append(answer.Coverage, part...)
	}
	return answer
}
