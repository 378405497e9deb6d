package lookup_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func findWithOptions(n *simtest.Network, reader *simulation.Node, content []byte, options lookup.Options) lookup.Result {
	return simulation.Await(n.Cluster, func(done func(lookup.Result)) { reader.Peer.Find(content, options, done) })
}

func countRequests(trace *lookup.Trace, matches func(lookup.TracedRequest) bool) int {
	return len(slices.DeleteFunc(slices.Clone(trace.Requests), func(r lookup.TracedRequest) bool { return !matches(r) }))
}

func TestTraceListsEveryRequestAndExplainsTheOutcome(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 0)
	stored, absent := n.Store(n.OldClient, 1)[0], n.NewContents(1)[0]
	if result := n.OldClient.Find(stored); result.Trace != nil || result.HopCount != 1 {
		t.Errorf("got trace %v and hop count %d, expected no trace and 1 hop from the cached view", result.Trace, result.HopCount)
	}
	found := findWithOptions(n, n.OldClient, stored, lookup.Options{IsTraced: true, Limit: 1})
	if count := countRequests(found.Trace, func(r lookup.TracedRequest) bool { return r.ProviderCount == 1 && r.RoundTrip > 0 }); count != 1 || !strings.Contains(found.Trace.Reason, "limit") {
		t.Errorf("expected one reply with the provider and the limit as the reason, got %+v", found.Trace)
	}

	// One replica is down, and one has lost its lease.
	replicas := n.GetReplicas(simtest.OldVersion, absent)
	simtest.Crash(replicas[0])
	isRelayed := false
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) { _, isRelayed = message.(*wire.Relay) }
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		isCut := from == replicas[1].Endpoint && (isRelayed || slices.Contains(n.Config.Coordinators, to))
		return time.Millisecond, !isCut
	}
	n.Run(n.Config.MembershipLease)
	result := findWithOptions(n, n.OldClient, absent, lookup.Options{IsTraced: true})
	if result.Outcome != lookup.NotFound || len(result.Trace.Requests) != result.RequestCount || !strings.Contains(result.Trace.Reason, "absence quorum") {
		t.Fatalf("expected NOT_FOUND with %d traced requests, got %s and %+v", result.RequestCount, result.Outcome, result.Trace)
	}
	if count := countRequests(result.Trace, func(r lookup.TracedRequest) bool { return r.IsAuthoritative }); count < 18 {
		t.Errorf("%d replies are authoritative, expected at least 18", count)
	}
	for _, request := range result.Trace.Requests {
		if request.Status == lookup.StatusReplied && request.IsAuthoritative == (request.Reason != "") {
			t.Errorf("expected a reason exactly if the reply has no authority, got %+v", request)
		}
		if request.Server == replicas[0].Endpoint && request.Status == lookup.StatusReplied || request.Server == replicas[1].Endpoint && request.IsAuthoritative {
			t.Errorf("a crashed server replied, or one without a lease has authority: %+v", request)
		}
	}
}

func TestLookupIsDefiniteWhenItsOnlyRecordExpires(t *testing.T) {
	const delay = 100 * time.Millisecond
	for name, expected := range map[string]lookup.Outcome{"lapsed": lookup.NotFound, "renewed after the replies": lookup.Found} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 20, 0)
			content, servers := n.NewContents(1)[0], n.GetServers()
			provider := n.AddPeer(config.RoleClient, simtest.OldVersion)
			n.WaitUntilReady()
			// Three replicas reply at once. The replies of the others arrive after the expiry.
			n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
				if to == n.OldClient.Endpoint && !slices.ContainsFunc(servers[:3], func(s *simulation.Node) bool { return s.Endpoint == from }) {
					return delay, true
				}
				return time.Millisecond, true
			}
			for range 8 { // the reader learns which replicas are near
				n.ExpectAbsent([][]byte{content}, n.OldClient)
				n.Run(2 * delay)
			}
			plantLease := func(sequence uint64, lifetime time.Duration) {
				n.PlantLease(provider, content, servers, sequence, n.Now().Add(lifetime))
			}
			plantLease(1, delay*9/10)
			if expected == lookup.Found {
				n.AfterFunc(delay*8/10, func() { plantLease(2, time.Minute) })
			}
			emittedCount := 0
			result := findWithOptions(n, n.OldClient, content, lookup.Options{OnProvider: func(lookup.Provider) { emittedCount++ }})
			if result.Outcome != expected || emittedCount != 1 {
				t.Errorf("got %s (%s) after %d streamed providers, expected %s after 1", result.Outcome, result.Reason, emittedCount, expected)
			}
		})
	}
}

