package recovery_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// signer is a provider without a peer.
type signer struct {
	network *simtest.Network
	key     identity.Key
}

func newSigner(n *simtest.Network, index int) signer {
	return signer{n, identity.NewKey(storetest.NewPeerID(index))}
}

// newLease covers all claims of s.
func (s signer) newLease(expiry time.Time) *record.Lease {
	lease := &record.Lease{Sequence: uint64(expiry.UnixMilli()), Expiry: expiry.UnixMilli(), Serials: []record.SerialRange{{First: 1 << 60, Last: 1<<60 + 1<<20}}}
	lease.Sign(s.network.Config.ID, s.key)
	return lease
}

// newRecords returns a record for each of contents, under one lease.
func (s signer) newRecords(contents [][]byte, expiry time.Time) (records []record.Record) {
	lease, network := s.newLease(expiry), s.network.Config.ID
	for index, content := range contents {
		claim := record.NewClaim(network, s.key, 1<<60+uint64(index), content)
		records = append(records, record.NewRecord(simulation.GetScheme(simtest.OldVersion), network, content, claim, lease))
	}
	return records
}

func putCopies(n *simtest.Network, holders []*simulation.Node, records []record.Record, leases ...*record.Lease) {
	for _, holder := range holders {
		_, err := holder.Disk.Stores[simtest.OldVersion].Put(store.CopyWriter, records, leases)
		storetest.RequireNoError(n.T, err)
	}
}

func listRecords(n *simtest.Network, server *simulation.Node) []record.Record {
	return storetest.ScanAll(n.T, server.Disk.Stores[simtest.OldVersion], 0)
}

// corruptClaims returns copies of records with invalid signatures.
func corruptClaims(records []record.Record) []record.Record {
	corrupted := slices.Clone(records)
	for i := range corrupted {
		corrupted[i].Entry.Claim.Signature[40]++
	}
	return corrupted
}

func countInvalidClaims(n *simtest.Network, servers ...*simulation.Node) (count int) {
	validator := record.Validator{Scheme: simulation.GetScheme(simtest.OldVersion), Network: n.Config.ID}
	for _, server := range servers {
		count += len(validator.FindInvalidClaims(listRecords(n, server)))
	}
	return count
}

// joinAndCatchUp adds a server that only copies, and waits for the end of all its sessions.
func joinAndCatchUp(n *simtest.Network) *simulation.Node {
	n.T.Helper()
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	if n.Run(2 * n.Config.MembershipLease); !joiner.Peer.GetHolder(simtest.OldVersion).IsCaughtUp() {
		n.T.Fatalf("the joiner has the status %+v, expected a finished catch-up", joiner.Peer.GetStatus())
	}
	return joiner
}

// filterRequests lets servers answer the Reconcile requests that isAnswered accepts, and refuses all those of repair.
func filterRequests(servers []*simulation.Node, isAnswered func(*simulation.Node, *wire.Reconcile) bool) {
	for _, server := range servers {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, message wire.Message, send func(wire.Message)) {
			if request, isReconcile := message.(*wire.Reconcile); isReconcile && (request.NeedsRecords && !request.NeedsSource || !isAnswered(server, request)) {
				send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
			} else {
				server.Peer.HandleRequest(caller, message, send)
			}
		}))
	}
}

// preferSource makes the other servers refuse copies until source has sent its last streamed page.
func preferSource(n *simtest.Network, servers []*simulation.Node, source *simulation.Node) {
	isStreamed := false
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if reply, isReply := message.(*wire.ReconcileReply); isReply && from == source.Endpoint && reply.References != nil && !reply.IsTruncated {
			source.Host.AfterFunc(100*time.Millisecond, func() { isStreamed = true })
		}
	}
	filterRequests(servers, func(server *simulation.Node, request *wire.Reconcile) bool {
		return server == source || isStreamed || !asksForRecords(request)
	})
}

