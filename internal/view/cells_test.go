package view_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/internal/view"
)

func TestCellsMatchReplicaSets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for memberCount := range 70 {
		v := &view.View{}
		for index := range memberCount {
			v.Members = append(v.Members, view.NewMember(identity.Endpoint{ID: storetest.NewPeerID(100*memberCount + index)}, 0))
		}
		slices.SortFunc(v.Members, func(a, b view.Member) int { return a.Position().Compare(b.Position()) })
		positions := v.GetPositions()
		for range 500 {
			positions = append(positions, keyspace.NewRandomPosition(random, keyspace.Prefix{}))
		}
		slices.SortFunc(positions, keyspace.Position.Compare)
		finder := view.NewCellFinder(v)
		for _, position := range positions {
			index := finder.Find(&position)
			if expected := slices.Sorted(slices.Values(v.SelectReplicas(position))); !slices.Equal(finder.Cells[index].Replicas, expected) {
				t.Fatalf("with %d members, the cell of %s has the replicas %v, expected %v", memberCount, position, finder.Cells[index].Replicas, expected)
			}
		}
	}
}
