package coordinator

import (
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

func (l *leader) getReports() roster.Reports {
	return roster.Reports{IsPending: l.isLossPending, ViewEpochs: l.removedViewEpochs}
}

// recordViews notes the view that a member has reported, and the one that its grant has.
func (l *leader) recordViews(granted *lease, reportedEpoch, grantedEpoch view.Epoch) {
	if granted.viewEpoch = reportedEpoch; reportedEpoch >= granted.sentViewEpoch {
		granted.sentViewEpoch, granted.sentViewTime = grantedEpoch, l.host.Uptime()
	}
}

// isMissingGrants reports whether a member still lacks a view that it was sent a lease ago. It then
// needs a dial-back, or a one-way link would keep it listed on the far side of a split.
func (l *leader) isMissingGrants(server *roster.Server, request *wire.Renew) bool {
	held := l.leases[server]
	return held != nil && request.ViewEpoch < held.sentViewEpoch && l.host.Uptime()-held.sentViewTime >= l.network.MembershipLease
}

// findLostListingQuorums returns the servers that may pass a listing check with a member among lost: those of lost
// whose removal it has not reported, if they are enough. They take writes however far apart they were lost.
func (l *leader) findLostListingQuorums(membership *roster.Membership, lost []*roster.Server) map[*roster.Server]bool {
	byRegion, isSelected := map[*roster.Region][]*roster.Server{}, map[*roster.Server]bool{}
	for _, server := range lost {
		for _, region := range membership.ListRegions(server.GetListingPrefix()) {
			byRegion[region] = append(byRegion[region], server)
		}
	}
	for _, server := range lost {
		region := membership.FindRegion(server.GetPosition())
		if !server.IsMember() || len(byRegion[region]) < quorum.MinHolderCount {
			continue
		}
		reportedEpoch, minViewSize := server.GetReportedView()
		viewEpoch, memberCount := max(l.getLease(server).viewEpoch, reportedEpoch), 0
		side := slices.DeleteFunc(slices.Clone(byRegion[region]), func(other *roster.Server) bool {
			return !other.IsMember() && other.GetRemovalEpoch() <= viewEpoch
		})
		for _, other := range region.GetServers() {
			if other.IsMember() && other.WasListedBy(viewEpoch) && !slices.Contains(side, other) {
				memberCount++
			}
		}
		if len(side) >= max(l.network.GetQuorums().GetListingQuorum(min(max(memberCount+len(side), minViewSize), keyspace.ReplicaCount)), quorum.MinHolderCount) {
			for _, other := range side {
				isSelected[other] = true
			}
		}
	}
	return isSelected
}
