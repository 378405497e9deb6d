package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// filterTraffic is the sum over all filter pulls. size is the bytes in both directions.
type filterTraffic struct{ callCount, size int }

func observeFilterTraffic(n *simtest.Network) *filterTraffic {
	traffic := &filterTraffic{}
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, encoded []byte) {
		switch message.(type) {
		case *wire.PullFilter:
			traffic.callCount, traffic.size = traffic.callCount+1, traffic.size+len(encoded)
		case *wire.PullFilterReply:
			traffic.size += len(encoded)
		}
	}
	return traffic
}

// plantUnequalFilters adds count entries, as bulk announces leave them. A replica lacks missingShare
// of its entries, and has as many without their deadline. It returns the merge of all filters.
func plantUnequalFilters(n *simtest.Network, count int, missingShare float64) (entries []keyfilter.Entry) {
	expiry := keyfilter.RoundTime(n.Now().Add(n.Config.GetRetention() - time.Minute).UnixMilli())
	for range count {
		entries = append(entries, keyfilter.Entry{Fingerprint: keyfilter.Fingerprint(n.Random().Uint64()) & keyfilter.MaxFingerprint, Expiry: expiry, Deadline: expiry})
	}
	keyfilter.Entries(entries).Sort()
	for _, server := range n.GetServers() {
		var planted []keyfilter.Entry
		for _, entry := range selectOwnEntries(server, entries) {
			if draw := n.Random().Float64(); draw >= 2*missingShare {
				planted = append(planted, entry)
			} else if draw >= missingShare {
				planted = append(planted, keyfilter.Entry{Fingerprint: entry.Fingerprint, Expiry: expiry})
			}
		}
		mergeFilters(n, []*simulation.Node{server}, planted...)
	}
	return entries
}

func selectOwnEntries(server *simulation.Node, entries []keyfilter.Entry) (selected []keyfilter.Entry) {
	keys := server.Peer.GetHolder(simtest.OldVersion).Member.GetKeys()
	for _, entry := range entries {
		if keys.Contains(entry.Fingerprint.GetFirstPosition()) {
			selected = append(selected, entry)
		}
	}
	return selected
}

// expectFilterEntries returns the number of entries that servers must have together.
func expectFilterEntries(n *simtest.Network, entries []keyfilter.Entry, servers ...*simulation.Node) (count int) {
	n.T.Helper()
	for _, server := range servers {
		for _, entry := range selectOwnEntries(server, entries) {
			if count++; getFilter(server).Get(entry.Fingerprint).Expiry != entry.Expiry {
				n.T.Fatalf("%s covers its keys with the entry %v, expected %v", server.Name, getFilter(server).Get(entry.Fingerprint), entry)
			}
		}
	}
	return count
}

func TestJoinerComparesUnequalFiltersCheaply(t *testing.T) {
	const maxCallCount, maxEntrySize = 100, 45
	n := newCoveredNetwork(t, 30, simtest.UseProductionLeases)
	entries, traffic := plantUnequalFilters(n, 100_000, 0.1), observeFilterTraffic(n)
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	waitForFilterCoverage(n, time.Minute, joiner)
	n.Run(n.Config.MembershipLease)
	entrySize := traffic.size / expectFilterEntries(n, entries, joiner)
	if t.Logf("the join took %d calls and %d B an entry", traffic.callCount, entrySize); traffic.callCount > maxCallCount || entrySize > maxEntrySize {
		t.Errorf("expected at most %d calls and %d B", maxCallCount, maxEntrySize)
	}
}

// Earlier releases ignore the request for Bloom filters.
func TestJoinerCopiesUnequalFiltersWithoutBloomFilters(t *testing.T) {
	n := newCoveredNetwork(t, 20, simtest.UseProductionLeases)
	entries := plantUnequalFilters(n, 40_000, 0.1)
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		if pull, isPull := request.(*wire.PullFilter); isPull {
			pull.AcceptsBloomFilters = false
		}
		return false
	})
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	waitForFilterCoverage(n, time.Minute, joiner)
	expectFilterEntries(n, entries, joiner)
}

func TestRestartedServersCompareUnequalFiltersInFewCalls(t *testing.T) {
	n := newCoveredNetwork(t, 30, simtest.UseProductionLeases)
	servers, entries, traffic := n.GetServers(), plantUnequalFilters(n, 100_000, 0.02), observeFilterTraffic(n)
	simtest.Crash(servers...)
	simtest.Start(servers...)
	waitForFilterCoverage(n, 3*n.Config.MembershipLease, servers...)
	n.Run(n.Config.MembershipLease)
	expectFilterEntries(n, entries, servers...)
	pairCount := len(servers) * (len(servers) - 1)
	if t.Logf("%d pairs took %d calls and %d B", pairCount, traffic.callCount, traffic.size); traffic.callCount > 2*pairCount {
		t.Error("expected at most 2 calls a pair")
	}
}

// The gap that awaits the lost server lasts. Each view change causes another round of pulls, so that its return ends the gap at once.
func TestLastingFilterGapCausesFewCallsUnderChurn(t *testing.T) {
	n := newCoveredNetwork(t, 16, simtest.UseProductionTimers)
	servers := n.GetServers()
	simtest.Crash(servers...)
	simtest.Start(servers[1:]...)
	expectFilterGapFor(n, 5*time.Minute, servers[1])
	probeCount := 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isPull := message.(*wire.PullFilter); isPull && from == servers[1].Endpoint {
			probeCount++
		}
	}
	for range 6 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
		n.Run(20 * time.Second)
	}
	if t.Logf("a server made %d calls in 2 minutes", probeCount); probeCount > 3*len(servers) {
		t.Errorf("expected at most %d", 3*len(servers))
	}
	servers[0].Start()
	waitForFilterCoverage(n, n.Config.MembershipLease, servers[1])
}
