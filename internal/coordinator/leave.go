package coordinator

import (
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

func (l *leader) leave(id identity.PeerID, request *wire.Leave, reply func(wire.Message)) {
	key := serverKey{request.Disk.Keyspace, id}
	server := l.findServer(key)
	if failure := l.checkCounter(server, request.Disk); failure != nil {
		reply(failure)
		return
	}
	pending, isListed := l.changes[key], server.IsListedWith(request.Disk.Incarnation)
	// A server whose lease has expired would rejoin, so its permanent leave is a loss too.
	if pending == nil && (isListed || server != nil && request.IsPermanent) {
		if failure := l.checkRemainingMembers(key, request); failure != nil {
			reply(failure)
			return
		}
	}
	if pending == nil && isListed {
		l.getLease(server).counter = request.Disk.Counter
		pending = l.queueChange(key, nil)
	}
	if pending != nil {
		pending.await(reply, func() { l.leave(id, request, reply) })
		return
	}
	certified := l.certify(subject{viewID: l.roster.GetMembership(key.keyspace).GetViewID(id.Position())}, l.roster.GetEpoch())
	replyWhenCertified([]*certification{certified}, reply, func() wire.Message { return &wire.LeaveReply{View: *certified.view} })
}

// countRemainingMembers returns, up to maxCount, the members besides leaver that are
// neither being removed nor overdue, and so about to expire. It also counts the overdue ones.
func (l *leader) countRemainingMembers(leaver serverKey, maxCount int) (count, overdueCount int) {
	now := l.host.Uptime()
	for region := range l.roster.GetMembership(leaver.keyspace).GetRegions() {
		for _, server := range region.GetServers() {
			key := serverKey{leaver.keyspace, server.GetEndpoint().ID}
			pending := l.changes[key]
			if key == leaver || !server.IsMember() || pending != nil && pending.join == nil {
				continue
			}
			if l.isOverdue(l.getLease(server), now) {
				overdueCount++
			} else if count++; count == maxCount {
				return count, overdueCount
			}
		}
	}
	return count, overdueCount
}

// checkRemainingMembers refuses a leave after which the keyspace could confirm no write.
func (l *leader) checkRemainingMembers(leaver serverKey, request *wire.Leave) *wire.Failure {
	version, minCount := request.Disk.Keyspace, l.network.GetQuorums().GetMinMemberCount()
	remainingCount, overdueCount := l.countRemainingMembers(leaver, keyspace.ReplicaCount)
	suspectCount := l.roster.GetMembership(version).GetSuspectCount() + overdueCount
	quorumCount := l.network.GetQuorums().GetMinMemberCountWithSuspects(suspectCount)
	switch {
	// No step back follows such a leave. A stop is accepted, since it would otherwise add a suspect.
	case request.IsPermanent && remainingCount >= minCount && remainingCount < quorumCount && l.roster.GetPolicy().Required.Contains(version):
		return wire.NewFailure(wire.FailureRefused,
			"keyspace v%d would be left with %d servers, but needs %d to confirm writes while %d are silent or suspects: reconnect or add servers, or run `wayfern membership declare-crashed` first",
			version, remainingCount, quorumCount, suspectCount)
	case remainingCount >= minCount:
		return nil
	case !request.IsPermanent:
		return wire.NewFailure(wire.FailureRefused, "keyspace v%d would be left with %d servers, but needs %d to confirm writes", version, remainingCount, minCount)
	case l.roster.GetPolicy().Required == keyspace.NewVersions(version) && version != keyspace.BaseVersion:
		return wire.NewFailure(wire.FailureRefused,
			"the downgrade would strand records that exist only in keyspace v%d: it would be left with %d servers but needs %d, and providers write no other keyspace until an operator runs `wayfern migration resume-v1-writes`",
			version, remainingCount, minCount)
	case l.roster.GetPolicy().Complete&^keyspace.NewVersions(version) == 0:
		return wire.NewFailure(wire.FailureRefused,
			"the downgrade would strand records that exist only in keyspace v%d: it would be left with %d servers but needs %d, and no other keyspace holds every record",
			version, remainingCount, minCount)
	case (l.roster.GetPolicy().Complete | l.roster.GetInstalledPolicy().Complete).Contains(version):
		return wire.NewFailure(wire.FailureRefused,
			"the downgrade would strand readers that ask only keyspace v%d: it would be left with %d servers but needs %d; retry once the network has stepped back",
			version, remainingCount, minCount)
	}
	return nil
}
