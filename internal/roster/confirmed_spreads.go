package roster

import "github.com/wayfern/wayfern/internal/view"

// AddSpreadReport adds to entry that each of ListFormerNeighbors has confirmed a spread for the removed server lost.
func (m *Membership) AddSpreadReport(entry *Entry, lost *Server) {
	reports := entry.getReports()
	reports.spreads = append(reports.spreads, serverNumber{m.version, lost.number})
}

func (m *Membership) applySpreadReports(entry *Entry) {
	if entry.reports == nil {
		return
	}
	for _, report := range entry.reports.spreads {
		if lost := m.byNumber[report.number]; report.keyspace == m.version && lost.GetRemovalEpoch() != 0 {
			lost.getLastChange().spreadEpoch = entry.Base
		}
	}
}

// HasReportedSpread reports whether an applied entry shows that server has confirmed a spread for the removed server lost.
func (m *Membership) HasReportedSpread(server, lost *Server) bool {
	removalEpoch := lost.GetRemovalEpoch()
	if removalEpoch == 0 {
		return false
	}
	sharesRegion := func(epoch view.Epoch) bool {
		prefix, _, exists := m.findSpan(lost.position, epoch)
		return exists && prefix.Contains(server.position)
	}
	spreadEpoch := lost.getLastChange().spreadEpoch
	return spreadEpoch >= removalEpoch && server.getStatusAt(spreadEpoch).isMember && (sharesRegion(spreadEpoch) || sharesRegion(removalEpoch-1))
}
