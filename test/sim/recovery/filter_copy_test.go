package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func getFilter(server *simulation.Node) store.Filter {
	return server.Disk.Stores[simtest.OldVersion].GetFilter()
}

func getFingerprint(content []byte) keyfilter.Fingerprint {
	return keyfilter.NewFingerprint(simulation.GetScheme(simtest.OldVersion).Locate(content))
}

func mergeFilters(n *simtest.Network, servers []*simulation.Node, entries ...keyfilter.Entry) {
	n.T.Helper()
	for _, server := range servers {
		if err := getFilter(server).Merge(entries); err != nil {
			n.T.Fatal(err)
		}
	}
}

func hasFilterGap(server *simulation.Node) bool {
	member := server.Peer.GetHolder(simtest.OldVersion).Member
	return !member.IsLeased() || !member.GetFilterGapKeys().IsEmpty()
}

func waitForFilterCoverage(n *simtest.Network, timeout time.Duration, servers ...*simulation.Node) {
	n.T.Helper()
	if !n.WaitUntil(timeout, func() bool { return !slices.ContainsFunc(servers, hasFilterGap) }) {
		n.T.Fatalf("the filter of %s has a gap after %v", servers[slices.IndexFunc(servers, hasFilterGap)].Name, timeout)
	}
}

func expectFilterGapFor(n *simtest.Network, duration time.Duration, server *simulation.Node) {
	n.T.Helper()
	if n.WaitUntil(duration, func() bool { return !hasFilterGap(server) }) {
		n.T.Fatalf("the filter of %s has no gap at %v", server.Name, n.Elapsed())
	}
}

// newCoveredNetwork returns servers of the old keyspace whose filters have no gap.
func newCoveredNetwork(t *testing.T, serverCount int, edits ...func(*config.Parameters)) *simtest.Network {
	t.Helper()
	n := simtest.NewNetwork(t, serverCount, 0, edits...)
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	waitForFilterCoverage(n, 10*time.Second, n.GetServers()...)
	return n
}

func TestFiltersOfAGrowingNetworkHaveNoGap(t *testing.T) {
	n := newCoveredNetwork(t, 2)
	for range 24 {
		waitForFilterCoverage(n, 10*time.Second, n.AddPeer(config.RoleServer, simtest.OldVersion))
	}
	waitForFilterCoverage(n, 0, n.GetServers()...)
}

func TestJoinerMergesTheLatestDeadlineOfEachKey(t *testing.T) {
	n := newCoveredNetwork(t, 19, simtest.DisableTimedRepair)
	var entries []keyfilter.Entry
	for _, content := range n.Store(n.OldClient, 10) {
		later := keyfilter.Entry{Fingerprint: getFingerprint(content)}.Merge(keyfilter.Entry{Deadline: n.Now().Add(n.Config.GetRetention()).UnixMilli()})
		mergeFilters(n, n.SelectServers(n.Config.GetQuorums().GetIntentQuorum(19)), later)
		entries = append(entries, later)
	}
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	waitForFilterCoverage(n, n.Config.MembershipLease, joiner)
	for _, later := range entries {
		if entry := getFilter(joiner).Get(later.Fingerprint); entry != later {
			t.Errorf("the joiner covers its keys with the filter entry %v, expected %v", entry, later)
		}
	}
}

// newAgedEntries returns count entries whose deadlines are spread over the oldest share of the retention.
func newAgedEntries(n *simtest.Network, count int, share float64) (entries []keyfilter.Entry) {
	for range count {
		deadline := n.Now().Add(time.Hour + time.Duration(n.Random().Float64()*share*float64(n.Config.GetRetention()-time.Hour)))
		entries = append(entries, keyfilter.Entry{Fingerprint: keyfilter.Fingerprint(n.Random().Uint64()) & keyfilter.MaxFingerprint, Deadline: deadline.UnixMilli()})
	}
	return entries
}

// measureFilterCopy returns the bytes of filter pulls until server, which start runs, covers expected.
func measureFilterCopy(n *simtest.Network, expected []keyfilter.Entry, start func() *simulation.Node) (size int) {
	n.T.Helper()
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, encoded []byte) {
		switch message.(type) {
		case *wire.PullFilter, *wire.PullFilterReply:
			size += len(encoded)
		}
	}
	server := start()
	waitForFilterCoverage(n, time.Minute, server)
	for _, entry := range expected {
		if stored := getFilter(server).Get(entry.Fingerprint); stored != stored.Merge(entry) {
			n.T.Fatalf("the filter covers its keys with the entry %v, expected %v", stored, entry)
		}
	}
	n.Run(3 * n.Config.MembershipLease)
	return size
}

