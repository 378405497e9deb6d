package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/roster"
)

// silentMember is a member whose renewal is late or overdue.
type silentMember struct {
	server  *roster.Server
	silence time.Duration
}

// getOverdueSilence returns the silence that shows that a renewal was missed.
func getOverdueSilence(parameters *config.Parameters) time.Duration {
	return max(parameters.MembershipLease/2, parameters.RenewInterval*3/2)
}

func (l *leader) isOverdue(held *lease, now time.Duration) bool {
	return now-held.renewalTime > getOverdueSilence(&l.network.Parameters)
}

// holdExpiries gives every member the time of a lease to renew.
func (l *leader) holdExpiries() { l.holdEnd = l.host.Uptime() + l.network.GetLeaseBound() }

// scanLeases returns the counters, expiries and suspects of the next epoch,
// indexed by keyspace, and adds the removals to l.proposed and the confirmed spreads to entry.
func (l *leader) scanLeases(entry *roster.Entry) []roster.Changes {
	now := l.host.Uptime()
	if now-l.scanTime > l.network.EpochInterval+l.network.RenewInterval {
		l.logger.Warn("the leader was paused or stalled; postponing expiries", "duration", now-l.scanTime)
		l.holdExpiries()
	}
	l.scanTime = now
	l.updateSpreadRounds()
	changes := make([]roster.Changes, keyspace.MaxVersion+1)
	for _, membership := range l.roster.GetMemberships() { // the base keyspace is first
		target := &changes[membership.GetVersion()]
		target.Keyspace = membership.GetVersion()
		late, renewingCount := l.scanMembers(membership, target)
		l.requestSpreads(membership, late)
		l.requestReturnSpreads(membership)
		l.repeatSpreads(membership, entry)
		silent := l.selectOverdue(late)
		l.overdueCounts[target.Keyspace] = membership.GetMemberCount() - renewingCount
		if target.Keyspace == keyspace.BaseVersion && renewingCount < getMinRenewingCount(membership) {
			l.handleMassSilence(silent)
		} else if target.Keyspace == keyspace.BaseVersion && now >= l.holdEnd { // a new leader knows of no overdue member yet
			l.renewingEpoch = entry.Epoch
		}
		if now < l.holdEnd {
			silent = nil
		}
		l.expireMembers(membership, silent, target)
	}
	return changes
}

// selectOverdue removes from late the members that are not overdue yet.
func (l *leader) selectOverdue(late []silentMember) []silentMember {
	return slices.DeleteFunc(late, func(member silentMember) bool { return member.silence <= getOverdueSilence(&l.network.Parameters) })
}

// getMinRenewingCount returns the third of the members below which nothing expires.
func getMinRenewingCount(membership *roster.Membership) int {
	return (membership.GetMemberCount() + 2) / 3
}

// countSpareMembers returns Status.SpareCounts.
func (l *leader) countSpareMembers() (counts [keyspace.MaxVersion + 1]int) {
	for _, membership := range l.roster.GetMemberships() {
		neededCount := max(l.network.GetQuorums().GetMinMemberCountWithSuspects(membership.GetSuspectCount()), getMinRenewingCount(membership))
		counts[membership.GetVersion()] = max(membership.GetMemberCount()-l.overdueCounts[membership.GetVersion()], 0) - neededCount
	}
	return counts
}

// scanMembers adds the counters that have risen to target. It returns the
// late and overdue members without a pending change, and the number that are renewing.
func (l *leader) scanMembers(membership *roster.Membership, target *roster.Changes) (silent []silentMember, renewingCount int) {
	for region := range membership.GetRegions() {
		for _, server := range region.GetServers() {
			if !server.IsMember() {
				continue
			}
			held := l.getLease(server)
			if replicated := server.GetCounter(server.GetIncarnation()); held.counter > replicated {
				target.Counters = append(target.Counters, roster.CounterIncrement{Number: server.GetNumber(), Increment: held.counter - replicated})
			}
			if !l.isOverdue(held, l.scanTime) {
				renewingCount++
			}
			if l.scanTime-held.renewalTime > getLateSilence(&l.network.Parameters) && l.changes[serverKey{target.Keyspace, server.GetEndpoint().ID}] == nil {
				silent = append(silent, silentMember{server, l.scanTime - held.renewalTime})
			}
		}
	}
	slices.SortFunc(target.Counters, func(a, b roster.CounterIncrement) int { return cmp.Compare(a.Number, b.Number) })
	return silent, renewingCount
}

func (l *leader) hasExpired(member silentMember) bool {
	return member.silence >= l.network.GetLeaseBound()
}

// selectLosses returns the members of silent that count as losses. It proposes the departure
// of one that runs without a redundant keyspace, since no lookup needs the records that it had there.
func (l *leader) selectLosses(version keyspace.Version, silent []silentMember) (losses []silentMember) {
	for _, member := range silent {
		id := member.server.GetEndpoint().ID
		base := l.leases[l.findServer(serverKey{keyspace.BaseVersion, id})]
		renewsBase := base != nil && !l.isOverdue(base, l.scanTime)
		if renewsBase && base.renewalTime-base.streakStart < l.network.RenewInterval {
			// Right after a split heals, its other renewals may be about to arrive.
			member.silence = min(member.silence, l.network.MembershipLease)
		}
		switch {
		case !renewsBase || !l.roster.IsRedundant(version):
			losses = append(losses, member)
		case l.hasExpired(member):
			l.proposed = append(l.proposed, l.addChange(serverKey{version, id}, nil))
		}
	}
	return losses
}

// listReplacedMembers returns the members that the proposed entry lists with another disk.
func (l *leader) listReplacedMembers(membership *roster.Membership) (replaced []*roster.Server) {
	for _, c := range l.proposed {
		if c.key.keyspace != membership.GetVersion() || c.join == nil {
			continue
		}
		if server := membership.FindServer(c.key.id); server.IsMember() && !server.IsListedWith(c.join.Incarnation) {
			replaced = append(replaced, server)
		}
	}
	return replaced
}

// expireMembers judges the losses in each epoch that removes a disk: by an expiry, or by its
// replacement, which may be the third loss after two expiries.
func (l *leader) expireMembers(membership *roster.Membership, silent []silentMember, target *roster.Changes) {
	losses, replaced := l.selectLosses(target.Keyspace, silent), l.listReplacedMembers(membership)
	if len(replaced) == 0 && !slices.ContainsFunc(losses, l.hasExpired) {
		return
	}
	expired, suspects := l.judgeExpiries(membership, losses, replaced)
	for _, server := range expired {
		removal := l.addChange(serverKey{target.Keyspace, server.GetEndpoint().ID}, nil)
		removal.isExpiry = true
		l.proposed, target.Expiries = append(l.proposed, removal), append(target.Expiries, removal.key.id)
	}
	for _, server := range suspects {
		target.Suspects = append(target.Suspects, server.GetEndpoint().ID)
	}
	if len(suspects) > 0 {
		l.logger.Warn("suspecting a network split", "keyspace", target.Keyspace, "suspect_count", len(suspects))
	}
}
