package lookup_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

const settlementQuorum = keyspace.ReplicaCount/2 + 1

// nameThreshold makes the replies of all servers to reads name the highest priority of band.
func nameThreshold(n *simtest.Network, band flow.Band, isLasting bool) {
	threshold := flow.Threshold(band.Highest).MarkLasting(isLasting)
	for _, server := range n.GetServers() {
		editReadReplies(server, func(reply *wire.QueryReply) { reply.Threshold = threshold })
	}
}

func newWarmNetwork(t *testing.T, contentCount int) (*simtest.Network, [][]byte) {
	t.Helper()
	n := simtest.NewNetwork(t, keyspace.ReplicaCount, 0, simtest.UseProductionLeases)
	contents := n.Store(n.OldClient, contentCount)
	n.ExpectAbsent(n.NewContents(3), n.OldClient)
	n.Run(5 * time.Second)
	return n, contents
}

func TestLastingOverloadShedsListsBeforeProofs(t *testing.T) {
	n, contents := newWarmNetwork(t, 5)
	for _, band := range []flow.Band{flow.ListBand, flow.ProofBand} {
		nameThreshold(n, band, true)
		for _, content := range contents {
			n.Run(5 * time.Second) // as for an occasional client, no earlier threshold counts
			if result := n.ExpectOutcome(n.OldClient, content, lookup.Found); !result.IsPartial || result.RequestCount != settlementQuorum {
				t.Errorf("in %v, IsPartial is %t after %d requests, expected true after %d", band, result.IsPartial, result.RequestCount, settlementQuorum)
			}
		}
		n.Run(5 * time.Second)
		if band == flow.ListBand {
			n.ExpectAbsent(n.NewContents(5), n.OldClient)
		}
	}
	// The first proof waits for its turn, and reads further replicas for their thresholds.
	for _, expected := range []struct {
		minDuration  time.Duration
		requestCount int
	}{{flow.OverloadDelay, 4}, {0, 2}} {
		startTime := n.Elapsed()
		result := n.ExpectOutcome(n.OldClient, n.NewContents(1)[0], lookup.Unavailable)
		if duration := n.Elapsed() - startTime; result.RequestCount != expected.requestCount || duration < expected.minDuration || duration > expected.minDuration+time.Second {
			t.Errorf("the shed proof took %d requests and %v, expected %+v", result.RequestCount, duration, expected)
		}
	}
}

// The 9 nearest replicas have missed the withdrawal, or the others lack the entry and so show none in their pages.
func TestShedListHasNoWithdrawnRecord(t *testing.T) {
	n := newWithdrawalNetwork(t)
	servers, staleCount := n.GetServers(), settlementQuorum-2
	shortenLinks(n, servers[:staleCount])
	n.ExpectAbsent(n.NewContents(3), n.OldClient)
	nameThreshold(n, flow.ProofBand, true)
	for _, holderCount := range []int{len(servers), staleCount} {
		content := n.NewContents(1)[0]
		n.PlantWithdrawal(n.Plant(content, servers[:holderCount]), servers[staleCount:])
		n.Run(5 * time.Second)
		n.ExpectOutcome(n.OldClient, content, lookup.Unavailable, lookup.NotFound)
	}
}

func TestBriefOverloadOnlyDelaysListsAndProofs(t *testing.T) {
	n, contents := newWarmNetwork(t, 1)
	nameThreshold(n, flow.FirstBand, false)
	var results []lookup.Result
	for _, content := range [][]byte{contents[0], n.NewContents(1)[0]} {
		n.OldClient.Peer.Find(content, lookup.Options{}, func(result lookup.Result) { results = append(results, result) })
	}
	if n.Run(flow.OverloadDelay); len(results) > 0 {
		t.Fatalf("got %+v during the overload, expected both lookups to wait", results)
	}
	for _, server := range n.GetServers() {
		server.Host.SetHandler(server.Peer)
	}
	if n.Run(3 * time.Second); len(results) != 2 {
		t.Fatalf("%d lookups have ended after the overload, expected 2", len(results))
	}
	for _, result := range results {
		if result.Outcome == lookup.Unavailable || result.IsPartial || result.RequestCount > keyspace.ReplicaCount+1 {
			t.Errorf("got %+v, expected a complete result after one read of each replica", result)
		}
	}
}

// The reader's other lookups keep its thresholds recent, so these two need no reads of their own for that.
func TestLongTimeoutOutlastsShedListsAndProofs(t *testing.T) {
	n, contents := newWarmNetwork(t, 2)
	nameThreshold(n, flow.ProofBand, true)
	for expected, content := range map[lookup.Outcome][]byte{lookup.Found: contents[0], lookup.NotFound: n.NewContents(1)[0]} {
		var result lookup.Result
		n.OldClient.Peer.Find(content, lookup.Options{Timeout: 2 * lookup.DefaultTimeout}, func(ended lookup.Result) { result = ended })
		for result.Outcome == "" {
			n.ExpectOutcome(n.OldClient, contents[1], lookup.Found)
			n.Run(time.Second)
		}
		if result.Outcome != expected || result.IsPartial {
			t.Errorf("got %+v, expected a complete %s", result, expected)
		}
	}
}

