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

// InheritSuspects adds those of a server from which this one copies.
func (m *Member) InheritSuspects(inherited wire.SuspectList) {
	if m.state.view != nil { // otherwise the disk is a new incarnation, and the copy counts for nothing
		m.addSuspects(inherited)
		m.updateHolds()
	}
}

// ReleaseSuspect records that all records of the server with id in keys are durable here.
func (m *Member) ReleaseSuspect(id identity.PeerID, keys keyspace.Set) {
	m.state.suspects = m.state.suspects.MapKeys(func(suspect wire.Suspect) keyspace.Set {
		if suspect.ID == id {
			return suspect.Keys.Subtract(keys)
		}
		return suspect.Keys
	})
	m.updateHolds()
}

func (m *Member) addSuspects(added wire.SuspectList) {
	suspects := slices.Clone(m.state.suspects)
	for _, suspect := range added {
		if index := slices.IndexFunc(suspects, func(known wire.Suspect) bool { return known.ID == suspect.ID }); index >= 0 {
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
		id := v.Suspects[index]
		if previous != nil && previous.FindMember(id) != nil {
			keys = keys.Union(previous.GetKeys(previous.FindMember(id)))
		}
		added = append(added, wire.Suspect{ID: id, Keys: keys})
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
	for _, suspect := range m.state.suspects {
		v := m.FindRegionView(suspect.ID)
		loss := quorum.Loss{Keys: suspect.Keys.Intersect(relevantKeys), IsSuspect: v == nil || slices.Contains(v.Suspects, suspect.ID)}
		if v != nil && v.FindMember(suspect.ID) != nil {
			loss.IsListed, loss.ReplicaKeys = true, v.GetKeys(v.FindMember(suspect.ID))
		}
		if v != m.state.view {
			views[suspect.ID] = v
		}
		if isSuspect[suspect.ID] = loss.IsSuspect; suspect.ID != m.config.Self.ID {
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
