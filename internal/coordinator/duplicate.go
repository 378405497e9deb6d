package coordinator

import (
	"net/netip"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

// checkDuplicate refuses a server whose key renews a lease from another address, so
// that two servers with one key do not take the listing from each other. The base
// keyspace decides for all. A server that has moved passes if its disk has
// received the last grant and checkProcess agrees, and otherwise once it is overdue at the old address.
func (l *leader) checkDuplicate(endpoint identity.Endpoint, disk wire.Disk) *wire.Failure {
	listed := l.findServer(serverKey{keyspace.BaseVersion, endpoint.ID})
	if !listed.IsMember() || listed.GetEndpoint() == endpoint || l.isOverdue(l.getLease(listed), l.host.Uptime()) {
		return nil
	}
	if disk.Keyspace == keyspace.BaseVersion && listed.IsListedWith(disk.Incarnation) && disk.Counter > l.getLease(listed).counter {
		return nil
	}
	return newDuplicateFailure(listed.GetEndpoint().Address)
}

func newDuplicateFailure(address netip.AddrPort) *wire.Failure {
	return wire.NewFailure(wire.FailureRefused, "another server with this key is renewing its lease at %s; stop one of them, or give this one a new data directory with its own key", address)
}

// checkProcess is dialBack, unless another process with the key answers at the listed address.
// Neither the address nor the counter shows that, since a copied data directory has both.
func (c *Coordinator) checkProcess(endpoint identity.Endpoint, request *wire.Renew, refuse func(wire.Message), done func(isReachable bool)) {
	listed := c.roster.GetMembership(keyspace.BaseVersion).FindServer(endpoint.ID)
	if request.Process == nil || !listed.IsMember() {
		c.dialBack(endpoint, request, done)
		return
	}
	target, timeout := listed.GetEndpoint(), c.network.RenewInterval/4
	if target != endpoint { // dialBack will not ask target again, and a first contact takes two round trips
		timeout *= 2
	}
	c.relays.Host.Call(target, request.NewDialBackQuery(endpoint.ID), host.CallOptions{Timeout: timeout}, func(_ wire.Message, err error) {
		switch {
		case wire.IsOtherProcess(err):
			refuse(newDuplicateFailure(target.Address))
		case err == nil && target == endpoint:
			done(true)
		default:
			c.dialBack(endpoint, request, done)
		}
	})
}
