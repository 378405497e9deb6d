package rebalance

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/view"
)

// separateSparseKeys makes a second neighbor of the keys that this server has never
// copied. It has few records there, and they interleave with the others, so every
// range of a joint comparison would differ.
func (rb *Rebalancer) separateSparseKeys(neighbors []replica.Neighbor) []replica.Neighbor {
	copied := rb.Member.GetOldestCoveredKeys()
	return partitionKeys(neighbors, func(replica.Neighbor) keyspace.Set { return copied })
}

// putSuccessorsLast moves the keys that neighbors did not have in former to the end,
// since a successor refuses a comparison until it has copied.
func putSuccessorsLast(neighbors []replica.Neighbor, former *view.View) []replica.Neighbor {
	return partitionKeys(neighbors, func(n replica.Neighbor) keyspace.Set { return former.GetKeysOf(n.Endpoint.ID) })
}

// partitionKeys returns the neighbors with their keys in getFirstKeys, and then with their other keys.
func partitionKeys(neighbors []replica.Neighbor, getFirstKeys func(replica.Neighbor) keyspace.Set) []replica.Neighbor {
	var first, second []replica.Neighbor
	for _, n := range neighbors {
		keys := getFirstKeys(n)
		first, second = append(first, n.ReplaceKeys(n.Keys.Intersect(keys))), append(second, n.ReplaceKeys(n.Keys.Subtract(keys)))
	}
	return slices.DeleteFunc(append(first, second...), func(n replica.Neighbor) bool { return n.Keys.IsEmpty() })
}

// selectSample takes the first neighbors that bring each key to count servers, each
// with only the keys for which it is needed. Its other keys are in rest.
// compared has the keys of the servers that count already.
func selectSample(neighbors []replica.Neighbor, count int, compared ...keyspace.Set) (sample, rest []replica.Neighbor) {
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
		needed := n.Keys.Subtract(covered[count-1])
		if needed != n.Keys {
			rest = append(rest, n.ReplaceKeys(n.Keys.Subtract(needed)))
		}
		if !needed.IsEmpty() {
			sample = append(sample, n.ReplaceKeys(needed))
			addServer(needed)
		}
	}
	return sample, rest
}

// comparison reconciles with a neighbor.
type comparison func(n replica.Neighbor, finish func(reconcile.Outcome))

// compareWithSample runs compare until it has succeeded with count neighbors of each
// key, or none is left. Skipped neighbors come last, the one with the most records first.
func compareWithSample(neighbors []replica.Neighbor, count int, compare comparison, done func(), compared ...keyspace.Set) {
	sample, rest := selectSample(neighbors, count, compared...)
	if len(sample) == 0 {
		done()
		return
	}
	overlay := keyspace.NewOverlay(reconcile.MaxCombinedNodeCount)
	overlay.TryAdd(compared...) // an earlier call has checked these
	host.ForEach(len(sample), repairConcurrency, func(index int, finish func()) {
		compare(sample[index], func(result reconcile.Outcome) {
			if overlay.TryAdd(result.ComparedKeys) {
				compared = append(compared, result.ComparedKeys)
			}
			if result.MissingShare > 0 {
				sample[index].MissingShare = result.MissingShare
				rest = append(rest, sample[index])
				slices.SortStableFunc(rest, func(a, b replica.Neighbor) int { return cmp.Compare(a.MissingShare, b.MissingShare) })
			}
			finish()
		})
	}, func() { compareWithSample(rest, count, compare, done, compared...) })
}
