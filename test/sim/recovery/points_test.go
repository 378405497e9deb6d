package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// plantAtReplicas updates keys for the running servers, and gives each server its share of count new records.
func plantAtReplicas(n *simtest.Network, count int, keys map[*simulation.Node]keyspace.Set) {
	records := newRecords(n, count)
	for _, server := range n.GetServers() {
		keys[server] = server.Peer.GetHolder(simtest.OldVersion).Member.GetKeys()
	}
	for server := range keys {
		putRecords(n, slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return !keys[server].Contains(r.Position) }), server)
	}
}

// A server restarts. Its stand-ins have a few of the common records, and some that no other server has.
func TestStandInsSendOnlyTheRecordsThatOthersLack(t *testing.T) {
	restartServerWithStandIns(simtest.NewSettledNetwork(t, 21))(t)
}

// With this seed, a repair and a handoff find at the same time that a replica lacks a record, and both send it.
func TestSimultaneousSessionsSendARecordOnce(t *testing.T) {
	t.Parallel()
	n := simtest.NewSeededNetwork(t, 3, 21, 0, simtest.UseProductionTimers)
	n.Run(2 * n.Config.MembershipLease)
	knownbug.AllowFailure(t, 26, restartServerWithStandIns(n))
}

// restartServerWithStandIns checks that the stand-ins' records spread, and returns the assertion about the records sent.
func restartServerWithStandIns(n *simtest.Network) (assertRecordCount func(testing.TB)) {
	const commonCount, sharedCount, uniqueCount = 30_000, 200, 4
	t := n.T
	servers := n.GetServers()
	keys := map[*simulation.Node]keyspace.Set{}
	plantAtReplicas(n, commonCount, keys)
	contents := slices.DeleteFunc(n.NewContents(3*uniqueCount), func(content []byte) bool {
		return !slices.Contains(n.GetReplicas(simtest.OldVersion, content), servers[0])
	})[:uniqueCount]
	n.Stop(servers[0])
	n.Run(5 * time.Second)
	plantAtReplicas(n, sharedCount, keys)
	for _, content := range contents {
		n.Plant(content, n.GetReplicas(simtest.OldVersion, content)[19:])
	}
	count := countTransfers(n)
	servers[0].Start()
	n.Run(5 * time.Second)
	for _, content := range contents {
		if len(servers[0].GetRecords(simtest.OldVersion, content)) == 0 {
			t.Error("the returning server lacks a record of its stand-in")
		}
	}
	n.Run(time.Minute) // for the handoffs
	for _, content := range contents {
		if holderCount := countHoldingReplicas(n, content); holderCount < 3 {
			t.Errorf("%d replicas have a record of a stand-in, expected at least 3", holderCount)
		}
	}
	return func(t testing.TB) {
		if count.recordCount > uniqueCount*keyspace.ReplicaCount {
			t.Errorf("servers sent each other %d records, expected at most %d", count.recordCount, uniqueCount*keyspace.ReplicaCount)
		}
	}
}
