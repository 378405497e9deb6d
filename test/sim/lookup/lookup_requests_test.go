package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// maxReadCount is a digest and a page from each replica.
const maxReadCount = 2 * keyspace.ReplicaCount

// newRankedNetwork returns 20 old servers and a reader, to which they are in ascending order of distance.
func newRankedNetwork(t *testing.T) (n *simtest.Network, servers []*simulation.Node, reader *simulation.Node) {
	n = simtest.NewNetwork(t, 20, 0)
	servers, reader = n.GetServers(), n.AddPeer(config.RoleClient, simtest.OldVersion)
	delays := map[identity.Endpoint]time.Duration{}
	for index, server := range servers {
		delays[server.Endpoint] = time.Duration(index) * 3 * time.Millisecond
	}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if to == reader.Endpoint {
			return time.Millisecond + delays[from], true
		}
		return time.Millisecond, true
	}
	n.WaitUntilReady()
	n.ExpectAbsent(n.NewContents(2), reader)
	return n, servers, reader
}

func expectProviderCount(n *simtest.Network, reader *simulation.Node, content []byte, expectedCount, maxRequestCount int) {
	n.T.Helper()
	if result := findWithOptions(n, reader, content, lookup.Options{}); len(result.Providers) != expectedCount || result.RequestCount > maxRequestCount {
		n.T.Errorf("got %s with %d providers after %d requests, expected %d after at most %d", result.Outcome, len(result.Providers), result.RequestCount, expectedCount, maxRequestCount)
	}
}

func TestEveryLookupFindsANewProviderOnThreeDistantHolders(t *testing.T) {
	n, servers, reader := newRankedNetwork(t)
	content := n.NewContents(1)[0]
	n.Plant(content, servers)
	expectProviderCount(n, reader, content, 1, keyspace.ReplicaCount)
	n.Plant(content, servers[10:13])
	expectProviderCount(n, reader, content, 2, maxReadCount)
}

func TestPreferNewFetchesOldPagesOnlyAfterItHasNeededOne(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 16)
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.Run(n.Config.HeartbeatInterval)
	n.ExpectAbsent(n.NewContents(2), n.NewClient)
	countOldPages := func() int {
		pageCounts, _ := observeReads(n, n.NewClient)
		n.ExpectAbsent(n.NewContents(1), n.NewClient)
		return pageCounts[simtest.OldVersion]
	}
	before, contents := countOldPages(), n.NewContents(1)
	n.ExpectFound(contents, n.Plant(contents[0], n.GetServers()), n.NewClient)
	if after := countOldPages(); before != 0 || after != 1 {
		t.Errorf("a miss read %d pages of keyspace 1 before a record was found there and %d after, expected 0 and 1", before, after)
	}
}
