package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// newRecordUntil returns a v1 record of the old client with a lease of the record lifetime.
func newRecordUntil(n *simtest.Network, content []byte, deadline time.Time) record.Record {
	key := n.OldClient.Key
	lease := &record.Lease{Sequence: uint64(n.Elapsed()), Expiry: n.Now().Add(n.Config.RecordLifetime).UnixMilli(), Serials: []record.SerialRange{{First: 1, Last: 1}}}
	lease.Sign(n.Config.ID, key)
	r := record.NewRecord(simulation.GetScheme(simtest.OldVersion), n.Config.ID, content, record.NewClaim(n.Config.ID, key, 1, content), lease)
	r.Deadline = max(deadline.UnixMilli(), 0)
	return r
}

// putWithoutIntent writes r to holders, and nothing to the other replicas.
func putWithoutIntent(n *simtest.Network, r record.Record, holders ...*simulation.Node) {
	for _, holder := range holders {
		_, err := holder.Disk.Stores[simtest.OldVersion].Put(r.Lease.Provider, []record.Record{r}, nil)
		storetest.RequireNoError(n.T, err)
	}
}

func TestClaimIsDormantAfterItsDeadlineUntilARefresh(t *testing.T) {
	n := newIntentNetwork(t)
	content := n.NewContents(1)[0]
	simtest.DropIntents(n.GetServers()...)
	putWithoutIntent(n, newRecordUntil(n, content, n.Now().Add(5*time.Second)), n.GetServers()[:3]...)
	n.ExpectOutcome(n.OldClient, content, lookup.Found)
	n.Run(7 * time.Second)
	n.ExpectOutcome(n.OldClient, content, lookup.Unavailable)
	n.ExpectOutcome(n.NewClient, content, lookup.Unavailable)
	n.AcceptWrites()
	for end := n.Elapsed() + n.Config.GetHorizon()/32; n.ExpectOutcome(n.OldClient, content, lookup.Found, lookup.Unavailable).Outcome != lookup.Found; {
		if n.Elapsed() > end {
			t.Fatal("no refresh has revived the claim")
		}
	}
	n.ExpectFilterEntries(simtest.OldVersion, content)
}

// Any provider can make its own claims dormant. A new reader's prefix matches some of them.
func TestDormantClaimsDenyNoOtherKeyItsAbsence(t *testing.T) {
	n := newIntentNetwork(t)
	simtest.DropIntents(n.GetServers()...)
	dormant := newRecordUntil(n, n.NewContents(1)[0], n.Now().Add(-time.Minute))
	putWithoutIntent(n, dormant, n.GetServers()...)
	prefix := keyspace.NewPrefix(dormant.Position, 8)
	message, err := n.SendRequest(n.NewClient, n.GetServers()[0], &wire.Query{Context: wire.Context{Keyspace: simtest.OldVersion}, Prefix: prefix, Read: &wire.Read{ReaderVersion: simtest.NewVersion}})
	storetest.RequireNoError(t, err)
	if reply, isReply := message.(*wire.QueryReply); !isReply || reply.Authoritative.Contains(dormant.Position) || !reply.Authoritative.Contains(prefix.First()) {
		t.Errorf("the reply is %+v, expected authority for the prefix without the dormant key", message)
	}
	for _, dormantCount := range []int{20, 300} {
		for _, content := range n.NewContents(dormantCount) {
			putWithoutIntent(n, newRecordUntil(n, content, n.Now().Add(-time.Minute)), n.GetServers()...)
		}
		for _, content := range n.NewContents(20) {
			n.ExpectOutcome(n.NewClient, content, lookup.NotFound)
		}
	}
}

func TestLeaseBeyondTheDeadlineIsNotAcknowledged(t *testing.T) {
	n := simtest.NewNetwork(t, keyspace.ReplicaCount, 0, simtest.UseShortLifetime)
	content := n.Store(n.OldClient, 1)[0]
	simtest.DenyIntents(n.GetServers()...)
	deadline := simtest.GetFilterEntry(n.GetServers()[0], simtest.OldVersion, content).Deadline
	var lastExpiry int64
	for n.Now().UnixMilli() < deadline {
		n.Run(time.Second)
		lastExpiry = max(lastExpiry, n.OldClient.Peer.GetProvider().GetStatus().EarliestExpiry.UnixMilli())
	}
	if minExpiry := deadline - n.Config.RecordLifetime.Milliseconds(); lastExpiry > deadline || lastExpiry < minExpiry {
		t.Errorf("renewals were confirmed until %d, expected from %d to the deadline %d", lastExpiry, minExpiry, deadline)
	}
	if results, err := n.OldClient.Provide(content); err != nil || results[0].IsStored {
		t.Errorf("after the deadline the announce returned %+v and error %v, expected it unconfirmed", results, err)
	}
}

