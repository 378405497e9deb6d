package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

const missedProviderCount, missedRecordsPerProvider, keptRecordCount = 200, 10, 20_000

// newReturnNetwork has a stopped server that lacks a tenth of the records, which are scattered over many providers.
func newReturnNetwork(t *testing.T) (n *simtest.Network, returning *simulation.Node) {
	n, servers := newUnrepairedNetwork(t)
	plantMany(n, keptRecordCount, servers)
	servers[0].Crash()
	for index := range missedProviderCount {
		putCopies(n, servers[1:], newSigner(n, index).newRecords(n.NewContents(missedRecordsPerProvider), n.Now().Add(simtest.RecordLifetime/2)))
	}
	return n, servers[0]
}

func countSentLeases(n *simtest.Network) (leaseCount *int) {
	leaseCount = new(int)
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if reply, isReply := message.(*wire.ReconcileReply); isReply {
			*leaseCount += len(reply.Batch.Leases)
		}
	}
	return leaseCount
}

func TestReturnSendsEachLeaseAboutOnce(t *testing.T) {
	n, returning := newReturnNetwork(t)
	leaseCount := countSentLeases(n)
	returning.Start()
	n.Run(2 * n.Config.MembershipLease)
	if expectEntryCount(n, returning, keptRecordCount+missedProviderCount*missedRecordsPerProvider); *leaseCount > missedProviderCount*3/2 {
		t.Errorf("%d leases moved, expected at most half as many again as the %d missing ones", *leaseCount, missedProviderCount)
	}
}

func TestSelectedEntriesArriveAlthoughTheirLeasesAreRenewedBeforeTheFetch(t *testing.T) {
	n, returning := newReturnNetwork(t)
	source, renewalCount := n.GetServers()[0], 0
	filterRequests(n.GetServers(), func(_ *simulation.Node, request *wire.Reconcile) bool { return request.IsUrgent })
	returning.Start()
	n.Run(time.Second)
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if reply, isReply := message.(*wire.ReconcileReply); isReply && reply.References != nil && renewalCount == 0 {
			for ; renewalCount < missedProviderCount/2; renewalCount++ {
				putCopies(n, []*simulation.Node{source}, nil, newSigner(n, 2*renewalCount).newLease(n.Now().Add(simtest.RecordLifetime)))
			}
		}
	}
	session := returning.Peer.GetHolder(simtest.OldVersion).NewPullSession(wire.PurposeCatchUp, source.Endpoint, keyspace.FullSet())
	session.NeedsSource, session.IsUrgent = true, true // the servers refuse all other sessions
	outcome := simulation.Await(n.Cluster, session.Start)
	if expectEntryCount(n, returning, keptRecordCount+missedProviderCount*missedRecordsPerProvider); outcome.Err != nil || renewalCount == 0 {
		t.Errorf("the session ended with %v after %d renewals, expected no error and at least one", outcome.Err, renewalCount)
	}
}

func TestJoinSendsEachLeaseOnceForBothKeyspaces(t *testing.T) {
	const providerCount, recordsPerProvider = 500, 8
	n := simtest.NewNetwork(t, 10, 10, disableRepair)
	n.Run(2 * n.Config.MembershipLease)
	for index := range providerCount {
		contents := n.NewContents(recordsPerProvider)
		records := newSigner(n, index).newRecords(contents, n.Now().Add(simtest.RecordLifetime))
		putCopies(n, n.GetServers(), records)
		for i := range records {
			records[i] = record.NewRecord(simulation.GetScheme(simtest.NewVersion), n.Config.ID, contents[i], records[i].Entry.Claim, records[i].Lease)
		}
		for _, server := range n.GetServers() {
			_, err := server.Disk.Stores[simtest.NewVersion].Put(store.CopyWriter, records, nil)
			storetest.RequireNoError(t, err)
		}
	}
	leaseCount, joiner := countSentLeases(n), n.AddPeer(config.RoleServer, simtest.NewVersion)
	n.Run(2*n.Config.MembershipLease + time.Second)
	for version, records := range joiner.Disk.Stores {
		if records.GetCount() != providerCount*recordsPerProvider || *leaseCount != providerCount {
			t.Errorf("keyspace %d has %d entries after %d leases moved in all, expected %d and %d", version, records.GetCount(), *leaseCount, providerCount*recordsPerProvider, providerCount)
		}
	}
}