func TestJoinSendsEachLeaseOnce(t *testing.T) {
	const providerCount, recordsPerProvider, maxEntrySize = 1500, 8, 112
	n, servers := newUnrepairedNetwork(t)
	var records []record.Record
	for index := range providerCount {
		records = append(records, newSigner(n, index).newRecords(n.NewContents(recordsPerProvider), n.Now().Add(simtest.RecordLifetime))...)
	}
	putCopies(n, servers, records)
	leaseCount, entryCount, pageByteCount := 0, 0, 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, encoded []byte) {
		if reply, isReply := message.(*wire.ReconcileReply); isReply {
			if leaseCount += len(reply.Batch.Leases); reply.References != nil {
				entryCount, pageByteCount = entryCount+len(reply.Batch.Entries), pageByteCount+len(encoded)
			}
		}
	}
	expectEntryCount(n, joinAndCatchUp(n), len(records))
	if leaseCount != providerCount || entryCount != len(records) || pageByteCount > maxEntrySize*entryCount {
		t.Errorf("%d leases and %d streamed entries in %d bytes moved, expected %d leases and %d entries of at most %d bytes", leaseCount, entryCount, pageByteCount, providerCount, len(records), maxEntrySize)
	}
}

func TestFewSourcesTakePartInALargeCopy(t *testing.T) {
	const recordCount, maxSourceCount = 20_000, 5
	n, servers := newUnrepairedNetwork(t)
	plantMany(n, recordCount, servers)
	isSplit := map[*simulation.Node]bool{}
	filterRequests(servers, func(server *simulation.Node, request *wire.Reconcile) bool {
		if len(request.Parts) > 1 {
			isSplit[server] = true
		}
		return true
	})
	expectEntryCount(n, joinAndCatchUp(n), recordCount)
	if len(isSplit) == 0 || len(isSplit) > maxSourceCount {
		t.Errorf("%d of %d sources have compared parts of their keys, expected 1 to %d", len(isSplit), len(servers), maxSourceCount)
	}
}

// Each request to a busy server costs its pause, of up to 4 s.
func TestPullFromALaggardTakesFewRequests(t *testing.T) {
	const sharedCount, surplusCount, maxRequestCount = 90_000, 30_000, 10
	n, servers := newUnrepairedNetwork(t)
	puller, laggard := servers[0], servers[1]
	plantMany(n, sharedCount, servers[:2])
	plantMany(n, surplusCount, servers[:1])
	plantMany(n, 20, servers[1:2])
	var session *reconcile.Session
	n.RunAll(servers[:1], func(_ *simulation.Node, done func(error)) {
		session = puller.Peer.GetHolder(simtest.OldVersion).NewPullSession(wire.PurposeCatchUp, laggard.Endpoint, keyspace.FullSet())
		session.Start(func(result reconcile.Outcome) { done(result.Err) })
	})
	expectEntryCount(n, puller, sharedCount+surplusCount+20)
	if t.Logf("the pull took %d requests", session.RoundCount); session.RoundCount > maxRequestCount {
		t.Errorf("expected at most %d", maxRequestCount)
	}
}

// preferForgers makes the first of servers the source. The first forgerCount answer first, so they are the witnesses if there are enough.
func preferForgers(n *simtest.Network, servers []*simulation.Node, forgerCount int) {
	preferSource(n, servers, servers[0])
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) {
		if slices.ContainsFunc(servers[forgerCount:], func(server *simulation.Node) bool { return server.Endpoint == from }) && forgerCount > 1 {
			return 100 * time.Millisecond, true
		}
		return time.Millisecond, true
	}
}

// The forged lease would prolong true claims.
func TestStreamedLeaseIsVerifiedUnlessFPlusOneSourcesShowIt(t *testing.T) {
	const recordCount, prolongedCount = 3000, 10
	for _, forgerCount := range []int{1, 5, 6} {
		t.Run(fmt.Sprint(forgerCount, " sources"), func(t *testing.T) {
			n, servers := newUnrepairedNetwork(t)
			prolonged := newSigner(n, 1).newRecords(n.NewContents(prolongedCount), n.Now().Add(simtest.RecordLifetime/2))
			forged := *prolonged[0].Lease
			forged.Expiry++
			putCopies(n, servers, slices.Concat(prolonged, newSigner(n, 0).newRecords(n.NewContents(recordCount), n.Now().Add(simtest.RecordLifetime))))
			putCopies(n, servers[:forgerCount], nil, &forged)
			// With 5 forgers, exactly F witnesses answer first, and one of them lacks the forged lease.
			preferForgers(n, servers, n.Config.FaultCount+1)
			joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
			n.Run(2 * n.Config.MembershipLease)
			isStored := slices.ContainsFunc(listRecords(n, joiner), func(r record.Record) bool { return r.Lease.Expiry == forged.Expiry })
			if isTrusted := forgerCount > n.Config.FaultCount; isStored != isTrusted {
				t.Errorf("the joiner has the forged lease: %t, expected it only from more than %d sources", isStored, n.Config.FaultCount)
			}
		})
	}
}

