package keyspace

import (
	"math/rand/v2"
	"testing"
)

// The sets are the keys of 40 servers, as in one region. Holds and copies select quorums of such sets.
func BenchmarkSelectAtLeast(b *testing.B) {
	random, ids := rand.New(rand.NewPCG(1, 2)), make([]Position, 2*ReplicaCount)
	for i := range ids {
		ids[i] = NewRandomPosition(random, Prefix{})
	}
	for b.Loop() {
		sets := make([]Set, len(ids))
		for i, id := range ids {
			sets[i] = NewReplicaKeys(id, ids)
		}
		if !NewOverlay(1<<14).TryAdd(sets...) || SelectAtLeast(ReplicaCount, sets) != FullSet() {
			b.Fatal("the sets exceed the overlay, or some key lacks replicas")
		}
	}
}
