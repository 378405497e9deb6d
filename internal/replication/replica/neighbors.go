package replica

import (
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// urgentSpareCount is the covering replicas beyond a source quorum at which a
// copy starts at once. With the default F, that is at 8 or fewer.
const urgentSpareCount = 2

// GetUrgentCount returns the covering replicas at or below which no copy waits.
func (rp *Replica) GetUrgentCount() int {
	return rp.Router.Network.GetQuorums().GetSourceQuorum() + urgentSpareCount
}

// ListLiveReplicas is ListReplicas without the servers that fail their probes.
func (rp *Replica) ListLiveReplicas(v *view.View, keys keyspace.Set) []Neighbor {
	return slices.DeleteFunc(rp.ListReplicas(v, keys), func(n Neighbor) bool { return rp.Router.IsDead(rp.Version, n.Endpoint) })
}

// Neighbor is another server that shares keys with this one.
type Neighbor struct {
	Endpoint identity.Endpoint
	// Keys is where both servers are replicas.
	Keys keyspace.Set
	// IsMember means that keys follow from a view, and not from the routing table.
	isMember bool
	// MissingShare is that of the outcome of a session that has skipped this neighbor, or 0.
	MissingShare float64
}

// ReplaceKeys returns a copy of n with keys.
func (n Neighbor) ReplaceKeys(keys keyspace.Set) Neighbor {
	n.Keys = keys
	return n
}

// GetCurrentKeys returns the keys of n that no view has taken from it since it was listed.
func (rp *Replica) GetCurrentKeys(n Neighbor) keyspace.Set {
	if !n.isMember {
		return n.Keys
	}
	return n.Keys.Intersect(rp.Member.GetView().GetKeysOf(n.Endpoint.ID))
}

// ListReplicas returns the other members of v that hold some of keys, in random order.
func (rp *Replica) ListReplicas(v *view.View, keys keyspace.Set) (replicas []Neighbor) {
	for _, index := range rp.Router.Random().Perm(len(v.Members)) {
		member := &v.Members[index]
		if shared := v.GetKeys(member).Intersect(keys); !shared.IsEmpty() && member.Endpoint.ID != rp.Self {
			replicas = append(replicas, Neighbor{Endpoint: member.Endpoint, Keys: shared, isMember: true})
		}
	}
	return replicas
}
