package coordinator

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/wire"
)

// spreadsPerRepairInterval limits the spreads that one member causes by renewing late again and again.
const spreadsPerRepairInterval = 8

// spreadRound is the spreads that the leader requests because one member's renewal is late.
type spreadRound struct {
	member *roster.Server
	// renewalTime is that of the member's last renewal before the round.
	startTime, renewalTime time.Duration
	// hasEnded means that the member has renewed since, or has answered a neighbor.
	hasEnded bool
	// isRequested and isConfirmed have the other members of its region.
	isRequested, isConfirmed map[*roster.Server]bool
	// retryCounts has the requests to each of them that were refused as busy, or outdated.
	retryCounts map[*roster.Server]int
	// nextCheckTime is when repeatSpreads next looks for owed spreads. A merge of regions can add some.
	nextCheckTime time.Duration
}

func newSpreadRound(member *roster.Server, startTime, renewalTime time.Duration) *spreadRound {
	return &spreadRound{
		member: member, startTime: startTime, renewalTime: renewalTime,
		isRequested: map[*roster.Server]bool{}, isConfirmed: map[*roster.Server]bool{}, retryCounts: map[*roster.Server]int{},
	}
}

// getLateSilence returns the silence after which a member is no target of a spread.
func getLateSilence(parameters *config.Parameters) time.Duration {
	return parameters.RenewInterval * 11 / 10
}

func (l *leader) isLate(server *roster.Server) bool {
	return server.IsMember() && l.scanTime-l.getLease(server).renewalTime > getLateSilence(&l.network.Parameters)
}

// hasConfirmedSpread reports whether server has spread its records since lost fell silent.
func (l *leader) hasConfirmedSpread(membership *roster.Membership, server, lost *roster.Server) bool {
	round := l.spreadRounds[lost]
	return round != nil && !round.hasEnded && round.isConfirmed[server] || membership.HasReportedSpread(server, lost)
}

// updateSpreadRounds ends the rounds of members that have renewed, and deletes those that no decision needs.
func (l *leader) updateSpreadRounds() {
	maps.DeleteFunc(l.spreadRounds, func(server *roster.Server, round *spreadRound) bool {
		if !server.IsMember() {
			return !server.HasExpiry() && l.roster.GetEpoch().Since(server.GetRemovalEpoch()) > roster.GetExpiryWindow(&l.network.Parameters)
		}
		if held := l.leases[server]; held != nil && held.renewalTime != round.renewalTime {
			l.endSpreadRound(round)
		}
		return round.hasEnded && l.scanTime-round.startTime >= l.network.RepairInterval/spreadsPerRepairInterval
	})
	l.updateSpreadPenalty()
}

// endSpreadRound voids the confirmations of round, since its member was running after the round began.
func (l *leader) endSpreadRound(round *spreadRound) {
	if !round.hasEnded && l.scanTime-round.renewalTime < l.network.GetLeaseBound()+l.network.EpochInterval { // it was never removed
		l.spreadPenalty.needlessCount++
	}
	round.hasEnded = true
}

// mayServeKeyspace is false for a server that was downgraded to software without the keyspace version. It answers probes, but takes no write there.
func (l *leader) mayServeKeyspace(server *roster.Server, version keyspace.Version) bool {
	base := l.leases[l.findServer(serverKey{keyspace.BaseVersion, server.GetEndpoint().ID})]
	return base == nil || !base.hasRenewed || base.software >= version
}

// requestSpreads asks the neighbors of the late members, which are in ascending order of position,
// to spread their records. It asks nobody if they exceed churn: they are then overloaded, or
// become suspects anyway. An omitted request can only cause a hold.
func (l *leader) requestSpreads(membership *roster.Membership, late []silentMember) {
	if l.newSplitDetector().exceedsChurn(len(late), membership.GetMemberCount()) {
		return
	}
	for len(late) > 0 {
		region, count := membership.FindRegion(late[0].server.GetPosition()), 1
		for count < len(late) && membership.FindRegion(late[count].server.GetPosition()) == region {
			count++
		}
		l.requestRegionSpreads(membership, region, late[:count])
		late = late[count:]
	}
}

func (l *leader) requestRegionSpreads(membership *roster.Membership, region *roster.Region, late []silentMember) {
	request := &wire.Spread{Keyspace: membership.GetVersion()}
	var rounds []*spreadRound
	for _, member := range late {
		if l.spreadRounds[member.server] == nil && member.silence > l.getSpreadSilence() {
			l.spreadRounds[member.server] = newSpreadRound(member.server, l.scanTime, l.scanTime-member.silence)
		}
		if round := l.spreadRounds[member.server]; round != nil && !round.hasEnded {
			if rounds = append(rounds, round); l.mayServeKeyspace(member.server, request.Keyspace) {
				request.Probed = append(request.Probed, member.server.GetEndpoint())
			}
		}
		request.Excluded = append(request.Excluded, member.server.GetEndpoint().ID)
	}
	for _, server := range region.GetServers() {
		isNeeded := slices.ContainsFunc(rounds, func(round *spreadRound) bool { return !round.isRequested[server] })
		if isNeeded && server.IsMember() && !slices.Contains(request.Excluded, server.GetEndpoint().ID) {
			l.requestSpread(server, request, rounds)
		}
	}
}

// requestSpread discards the confirmation if a round for another member of the region has begun
// meanwhile, since that one may be a target of the spread. A later epoch then asks again.
func (l *leader) requestSpread(server *roster.Server, request *wire.Spread, rounds []*spreadRound) {
	for _, round := range rounds {
		round.isRequested[server] = true
	}
	sendTime := l.scanTime
	host.Call(l.host, server.GetEndpoint(), request, roster.GetExpiryWindow(&l.network.Parameters), func(reply *wire.SpreadReply, err error) {
		region := l.roster.GetMembership(request.Keyspace).FindRegion(server.GetPosition())
		isOutdated := slices.ContainsFunc(region.GetServers(), func(other *roster.Server) bool {
			round := l.spreadRounds[other]
			return round != nil && round.startTime > sendTime
		})
		failure, isFailure := errors.AsType[*wire.Failure](err)
		if held := l.leases[server]; held != nil && err == nil {
			held.unconfirmedCount = 0
		}
		for _, round := range rounds {
			switch {
			case err == nil && slices.Contains(reply.Answered, round.member.GetEndpoint().ID):
				l.endSpreadRound(round)
			case isOutdated || isFailure && failure.Reason == wire.FailureBusy:
				l.allowRetry(round, server)
			case err == nil:
				round.isRequested[server], round.isConfirmed[server] = true, true
			}
		}
	})
}

// allowRetry lets the next epoch repeat the request to server, and waits twice as long after each further attempt.
func (l *leader) allowRetry(round *spreadRound, server *roster.Server) {
	allow := func() { round.isRequested[server] = round.isConfirmed[server] }
	if round.retryCounts[server]++; round.retryCounts[server] == 1 {
		allow()
	} else {
		l.host.AfterFunc(flow.GetBackoff(l.network.EpochInterval, l.network.MembershipLease, round.retryCounts[server]-2), allow)
	}
}
