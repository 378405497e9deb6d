package lookup_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Three replicas verify their stores and a fourth is down, so only the key filters can prove absence.
func TestAbsenceBesideVerifyingReplicasReadsEachReplicaOnce(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionTimers)
	setFixedDelays(n, n.GetServers()[10])
	n.Store(n.OldClient, 50)
	n.ExpectNotFound(n.NewContents(5), n.OldClient)
	servers := n.GetServers()
	restarted, readCounts := servers[:3], map[identity.PeerID]int{}
	simtest.Crash(servers[:4]...)
	simtest.Start(restarted...)
	n.Run(2 * time.Second)
	for _, server := range n.GetServers() {
		simtest.InterceptRequests(append(servers[:0:0], server), func(caller host.Caller, request wire.Message, _ func(wire.Message)) bool {
			if query, isQuery := request.(*wire.Query); isQuery && query.Read != nil && caller.Address == n.OldClient.Endpoint.Address {
				readCounts[server.Endpoint.ID]++
			}
			return false
		})
	}
	if restarted[0].Peer.GetHolder(simtest.OldVersion).IsVerified() {
		t.Fatal("a restarted server has verified its store, expected it to withhold its coverage")
	}
	for _, content := range n.NewContents(5) {
		clear(readCounts)
		n.ExpectOutcome(n.OldClient, content, lookup.NotFound)
		if counts := slices.Sorted(maps.Values(readCounts)); len(counts) < 18 || counts[len(counts)-1] > 1 {
			t.Fatalf("the lookup read the servers %v times, expected once each of at least 18", counts)
		}
	}
}

// unindexedRecords counts the calls that would block a worker in a store whose index is pending.
type unindexedRecords struct {
	store.Records
	isPending     bool
	blockingCount int
}

func (r *unindexedRecords) IsIndexPending() bool { return r.isPending }

func (r *unindexedRecords) countBlockingCall() {
	if r.isPending {
		r.blockingCount++
	}
}

func (r *unindexedRecords) Put(writer identity.PeerID, records []record.Record, leases []*record.Lease) (int, error) {
	r.countBlockingCall()
	return r.Records.Put(writer, records, leases)
}

func (r *unindexedRecords) WriteAll(writes []*store.Write) {
	if slices.ContainsFunc(writes, func(write *store.Write) bool { return len(write.Records) > 0 }) {
		r.countBlockingCall()
	}
	r.Records.WriteAll(writes)
}

func (r *unindexedRecords) ScanFingerprints(keys keyspace.Set, first, last uint64, cutoff int64, visit func(*store.FingerprintBatch)) error {
	r.countBlockingCall()
	return r.Records.ScanFingerprints(keys, first, last, cutoff, visit)
}

func TestServersWithPendingIndexesServeLookupsAndDelayOtherWork(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionTimers)
	stored, restarted := n.Store(n.OldClient, 20), n.GetServers()[:5]
	simtest.Crash(restarted...)
	simtest.Start(restarted...)
	var stores []*unindexedRecords
	for _, server := range restarted[1:] { // the first one pulls from them
		holder := server.Peer.GetHolder(simtest.OldVersion)
		stores = append(stores, &unindexedRecords{Records: holder.Records, isPending: true})
		holder.Records = stores[len(stores)-1]
	}
	n.Run(n.Config.MembershipLease / 2)
	n.ExpectFound(stored, n.OldClient, n.OldClient)
	n.ExpectNotFound(n.NewContents(5), n.OldClient)
	added := n.Store(n.OldClient, 20)
	for _, records := range stores {
		if records.isPending = false; records.blockingCount > 0 {
			t.Errorf("%d calls waited for a pending index, expected none", records.blockingCount)
		}
	}
	n.WaitUntilReady()
	n.ExpectHolders(simtest.OldVersion, added)
}

func TestRequestWaitsForAPendingIndexOnlyUntilItsTimeout(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	server := n.GetServers()[0]
	holder := server.Peer.GetHolder(simtest.OldVersion)
	holder.Records = &unindexedRecords{Records: holder.Records, isPending: true}
	var reply wire.Message
	server.Peer.HandleRequest(host.Caller{Timeout: time.Second}, &wire.Audit{Context: wire.Context{Keyspace: simtest.OldVersion}}, func(message wire.Message) { reply = message })
	if n.Run(time.Second / 2); reply != nil {
		t.Fatalf("the reply before the timeout is %+v, expected none", reply)
	}
	n.Run(time.Second)
	if failure, isFailure := reply.(*wire.Failure); !isFailure || failure.Reason != wire.FailureBusy {
		t.Errorf("the reply after the timeout is %+v, expected FailureBusy", reply)
	}
}
