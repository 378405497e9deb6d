package roster

import (
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// getViewSize returns the number of replicas of a key in the current views.
func (m *Membership) getViewSize() uint8 {
	return uint8(min(m.GetMemberCount(), keyspace.ReplicaCount))
}

// GetReportedView returns an epoch whose view a member has reported to any leader, and the
// fewest replicas of a key in the views since. Each is 0 if it is unknown.
func (s *Server) GetReportedView() (epoch view.Epoch, minViewSize int) {
	return s.getLastChange().reportedEpoch, int(s.getLastChange().minViewSize)
}

// findLatestSuspicions returns for each region the start of the latest present suspicion among whose neighbors it lies.
func (m *Membership) findLatestSuspicions() map[*Region]view.Epoch {
	epochs := map[*Region]view.Epoch{}
	for server := range m.expired {
		if !server.IsSuspect() {
			continue
		}
		for region := range m.findSubtree(m.getNeighborPrefix(server)).getLeaves() {
			epochs[region] = max(epochs[region], server.getLastChange().epoch)
		}
	}
	return epochs
}

// AddViewReports adds to entry the members that have their region's current view, as getViewEpoch shows,
// if that raises their minViewSize or minPrefixLength, or follows a neighbor's suspicion or replaced disk. entry must have all its joins.
func (r *Roster) AddViewReports(entry *Entry, getViewEpoch func(*Server) view.Epoch) {
	var reports []serverNumber
	for _, m := range r.memberships {
		suspicionEpochs := m.findLatestSuspicions()
		for region := range m.GetRegions() {
			lossEpoch := suspicionEpochs[region]
			for _, server := range region.servers {
				lossEpoch = max(lossEpoch, server.FindReplacedDisk(lossEpoch))
			}
			for _, server := range region.servers {
				last := server.getLastChange()
				isNeeded := last.minViewSize < m.getViewSize() || int(last.minPrefixLength) < region.prefix.Len() || last.reportedEpoch < lossEpoch
				if isNeeded && server.IsMember() && getViewEpoch(server) == region.viewEpoch {
					reports = append(reports, serverNumber{m.version, server.number})
				}
			}
		}
	}
	if len(reports) > 0 || slices.ContainsFunc(entry.Changes, func(changes Changes) bool { return len(changes.Joins) > 0 }) {
		entry.getReports().views = reports
	}
}

// applyViewReports follows publishViews. baseViewSize is getViewSize in entry.Base.
func (m *Membership) applyViewReports(entry *Entry, baseViewSize uint8) {
	if entry.reports != nil {
		for _, report := range entry.reports.views {
			if server := m.byNumber[report.number]; report.keyspace == m.version && server.IsMember() {
				last := server.getLastChange()
				last.reportedEpoch, last.minViewSize = entry.Base, baseViewSize
				reportedPrefix, _, _ := m.findSpan(server.position, entry.Base)
				last.minPrefixLength = uint8(min(reportedPrefix.Len(), m.FindRegion(server.position).prefix.Len()))
			}
		}
		for _, changes := range entry.Changes {
			for _, join := range changes.Joins {
				if server := m.byID[join.Endpoint.ID]; server.IsMember() && !server.WasListedBy(entry.Base) { // so no earlier view lists it
					server.getLastChange().minViewSize = m.getViewSize()
				}
			}
		}
	}
	for _, server := range m.root.servers { // which is empty unless the keyspace is one region
		if last := server.getLastChange(); server.IsMember() {
			last.minViewSize = min(last.minViewSize, m.getViewSize())
		}
	}
}
