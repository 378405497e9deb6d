package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/lab/simulation"
)

// findLabelCollision returns two contents whose v1 positions have the same first byte and label.
func findLabelCollision() (first, second []byte) {
	type key struct {
		prefix keyspace.Prefix
		label  record.PageLabel
	}
	seen := map[key][]byte{}
	for index := 0; ; index++ {
		content := simulation.NewContent(index)
		position := simulation.GetScheme(oldVersion).Locate(content)
		k := key{keyspace.NewPrefix(position, 8), record.GetPageLabel(position)}
		if seen[k] != nil {
			return seen[k], content
		}
		seen[k] = content
	}
}

func TestCollisionOfPageLabelsChangesNoOutcome(t *testing.T) {
	n := newNetwork(t, 20, 0)
	first, second := findLabelCollision()
	provider := n.plant(first, n.getServers())
	n.Run(time.Second)
	pageCounts, _ := n.observeReads(n.newClient)
	n.expectAbsent([][]byte{second}, n.newClient)
	if pageCounts[oldVersion] < keyspace.ReplicaCount-2 {
		t.Errorf("the reader asked %d servers for pages, expected an absence quorum, because each digest has its label", pageCounts[oldVersion])
	}
	n.expectFound([][]byte{second}, n.plant(second, n.getServers()[17:]), n.newClient)
	n.expectFound([][]byte{first}, provider, n.newClient)
}
