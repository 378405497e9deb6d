package reconcile

import (
	"fmt"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

// These bound the work on the sets of other servers. journal/bug-53-unbounded-sets.md
// has the sizes that correct servers reach.
const (
	// MaxMessageNodeCount is for the overlay of the sets of one Reconcile and its reply.
	MaxMessageNodeCount = 2048
	// MaxCombinedNodeCount is for the overlay of the replies of several sessions.
	MaxCombinedNodeCount = 32768
	// MaxSourceCellCount and maxSourceIntervalCount are for the coverage of one reply.
	MaxSourceCellCount, maxSourceIntervalCount = 256, 1024
)

// checkReplySets returns an error if the sets of a reply to a request for keys exceed
// the limits. A session derives its next keys from them, so those stay bounded too.
func checkReplySets(keys keyspace.Set, reply *wire.ReconcileReply) error {
	sets := []keyspace.Set{keys, reply.PendingKeys}
	if reply.Suspects != nil {
		if len(*reply.Suspects) > MaxSourceCellCount {
			return fmt.Errorf("the reply has %d suspects, expected at most %d", len(*reply.Suspects), MaxSourceCellCount)
		}
		sets = append(sets, reply.Suspects.ListKeys()...)
	}
	for _, holders := range []wire.PossibleHolders{reply.Dependencies.GetList(), reply.Departed.GetList()} {
		if len(holders) > MaxSourceCellCount {
			return fmt.Errorf("the reply names %d other holders, expected at most %d", len(holders), MaxSourceCellCount)
		}
		sets = append(sets, holders.ListKeys()...)
	}
	if reply.Source != nil {
		cells, intervalCount := reply.Source.Coverage, 0
		for _, cell := range cells {
			intervalCount += len(cell.Epochs)
		}
		if len(cells) > MaxSourceCellCount || intervalCount > maxSourceIntervalCount {
			return fmt.Errorf("the coverage has %d cells and %d intervals, expected at most %d and %d", len(cells), intervalCount, MaxSourceCellCount, maxSourceIntervalCount)
		}
		sets = append(sets, ListCellKeys(cells)...)
	}
	if !keyspace.NewOverlay(MaxMessageNodeCount).TryAdd(sets...) {
		return fmt.Errorf("the sets of the reply have an overlay of more than %d nodes", MaxMessageNodeCount)
	}
	return nil
}

// IsUsableResult reports whether this server may adopt parts of keys that it has derived
// from the replies of others. Its later requests name what is left of keys, and must
// leave room for a correct reply.
func IsUsableResult(keys keyspace.Set, parts ...keyspace.Set) bool {
	return keyspace.NewOverlay(MaxMessageNodeCount / 2).TryAdd(append(parts, keys)...)
}

// ListCellKeys returns the keys of each cell of covered.
func ListCellKeys(covered coverage.Map) (sets []keyspace.Set) {
	for _, cell := range covered {
		sets = append(sets, cell.Keys)
	}
	return sets
}
