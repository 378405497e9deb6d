package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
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
		position := simulation.GetScheme(simtest.OldVersion).Locate(content)
		k := key{keyspace.NewPrefix(position, 8), record.GetPageLabel(position)}
		if seen[k] != nil {
			return seen[k], content
		}
		seen[k] = content
	}
}

func TestHashesAreRequestedOnlyForAKeyWithAPage(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	stored := n.Store(n.OldClient, 1)
	n.Run(time.Second)
	var hashReadCount, labelReadCount int
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch query, isQuery := message.(*wire.Query); {
		case !isQuery || from != n.OldClient.Endpoint || query.Read == nil:
		case query.Read.NeedsHashes():
			hashReadCount++
		case query.Read.NeedsDigests:
			labelReadCount++
		}
	}
	const minReadCount = keyspace.ReplicaCount - routing.RaceWidth
	if n.ExpectFound(stored, n.OldClient, n.OldClient); hashReadCount < minReadCount || labelReadCount > 0 {
		t.Errorf("a stored key took %d reads of hashes and %d of labels, expected at least %d and none", hashReadCount, labelReadCount, minReadCount)
	}
	hashReadCount = 0
	if n.ExpectAbsent(n.NewContents(1), n.OldClient); labelReadCount < minReadCount || hashReadCount > 0 {
		t.Errorf("an absent key took %d reads of labels and %d of hashes, expected at least %d and none", labelReadCount, hashReadCount, minReadCount)
	}
}

func TestCollisionOfPageLabelsChangesNoOutcome(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	first, second := findLabelCollision()
	provider := n.Plant(first, n.GetServers())
	n.Run(time.Second)
	pageCounts, _ := observeReads(n, n.NewClient)
	n.ExpectAbsent([][]byte{second}, n.NewClient)
	if pageCounts[simtest.OldVersion] < keyspace.ReplicaCount-2 {
		t.Errorf("the reader asked %d servers for pages, expected an absence quorum, because each digest has its label", pageCounts[simtest.OldVersion])
	}
	n.ExpectFound([][]byte{second}, n.Plant(second, n.GetServers()[17:]), n.NewClient)
	n.ExpectFound([][]byte{first}, provider, n.NewClient)
}
