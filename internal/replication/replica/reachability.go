package replica

import (
	"errors"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
)

// FindUnreachableKeys pings the other listed replicas of keys, which must be keys of this server's view.
// It passes to done, possibly at once, those of keys for which at least MinHolderCount have not answered,
// directly or through a relay. They may hold records that repair cannot bring to this server.
func (rp *Replica) FindUnreachableKeys(keys keyspace.Set, done func(keyspace.Set)) {
	replicas := rp.ListReplicas(rp.Member.GetView(), keys)
	if len(replicas) < quorum.MinHolderCount {
		done(keyspace.Set{})
		return
	}
	var failedKeys []keyspace.Set
	pendingCount, isDone := len(replicas), false
	for _, replica := range replicas {
		rp.Router.Call(replica.Endpoint, &wire.Ping{}, rp.Router.Network.RequestTimeout, func(_ wire.Message, err error) {
			if _, isRefusal := errors.AsType[*wire.Failure](err); err != nil && !isRefusal {
				failedKeys = append(failedKeys, replica.Keys)
			}
			switch pendingCount--; {
			case isDone:
			case pendingCount+len(failedKeys) < quorum.MinHolderCount:
				isDone = true
				done(keyspace.Set{})
			case pendingCount == 0:
				done(keyspace.SelectAtLeast(quorum.MinHolderCount, failedKeys))
			}
		})
	}
}
