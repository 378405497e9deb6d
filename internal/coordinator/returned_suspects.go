package coordinator

import (
	"errors"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxReturnSpreadCount limits the requests of requestReturnSpreads in one epoch and keyspace.
const maxReturnSpreadCount = 64

// isUnspreadReturn reports whether server is a returned suspect that has confirmed no spread in this
// term. It may reach only the coordinators, so it becomes a suspect again even if it expires alone.
func (l *leader) isUnspreadReturn(server *roster.Server) bool {
	return server.IsReturnedSuspect() && !l.getLease(server).hasSpread
}

// requestReturnSpreads asks returned suspects to spread their records, a lease after their return.
func (l *leader) requestReturnSpreads(membership *roster.Membership) {
	requestCount, timeout := 0, roster.GetExpiryWindow(&l.network.Parameters)
	for region := range membership.GetRegions() {
		var request *wire.Spread
		for _, server := range region.GetServers() {
			if !l.isUnspreadReturn(server) || !l.roster.IsSettled(server.GetJoinEpoch()) || l.scanTime < l.getLease(server).nextSpreadTime {
				continue
			}
			if request == nil {
				request = l.newReturnSpread(membership, region)
			}
			held := l.getLease(server)
			held.nextSpreadTime, held.unconfirmedCount = l.scanTime+l.getSpreadRetryDelay(held.unconfirmedCount), held.unconfirmedCount+1
			host.Call(l.host, server.GetEndpoint(), request, timeout, func(_ *wire.SpreadReply, err error) {
				if err == nil {
					held.hasSpread, held.unconfirmedCount = true, 0
				} else if errors.Is(err, host.ErrTimeout) { // the server is busy, and its next spread would be late too
					held.nextSpreadTime = l.scanTime + maxSpreadRetryFactor*timeout
				}
			})
			if requestCount++; requestCount == maxReturnSpreadCount {
				return
			}
		}
	}
}

// newReturnSpread excludes the late members and the other unspread returns of region, as far as every key keeps enough targets.
func (l *leader) newReturnSpread(membership *roster.Membership, region *roster.Region) *wire.Spread {
	request := &wire.Spread{Keyspace: membership.GetVersion()}
	maxExcludedCount := min(region.GetMemberCount(), keyspace.ReplicaCount) - quorum.MinHolderCount
	for _, server := range region.GetServers() {
		if len(request.Excluded) < maxExcludedCount && (l.isLate(server) || l.isUnspreadReturn(server)) {
			request.Excluded = append(request.Excluded, server.GetEndpoint().ID)
		}
	}
	return request
}