func TestCopiedDeadlineEndsWithinTheRetention(t *testing.T) {
	for name, recordCount := range map[string]int{"streamed": 3000, "listed": 10} {
		t.Run(name, func(t *testing.T) {
			n, servers := newUnrepairedNetwork(t)
			records := newSigner(n, 0).newRecords(n.NewContents(recordCount), n.Now().Add(simtest.RecordLifetime))
			for i := range records {
				records[i].Deadline = n.Now().AddDate(3, 0, 0).UnixMilli()
			}
			putCopies(n, servers[:1], records)
			preferSource(n, servers, servers[0])
			joiner := joinAndCatchUp(n)
			if entry, limit := getFilter(joiner).Get(keyfilter.NewFingerprint(records[0].Position)), n.Now().Add(n.Config.GetRetention()+time.Minute); entry.Deadline == 0 || entry.Deadline > limit.UnixMilli() {
				t.Errorf("the joiner has the filter entry %v, expected a deadline up to %d", entry, limit.UnixMilli())
			}
		})
	}
}

// The sources hold what a faulty server could send: claims with the IDs of true ones, and further ones.
func TestStreamedEntryIsVerifiedUnlessFPlusOneSourcesShowIt(t *testing.T) {
	const recordCount, forgedCount = 3000, 10
	for _, forgerCount := range []int{1, 5, 6} {
		t.Run(fmt.Sprint(forgerCount, " sources"), func(t *testing.T) {
			n, servers := newUnrepairedNetwork(t)
			records := newSigner(n, 0).newRecords(n.NewContents(recordCount+forgedCount), n.Now().Add(simtest.RecordLifetime))
			putCopies(n, servers[:forgerCount], slices.Concat(corruptClaims(records[:forgedCount]), corruptClaims(records[recordCount:])))
			putCopies(n, servers, records[:recordCount])
			preferForgers(n, servers, forgerCount)
			joiner, maxInvalidCount := n.AddPeer(config.RoleServer, simtest.OldVersion), 0
			for previousCount, end := 0, n.Elapsed()+2*n.Config.MembershipLease; n.Elapsed() < end; n.Run(5 * time.Millisecond) {
				if count := countEntries([]*simulation.Node{joiner}); count != previousCount {
					previousCount, maxInvalidCount = count, max(maxInvalidCount, countInvalidClaims(n, joiner))
				}
			}
			if isTrusted := forgerCount > n.Config.FaultCount; (maxInvalidCount > 0) != isTrusted {
				t.Errorf("the joiner has held up to %d invalid claims, expected some only from more than %d sources", maxInvalidCount, n.Config.FaultCount)
			}
			stored := listRecords(n, joiner)
			for _, expected := range records[:recordCount] {
				if index, exists := slices.BinarySearchFunc(stored, expected, record.CompareRecords); !exists || stored[index].Entry.Claim != expected.Entry.Claim {
					t.Fatalf("the joiner lacks the true claim %d", expected.Entry.Claim.Serial)
				}
			}
			if !joiner.Peer.GetHolder(simtest.OldVersion).IsCaughtUp() {
				t.Errorf("the joiner has the status %+v, expected a finished catch-up", joiner.Peer.GetStatus())
			}
		})
	}
}