func TestStoreReportsShortDeadlinesAndLimitsLateOnes(t *testing.T) {
	n := newIntentNetwork(t)
	server := n.GetServers()[0]
	simtest.DropIntents(n.GetServers()...)
	for _, step := range []struct {
		remaining         time.Duration
		isHeld, isCovered bool
	}{{-time.Second, false, false}, {n.Config.RecordLifetime, true, false}, {n.Config.GetHorizon(), true, true}, {10 * n.Config.GetRetention(), true, true}} {
		content := n.NewContents(1)[0]
		batch := record.NewBatch([]record.Record{newRecordUntil(n, content, n.Now().Add(step.remaining))})
		message, err := n.SendRequest(n.OldClient, server, &wire.Store{Context: newIntent(n, server, content).Context, Batch: batch})
		storetest.RequireNoError(t, err)
		reply, isReply := message.(*wire.StoreReply)
		if isHeld := len(server.GetRecords(simtest.OldVersion, content)) > 0; !isReply || isHeld != step.isHeld || (len(reply.ShortIndexes) == 0) != step.isCovered {
			t.Errorf("the reply is %+v and the record is held: %t, expected %+v", message, isHeld, step)
		}
		if deadline, limit := simtest.GetFilterEntry(server, simtest.OldVersion, content).Deadline, keyfilter.RoundTime(n.Config.GetMaxDeadline(n.Now())); deadline > limit {
			t.Errorf("with %+v the deadline is %d, expected at most %d", step, deadline, limit)
		}
	}
}

func TestLeaseRenewalSaysThatADeadlineIsShortAndStartsARefresh(t *testing.T) {
	n := newIntentNetwork(t)
	content, server := n.NewContents(1)[0], n.GetServers()[0]
	r := newRecordUntil(n, content, n.Now().Add(time.Minute))
	putWithoutIntent(n, r, server)
	for _, isShort := range []bool{true, false} {
		message, err := n.SendRequest(n.OldClient, server, &wire.Extend{Context: newIntent(n, server, content).Context, Leases: []*record.Lease{r.Lease}})
		storetest.RequireNoError(t, err)
		if reply, isReply := message.(*wire.ExtendReply); !isReply || reply.HasShortDeadline != isShort || (len(reply.Cells) == 0) != isShort {
			t.Fatalf("the reply is %+v, expected a short deadline and no cell: %t", message, isShort)
		}
		n.Run(3 * n.Config.RenewInterval)
	}
}

// The write retries, and a retry counts the servers that an earlier attempt has settled without asking them.
func TestWriteOfLeasesAloneIsNotConfirmedBeyondTheDeadline(t *testing.T) {
	n := newIntentNetwork(t)
	simtest.DenyIntents(n.GetServers()...)
	r, router := newRecordUntil(n, n.NewContents(1)[0], n.Now().Add(time.Minute)), n.OldClient.Peer.Router
	putWithoutIntent(n, r, n.GetServers()...)
	write := &writer.Write{
		Router: router, Keyspace: simtest.OldVersion, Records: []record.Record{r}, Leases: []*record.Lease{r.Lease}, Placements: make([]writer.Placement, 1),
		Mode: writer.ModeExtend, Timeout: 5 * time.Second, Throttle: writer.NewThrottle(router, func() int { return 0 }),
		IsEnabled: func() bool { return true }, IsExpired: func() bool { return false },
	}
	simulation.Await(n.Cluster, func(done func(bool)) { write.Start(func() { done(true) }) })
	if placed := write.Placements[0]; placed.IsConfirmed || placed.IsExtended || placed.HolderCount != keyspace.ReplicaCount {
		t.Errorf("the placement is %+v, expected all holders and no confirmation", placed)
	}
}

func TestHoldersRefreshEachLiveKeyOnceInHalfAHorizon(t *testing.T) {
	const horizonCount, keyCount = 4, 50
	n := simtest.NewNetwork(t, 30, 0, simtest.UseShortLifetime)
	renewed := n.Store(n.OldClient, keyCount)
	abandoned, _ := n.StoreAndExit(simtest.OldVersion, 1)
	refreshedCount, writeCount := 0, 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch request := message.(type) {
		case *wire.Intent, *wire.Store:
			if intent, isIntent := request.(*wire.Intent); from == n.OldClient.Endpoint {
				writeCount++
			} else if isIntent && !intent.IsConfirmed {
				refreshedCount += len(intent.Fingerprints)
			}
		}
	}
	for end := n.Elapsed() + horizonCount*n.Config.GetHorizon(); n.Elapsed() < end; n.Run(n.Config.GetHorizon() / 8) {
		for _, content := range renewed {
			n.ExpectFilterEntries(simtest.OldVersion, content)
		}
	}
	n.ExpectFound(renewed, n.OldClient, n.OldClient)
	if count := float64(refreshedCount) / keyCount / keyspace.ReplicaCount; writeCount > 0 || count > 2*horizonCount {
		t.Errorf("the provider sent %d intents and records, and holders refreshed each key %.1f times; expected 0 and at most %d", writeCount, count, 2*horizonCount)
	}
	if entry := simtest.GetFilterEntry(n.GetReplicas(simtest.OldVersion, abandoned[0])[0], simtest.OldVersion, abandoned[0]); entry.Expiry > n.Now().UnixMilli() {
		t.Errorf("an expired record has the entry %+v at %d, expected it to have ended", entry, n.Now().UnixMilli())
	}
}

