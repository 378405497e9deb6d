package quorum

import "github.com/wayfern/wayfern/internal/keyspace"

// Loss is a server that was removed in a suspected split, and has not been pulled since.
type Loss struct {
	// Keys is where it was a replica.
	Keys keyspace.Set
	// IsSuspect and IsListed describe it now. With neither, it is presumed crashed.
	IsSuspect, IsListed bool
	// ReplicaKeys is where it is a replica again.
	ReplicaKeys keyspace.Set
	// DuplicateKeys is where an earlier Loss is of the same server. Two of its disks are never holders at one time.
	DuplicateKeys keyspace.Set
}

// SelectHeld returns the keys for which losses may be all holders of a record, unless
// they are all presumed crashed, or all replicas again and so part of every absence quorum.
func SelectHeld(losses []Loss) keyspace.Set {
	var absent, crashed, returned keyspace.Set
	sets := make([]keyspace.Set, len(losses))
	for i, loss := range losses {
		if sets[i] = loss.Keys.Subtract(loss.DuplicateKeys); loss.IsSuspect || loss.IsListed {
			absent, returned = absent.Union(loss.Keys.Subtract(loss.ReplicaKeys)), returned.Union(loss.Keys.Intersect(loss.ReplicaKeys))
		} else {
			crashed = crashed.Union(loss.Keys)
		}
	}
	return keyspace.SelectAtLeast(MinHolderCount, sets).Intersect(absent.Union(crashed.Intersect(returned)))
}
