package lookup_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// plantProviders puts records of count providers on every replica of content in one keyspace.
func plantProviders(n *simtest.Network, version keyspace.Version, content []byte, count int) {
	n.T.Helper()
	var records []record.Record
	for index := range count {
		key := virtual.NewKey(50_000 + index)
		lease := &record.Lease{Sequence: 1, Expiry: n.Now().Add(n.Config.RecordLifetime).UnixMilli(), Serials: []record.SerialRange{{First: 1, Last: 1}}}
		lease.Sign(n.Config.ID, key)
		records = append(records, record.NewRecord(simulation.GetScheme(version), n.Config.ID, content, record.NewClaim(n.Config.ID, key, 1, content), lease))
	}
	for _, replica := range n.GetReplicas(version, content) {
		n.PutRecords(version, replica.Key.ID(), records, replica)
	}
}

func TestDistantReaderGetsEveryPage(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 0)
	n.DelayLinks(n.OldClient, 150*time.Millisecond)
	n.ExpectAbsent(n.NewContents(10), n.OldClient)
	for _, count := range []int{90, 500} {
		content := n.NewContents(1)[0]
		plantProviders(n, simtest.OldVersion, content, count)
		if result := findWithOptions(n, n.OldClient, content, lookup.Options{Limit: 1000}); len(result.Providers) != count || result.IsPartial {
			t.Errorf("the lookup returned %d of %d providers, and IsPartial is %t", len(result.Providers), count, result.IsPartial)
		}
	}
}

// prepareSlowLookup returns the check of a lookup of 150 providers, on a downlink that carries one copy of them in about listTime.
func prepareSlowLookup(n *simtest.Network, listTime time.Duration) func(testing.TB) {
	return prepareSlowLookupIn(n, simtest.OldVersion, listTime, time.Minute)
}

// prepareSlowLookupIn is prepareSlowLookup for records that only version has.
func prepareSlowLookupIn(n *simtest.Network, version keyspace.Version, listTime, timeout time.Duration) func(testing.TB) {
	const providerCount, providerSize = 150, 200
	content := n.NewContents(1)[0]
	plantProviders(n, version, content, providerCount)
	var size, totalSize int
	var idleTime time.Duration
	n.Observe = func(_, _ identity.Endpoint, _ wire.Message, encoded []byte) { size = len(encoded) }
	n.Link = func(_, to identity.Endpoint) (time.Duration, bool) {
		if to != n.OldClient.Endpoint {
			return time.Millisecond, true
		}
		idleTime, totalSize = max(idleTime, n.Elapsed())+time.Duration(size)*listTime/(providerCount*providerSize), totalSize+size
		return idleTime - n.Elapsed() + time.Millisecond, true
	}
	result := findWithOptions(n, n.OldClient, content, lookup.Options{Limit: 1000, Timeout: timeout})
	n.T.Logf("the reader received %d bytes", totalSize)
	return func(t testing.TB) {
		if len(result.Providers) != providerCount || result.IsPartial {
			t.Errorf("the lookup returned %d of %d providers, and IsPartial is %t", len(result.Providers), providerCount, result.IsPartial)
		}
	}
}

func TestReaderOnASlowLinkGetsEveryPage(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 0, simtest.UseProductionLeases)
	prepareSlowLookup(n, n.Config.RequestTimeout/8)(t)
}

func TestReaderGetsPagesThatOutlastARequestTimeout(t *testing.T) {
	simtest.RunWithSeeds(t, []uint64{1, 30}, func(t *testing.T, seed uint64) {
		n := simtest.NewSeededNetwork(t, seed, 22, 0, simtest.UseProductionLeases)
		prepareSlowLookup(n, 3*n.Config.RequestTimeout)(t)
	})
}

func TestOldReaderGetsBridgedPagesThatOutlastTheirTimeout(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10)
	n.MoveToNewOnly()
	n.MustExecute(policy.CommandStepBack)
	n.Run(3 * n.Config.MembershipLease)
	prepareSlowLookupIn(n, simtest.NewVersion, 3*n.Config.RequestTimeout, 8*time.Minute)(t)
}

func TestOldReaderGetsMoreThanOnePageThroughBridges(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10)
	n.MoveToNewOnly()
	n.MustExecute(policy.CommandStepBack)
	n.Run(3 * n.Config.MembershipLease)
	for _, test := range []struct{ count, limit int }{{90, 100}, {300, 1000}, {300, 200}} {
		content := n.NewContents(1)[0]
		plantProviders(n, simtest.NewVersion, content, test.count)
		if result := findWithOptions(n, n.OldClient, content, lookup.Options{Limit: test.limit}); len(result.Providers) != min(test.count, test.limit) || result.IsPartial != (test.count >= test.limit) {
			t.Errorf("with %+v, the lookup returned %d providers, and IsPartial is %t", test, len(result.Providers), result.IsPartial)
		}
	}
}

func TestListWithoutAnAbsenceQuorumIsPartial(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 0)
	content := n.Store(n.OldClient, 1)[0]
	if n.ExpectOutcome(n.OldClient, content, lookup.Found).IsPartial {
		t.Fatal("the list is partial without a fault")
	}
	holders := n.GetReplicas(simtest.OldVersion, content)[:3]
	n.Plant(content, holders)
	n.Partition(holders)
	if result := n.ExpectOutcome(n.OldClient, content, lookup.Found); len(result.Providers) < 2 && !result.IsPartial {
		t.Error("the list lacks a provider that is on 3 replicas, and is not partial")
	}
}

