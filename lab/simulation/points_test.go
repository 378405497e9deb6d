package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/lab/simulation"
)

// plantAtReplicas updates keys for the running servers, and gives each server its share of count new records.
func (n *network) plantAtReplicas(count int, keys map[*simulation.Node]keyspace.Set) {
	records := n.newRecords(count)
	for _, server := range n.getServers() {
		keys[server] = server.Peer.GetHolder(oldVersion).Member.GetKeys()
	}
	for server := range keys {
		n.putRecords(slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return !keys[server].Contains(r.Position) }), server)
	}
}

// A server restarts. Its stand-ins have a few of the common records, and some that no other server has.
func TestStandInsSendOnlyTheRecordsThatOthersLack(t *testing.T) {
	newSettledNetwork(t, 21).restartServerWithStandIns()(t)
}

// With this seed, a repair and a handoff find at the same time that a replica lacks a record, and both send it.
func TestSimultaneousSessionsSendARecordOnce(t *testing.T) {
	t.Parallel()
	n := newSeededNetwork(t, 3, 21, 0, useProductionTimers)
	n.Run(2 * n.Config.MembershipLease)
	knownbug.AllowFailure(t, 26, n.restartServerWithStandIns())
}

// restartServerWithStandIns checks that the stand-ins' records spread, and returns the assertion about the records sent.
func (n *network) restartServerWithStandIns() (assertRecordCount func(testing.TB)) {
	const commonCount, sharedCount, uniqueCount = 30_000, 200, 4
	t := n.t
	servers := n.getServers()
	keys := map[*simulation.Node]keyspace.Set{}
	n.plantAtReplicas(commonCount, keys)
	contents := slices.DeleteFunc(n.newContents(3*uniqueCount), func(content []byte) bool {
		return !slices.Contains(n.getReplicas(oldVersion, content), servers[0])
	})[:uniqueCount]
	n.stop(servers[0])
	n.Run(5 * time.Second)
	n.plantAtReplicas(sharedCount, keys)
	for _, content := range contents {
		n.plant(content, n.getReplicas(oldVersion, content)[19:])
	}
	count := n.countTransfers()
	servers[0].Start()
	n.Run(5 * time.Second)
	for _, content := range contents {
		if len(servers[0].GetRecords(oldVersion, content)) == 0 {
			t.Error("the returning server lacks a record of its stand-in")
		}
	}
	n.Run(time.Minute) // for the handoffs
	for _, content := range contents {
		if holderCount := n.countHoldingReplicas(content); holderCount < 3 {
			t.Errorf("%d replicas have a record of a stand-in, expected at least 3", holderCount)
		}
	}
	return func(t testing.TB) {
		if count.recordCount > uniqueCount*keyspace.ReplicaCount {
			t.Errorf("servers sent each other %d records, expected at most %d", count.recordCount, uniqueCount*keyspace.ReplicaCount)
		}
	}
}