func TestRefreshNeedsAMajority(t *testing.T) {
	n := newIntentNetwork(t)
	content, servers := n.NewContents(1)[0], n.GetServers()
	r := newRecordUntil(n, content, n.Now().Add(n.Config.GetHorizon()))
	putWithoutIntent(n, r, servers...)
	simtest.DropIntents(servers[:10]...)
	for _, server := range servers {
		server.Peer.GetHolder(simtest.OldVersion).OnShortDeadline()
	}
	n.Run(time.Minute)
	for _, server := range servers {
		if entry := simtest.GetFilterEntry(server, simtest.OldVersion, content); entry.Deadline != keyfilter.RoundTime(r.Deadline) || (entry.Expiry > entry.Deadline) != slices.Contains(servers[10:], server) {
			t.Fatalf("%s has the entry %+v, expected the deadline %d and a later intent on 10 replicas", server.Name, entry, r.Deadline)
		}
	}
}

func TestRepairCarriesDeadlines(t *testing.T) {
	n := simtest.NewNetwork(t, keyspace.ReplicaCount, 0)
	simtest.DropIntents(n.GetServers()...)
	content := n.NewContents(1)[0]
	r := newRecordUntil(n, content, n.Now().Add(n.Config.GetHorizon()))
	putWithoutIntent(n, r, n.GetServers()[:10]...)
	n.WaitUntil(10*n.Config.RepairInterval, func() bool { return len(n.GetHolders(simtest.OldVersion, content)) == keyspace.ReplicaCount })
	for _, server := range n.GetServers() {
		if deadline := simtest.GetFilterEntry(server, simtest.OldVersion, content).Deadline; deadline != keyfilter.RoundTime(r.Deadline) {
			t.Errorf("%s has the deadline %d, expected %d", server.Name, deadline, keyfilter.RoundTime(r.Deadline))
		}
	}
}

func TestRaisedLifetimeNeedsNoResend(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	contents := n.Store(n.OldClient, 100)
	traffic := n.ObserveWrites(n.OldClient)
	n.MustConfigure(simtest.NewChange(t, "record_lifetime=160h"))
	n.Run(3 * n.Config.RenewInterval)
	if n.Renew(n.OldClient); traffic.EntryCount > 0 {
		t.Errorf("the provider sent %d entries again, expected 0", traffic.EntryCount)
	}
	n.ExpectFilterEntries(simtest.OldVersion, contents[0])
}

// The grants name the deadline of an upgraded network, and the records have no filter entry.
func TestClaimsOfAnEarlierReleaseLastUntilTheNetworksDeadline(t *testing.T) {
	n := simtest.NewNetwork(t, keyspace.ReplicaCount, 0, simtest.UseShortLifetime)
	legacyDeadline := n.Now().Add(n.Config.GetRetention())
	for _, coordinator := range n.Coordinators {
		coordinator.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			coordinator.Coordinator.HandleRequest(caller, request, func(reply wire.Message) {
				if grant, isGrant := reply.(*wire.Grant); isGrant {
					grant.LegacyDeadline = record.LegacyDeadline(legacyDeadline.UnixMilli())
				}
				send(reply)
			})
		}))
	}
	n.Run(2 * n.Config.RenewInterval)
	contents, servers := n.NewContents(2), n.GetServers()
	renewUntil := func(content []byte, end time.Time) {
		for ; n.Now().Before(end); n.Run(time.Second) {
			putWithoutIntent(n, newRecordUntil(n, content, time.UnixMilli(0)), servers...)
			n.ExpectOutcome(n.OldClient, content, lookup.Found)
			if servers[0].Peer.GetHolder(simtest.OldVersion).Member.IsFilterEnabled(n.Now()) && n.Now().Before(legacyDeadline) {
				t.Fatalf("the filter is enabled at %v, before the deadline %v", n.Now(), legacyDeadline)
			}
		}
	}
	simtest.DropIntents(servers...)
	renewUntil(contents[0], n.Now().Add(n.Config.RecordLifetime))
	n.AcceptWrites()
	renewUntil(contents[0], legacyDeadline.Add(n.Config.RecordLifetime/2))
	n.ExpectFilterEntries(simtest.OldVersion, contents[0])
	if !servers[0].Peer.GetHolder(simtest.OldVersion).Member.IsFilterEnabled(n.Now()) {
		t.Errorf("the filter is disabled at %v, after the deadline %v", n.Now(), legacyDeadline)
	}
	// A server that is upgraded only now gets no time of its own.
	simtest.DropIntents(servers...)
	putWithoutIntent(n, newRecordUntil(n, contents[1], time.UnixMilli(0)), servers...)
	n.ExpectOutcome(n.OldClient, contents[1], lookup.Unavailable)
}
