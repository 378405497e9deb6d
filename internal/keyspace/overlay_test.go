package keyspace_test

import (
	"math/rand/v2"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/keyspace/keyspacetest"
)

func TestOverlayBoundsEveryCombinationOfItsSets(t *testing.T) {
	const maxNodeCount, maxBytesPerNode = 500, 6
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		overlay, combined, addedCount := keyspace.NewOverlay(maxNodeCount), keyspace.Set{}, 0
		for _, index := range random.Perm(24) {
			set := keyspacetest.NewPairSet(index)
			if !overlay.TryAdd(set) {
				continue
			}
			if addedCount++; random.IntN(4) == 0 {
				combined = combined.Subtract(set)
			} else {
				combined = combined.Union(set)
			}
			if size := len(codec.Encode(&combined)); size > maxNodeCount*maxBytesPerNode {
				t.Fatalf("a combination of %d admitted sets has %d bytes, expected at most %d nodes", addedCount, size, maxNodeCount)
			}
		}
		if addedCount < 4 || addedCount == 24 {
			t.Fatalf("the overlay admitted %d of 24 sets, expected some and not all", addedCount)
		}
	}
}

func TestRefusedSetsLeaveTheOverlayUnchanged(t *testing.T) {
	overlay := keyspace.NewOverlay(64)
	var sets []keyspace.Set
	for index := range 40 {
		sets = append(sets, keyspacetest.NewPairSet(index))
	}
	if overlay.TryAdd(sets...) || !overlay.TryAdd(sets[38:]...) {
		t.Error("expected a refusal of 40 sets, and then room for 2")
	}
}
