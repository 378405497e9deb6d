package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// plantWithMinimalIntent puts a record on the 3 farthest of 20 replicas, and its entry on only 8 others: an intent quorum.
func plantWithMinimalIntent(n *simtest.Network) (content []byte, holders, witnesses []*simulation.Node) {
	n.T.Helper()
	content = n.NewContents(1)[0]
	replicas, key := n.GetReplicas(simtest.OldVersion, content), identity.NewKey([32]byte{1, 2, 3})
	holders, witnesses = replicas[17:], replicas[9:17]
	lease := &record.Lease{Sequence: 1, Expiry: n.Now().Add(n.Config.RecordLifetime).UnixMilli(), Serials: []record.SerialRange{{First: 1, Last: 1}}, Addresses: [][]byte{n.OldClient.GetProviderAddress()}}
	lease.Sign(n.Config.ID, key)
	planted := record.NewRecord(simulation.GetScheme(simtest.OldVersion), n.Config.ID, content, record.NewClaim(n.Config.ID, key, 1, content), lease)
	planted.Deadline = n.Config.GetIntentExpiry(n.Now())
	mergeFilters(n, witnesses, keyfilter.Entry{Fingerprint: getFingerprint(content), Expiry: planted.Deadline})
	for _, holder := range holders {
		if _, err := holder.Disk.Stores[simtest.OldVersion].Put(key.ID(), []record.Record{planted}, nil); err != nil {
			n.T.Fatal(err)
		}
	}
	return content, holders, witnesses
}

func TestNeverAnnouncedContentIsAbsentAfterTheLossOfARack(t *testing.T) {
	n := simtest.NewNetwork(t, 60, 60, simtest.UseProductionLeases)
	stored := n.Store(n.NewClient, 30)
	n.Run(2 * n.Config.MembershipLease)
	simtest.Crash(n.SelectServers(15)...)
	n.Run(20 * time.Second)
	if status, err := n.GetStatus(); err != nil || !slices.ContainsFunc(n.GetServers(), func(server *simulation.Node) bool {
		return len(server.Peer.GetHolder(simtest.OldVersion).Member.GetView().Suspects) >= 3
	}) {
		t.Fatalf("expected suspects, got the status %+v and the error %v", status, err)
	}
	n.ExpectNotFound(n.NewContents(100))
	n.ExpectFound(stored, n.NewClient)
}

func TestFiltersProveNoAbsenceOfARecordOnLostHolders(t *testing.T) {
	for name, fault := range map[string]func(n *simtest.Network, content []byte, witnesses []*simulation.Node){
		"no other fault": func(*simtest.Network, []byte, []*simulation.Node) {},
		"joins replace all replicas": func(n *simtest.Network, content []byte, _ []*simulation.Node) {
			n.AddClosestServers(content, 20)
		},
		"the servers with the entry are lost but one": func(n *simtest.Network, content []byte, witnesses []*simulation.Node) {
			simtest.Crash(witnesses[1:]...)
			n.AddClosestServers(content, 20)
		},
		"the servers with the entry are wiped": func(_ *simtest.Network, _ []byte, witnesses []*simulation.Node) {
			simtest.RestartWiped(witnesses...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newCoveredNetwork(t, 26, simtest.DisableTimedRepair)
			content, holders, witnesses := plantWithMinimalIntent(n)
			simtest.Crash(holders...)
			n.Run(3 * n.Config.MembershipLease)
			n.ExpectNotFound(n.NewContents(20), n.OldClient)
			fault(n, content, witnesses)
			expectNeverMissing(n, content, 40*time.Second)
			n.ExpectOutcome(n.NewClient, content, lookup.Unavailable)
		})
	}
}

func TestFiltersProveNothingAfterTheLossOfAnIntentQuorum(t *testing.T) {
	n := newCoveredNetwork(t, 32, simtest.DisableTimedRepair)
	content, holders, witnesses := plantWithMinimalIntent(n)
	simtest.Crash(slices.Concat(holders, witnesses)...)
	expectNeverMissing(n, content, 40*time.Second)
}

