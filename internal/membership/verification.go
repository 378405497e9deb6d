package membership

import (
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// Causes is a bitmap of the reasons why coverage may claim a record that the store lacks.
type Causes uint8

const (
	// CauseRestart is a start without a clean stop or an intact store. The disk may be a backup that is
	// newer than its last accepted counter.
	CauseRestart Causes = 1 << iota
	// CauseShrink is a removal after which no successor copies the removed server's keys.
	// A record on 3 holders can then be left on the 2 that an absence quorum omits.
	CauseShrink
	// CauseWaiver is a gap that a waiver let the server cover without a source quorum.
	CauseWaiver
	// CauseSmallKeyspace is a gap covered likewise, of a keyspace that was too small to confirm a write.
	CauseSmallKeyspace
)

// Verification is coverage that the server withholds until it has pulled from other
// servers. It is saved with the view, and is immutable once shared.
type Verification struct {
	// Keys is empty if nothing is withheld.
	Keys keyspace.Set
	// FirstEpoch is the oldest withheld epoch.
	FirstEpoch view.Epoch
	// ShrinkEpoch is that of the latest view with CauseShrink, or 0. Earlier pulls do not count.
	ShrinkEpoch view.Epoch
	Causes      Causes
	// HasLaterRemoval means that a member may have been removed since the verification began.
	HasLaterRemoval bool
	// Sources is the past replicas that may hold what the store lacks.
	Sources []PastReplica
}

// PastReplica is a server that was a replica of Keys in a withheld epoch.
type PastReplica struct {
	Member view.Member
	Keys   keyspace.Set
	// RestartEpoch, unless it is 0, is an epoch whose confirmed writes a restored backup
	// may lack. This replica may have their only copy, even once it is removed.
	RestartEpoch view.Epoch
}

// Code implements codec.Value.
func (v *Verification) Code(c *codec.Codec) {
	v.Keys.Code(c)
	codec.Uint(c, &v.FirstEpoch)
	codec.Uint(c, &v.ShrinkEpoch)
	codec.Uint(c, &v.Causes)
	c.Flags(&v.HasLaterRemoval)
	codec.SliceFunc(c, &v.Sources, 4*view.MaxMemberCount, func(source *PastReplica) {
		source.Member.Code(c)
		source.Keys.Code(c)
		codec.Uint(c, &source.RestartEpoch)
	})
}

// GetVerification returns what the server withholds.
func (m *Member) GetVerification() Verification { return m.state.verification }

// requireVerification withholds keys from firstEpoch on, with the replicas of past as sources.
func (m *Member) requireVerification(cause Causes, keys keyspace.Set, firstEpoch view.Epoch, past *view.View) {
	if keys.IsEmpty() {
		return
	}
	v := &m.state.verification
	if v.Keys.IsEmpty() {
		v.FirstEpoch = firstEpoch
	}
	v.Keys, v.FirstEpoch, v.Causes, v.Sources = v.Keys.Union(keys), min(v.FirstEpoch, firstEpoch), v.Causes|cause, slices.Clone(v.Sources)
	for i := range past.Members {
		member := &past.Members[i]
		shared := past.GetKeys(member).Intersect(keys)
		if shared.IsEmpty() || member.Endpoint.ID == m.config.Self.ID {
			continue
		}
		index := slices.IndexFunc(v.Sources, func(source PastReplica) bool { return source.Member.Endpoint.ID == member.Endpoint.ID })
		if index < 0 {
			index, v.Sources = len(v.Sources), append(v.Sources, PastReplica{Member: *member})
		}
		v.Sources[index].Keys = v.Sources[index].Keys.Union(shared)
		if cause == CauseRestart && m.canConfirmWrites(past) {
			v.Sources[index].RestartEpoch = m.state.knownEpoch
		}
	}
	m.updateUnreadableKeys()
}

// updateUnreadableKeys finds the withheld keys with a source that no reader would ask. Readers
// ask the replicas, and a displaced one through its successor's gap, unless that was covered
// without a copy or the successor is gone. For the other keys, a read of all those sees what the pulls would.
func (m *Member) updateUnreadableKeys() {
	m.unreadableKeys = keyspace.Set{}
	v, pending := m.state.view, &m.state.verification
	hasSuccessorGaps := pending.Causes&(CauseWaiver|CauseSmallKeyspace) == 0 && !pending.HasLaterRemoval
	for _, source := range pending.Sources {
		switch listed := v.FindMember(source.Member.Endpoint.ID); {
		case listed != nil && !hasSuccessorGaps:
			m.unreadableKeys = m.unreadableKeys.Union(source.Keys.Subtract(v.GetKeys(listed)))
		case listed == nil && (source.RestartEpoch != 0 || !v.Prefix.Contains(source.Member.Position())):
			m.unreadableKeys = m.unreadableKeys.Union(source.Keys)
		}
	}
}

// getUncountableKeys returns the withheld keys in which no reader may count the server.
func (m *Member) getUncountableKeys() keyspace.Set {
	withheld := m.state.verification.Keys
	if withheld.IsEmpty() {
		return withheld
	}
	return withheld.Subtract(m.authoritative.Subtract(m.unreadableKeys))
}

func (m *Member) canConfirmWrites(v *view.View) bool {
	return len(v.Members) >= m.config.Network.GetQuorums().GetMinMemberCount()
}

// checkRestart runs once the saved state is loaded. A backup has every write of the
// views before its own, since a server acknowledges only under its newest view.
func (m *Member) checkRestart() {
	m.filterFloorTime = m.startTime // the last process may have ended during its wait for the intents in flight
	if saved := m.state.view; saved != nil && !m.state.hasStoppedCleanly && !m.config.IsStoreIntact {
		m.requireVerification(CauseRestart, m.GetKeysIn(saved), saved.Epoch, saved)
		m.state.filter.withhold(saved)
	}
}

// checkRemovals runs before v replaces the present view. Views that the server has
// skipped may have had no more members than those that both list.
func (m *Member) checkRemovals(v *view.View, isSuccessor bool) {
	old := m.state.view
	if old == nil {
		return
	}
	removedCount := len(v.ListRemoved(old))
	if pending := &m.state.verification; !pending.Keys.IsEmpty() && (removedCount > 0 || !isSuccessor) {
		pending.HasLaterRemoval = true
	}
	if v.Prefix.Len() > 0 || !m.isListedIn(v) {
		return
	}
	hasSkippedShrink := !isSuccessor && old.Prefix.Len() == 0 && len(old.Members)-removedCount < keyspace.ReplicaCount
	if removedCount > 0 && !m.keys.IsEmpty() && (len(v.Members) < keyspace.ReplicaCount || hasSkippedShrink) {
		m.requireVerification(CauseShrink, m.keys, m.state.knownEpoch+1, old)
		m.state.verification.ShrinkEpoch = v.Epoch
	}
}

// ConfirmCoverage ends the verification of keys.
func (m *Member) ConfirmCoverage(keys keyspace.Set) {
	v := &m.state.verification
	if v.Keys = v.Keys.Subtract(keys); v.Keys.IsEmpty() {
		*v = Verification{}
	}
}

// getVerifiedCoverage returns the coverage that the server reports to readers and copiers.
func (m *Member) getVerifiedCoverage() coverage.Map {
	v := &m.state.verification
	if v.Keys.IsEmpty() {
		return m.state.coverage
	}
	return m.state.coverage.Truncate(v.Keys, v.FirstEpoch)
}
