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
	pending := l.changes[key]
	if pending == nil && server.IsListedWith(request.Disk.Incarnation) {
		if failure := l.checkRemainingMembers(request); failure != nil {
			reply(failure)
			return
		}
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

// checkRemainingMembers counts the removals that are not applied yet as done.
func (l *leader) checkRemainingMembers(request *wire.Leave) *wire.Failure {
	version, minCount := request.Disk.Keyspace, l.network.GetQuorums().GetMinMemberCount()
	remainingCount := l.roster.GetMembership(version).GetMemberCount() - l.removalCounts[version] - 1
	switch {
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
