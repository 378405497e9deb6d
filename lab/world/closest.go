package world

import (
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// SelectClosest returns the indexes of the keyspace.ReplicaCount positions closest to target, closest first.
func SelectClosest(target keyspace.Position, positions []keyspace.Position) (closest []int) {
	compare := func(a, b int) int { return target.CompareDistance(&positions[a], &positions[b]) }
	for index := range positions {
		if len(closest) < keyspace.ReplicaCount || compare(index, closest[keyspace.ReplicaCount-1]) < 0 {
			rank, _ := slices.BinarySearchFunc(closest, index, compare)
			closest = slices.Insert(closest[:min(len(closest), keyspace.ReplicaCount-1)], rank, index)
		}
	}
	return closest
}
