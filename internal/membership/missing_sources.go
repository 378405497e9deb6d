package membership

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// A confirmed write may survive only on removed servers: on a replica that a restart awaits, or on a write
// quorum of a gap's view. No copy ends that wait. A server reports such sources to the leader once a
// lease, so that statuses name them, and learns which of them an operator has waived.

type missingSources struct {
	// gapViews has the views that CoverPastView left with a gap.
	gapViews []*view.View
	// waived is valid under view. A waived server may have rejoined in a later one.
	waived map[identity.PeerID]bool
	view   *view.View
}

// IsSourceWaived reports whether an operator has given up the records of the removed server id.
func (m *Member) IsSourceWaived(id identity.PeerID) bool {
	return m.missing.view == m.state.view && m.missing.waived[id]
}

// selectLostKeys returns the keys of which a write quorum of past is lost.
func (m *Member) selectLostKeys(past *view.View, isLost func(*view.Member) bool) keyspace.Set {
	lost := slices.DeleteFunc(slices.Clone(past.Members), func(member view.Member) bool { return !isLost(&member) })
	quorum := m.config.Network.GetQuorums().GetWriteQuorum(past.GetReplicaCount())
	if !m.canConfirmWrites(past) || len(lost) < quorum {
		return keyspace.Set{}
	}
	sets := make([]keyspace.Set, len(lost))
	for i := range lost {
		sets[i] = past.GetKeys(&lost[i])
	}
	return keyspace.SelectAtLeast(quorum, sets)
}

// selectKeysOfWaivedSources returns the keys whose gap in past no source quorum can close, because of waived servers.
func (m *Member) selectKeysOfWaivedSources(past *view.View) keyspace.Set {
	if len(m.missing.waived) == 0 {
		return keyspace.Set{}
	}
	return m.selectLostKeys(past, func(member *view.Member) bool { return m.IsSourceWaived(member.Endpoint.ID) })
}

// recordGapView follows CoverPastView for a gap that ends in past.
func (m *Member) recordGapView(past *view.View) {
	if !slices.ContainsFunc(m.missing.gapViews, func(known *view.View) bool { return known.ID == past.ID }) {
		m.missing.gapViews = append(m.missing.gapViews, past)
	}
}

func (m *Member) newMissingSourcesReport() *wire.ReportMissingSources {
	present, pending := m.state.view, &m.state.verification
	report := &wire.ReportMissingSources{Keyspace: m.config.Keyspace, NeedsRangeWaiver: m.IsAwaitingRebuildWaiver()}
	isUnlisted := func(member *view.Member) bool { return present.FindMember(member.Endpoint.ID) == nil }
	add := func(member *view.Member) {
		if id := member.Endpoint.ID; isUnlisted(member) && !slices.Contains(report.Servers, id) && len(report.Servers) < wire.MaxMissingSourceCount {
			report.Servers = append(report.Servers, id)
		}
	}
	for _, source := range pending.Sources {
		if source.RestartEpoch > m.horizon && !source.Keys.Intersect(pending.Keys).Subtract(m.GetWaivedKeys(source.RestartEpoch)).IsEmpty() {
			add(&source.Member)
		}
	}
	m.missing.gapViews = slices.DeleteFunc(m.missing.gapViews, func(past *view.View) bool {
		gapKeys := m.keys.Intersect(past.Prefix.Set()).Subtract(m.state.coverage.GetKeys(coverage.Interval{First: past.Epoch, Last: past.Epoch}))
		if gapKeys.IsEmpty() {
			return true
		}
		removedKeys := m.selectLostKeys(past, isUnlisted).Intersect(gapKeys)
		for i := range past.Members {
			if member := &past.Members[i]; !removedKeys.IsEmpty() && !past.GetKeys(member).Intersect(removedKeys).IsEmpty() {
				add(member)
			}
		}
		lostKeys := m.selectLostKeys(past, func(member *view.Member) bool { return !present.HasIncarnation(member) }).Intersect(gapKeys)
		report.NeedsRangeWaiver = report.NeedsRangeWaiver || !lostKeys.Subtract(removedKeys).IsEmpty()
		return false
	})
	return report
}

// reportMissingSources runs once a lease.
func (m *Member) reportMissingSources() {
	m.config.Host.AfterFunc(m.config.Network.MembershipLease, m.reportMissingSources)
	if !m.IsLeased() || m.hasLeft {
		return
	}
	report, reportedView := m.newMissingSourcesReport(), m.state.view
	if len(report.Servers) == 0 && !report.NeedsRangeWaiver {
		m.missing.waived = nil
		return
	}
	CallCoordinator(m.config.Client, report, m.config.Network.RenewInterval, func(reply *wire.WaivedSources, err error) {
		if err != nil || !m.isValidated {
			return
		}
		waived := map[identity.PeerID]bool{}
		for _, id := range reply.Servers {
			waived[id] = true
		}
		if reportedView != m.state.view { // so that churn does not discard every reply
			maps.DeleteFunc(waived, func(id identity.PeerID, _ bool) bool { return m.state.view.FindMember(id) != nil })
		}
		if m.missing.waived, m.missing.view = waived, m.state.view; len(waived) > 0 {
			m.OnChange()
		}
	})
}
