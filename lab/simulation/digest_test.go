package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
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

func TestHashesAreRequestedOnlyForAKeyWithAPage(t *testing.T) {
	n := newNetwork(t, 20, 0)
	stored := n.store(n.oldClient, 1)
	n.Run(time.Second)
	var hashReadCount, labelReadCount int
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch query, isQuery := message.(*wire.Query); {
		case !isQuery || from != n.oldClient.Endpoint || query.Read == nil:
		case query.Read.NeedsHashes():
			hashReadCount++
		case query.Read.NeedsDigests:
			labelReadCount++
		}
	}
	const minReadCount = keyspace.ReplicaCount - routing.RaceWidth
	if n.expectFound(stored, n.oldClient, n.oldClient); hashReadCount < minReadCount || labelReadCount > 0 {
		t.Errorf("a stored key took %d reads of hashes and %d of labels, expected at least %d and none", hashReadCount, labelReadCount, minReadCount)
	}
	hashReadCount = 0
	if n.expectAbsent(n.newContents(1), n.oldClient); labelReadCount < minReadCount || hashReadCount > 0 {
		t.Errorf("an absent key took %d reads of labels and %d of hashes, expected at least %d and none", labelReadCount, hashReadCount, minReadCount)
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
