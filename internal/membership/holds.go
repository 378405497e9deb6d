package membership

import (
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// GetSuspects returns the servers whose records the server may lack because of a suspected split.
func (m *Member) GetSuspects() wire.SuspectList { return m.state.suspects }

// GetHeldKeys returns the keys in which the server proves no absence because of GetSuspects.
func (m *Member) GetHeldKeys() keyspace.Set { return m.suspectKeys }

// FindRegionView returns the newest known view of the region of a suspect, or nil.
func (m *Member) FindRegionView(id identity.PeerID) *view.View {
	if m.state.view.Prefix.Contains(id.Position()) {
		return m.state.view
	}
	return m.suspectViews[id]
}

// SetForeignView takes a present view of another region from a coordinator.
func (m *Member) SetForeignView(v *view.View) {
	for _, suspect := range m.state.suspects {
		if v.Prefix.Contains(suspect.ID.Position()) {
			m.suspectViews[suspect.ID] = v
		}
	}
	m.updateHolds()
}

// InheritSuspects adds those of a server from which this one copies, or of a past view.
func (m *Member) InheritSuspects(inherited wire.SuspectList) {
	if m.state.view != nil { // otherwise the disk is a new incarnation, and the copy counts for nothing
		m.addSuspects(inherited)
		m.updateHolds()
	}
}

// ReleaseSuspect records that all records of returned in keys are durable here.
func (m *Member) ReleaseSuspect(returned *view.Member, keys keyspace.Set) {
	m.state.suspects = m.state.suspects.MapKeys(func(suspect wire.Suspect) keyspace.Set {
		if suspect.MatchesDisk(returned.Endpoint.ID, returned.Incarnation) {
			return suspect.Keys.Subtract(keys)
		}
		return suspect.Keys
	})
	m.updateHolds()
}

// RemoveSuspects forgets the suspects whose writes have all expired, as isExpired reports.
func (m *Member) RemoveSuspects(isExpired func(wire.Suspect) bool) {
	if slices.ContainsFunc(m.state.suspects, isExpired) {
		m.state.suspects = slices.DeleteFunc(slices.Clone(m.state.suspects), isExpired)
		m.updateHolds()
	}
}

func (m *Member) addSuspects(added wire.SuspectList) {
	suspects := slices.Clone(m.state.suspects)
	for _, suspect := range added {
		if index := slices.IndexFunc(suspects, func(known wire.Suspect) bool { return known.MatchesDisk(suspect.ID, suspect.Incarnation) }); index >= 0 {
			suspects[index].Incarnation = max(suspects[index].Incarnation, suspect.Incarnation)
			suspects[index].Keys = suspects[index].Keys.Union(suspect.Keys)
		} else {
			suspects = append(suspects, suspect)
		}
	}
	m.state.suspects = suspects
}

// noteSuspects adds those of v, with their keys in previous, which may be nil, and as if they were members of v.
func (m *Member) noteSuspects(previous, v *view.View) {
	var added wire.SuspectList
	for index, keys := range v.ListSuspectKeys() {
		suspect := wire.Suspect{ID: v.Suspects[index], Keys: keys}
		if member := suspect.FindListing(previous); member != nil {
			suspect.Incarnation, suspect.Keys = member.Incarnation, keys.Union(previous.GetKeys(member))
		}
		added = append(added, suspect)
	}
	m.addSuspects(added)
}

// updateHolds judges the suspects by the present views, and forgets those that hold no key.
func (m *Member) updateHolds() {
	if m.suspectKeys = (keyspace.Set{}); len(m.state.suspects) == 0 {
		m.suspectViews = nil
		m.setCoverage(m.state.coverage)
		return
	}
	relevantKeys, views, isSuspect := m.keys.Union(m.GetCoveredKeys()), map[identity.PeerID]*view.View{}, map[identity.PeerID]bool{}
	var losses []quorum.Loss
	countedKeys := map[identity.PeerID]keyspace.Set{}
	for _, suspect := range m.state.suspects {
		v := m.FindRegionView(suspect.ID)
		loss := quorum.Loss{Keys: suspect.Keys.Intersect(relevantKeys), IsSuspect: v == nil || slices.Contains(v.Suspects, suspect.ID)}
		if member := suspect.FindListing(v); member != nil {
			loss.IsListed, loss.ReplicaKeys = true, v.GetKeys(member)
		}
		if v != m.state.view {
			views[suspect.ID] = v
		}
		if isSuspect[suspect.ID] = loss.IsSuspect; !suspect.MatchesDisk(m.config.Self.ID, m.state.incarnation) {
			loss.DuplicateKeys, countedKeys[suspect.ID] = countedKeys[suspect.ID], countedKeys[suspect.ID].Union(loss.Keys)
			losses = append(losses, loss)
		}
	}
	m.suspectKeys, m.suspectViews = quorum.SelectHeld(losses), views
	m.state.suspects = m.state.suspects.MapKeys(func(suspect wire.Suspect) keyspace.Set {
		if isSuspect[suspect.ID] {
			return suspect.Keys.Intersect(relevantKeys)
		}
		return suspect.Keys.Intersect(m.suspectKeys)
	})
	m.setCoverage(m.state.coverage)
}