func TestFilterCopyMovesEachDifferenceAboutOnce(t *testing.T) {
	const entryCount, refreshedCount, maxEntrySize = 60_000, 1500, 10
	n := newCoveredNetwork(t, 12, simtest.UseProductionLeases)
	entries := newAgedEntries(n, entryCount, 0.98)
	mergeFilters(n, n.GetServers(), entries...)
	var server *simulation.Node
	size := measureFilterCopy(n, entries, func() *simulation.Node {
		server = n.AddPeer(config.RoleServer, simtest.OldVersion)
		return server
	})
	if t.Logf("a join moved %d B for %d entries", size, entryCount); size > maxEntrySize*entryCount {
		t.Errorf("expected at most %d B an entry", maxEntrySize)
	}

	n.Stop(server)
	n.Run(n.Config.MembershipLease) // the others verify their stores after the shrink
	for i := range refreshedCount {
		entries[i].Deadline = n.Now().Add(n.Config.GetRetention() - time.Duration(n.Random().Float64()*float64(time.Hour))).UnixMilli()
	}
	mergeFilters(n, n.GetServers(), entries[:refreshedCount]...)
	size = measureFilterCopy(n, entries, func() *simulation.Node {
		server.Start()
		return server
	})
	if t.Logf("a return moved %d B for %d refreshed entries", size, refreshedCount); size > entryCount {
		t.Errorf("expected at most %d B, a tenth of a join", entryCount)
	}
}

// observeFilterScans counts, by caller, the requests that make a server scan its filter, and adds up the entries of the replies.
func observeFilterScans(n *simtest.Network) (scanCounts map[identity.Endpoint]int, entryCount *int) {
	scanCounts, entryCount = map[identity.Endpoint]int{}, new(int)
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if request, isPull := message.(*wire.PullFilter); isPull && len(request.Probes) > 0 {
			scanCounts[from]++
		} else if reply, isReply := message.(*wire.PullFilterReply); isReply {
			*entryCount += len(reply.Difference.Entries)
		}
	}
	return scanCounts, entryCount
}

// The joins are an epoch apart, so most servers miss a view, and most joiners are replicas of each other.
func TestWaveOfJoinsStreamsEachFilterEntryAboutOnce(t *testing.T) {
	const entryCount, joinCount = 100_000, 12
	n := newCoveredNetwork(t, 20, simtest.UseProductionLeases)
	sources := n.GetServers()
	mergeFilters(n, sources, newAgedEntries(n, entryCount, 0.98)...)
	isCoordinator := func(endpoint identity.Endpoint) bool {
		return slices.ContainsFunc(n.Coordinators, func(coordinator *simulation.Node) bool { return coordinator.Endpoint == endpoint })
	}
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) {
		if isCoordinator(from) {
			return 600 * time.Millisecond, true
		}
		return 100 * time.Millisecond, true
	}
	scanCounts, movedCount := observeFilterScans(n)
	var joiners []*simulation.Node
	for range joinCount {
		joiners = append(joiners, n.AddPeer(config.RoleServer, simtest.OldVersion))
		n.Run(n.Config.EpochInterval / 2)
	}
	waitForFilterCoverage(n, time.Minute, n.GetServers()...)
	storedCount := 0
	for _, joiner := range joiners {
		deadlineCount, _ := getFilter(joiner).GetCounts()
		storedCount += deadlineCount
	}
	if t.Logf("%d entries moved for %d stored ones", *movedCount, storedCount); *movedCount > storedCount*5/4 {
		t.Error("expected at most a quarter more")
	}
	for _, source := range sources {
		if count := scanCounts[source.Endpoint]; count > 0 {
			t.Errorf("%s, which has gained no key, has asked for %d scans", source.Name, count)
		}
	}
}