// The source changes its pages only, so its own digests show nothing. No other server has a third of its records.
func TestSourceThatForgesItsStreamDisplacesNoRecord(t *testing.T) {
	const recordCount = 3000
	n, servers := newUnrepairedNetwork(t)
	plantMany(n, recordCount*2/3, servers)
	plantMany(n, recordCount/3, servers[:1])
	preferSource(n, servers, servers[0])
	forgedCount := 0
	servers[0].Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
		if pull, isReconcile := request.(*wire.Reconcile); isReconcile && pull.NeedsRecords && !pull.NeedsSource {
			send(wire.NewFailure(wire.FailureBusy, "the server is overloaded")) // a repair would bring the records too
			return
		}
		servers[0].Peer.HandleRequest(caller, request, func(message wire.Message) {
			if reply, isReply := message.(*wire.ReconcileReply); isReply && reply.References != nil {
				for i := 0; i < len(reply.Batch.Entries); i += 50 {
					reply.Batch.Entries[i].Claim.Signature[40]++
					forgedCount++
				}
			}
			send(message)
		})
	}))
	joiner := joinAndCatchUp(n)
	if invalidCount := countInvalidClaims(n, joiner); forgedCount < recordCount/50 || invalidCount > 0 {
		t.Errorf("the joiner has %d of %d forged claims, expected none of at least %d", invalidCount, forgedCount, recordCount/50)
	}
	expectEntryCount(n, joiner, recordCount)
	expectEntryCount(n, servers[0], recordCount) // it has verified the entries that were named to it
}

// A copy must include one of any 3 holders, and a handoff needs 3 replicas to accept everything.
func TestInvalidClaimOnThreeHoldersBlocksNothing(t *testing.T) {
	for _, recordCount := range []int{20, 3000} {
		plant := func(t *testing.T) (*simtest.Network, []*simulation.Node) {
			n, servers := newUnrepairedNetwork(t)
			records := newSigner(n, 0).newRecords(n.NewContents(recordCount+1), n.Now().Add(simtest.RecordLifetime))
			putCopies(n, servers[:3], corruptClaims(records[recordCount:]))
			putCopies(n, servers, records[:recordCount])
			return n, servers
		}
		t.Run(fmt.Sprint("a copy of ", recordCount), func(t *testing.T) {
			n, servers := plant(t)
			filterRequests(servers, func(*simulation.Node, *wire.Reconcile) bool { return true })
			for _, server := range append(servers[:3:3], joinAndCatchUp(n)) {
				expectEntryCount(n, server, recordCount)
			}
		})
		t.Run(fmt.Sprint("a handoff of ", recordCount), func(t *testing.T) {
			n, servers := plant(t)
			storetest.RequireNoError(t, leave(n, servers[0], n.Config.MembershipLease))
			if invalidCount := countInvalidClaims(n, slices.Concat(servers[:1], servers[3:])...); invalidCount > 0 {
				t.Errorf("%d invalid claims remain on the leaving server or have spread, expected 0", invalidCount)
			}
		})
	}
}

func TestLeasesWithOneSequenceNumberBlockNoCopy(t *testing.T) {
	for _, recordCount := range []int{20, 3000} {
		t.Run(fmt.Sprint(recordCount, " records"), func(t *testing.T) {
			n, servers := newUnrepairedNetwork(t)
			provider := newSigner(n, 0)
			records := provider.newRecords(n.NewContents(recordCount), n.Now().Add(simtest.RecordLifetime))
			for half := range slices.Chunk(records, recordCount/2) {
				lease := *half[0].Lease
				lease.Serials = []record.SerialRange{{First: half[0].Entry.Claim.Serial, Last: half[len(half)-1].Entry.Claim.Serial}}
				lease.Sign(n.Config.ID, provider.key)
				for i := range half {
					half[i].Lease = &lease
				}
			}
			putCopies(n, servers, records)
			expectEntryCount(n, joinAndCatchUp(n), recordCount)
		})
	}
}

func TestPushReplacesAnInvalidClaimWithTheValidOne(t *testing.T) {
	n, servers := newUnrepairedNetwork(t)
	records := newSigner(n, 0).newRecords(n.NewContents(100), n.Now().Add(simtest.RecordLifetime))
	putCopies(n, servers[1:], corruptClaims(records[:1]))
	putCopies(n, servers, records)
	n.Stop(servers[0])
	if validCount := len(servers[1:]) - countInvalidClaims(n, servers[1:]...); validCount < 3 {
		t.Errorf("%d remaining servers have the valid claim, expected at least 3", validCount)
	}
}

