package coordinator

import (
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

// checkDuplicate refuses a server whose key renews a lease from another address, so
// that two servers with one key do not take the listing from each other. The base
// keyspace decides for all. A server that has moved passes at once if its disk has
// received the last grant, and otherwise once it is overdue at the old address.
func (l *leader) checkDuplicate(endpoint identity.Endpoint, disk wire.Disk) *wire.Failure {
	listed := l.findServer(serverKey{keyspace.BaseVersion, endpoint.ID})
	if !listed.IsMember() || listed.GetEndpoint() == endpoint || l.isOverdue(l.getLease(listed), l.host.Uptime()) {
		return nil
	}
	if disk.Keyspace == keyspace.BaseVersion && listed.IsListedWith(disk.Incarnation) && disk.Counter > l.getLease(listed).counter {
		return nil
	}
	return wire.NewFailure(wire.FailureRefused, "another server with this key is renewing its lease at %s; stop one of them, or give this one a new data directory with its own key", listed.GetEndpoint().Address)
}