// The restarted servers cover nothing, and wait for the one that is still down.
func TestLastingFilterGapCausesNoRepeatedScans(t *testing.T) {
	n := newCoveredNetwork(t, 16)
	servers := n.GetServers()
	simtest.Crash(servers...)
	simtest.Start(servers[1:]...)
	expectFilterGapFor(n, time.Minute, servers[1])
	scanCount := 0
	simtest.InterceptRequests(servers[1:], func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		if pull, isPull := request.(*wire.PullFilter); isPull && len(pull.Probes) > 0 {
			scanCount++
		}
		return false
	})
	if expectFilterGapFor(n, time.Minute, servers[1]); scanCount > 0 {
		t.Errorf("servers that had been pulled have scanned their filters %d more times, expected 0", scanCount)
	}
}

// During writes, each server has entries that have not reached the others yet.
func TestFilterPullFindsScatteredDifferencesInFewRequests(t *testing.T) {
	n := newCoveredNetwork(t, 12, simtest.UseProductionLeases)
	puller, source := n.GetServers()[0], n.GetServers()[1]
	mergeFilters(n, []*simulation.Node{puller, source}, newAgedEntries(n, 30_000, 1)...)
	mergeFilters(n, []*simulation.Node{puller}, newAgedEntries(n, 200, 1)...)
	entries := newAgedEntries(n, 200, 1)
	mergeFilters(n, []*simulation.Node{source}, entries...)
	requestCount := 0
	simtest.InterceptRequests([]*simulation.Node{source}, func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		if _, isPull := request.(*wire.PullFilter); isPull {
			requestCount++
		}
		return false
	})
	size := measureFilterCopy(n, entries, func() *simulation.Node {
		n.RunAll([]*simulation.Node{puller}, func(_ *simulation.Node, done func(error)) {
			puller.Peer.GetHolder(simtest.OldVersion).PullFilter(source.Endpoint, keyspace.FullSet(), done)
		})
		return puller
	})
	if t.Logf("the pull took %d requests and %d B", requestCount, size); requestCount > 3 || size > 40_000 {
		t.Error("expected at most 3 requests and 100 B for each difference")
	}
}

func TestFilterCopyWaitsOnlyWhileFewReplicasAreLost(t *testing.T) {
	n := newCoveredNetwork(t, 21, simtest.UseProductionTimers)
	content := n.NewContents(1)[0]
	closest := n.GetClosest(simtest.OldVersion, locate(content))
	successor := closest[keyspace.ReplicaCount].Peer.GetHolder(simtest.OldVersion)
	hasGap := func() bool { return successor.Member.GetFilterGapKeys().Contains(locate(content)) }
	n.Stop(closest[0])
	if n.Run(30 * time.Second); !hasGap() {
		t.Error("a successor has copied its filter within 30 s of one stop")
	}
	if n.Run(40 * time.Second); hasGap() {
		t.Error("a successor has a gap in its filter 70 s after one stop")
	}

	for range 4 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.Run(3 * n.Config.MembershipLease)
	closest = n.GetClosest(simtest.OldVersion, locate(content))
	successor = closest[keyspace.ReplicaCount].Peer.GetHolder(simtest.OldVersion)
	simtest.Crash(closest[:3]...)
	if n.Run(2 * n.Config.MembershipLease); hasGap() || !successor.GetDeferredKeys().Contains(locate(content)) {
		t.Errorf("20 s after 3 crashes the filter has a gap: %t, expected none, and a deferred copy of the records", hasGap())
	}
}

// muteFilters makes servers ignore the pulls of filters.
func muteFilters(servers []*simulation.Node) {
	simtest.InterceptRequests(servers, func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isPull := request.(*wire.PullFilter)
		return isPull
	})
}

func TestFilterCoverageNeedsTenSources(t *testing.T) {
	for name, mutedCount := range map[string]int{"9 sources": 11, "10 sources": 10} {
		t.Run(name, func(t *testing.T) {
			n := newCoveredNetwork(t, 20)
			muteFilters(n.GetServers()[:mutedCount])
			if joiner := n.AddPeer(config.RoleServer, simtest.OldVersion); mutedCount == 11 {
				expectFilterGapFor(n, time.Minute, joiner)
			} else {
				waitForFilterCoverage(n, 10*time.Second, joiner)
			}
		})
	}
}