// newRenewalNetwork has a stopped server that has missed a renewal of recordCount records, which only source has.
func newRenewalNetwork(t *testing.T, recordCount int, lifetime time.Duration) (n *simtest.Network, provider signer, source, returning *simulation.Node) {
	n, servers := newUnrepairedNetwork(t)
	provider, source, returning = newSigner(n, 0), servers[0], servers[1]
	returning.Crash()
	putCopies(n, servers, provider.newRecords(n.NewContents(recordCount), n.Now().Add(lifetime)))
	putCopies(n, servers[:1], nil, provider.newLease(n.Now().Add(simtest.RecordLifetime/2)))
	filterRequests(servers[3:], func(*simulation.Node, *wire.Reconcile) bool { return true })
	filterRequests(servers[2:3], func(*simulation.Node, *wire.Reconcile) bool { return false }) // so that it needs source
	return n, provider, source, returning
}

func expectExpiries(n *simtest.Network, server *simulation.Node, expectedCount int, minExpiry time.Time) {
	n.T.Helper()
	if records := storetest.ScanAll(n.T, server.Disk.Stores[simtest.OldVersion], minExpiry.UnixMilli()); len(records) != expectedCount {
		n.T.Errorf("%s has %d records that expire after %v, expected %d", server.Name, len(records), minExpiry, expectedCount)
	}
}

func TestMissedRenewalIsOneDifference(t *testing.T) {
	const recordCount, maxByteCount = 5000, 20_000
	n, _, _, returning := newRenewalNetwork(t, recordCount, simtest.RecordLifetime/4)
	minExpiry, byteCount, entryCount := n.Now().Add(simtest.RecordLifetime/3), 0, 0
	n.Observe = func(_, to identity.Endpoint, message wire.Message, encoded []byte) {
		if reply, isReply := message.(*wire.ReconcileReply); isReply && to == returning.Endpoint {
			byteCount, entryCount = byteCount+len(encoded), entryCount+len(reply.Batch.Entries)
		}
	}
	returning.Start()
	n.WaitUntilReady()
	n.Run(time.Second)
	if expectExpiries(n, returning, recordCount, minExpiry); entryCount > 0 || byteCount > maxByteCount {
		t.Errorf("the replies had %d entries and %d bytes, expected 0 and at most %d", entryCount, byteCount, maxByteCount)
	}
}

// The leaving server has two leases of one provider. The others have a later one for some entries of the first, and an earlier one for the rest.
func TestHandoffPushesALeaseOnlyIfItExtendsAnEntry(t *testing.T) {
	const recordCount = 200
	n, servers := newUnrepairedNetwork(t)
	now, lifetime := n.Now(), simtest.RecordLifetime
	stale, mixed := newSigner(n, 0), newSigner(n, 1)
	putCopies(n, servers, stale.newRecords(n.NewContents(recordCount), now.Add(lifetime/4)))
	putCopies(n, servers, mixed.newRecords(n.NewContents(recordCount), now.Add(lifetime/4)))
	partial := mixed.newLease(now.Add(lifetime))
	partial.Serials[0].Last = partial.Serials[0].First + recordCount - 2
	partial.Sign(n.Config.ID, mixed.key)
	putCopies(n, servers[1:], nil, stale.newLease(now.Add(lifetime)), partial)
	putCopies(n, servers[:1], nil, mixed.newLease(now.Add(lifetime/2)))
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if push, isPush := message.(*wire.Store); isPush && (len(push.Batch.Entries) > 1 || push.Batch.Leases[0].Provider != mixed.key.ID()) {
			t.Errorf("a push has %d entries and a lease of %s, expected one of %s", len(push.Batch.Entries), push.Batch.Leases[0].Provider, mixed.key.ID())
		}
	}
	n.Stop(servers[0])
	if holders := slices.DeleteFunc(servers[1:], func(server *simulation.Node) bool {
		return len(storetest.ScanAll(t, server.Disk.Stores[simtest.OldVersion], now.Add(lifetime/3).UnixMilli())) < 2*recordCount
	}); len(holders) < 3 {
		t.Errorf("%d servers have the later lease of every entry, expected at least 3", len(holders))
	}
}

