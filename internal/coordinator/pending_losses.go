package coordinator

import (
	"slices"

	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxRepeatedSpreadCount limits the requests of repeatSpreads in one epoch and keyspace.
const maxRepeatedSpreadCount = 1024

// isLossPending reports whether a neighbor of the removed server lost owes a spread for it, or has
// reported no view without it. Its expiry is then renewed, so that it can still become a suspect.
func (l *leader) isLossPending(membership *roster.Membership, lost *roster.Server) bool {
	removalEpoch := lost.GetRemovalEpoch()
	for _, region := range membership.ListRegions(lost.GetListingPrefix()) { // its region may have split before the removal
		if slices.ContainsFunc(region.GetServers(), func(server *roster.Server) bool {
			return server.IsMember() && server.MayShareView(lost) && server.WasListedBy(removalEpoch) && l.getLease(server).viewEpoch < removalEpoch
		}) {
			return true
		}
	}
	return slices.ContainsFunc(membership.ListFormerNeighbors(lost), func(server *roster.Server) bool {
		return !l.hasConfirmedSpread(membership, server, lost) || l.getLease(server).viewEpoch < removalEpoch
	})
}

// repeatSpreads requests the spreads that are still owed a lease after a removal: those that
// failed, that requestSpreads omitted, or that an earlier leader requested.
func (l *leader) repeatSpreads(membership *roster.Membership, entry *roster.Entry) {
	var servers []*roster.Server
	losses := map[*roster.Server][]*roster.Server{}
	for _, lost := range membership.GetExpiries(0) {
		round := l.spreadRounds[lost]
		if !l.roster.IsSettled(lost.GetRemovalEpoch()) {
			continue
		}
		if round == nil || round.hasEnded {
			round = newSpreadRound(lost, 0, 0)
			l.spreadRounds[lost] = round
		}
		if l.scanTime < round.nextCheckTime {
			continue
		}
		round.nextCheckTime = l.scanTime + l.network.RenewInterval
		neighbors := membership.ListFormerNeighbors(lost)
		l.reportSpreads(membership, entry, lost, neighbors)
		for _, server := range neighbors {
			if !l.hasConfirmedSpread(membership, server, lost) && !l.isLate(server) && l.scanTime >= l.getLease(server).nextRepeatTime {
				if losses[server] = append(losses[server], lost); len(losses[server]) == 1 {
					servers = append(servers, server)
				}
			}
		}
	}
	for _, server := range servers[:min(len(servers), maxRepeatedSpreadCount)] {
		l.repeatSpread(membership, server, losses[server])
	}
}

// reportSpreads replicates the confirmations for lost once all neighbors have given one. A later leader cannot ask those that crash with this one.
func (l *leader) reportSpreads(membership *roster.Membership, entry *roster.Entry, lost *roster.Server, neighbors []*roster.Server) {
	isOwed := slices.ContainsFunc(neighbors, func(server *roster.Server) bool { return !l.hasConfirmedSpread(membership, server, lost) })
	if !isOwed && slices.ContainsFunc(neighbors, func(server *roster.Server) bool { return !membership.HasReportedSpread(server, lost) }) {
		membership.AddSpreadReport(entry, lost)
	}
}

// repeatSpread names losses in the request, so that server serves it even under bulk writes.
func (l *leader) repeatSpread(membership *roster.Membership, server *roster.Server, losses []*roster.Server) {
	request := &wire.Spread{Keyspace: membership.GetVersion()}
	var rounds []*spreadRound
	for _, lost := range losses {
		request.Excluded, rounds = append(request.Excluded, lost.GetEndpoint().ID), append(rounds, l.spreadRounds[lost])
	}
	for _, other := range membership.FindRegion(server.GetPosition()).GetServers() {
		if l.isLate(other) {
			request.Excluded = append(request.Excluded, other.GetEndpoint().ID)
		}
	}
	held := l.getLease(server)
	held.nextRepeatTime, held.unconfirmedCount = l.scanTime+l.getSpreadRetryDelay(held.unconfirmedCount), held.unconfirmedCount+1
	l.requestSpread(server, request, rounds)
}
