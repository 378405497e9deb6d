package replication

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

type neighbor struct {
	endpoint identity.Endpoint
	// keys is where both servers are replicas.
	keys keyspace.Set
	// isMember means that keys follow from a view, and not from the routing table.
	isMember bool
	// missingShare is that of the outcome of a session that has skipped this neighbor, or 0.
	missingShare float64
}

func (n neighbor) replaceKeys(keys keyspace.Set) neighbor {
	n.keys = keys
	return n
}

// getCurrentKeys returns the keys of n that no view has taken from it since it was listed.
func (h *Holder) getCurrentKeys(n neighbor) keyspace.Set {
	if !n.isMember {
		return n.keys
	}
	return n.keys.Intersect(getMemberKeys(h.Member.GetView(), n.endpoint.ID))
}

// getMemberKeys returns the keys of server id in v, which may be nil.
func getMemberKeys(v *view.View, id identity.PeerID) keyspace.Set {
	if v != nil {
		if member := v.FindMember(id); member != nil {
			return v.GetKeys(member)
		}
	}
	return keyspace.Set{}
}

// listReplicas returns the other members of v that hold some of keys, in random order.
func (h *Holder) listReplicas(v *view.View, keys keyspace.Set) (replicas []neighbor) {
	for _, index := range h.Router.Random().Perm(len(v.Members)) {
		member := &v.Members[index]
		if shared := v.GetKeys(member).Intersect(keys); !shared.IsEmpty() && member.Endpoint.ID != h.self {
			replicas = append(replicas, neighbor{endpoint: member.Endpoint, keys: shared, isMember: true})
		}
	}
	return replicas
}

// separateSparseKeys makes a second neighbor of the keys that this server has never
// copied. It has few records there, and they interleave with the others, so every
// range of a joint comparison would differ.
func (h *Holder) separateSparseKeys(neighbors []neighbor) []neighbor {
	copied := h.Member.GetOldestCoveredKeys()
	return partitionKeys(neighbors, func(neighbor) keyspace.Set { return copied })
}

// putSuccessorsLast moves the keys that neighbors did not have in former to the end,
// since a successor refuses a comparison until it has copied.
func putSuccessorsLast(neighbors []neighbor, former *view.View) []neighbor {
	return partitionKeys(neighbors, func(n neighbor) keyspace.Set { return getMemberKeys(former, n.endpoint.ID) })
}

// partitionKeys returns the neighbors with their keys in getFirstKeys, and then with their other keys.
func partitionKeys(neighbors []neighbor, getFirstKeys func(neighbor) keyspace.Set) []neighbor {
	var first, second []neighbor
	for _, n := range neighbors {
		keys := getFirstKeys(n)
		first, second = append(first, n.replaceKeys(n.keys.Intersect(keys))), append(second, n.replaceKeys(n.keys.Subtract(keys)))
	}
	return slices.DeleteFunc(append(first, second...), func(n neighbor) bool { return n.keys.IsEmpty() })
}

// selectSample takes the first neighbors that bring each key to count servers, each
// with only the keys for which it is needed. Its other keys are in rest.
// compared has the keys of the servers that count already.
func selectSample(neighbors []neighbor, count int, compared ...keyspace.Set) (sample, rest []neighbor) {
	// covered[i] is the keys that more than i servers have.
	covered := make([]keyspace.Set, count)
	addServer := func(keys keyspace.Set) {
		for i := count - 1; i > 0; i-- {
			covered[i] = covered[i].Union(covered[i-1].Intersect(keys))
		}
		covered[0] = covered[0].Union(keys)
	}
	for _, keys := range compared {
		addServer(keys)
	}
	for _, n := range neighbors {
		needed := n.keys.Subtract(covered[count-1])
		if needed != n.keys {
			rest = append(rest, n.replaceKeys(n.keys.Subtract(needed)))
		}
		if !needed.IsEmpty() {
			sample = append(sample, n.replaceKeys(needed))
			addServer(needed)
		}
	}
	return sample, rest
}

// comparison reconciles with a neighbor.
type comparison func(n neighbor, finish func(outcome))

// compareWithSample runs compare until it has succeeded with count neighbors of each
// key, or none is left. Skipped neighbors come last, the one with the most records first.
func compareWithSample(neighbors []neighbor, count int, compare comparison, done func(), compared ...keyspace.Set) {
	sample, rest := selectSample(neighbors, count, compared...)
	if len(sample) == 0 {
		done()
		return
	}
	overlay := keyspace.NewOverlay(maxCombinedNodeCount)
	overlay.TryAdd(compared...) // an earlier call has checked these
	host.ForEach(len(sample), repairConcurrency, func(index int, finish func()) {
		compare(sample[index], func(result outcome) {
			if overlay.TryAdd(result.comparedKeys) {
				compared = append(compared, result.comparedKeys)
			}
			if result.missingShare > 0 {
				sample[index].missingShare = result.missingShare
				rest = append(rest, sample[index])
				slices.SortStableFunc(rest, func(a, b neighbor) int { return cmp.Compare(a.missingShare, b.missingShare) })
			}
			finish()
		})
	}, func() { compareWithSample(rest, count, compare, done, compared...) })
}