func TestDelayedProofIsShedOnceTooLittleOfItsTimeoutIsLeft(t *testing.T) {
	const timeout = 5 * time.Second
	n, _ := newWarmNetwork(t, 1)
	nameThreshold(n, flow.FirstBand, false)
	startTime := n.Elapsed()
	result := findWithOptions(n, n.OldClient, n.NewContents(1)[0], lookup.Options{Timeout: timeout})
	if duration := n.Elapsed() - startTime; duration < flow.OverloadDelay || duration >= timeout || !strings.Contains(result.Reason, "overloaded") {
		t.Errorf("the lookup ended after %v because %q, expected an overload shortly before %v", duration, result.Reason, timeout)
	}
}

// The servers refuse nothing, so only the reader's own limiter sheds.
func TestOverloadedReaderFindsStoredContent(t *testing.T) {
	s := newLookupStream(simtest.NewNetwork(t, keyspace.ReplicaCount, 0, simtest.UseProductionLeases))
	s.run(time.Second, 0)
	saturateServers(s.network, 250*time.Millisecond)
	if s.run(10*time.Second, 1); !s.network.OldClient.Peer.Router.Limiter.IsOverloaded() {
		t.Fatal("the reader's limiter is not overloaded")
	}
	s.expectNoFailure()
}

func TestSaturatedServersOfV2AreReadOnlyBesideAProof(t *testing.T) {
	n := simtest.NewNetwork(t, keyspace.ReplicaCount, 16)
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.Run(n.Config.HeartbeatInterval)
	contents := n.Store(n.NewClient, 1)
	saturateServers(n, 0)
	n.ExpectAbsent(n.NewContents(3), n.NewClient)
	for _, test := range []struct {
		content        []byte
		limit          int
		hasOld, hasNew bool
	}{{contents[0], 0, true, false}, {contents[0], 1, false, true}, {n.NewContents(1)[0], 0, true, true}} {
		n.Run(time.Second)
		var versions keyspace.Versions
		for _, request := range findWithOptions(n, n.NewClient, test.content, lookup.Options{Limit: test.limit, IsTraced: true}).Trace.Requests {
			versions |= keyspace.NewVersions(request.Keyspace)
		}
		if versions.Contains(simtest.OldVersion) != test.hasOld || versions.Contains(simtest.NewVersion) != test.hasNew {
			t.Errorf("the lookup read the keyspaces %v, expected %+v", versions.List(), test)
		}
	}
}

// A majority must still settle each claim, although so many replicas are silent that the others are asked late.
func TestShedListWaitsForAMajorityOfTheReplicas(t *testing.T) {
	n, contents := newWarmNetwork(t, 5)
	nameThreshold(n, flow.ProofBand, true)
	simtest.Crash(n.GetServers()[:n.Config.FaultCount]...)
	for _, content := range contents {
		result, replyCount := findWithOptions(n, n.OldClient, content, lookup.Options{IsTraced: true}), 0
		for _, request := range result.Trace.Requests {
			if request.ClaimCount > 0 {
				replyCount++
			}
		}
		if result.Outcome != lookup.Found || replyCount < settlementQuorum {
			t.Errorf("got %s after %d replicas listed the claim, expected found after %d", result.Outcome, replyCount, settlementQuorum)
		}
	}
}

// Without leases a bulk lookup proves nothing, so all ids of a list start their own lookups at once.
func TestListsWithAShortTimeoutAreFoundWithoutCoordinators(t *testing.T) {
	const idCount, listCount = 190, 4
	n, contents := newWarmNetwork(t, idCount)
	simtest.Crash(n.Coordinators...)
	n.Run(2 * n.Config.MembershipLease)
	saturateServers(n, 300*time.Millisecond)
	counts := map[lookup.Outcome]int{}
	for range listCount {
		for _, content := range contents {
			n.OldClient.Peer.Find(content, lookup.Options{Timeout: 2 * time.Second}, func(result lookup.Result) { counts[result.Outcome]++ })
		}
		n.Run(2 * time.Second)
	}
	if n.Run(time.Second); counts[lookup.Found] != idCount*listCount {
		t.Errorf("the outcomes are %v, expected %d times found", counts, idCount*listCount)
	}
}

func TestListsStayShedBrieflyAfterALastingThreshold(t *testing.T) {
	n, contents := newWarmNetwork(t, 1)
	nameThreshold(n, flow.ListBand, true)
	n.ExpectOutcome(n.OldClient, contents[0], lookup.Found)
	for _, server := range n.GetServers() {
		server.Host.SetHandler(server.Peer)
	}
	for _, expected := range []bool{true, false} {
		if n.Run(3 * time.Second); n.ExpectOutcome(n.OldClient, contents[0], lookup.Found).IsPartial != expected {
			t.Errorf("IsPartial is %t at %v, expected %t", !expected, n.Elapsed(), expected)
		}
	}
}

func TestThreeSlowServersThatReplyFirstEndNoProof(t *testing.T) {
	n := simtest.NewNetwork(t, keyspace.ReplicaCount, 0, simtest.UseProductionLeases)
	slow := n.GetServers()[:3]
	shortenLinks(n, slow)
	n.ExpectAbsent(n.NewContents(3), n.OldClient)
	for _, server := range slow {
		editReadReplies(server, func(reply *wire.QueryReply) { reply.Threshold = flow.Threshold(flow.FirstBand.Highest) })
	}
	n.Run(5 * time.Second)
	n.ExpectAbsent(n.NewContents(1), n.OldClient)
}

// shortenLinks makes the links of servers faster than all others.
func shortenLinks(n *simtest.Network, servers []*simulation.Node) {
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if slices.ContainsFunc(servers, func(server *simulation.Node) bool { return from == server.Endpoint || to == server.Endpoint }) {
			return time.Millisecond, true
		}
		return 20 * time.Millisecond, true
	}
}