// The backups are undetected, since they have the counters that the coordinators know.
func TestRestoredFiltersProveNoAbsence(t *testing.T) {
	n := newCoveredNetwork(t, 20, simtest.DisableTimedRepair)
	servers, backups := n.GetServers(), map[*simulation.Node]simulation.Disk{}
	for _, server := range servers {
		backups[server] = server.Disk.Clone()
	}
	content, holders, witnesses := plantWithMinimalIntent(n)
	simtest.Crash(slices.Concat(holders, witnesses)...)
	for _, server := range witnesses {
		server.Disk = backups[server]
		server.Start()
	}
	expectNeverMissing(n, content, 40*time.Second)
}

// A flood has filled the filters, so no replica but the holders has the entry.
func TestFullFiltersGiveSuccessorsNoCoverage(t *testing.T) {
	n := newCoveredNetwork(t, 20, simtest.DisableTimedRepair)
	n.SetQuota(store.Quota{MaxIntents: 1}, n.GetServers()...)
	waitForFilterCoverage(n, time.Minute, n.GetServers()...)
	mergeFilters(n, n.GetServers(), keyfilter.Entry{Fingerprint: 1, Expiry: n.Config.GetIntentExpiry(n.Now())})
	content, holders, witnesses := plantWithMinimalIntent(n)
	if entry := getFilter(witnesses[0]).Get(getFingerprint(content)); entry.Expiry != 0 {
		t.Fatalf("a full filter has the entry %v", entry)
	}
	simtest.Crash(holders...)
	n.Run(3 * n.Config.MembershipLease)
	deadline := keyfilter.Entry{Fingerprint: getFingerprint(content) ^ 1<<20, Expiry: n.Config.GetIntentExpiry(n.Now()), Deadline: n.Config.GetIntentExpiry(n.Now())}
	mergeFilters(n, n.GetServers(), deadline)
	successors := n.AddClosestServers(content, 20)
	expectNeverMissing(n, content, 80*time.Second)
	if !slices.ContainsFunc(successors, func(successor *simulation.Node) bool {
		return getFilter(successor).Get(deadline.Fingerprint) == deadline
	}) {
		t.Error("no successor has pulled the deadlines of the full filters")
	}
}

func TestFiltersAreCopiedWhereAQuotaRefusesTheRecords(t *testing.T) {
	n := newCoveredNetwork(t, 19, simtest.DisableTimedRepair)
	contents := n.Store(n.OldClient, 20)
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	joiner.Crash()
	joiner.Disk.Stores[simtest.OldVersion] = memory.NewRecords(store.Quota{MaxEntries: 1})
	joiner.Start()
	waitForFilterCoverage(n, 10*time.Second, joiner)
	for _, content := range contents {
		if getFilter(joiner).Get(getFingerprint(content)).Expiry == 0 || joiner.Peer.GetHolder(simtest.OldVersion).Member.IsCaughtUp() {
			t.Fatal("expected the joiner to have every filter entry, and to lack records")
		}
	}
}

// The far side refreshes the deadline for longer than the age at which a gap would end.
func TestFilterGapLastsWhileAMajorityIsCutOff(t *testing.T) {
	n := newCoveredNetwork(t, 20, simtest.UseShortLifetime)
	farSide := slices.Concat(n.GetServers()[:11], []*simulation.Node{n.NewClient})
	n.Store(n.NewClient, 1)
	n.Partition(farSide)
	content := n.NewContents(1)[0]
	if _, err := n.NewClient.Provide(content); err != nil {
		t.Fatal(err)
	}
	for range 11 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.Partition(farSide)
	for end := n.Elapsed() + 2*(n.Config.GetHorizon()+n.Config.GetRetention()); n.Elapsed() < end; n.Run(10 * time.Second) {
		n.ExpectOutcome(n.NewClient, content, lookup.Found)
		n.ExpectOutcome(n.OldClient, content, lookup.Unavailable)
	}
}