// observeReads counts the reads that reader sends from now on, by keyspace.
func observeReads(n *simtest.Network, reader *simulation.Node) (pageCounts, digestCounts map[keyspace.Version]int) {
	pageCounts, digestCounts = map[keyspace.Version]int{}, map[keyspace.Version]int{}
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if query, isQuery := message.(*wire.Query); !isQuery || from != reader.Endpoint || query.Read == nil {
			return
		} else if query.Read.NeedsDigests {
			digestCounts[query.Context.Keyspace]++
		} else {
			pageCounts[query.Context.Keyspace]++
		}
	}
	return pageCounts, digestCounts
}

// setSiteDelays puts nodes at one site and all others at another. The one-way delay
// is 5 ms within a site and 100 ms between them.
func setSiteDelays(n *simtest.Network, nodes []*simulation.Node) {
	isAtSite := func(endpoint identity.Endpoint) bool {
		return slices.ContainsFunc(nodes, func(node *simulation.Node) bool { return node.Endpoint == endpoint })
	}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if isAtSite(from) != isAtSite(to) {
			return 100 * time.Millisecond, true
		}
		return 5 * time.Millisecond, true
	}
}

func TestFirstProviderComesFromTheNearestReplicas(t *testing.T) {
	n := simtest.NewNetwork(t, 17, 0)
	var site []*simulation.Node
	for _, role := range []config.Role{config.RoleServer, config.RoleServer, config.RoleServer, config.RoleClient} {
		site = append(site, n.AddPeer(role, simtest.OldVersion))
	}
	setSiteDelays(n, site)
	n.WaitUntilReady()
	contents, near, reader := n.Store(n.OldClient, 3), site[:3], site[3]
	n.Run(time.Second)
	for index, content := range contents {
		// Each of the near replicas but the last is lost in turn.
		simtest.Crash(near[:index]...)
		start := n.Elapsed()
		result := findWithOptions(n, reader, content, lookup.Options{Limit: 1})
		if elapsed := n.Elapsed() - start; result.Outcome != lookup.Found || elapsed >= 100*time.Millisecond || result.RequestCount > 2+index {
			t.Errorf("with %d near replicas down, got %s after %v and %d requests, expected it from a near one in at most %d", index, result.Outcome, elapsed, result.RequestCount, 2+index)
		}
	}
}

func TestOnlyTheNearestReplicasSendPages(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{5 * time.Millisecond: 1, 35 * time.Millisecond: routing.RaceWidth} {
		t.Run(delay.String(), func(t *testing.T) {
			n := simtest.NewNetwork(t, 20, 0)
			n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return delay, true }
			stored := n.Store(n.OldClient, 1)
			for range 30 { // the estimates of round trips rise slowly
				n.ExpectAbsent(n.NewContents(1), n.OldClient)
			}
			pageCounts, digestCounts := observeReads(n, n.OldClient)
			n.ExpectFound(stored, n.OldClient, n.OldClient)
			n.ExpectAbsent(n.NewContents(1), n.OldClient)
			if pageCounts[simtest.OldVersion] != 2*expectedCount || digestCounts[simtest.OldVersion] != 2*(keyspace.ReplicaCount-expectedCount) {
				t.Errorf("two lookups asked for %d pages and %d digests, expected %d pages each and digests from the other replicas", pageCounts[simtest.OldVersion], digestCounts[simtest.OldVersion], expectedCount)
			}
		})
	}
}

func TestDigestOfOneHolderPreventsNotFound(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	servers, reader := n.GetServers(), n.AddPeer(config.RoleClient, simtest.OldVersion)
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		// The holder is asked for a digest, which arrives before the quorum. Its page arrives after it.
		switch index := slices.IndexFunc(servers, func(s *simulation.Node) bool { return s.Endpoint == from }); {
		case to != reader.Endpoint || index < 2:
			return time.Millisecond, true
		case index == 2:
			return 70 * time.Millisecond, true
		}
		return 100 * time.Millisecond, true
	}
	n.WaitUntilReady()
	contents := n.NewContents(1)
	n.ExpectFound(contents, n.Plant(contents[0], servers[2:3]), reader)
}

func TestPreferNewReadsTheOldKeyspaceOnlyAfterAMiss(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 16)
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.Run(n.Config.HeartbeatInterval)
	stored := n.Store(n.NewClient, 1)[0]
	pageCounts, digestCounts := observeReads(n, n.NewClient)
	if result := findWithOptions(n, n.NewClient, stored, lookup.Options{Limit: 1}); result.Outcome != lookup.Found || pageCounts[simtest.OldVersion]+digestCounts[simtest.OldVersion] > 0 {
		t.Fatalf("got %s after %v and %v reads, expected FOUND and none in keyspace 1", result.Outcome, pageCounts, digestCounts)
	}
	start := n.Elapsed()
	n.ExpectAbsent(n.NewContents(1), n.NewClient)
	if elapsed := n.Elapsed() - start; elapsed >= n.NewClient.Peer.Router.GetHedgeDelay() || digestCounts[simtest.NewVersion] > 0 {
		t.Errorf("NOT_FOUND took %v and %d digests of keyspace 2, expected less than a hedge delay and none", elapsed, digestCounts[simtest.NewVersion])
	}
}