// interceptSelection runs intercept once, before source answers a copy's request for a lease.
func interceptSelection(source *simulation.Node, intercept func()) (hasRun *bool) {
	hasRun = new(bool)
	filterRequests([]*simulation.Node{source}, func(_ *simulation.Node, request *wire.Reconcile) bool {
		if request.Selection != nil && !*hasRun {
			*hasRun = true
			intercept()
		}
		return true
	})
	return hasRun
}

// The earlier lease has expired, but holders keep its entries for 2ε.
func TestCopyRestoresAnEntryThatExpiresBeforeItsRenewalArrives(t *testing.T) {
	const recordCount = 100
	n, _, source, returning := newRenewalNetwork(t, recordCount, 0)
	hasRun := interceptSelection(source, func() {
		storetest.RequireNoError(t, returning.Disk.Stores[simtest.OldVersion].Expire(n.Now().UnixMilli()))
	})
	returning.Start()
	if !n.RunUntil(n.Config.MembershipLease, func() bool { return *hasRun }) {
		t.Fatal("the returning server has asked for no lease")
	}
	n.Run(100 * time.Millisecond)
	expectExpiries(n, returning, recordCount, n.Now())
}

func TestCopyGetsALeaseThatIsRenewedBetweenTwoRequests(t *testing.T) {
	const recordCount = 3000
	for name, isWiped := range map[string]bool{"after a sketch": false, "after a streamed page": true} {
		t.Run(name, func(t *testing.T) {
			n, provider, source, returning := newRenewalNetwork(t, recordCount, simtest.RecordLifetime/4)
			if isWiped {
				returning.WipeDisk()
				preferSource(n, n.GetServers(), source)
			}
			expiry := n.Now().Add(simtest.RecordLifetime)
			hasRun := interceptSelection(source, func() { putCopies(n, []*simulation.Node{source}, nil, provider.newLease(expiry)) })
			returning.Start()
			if !n.RunUntil(3*n.Config.MembershipLease, func() bool { return *hasRun }) {
				t.Fatal("the returning server has asked for no lease")
			}
			n.Run(100 * time.Millisecond)
			expectExpiries(n, returning, recordCount, expiry.Add(-time.Millisecond))
		})
	}
}

// Each server has a random share of the records, of which some have one key, and a random one of three leases of each provider.
func TestRepairConvergesFromRandomStores(t *testing.T) {
	simtest.RunWithSeeds(t, []uint64{1, 2, 3}, func(t *testing.T, seed uint64) {
		const providerCount = 12
		n, random := simtest.NewSeededNetwork(t, seed, 8, 0), rand.New(rand.NewPCG(seed, 0))
		servers, hotContent := n.GetServers(), n.NewContents(1)
		expected := map[record.ID]int64{}
		for index := range providerCount {
			provider, contents := newSigner(n, index), n.NewContents([]int{1, 40, 1500}[random.IntN(3)])
			if index == 0 {
				contents = slices.Repeat(hotContent, 6000)
			}
			records, expiry := provider.newRecords(contents, n.Now()), int64(0)
			var held []record.Record
			for _, server := range servers {
				share, lease := []float64{0, 0.02, 0.5, 0.99, 1}[random.IntN(5)], provider.newLease(n.Now().Add(simtest.RecordLifetime-time.Duration(random.IntN(3))*time.Second))
				selected := slices.DeleteFunc(slices.Clone(records), func(record.Record) bool { return random.Float64() >= share })
				for i := range selected {
					selected[i].Lease, expiry = lease, max(expiry, lease.Expiry)
				}
				putCopies(n, []*simulation.Node{server}, selected)
				held = append(held, selected...)
			}
			for i := range held {
				expected[held[i].ID()] = expiry
			}
		}
		n.Run(3 * n.Config.RepairInterval)
		for _, server := range servers {
			stored := listRecords(n, server)
			if len(stored) != len(expected) || slices.ContainsFunc(stored, func(r record.Record) bool { return r.Lease.Expiry != expected[r.ID()] }) {
				t.Errorf("%s has %d records, expected all %d with their latest leases", server.Name, len(stored), len(expected))
			}
		}
	})
}
