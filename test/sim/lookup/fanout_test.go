package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

const fanOutRoundTrip = 20 * time.Millisecond

// newBusyReaderNetwork has a new client that prefers v2, while only v1 is complete.
func newBusyReaderNetwork(t *testing.T) (n *simtest.Network, stored [][]byte) {
	n = simtest.NewNetwork(t, 24, 20, simtest.UseProductionLifetime)
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.OldClient.Start()
	n.WaitUntilReady()
	n.Run(2 * n.Config.HeartbeatInterval)
	stored = n.Store(n.NewClient, 3)
	n.DelayLinks(n.NewClient, fanOutRoundTrip/2)
	n.DelayLinks(n.OldClient, fanOutRoundTrip/2)
	if complete := n.GetServerPolicy().Complete; complete != keyspace.NewVersions(simtest.OldVersion) {
		t.Fatalf("keyspaces %v are complete, expected only v1", complete.List())
	}
	return n, stored
}

func TestBusyReaderEndsALookupInOneRoundTrip(t *testing.T) {
	n, stored := newBusyReaderNetwork(t)
	for _, reader := range []*simulation.Node{n.OldClient, n.NewClient} {
		n.ExpectNotFound(n.NewContents(40), reader)
		for expected, content := range map[lookup.Outcome][]byte{lookup.Found: stored[0], lookup.NotFound: n.NewContents(1)[0]} {
			startTime, result := n.Elapsed(), n.ExpectOutcome(reader, content, expected)
			if duration := n.Elapsed() - startTime; duration > fanOutRoundTrip*3/2 || result.RequestCount > keyspace.ReplicaCount+2 || result.IsPartial {
				t.Errorf("%s got %+v after %v, expected one round trip of %v and one read of each replica", reader.Name, result, duration, fanOutRoundTrip)
			}
		}
	}
}

func TestBusyReaderShowsV1NoKeyThatOnePageOfV2Answers(t *testing.T) {
	n, stored := newBusyReaderNetwork(t)
	n.ExpectNotFound(n.NewContents(40), n.NewClient)
	result := findWithOptions(n, n.NewClient, stored[0], lookup.Options{Limit: 1, IsTraced: true})
	if count := countRequests(result.Trace, func(r lookup.TracedRequest) bool { return r.Keyspace == simtest.OldVersion }); result.Outcome != lookup.Found || count > 0 {
		t.Errorf("the outcome is %s after %d requests in v1, expected found after none", result.Outcome, count)
	}
}

func TestBusyReaderAsksFewReplicasWhileItsFirstProviderEndsMostLookups(t *testing.T) {
	n, stored := newBusyReaderNetwork(t)
	var result lookup.Result
	for range 40 {
		result = findWithOptions(n, n.OldClient, stored[0], lookup.Options{Limit: 1, IsTraced: true})
	}
	if result.Outcome != lookup.Found || result.RequestCount > 2 {
		t.Errorf("the outcome is %s after %d requests, expected found after at most 2", result.Outcome, result.RequestCount)
	}
}

// The digests of the other replicas wait for the first page, but only until that is overdue.
func TestBusyReaderFindsARecordWhoseNearestReplicaHasCrashed(t *testing.T) {
	n, stored := newBusyReaderNetwork(t)
	nearest := n.GetReplicas(simtest.OldVersion, stored[0])[0]
	setFixedDelays(n, nearest)
	n.ExpectNotFound(n.NewContents(40), n.OldClient)
	simtest.Crash(nearest)
	startTime := n.Elapsed()
	if n.ExpectOutcome(n.OldClient, stored[0], lookup.Found); n.Elapsed()-startTime > 150*time.Millisecond {
		t.Errorf("the lookup took %v, expected a few round trips of 30 ms", n.Elapsed()-startTime)
	}
}

// The replies are far later than the reader expects, as when a whole crowd starts at once.
func TestCrowdOfCallsWaitsForALateFirstReply(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
	content := n.Store(n.OldClient, 1)[0]
	n.ExpectNotFound(n.NewContents(3), n.OldClient)
	n.DelayLinks(n.OldClient, 100*time.Millisecond)
	foundCount, requestCount, lookups := 0, 0, map[*flow.Demand]bool{}
	n.ObserveCall = func(_ wire.Message, options host.CallOptions) {
		if options.Demand != nil { // each lookup has its own
			lookups[options.Demand] = true
		}
	}
	const callCount = 40
	for range callCount {
		n.OldClient.Peer.Find(content, lookup.Options{Limit: 1}, func(result lookup.Result) {
			if requestCount += result.RequestCount; result.Outcome == lookup.Found {
				foundCount++
			}
		})
		n.Run(20 * time.Millisecond)
	}
	if foundCount != callCount || len(lookups) != 1 {
		t.Errorf("%d of %d calls were found by %d lookups with %d requests, expected all by 1", foundCount, callCount, len(lookups), requestCount)
	}
}