func TestCrowdOfCallsSharesLookups(t *testing.T) {
	const callCount = 1000
	n := simtest.NewNetwork(t, 20, 0)
	stored := n.Store(n.OldClient, 1)[0]
	for _, c := range []struct {
		content  []byte
		limit    int
		expected lookup.Outcome
	}{{stored, 1, lookup.Found}, {stored, 0, lookup.Found}, {n.NewContents(1)[0], 0, lookup.NotFound}} {
		doneCount, requestCount := 0, 0
		for index := range callCount {
			streamedCount := 0
			options := lookup.Options{Limit: c.limit, OnProvider: func(lookup.Provider) { streamedCount++ }}
			cancel := n.OldClient.Peer.Find(c.content, options, func(result lookup.Result) {
				if doneCount++; index%2 == 0 || result.Outcome != c.expected || streamedCount != len(result.Providers) {
					t.Errorf("call %d got %s after %d streamed providers, expected %s for odd calls only", index, result.Outcome, streamedCount, c.expected)
				}
				requestCount += result.RequestCount
			})
			if index%2 == 0 {
				cancel()
			}
			n.Run(20 * time.Microsecond)
		}
		if n.Run(time.Second); doneCount != callCount/2 || requestCount > 6*keyspace.ReplicaCount {
			t.Errorf("%d calls ended %s after %d requests, expected %d after at most %d", doneCount, c.expected, requestCount, callCount/2, 6*keyspace.ReplicaCount)
		}
	}
}

func TestCallNeverSharesAnAbsenceThatIsOlderThanItself(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	content := n.NewContents(1)[0]
	n.ExpectAbsent([][]byte{content}, n.OldClient)
	// Replies are slow, so the first lookup is still running when the record is stored.
	n.Link = func(_, to identity.Endpoint) (time.Duration, bool) {
		if to == n.OldClient.Endpoint {
			return 20 * time.Millisecond, true
		}
		return 100 * time.Microsecond, true
	}
	var first lookup.Result
	n.OldClient.Peer.Find(content, lookup.Options{}, func(result lookup.Result) { first = result })
	n.Run(25 * time.Millisecond)
	n.Plant(content, n.GetServers())
	if second := n.OldClient.Find(content); first.Outcome != lookup.NotFound || second.Outcome != lookup.Found {
		t.Errorf("got %q and %q, expected NOT_FOUND before the write and FOUND after it", first.Outcome, second.Outcome)
	}
}

func TestHotKeyIsCachedOnlyBrieflyAndUntilItsExpiry(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	content, lifetime := n.NewContents(1)[0], 2*time.Second
	expiry := n.Now().Add(lifetime).Truncate(time.Millisecond)
	n.PlantUntil(content, n.GetServers(), expiry)
	cachedCount, lookupCount := 0, 0
	for end := expiry.Add(100 * time.Millisecond); n.Now().Before(end); n.Run(time.Millisecond) {
		result := findWithOptions(n, n.OldClient, content, lookup.Options{Limit: 1})
		if isExpired := !n.Now().Before(expiry); isExpired != (result.Outcome == lookup.NotFound) {
			t.Fatalf("got %s at %v after the expiry", result.Outcome, n.Now().Sub(expiry))
		}
		switch {
		case result.RequestCount == 0 && result.Outcome != lookup.Found:
			t.Fatalf("%s came from the cache", result.Outcome)
		case result.RequestCount == 0:
			cachedCount++
		case result.Outcome == lookup.Found:
			lookupCount++
		}
	}
	// Three lookups make the key hot, and one follows every third of a second.
	if cachedCount < 1000 || lookupCount < 7 || lookupCount > 9 {
		t.Errorf("%d calls were answered from the cache and %d by a lookup, expected at least 1000, and 7 to 9", cachedCount, lookupCount)
	}
}

func TestNewReaderSkipsAKeyspaceWithoutServers(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	result := findWithOptions(n, n.NewClient, n.NewContents(1)[0], lookup.Options{IsTraced: true})
	if count := countRequests(result.Trace, func(r lookup.TracedRequest) bool { return r.Keyspace == simtest.NewVersion }); result.Outcome != lookup.NotFound || count > 0 {
		t.Errorf("got %s after %d requests in keyspace 2, expected NOT_FOUND after none", result.Outcome, count)
	}
}