func TestOnlyReadsOfAHeldRangeCarryFilterAnswers(t *testing.T) {
	n := newCoveredNetwork(t, 24, simtest.DisableTimedRepair)
	answerCount := 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch message := message.(type) {
		case *wire.Query:
			if message.Read != nil && len(message.Read.Multihash) == 0 && !message.IsHealthQuery() && message.Prefix.Len() > 8 {
				t.Errorf("a new reader sent a prefix of %d bits among %d replicas", message.Prefix.Len(), keyspace.ReplicaCount)
			}
		case *wire.QueryReply:
			if message.Filter != nil {
				answerCount++
			}
		}
	}
	if n.ExpectNotFound(n.NewContents(20)); answerCount > 0 {
		t.Errorf("%d replies in a calm network have the answer of a filter", answerCount)
	}
	simtest.Crash(n.SelectServers(6)...)
	n.Run(3 * n.Config.MembershipLease)
	if n.ExpectNotFound(n.NewContents(20)); answerCount == 0 {
		t.Error("no reply in a held range has the answer of a filter")
	}
}

// More entries than a reply can name share the reader's prefix, and no record lengthens it.
func TestReaderLengthensItsPrefixForADenseFilter(t *testing.T) {
	n := newCoveredNetwork(t, 24, simtest.DisableTimedRepair, simtest.UseProductionLifetime)
	mergeFilters(n, n.GetServers(), newAgedEntries(n, 20_000, 1)...)
	simtest.Crash(n.SelectServers(6)...)
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectNotFound(n.NewContents(10), n.NewClient)
}

func TestHoldDoesNotDelayALookupOfStoredContent(t *testing.T) {
	n := simtest.NewNetwork(t, 32, 24, simtest.DisableTimedRepair)
	// With equal links, the latencies count round trips.
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return 5 * time.Millisecond, true }
	n.Run(2 * n.Config.MembershipLease)
	contents := n.Store(n.NewClient, 20)
	measureMaxLatency := func() (maxLatency time.Duration) {
		for _, content := range contents {
			for _, reader := range []*simulation.Node{n.OldClient, n.NewClient} {
				startTime := n.Elapsed()
				n.ExpectOutcome(reader, content, lookup.Found)
				maxLatency = max(maxLatency, n.Elapsed()-startTime)
			}
		}
		return maxLatency
	}
	measureMaxLatency() // opens the sessions
	calmLatency := measureMaxLatency()
	simtest.Crash(n.SelectServers(10)...)
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectOutcome(n.OldClient, n.NewIntendedContent(), lookup.Unavailable)
	measureMaxLatency() // fetches the view
	if latency := measureMaxLatency(); latency > 2*calmLatency {
		t.Errorf("a lookup takes up to %v in a hold and %v before it, expected at most twice that", latency, calmLatency)
	}
}

func TestSmallQuorumAnswersWithFewerRequestsAndBeforeARemoval(t *testing.T) {
	n := newCoveredNetwork(t, 20, simtest.UseProductionLeases, func(p *config.Parameters) { p.StartSmallQuorum = true })
	stored := n.Store(n.OldClient, 5)
	n.ExpectNotFound(n.NewContents(5), n.OldClient)
	if count := n.ExpectOutcome(n.OldClient, n.NewContents(1)[0], lookup.NotFound).RequestCount; count > 14 {
		t.Errorf("an absent lookup took %d requests, expected at most 14", count)
	}
	if result := n.ExpectOutcome(n.OldClient, stored[0], lookup.Found); result.IsPartial {
		t.Error("a lookup of stored content is partial")
	}
	content, holders, _ := plantWithMinimalIntent(n)
	simtest.Crash(holders...)
	crashTime := n.Elapsed()
	if n.ExpectNotFound(n.NewContents(5), n.OldClient); n.Elapsed()-crashTime > n.Config.MembershipLease/2 {
		t.Errorf("5 absent lookups took %v after the loss of 3 replicas, expected under half a lease", n.Elapsed()-crashTime)
	}
	expectNeverMissing(n, content, 3*n.Config.MembershipLease)
}