func TestSourceWithAnEntryBeyondTheRetentionCountsForNothing(t *testing.T) {
	n := newCoveredNetwork(t, 19)
	muteFilters(n.GetServers()[:9])
	mergeFilters(n, n.GetServers()[18:], keyfilter.Entry{Fingerprint: 5, Deadline: n.Now().AddDate(3, 0, 0).UnixMilli()})
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	expectFilterGapFor(n, 20*time.Second, joiner)
	if entry, limit := getFilter(joiner).Get(5), n.Now().Add(n.Config.GetRetention()+time.Minute); entry.Expiry == 0 || entry.Expiry > limit.UnixMilli() {
		t.Errorf("the joiner has the entry %v, expected an expiry up to %d", entry, limit.UnixMilli())
	}
}

func TestServersThatAllRestartedCoverTheirFiltersOnlyTogether(t *testing.T) {
	n := newCoveredNetwork(t, 16)
	servers := n.GetServers()
	entry := keyfilter.Entry{Fingerprint: 5, Expiry: keyfilter.RoundTime(n.Now().Add(n.Config.GetRetention()).UnixMilli())}
	mergeFilters(n, servers[:1], entry) // as if the others were backups
	simtest.Crash(servers...)
	simtest.Start(servers[1:]...)
	expectFilterGapFor(n, time.Minute, servers[1])
	servers[0].Start()
	waitForFilterCoverage(n, time.Minute, servers...)
	if stored := getFilter(servers[1]).Get(entry.Fingerprint); stored != entry {
		t.Errorf("a restarted server covers its keys with the entry %v, expected %v", stored, entry)
	}
}

// The restored server has acknowledged an intent whose other requests are still in flight, and the view does not change.
func TestRestoredServerCopiesOnlyAfterIntentsInFlight(t *testing.T) {
	n := newCoveredNetwork(t, 20, simtest.DisableTimedRepair)
	restored, others := n.GetServers()[0], n.GetServers()[1:]
	epoch := restored.Peer.GetHolder(simtest.OldVersion).Member.GetView().Epoch
	restored.Crash()
	restored.Start()
	expectFilterGapFor(n, n.Config.MembershipLease, restored)
	entry := keyfilter.Entry{Fingerprint: 5, Expiry: keyfilter.RoundTime(n.Now().Add(n.Config.GetRetention()).UnixMilli())}
	mergeFilters(n, others[:10], entry)
	waitForFilterCoverage(n, 3*n.Config.MembershipLease, restored)
	if stored, v := getFilter(restored).Get(entry.Fingerprint), restored.Peer.GetHolder(simtest.OldVersion).Member.GetView(); stored != entry || v.Epoch != epoch {
		t.Errorf("the server covers view %d with the entry %v, expected view %d and %v", v.Epoch, stored, epoch, entry)
	}
}

func TestFilterGapOutlastsAWaiverAndEveryDeadline(t *testing.T) {
	n := newCoveredNetwork(t, 20, simtest.UseShortLifetime)
	simtest.Crash(n.GetServers()[:11]...)
	lossTime, joiner := n.Elapsed(), n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.Run(3 * n.Config.MembershipLease)
	n.DeclareCrashed()
	n.MustExecute(policy.CommandWaive)
	expectFilterGapFor(n, lossTime+n.Config.GetHorizon()+n.Config.GetRetention()-n.Elapsed(), joiner)
	waitForFilterCoverage(n, time.Minute, joiner)
}

func TestFilterCoverageSurvivesGracefulStopsOfMostReplicas(t *testing.T) {
	for name, joinCount := range map[string]int{"after as many have joined": 24, "without joins": 0} {
		t.Run(name, func(t *testing.T) {
			n := newCoveredNetwork(t, 36, simtest.UseProductionTimers)
			n.Store(n.OldClient, 100)
			leavers := n.SelectServers(max(joinCount, 18))
			for range joinCount {
				n.AddPeer(config.RoleServer, simtest.OldVersion)
			}
			n.WaitUntilReady()
			n.Stop(leavers...)
			isCovered := n.WaitUntil(2*time.Minute, func() bool { return !slices.ContainsFunc(n.GetServers(), hasFilterGap) })
			n.ExpectAbsent(n.NewContents(20), n.OldClient)
			if !isCovered {
				t.Error("a filter has a gap 2 minutes after the stops")
			}
		})
	}
}