func TestListFromASupersededViewIsPartial(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
	content := n.Store(n.NewClient, 1)[0]
	n.ExpectFound([][]byte{content}, n.NewClient, n.OldClient)
	farthest := n.GetReplicas(simtest.OldVersion, content)[14:]
	n.Partition(append(slices.Clone(farthest), n.OldClient))
	for slices.Contains(n.GetReplicas(simtest.OldVersion, content), farthest[5]) {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	if results, err := n.AddPeer(config.RoleClient, simtest.OldVersion).Provide(content); err != nil || !results[0].IsStored || !farthest[0].Peer.GetHolder(simtest.OldVersion).Member.IsLeased() {
		t.Fatalf("the announce returned %+v (error %v), expected STORED within the leases of the cut-off replicas", results, err)
	}
	if result := n.ExpectOutcome(n.OldClient, content, lookup.Found); len(result.Providers) < 2 && !result.IsPartial {
		t.Error("the list lacks a confirmed provider, and is not partial")
	}
}

func TestLookupAcceptsTheLongestTimeout(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 0)
	for expected, content := range map[lookup.Outcome][]byte{lookup.Found: n.Store(n.OldClient, 1)[0], lookup.NotFound: n.NewContents(1)[0]} {
		if result := findWithOptions(n, n.OldClient, content, lookup.Options{Timeout: math.MaxInt64}); result.Outcome != expected || result.IsPartial {
			t.Errorf("the lookup returned %+v, expected a complete %s", result, expected)
		}
	}
}

// shedReadsUntil makes every server refuse the reads of all priorities until endTime.
func shedReadsUntil(n *simtest.Network, endTime time.Duration) {
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if query, isQuery := request.(*wire.Query); isQuery && query.Read != nil && query.Priority > 0 && n.Elapsed() < endTime {
				send(wire.NewOverloadFailure(math.MaxUint8))
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
}

// The second lookup of a key waits briefly for others to share it.
func TestDelayedLookupKeepsItsLongTimeout(t *testing.T) {
	const timeout = lookup.DefaultTimeout + time.Millisecond
	n := simtest.NewNetwork(t, 10, 0)
	contents, options := n.Store(n.OldClient, 2), lookup.Options{Timeout: timeout}
	shedReadsUntil(n, n.Elapsed()+timeout/3)
	var outcomes []lookup.Outcome
	addOutcome := func(result lookup.Result) { outcomes = append(outcomes, result.Outcome) }
	n.OldClient.Peer.Find(contents[0], options, addOutcome)
	n.OldClient.Peer.Find(contents[0], options, addOutcome)
	options.ShortenTimeout(time.Second)
	n.OldClient.Peer.Find(contents[1], options, addOutcome)
	if n.Run(timeout); !slices.Equal(outcomes, []lookup.Outcome{lookup.Found, lookup.Found, lookup.Found}) {
		t.Errorf("the outcomes are %v, expected %s for all 3 lookups", outcomes, lookup.Found)
	}
}

func TestLookupWithALongTimeoutOutlastsShedding(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0)
	content := n.Store(n.OldClient, 1)[0]
	endTime := n.Elapsed() + 30*time.Second
	shedReadsUntil(n, endTime)
	n.ExpectOutcome(n.OldClient, content, lookup.Unavailable)
	if result := findWithOptions(n, n.OldClient, content, lookup.Options{Timeout: time.Minute}); result.Outcome != lookup.Found {
		t.Errorf("the lookup ended %s at %v (%s), and the servers refused it until %v", result.Outcome, n.Elapsed(), result.Reason, endTime)
	}
}

// countFailedLookups looks up random contents at 50 a second, and counts the outcomes
// other than FOUND among those that isCounted accepts.
func countFailedLookups(n *simtest.Network, reader *simulation.Node, contents [][]byte, duration time.Duration, isCounted func([]byte) bool) (failureCount, totalCount int) {
	for end := n.Elapsed() + duration; n.Elapsed() < end; n.Run(20 * time.Millisecond) {
		content := contents[n.Random().IntN(len(contents))]
		reader.Peer.Find(content, lookup.Options{}, func(result lookup.Result) {
			if isCounted(content) {
				if totalCount++; result.Outcome != lookup.Found {
					failureCount++
				}
			}
		})
	}
	n.Run(lookup.DefaultTimeout)
	return failureCount, totalCount
}

func TestSplitCostsNoLookupOfAReachableRegion(t *testing.T) {
	expectReachableRegionInSplit(simtest.NewNetwork(t, 56, 0, simtest.UseProductionLeases))
}

// With this seed, a lookup starts and falls silent while the probes for an earlier one run.
func TestSilenceThatBeginsAfterPromptProbesCostsNoLookup(t *testing.T) {
	t.Parallel()
	expectReachableRegionInSplit(simtest.NewSeededNetwork(t, 11001, 56, 0, simtest.UseProductionLeases))
}

func expectReachableRegionInSplit(n *simtest.Network) {
	t, contents := n.T, n.Store(n.OldClient, 400)
	isNear := func(position keyspace.Position) bool { return position.Bit(0) == 0 }
	isContentNear := func(content []byte) bool { return isNear(simulation.GetScheme(simtest.OldVersion).Locate(content)) }
	farServers := slices.DeleteFunc(n.GetServers(), func(server *simulation.Node) bool { return isNear(server.Key.ID().Position()) })
	if count := len(farServers); min(count, len(n.GetServers())-count) < keyspace.ReplicaCount {
		t.Fatalf("%d servers are in the upper half, expected two regions", count)
	}
	countFailedLookups(n, n.OldClient, contents, 2*time.Second, isContentNear)
	n.Partition(append(farServers, n.Coordinators...))
	if failureCount, totalCount := countFailedLookups(n, n.OldClient, contents, 15*time.Second, isContentNear); failureCount > 0 || totalCount == 0 {
		t.Errorf("%d of %d lookups failed although all their replicas are reachable", failureCount, totalCount)
	}
}
