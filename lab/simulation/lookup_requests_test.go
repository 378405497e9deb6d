package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
)

// maxReadCount is a digest and a page from each replica.
const maxReadCount = 2 * keyspace.ReplicaCount

// newRankedNetwork returns 20 old servers and a reader, to which they are in ascending order of distance.
func newRankedNetwork(t *testing.T) (n *network, servers []*simulation.Node, reader *simulation.Node) {
	n = newNetwork(t, 20, 0)
	servers, reader = n.getServers(), n.AddPeer(config.RoleClient, oldVersion)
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
	n.waitUntilReady()
	n.expectAbsent(n.newContents(2), reader)
	return n, servers, reader
}

func (n *network) expectProviderCount(reader *simulation.Node, content []byte, expectedCount, maxRequestCount int) {
	n.t.Helper()
	if result := n.findWithOptions(reader, content, lookup.Options{}); len(result.Providers) != expectedCount || result.RequestCount > maxRequestCount {
		n.t.Errorf("got %s with %d providers after %d requests, expected %d after at most %d", result.Outcome, len(result.Providers), result.RequestCount, expectedCount, maxRequestCount)
	}
}

func TestEveryLookupFindsANewProviderOnThreeDistantHolders(t *testing.T) {
	n, servers, reader := newRankedNetwork(t)
	content := n.newContents(1)[0]
	n.plant(content, servers)
	n.expectProviderCount(reader, content, 1, keyspace.ReplicaCount)
	n.plant(content, servers[10:13])
	n.expectProviderCount(reader, content, 2, maxReadCount)
}

func TestPreferNewFetchesOldPagesOnlyAfterItHasNeededOne(t *testing.T) {
	n := newNetwork(t, 20, 16)
	n.oldClient.Crash()
	n.waitForPhase("prefer-new")
	n.Run(n.Config.HeartbeatInterval)
	n.expectAbsent(n.newContents(2), n.newClient)
	countOldPages := func() int {
		pageCounts, _ := n.observeReads(n.newClient)
		n.expectAbsent(n.newContents(1), n.newClient)
		return pageCounts[oldVersion]
	}
	before, contents := countOldPages(), n.newContents(1)
	n.expectFound(contents, n.plant(contents[0], n.getServers()), n.newClient)
	if after := countOldPages(); before != 0 || after != 1 {
		t.Errorf("a miss read %d pages of keyspace 1 before a record was found there and %d after, expected 0 and 1", before, after)
	}
}
