package lookup_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func newLastingRefusal() *wire.Failure {
	refusal := wire.NewOverloadFailure(math.MaxUint8)
	refusal.IsLasting = true
	return refusal
}

func TestLastingOverloadEndsALookupAfterAFewRequests(t *testing.T) {
	const duration = 20 * time.Second
	n := simtest.NewNetwork(t, 24, 0, simtest.UseProductionLeases)
	reader := n.OldClient
	n.ExpectAbsent(n.NewContents(1), reader)
	stallQueries(n, reader, duration, newLastingRefusal())
	for _, maxRequestCount := range []int{2 * quorum.MinHolderCount, 2} {
		n.Run(5 * time.Second)
		if result := n.ExpectOutcome(reader, n.NewContents(1)[0], lookup.Unavailable); result.RequestCount > maxRequestCount {
			t.Errorf("the refused lookup took %d requests, expected at most %d", result.RequestCount, maxRequestCount)
		}
	}
	n.Run(duration)
	n.ExpectAbsent(n.NewContents(1), reader)
}

func TestTwoServersThatReportALastingOverloadEndNoLookup(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
	contents, faulty := n.Store(n.OldClient, 20), n.GetServers()[:quorum.MinHolderCount-1]
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if from == faulty[0].Endpoint || to == faulty[0].Endpoint || from == faulty[1].Endpoint || to == faulty[1].Endpoint {
			return time.Millisecond, true
		}
		return 20 * time.Millisecond, true
	}
	n.ExpectFound(contents, n.OldClient)
	for _, server := range faulty {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if wire.GetPriority(request) != 0 {
				send(newLastingRefusal())
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	for _, content := range contents {
		n.Run(time.Second)
		n.ExpectOutcome(n.OldClient, content, lookup.Found)
	}
}

// The servers refuse one query, and then drop all.
func TestTimeoutsAfterARefusalCostNoContactAndNoProbe(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.UseProductionLeases)
	reader := n.OldClient
	router := reader.Peer.Router
	n.ExpectAbsent(n.NewContents(3), reader)
	contacts := router.GetLiveContacts(simtest.OldVersion, keyspace.Prefix{})
	stallQueries(n, reader, time.Minute, newLastingRefusal())
	n.ExpectOutcome(reader, n.NewContents(1)[0], lookup.Unavailable)
	stallQueries(n, reader, time.Minute, nil)
	n.Run(time.Second)
	extraCount := 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		purpose := wire.GetPurpose(message)
		if _, isSeedRequest := message.(*wire.GetSeeds); from == reader.Endpoint && (isSeedRequest || purpose == wire.PurposeProbe || purpose == wire.PurposeWalk) {
			extraCount++
		}
	}
	result := n.ExpectOutcome(reader, n.NewContents(1)[0], lookup.Unavailable)
	n.Run(n.Config.RequestTimeout)
	if liveCount := len(router.GetLiveContacts(simtest.OldVersion, keyspace.Prefix{})); liveCount != len(contacts) || result.RequestCount+extraCount > 2*quorum.MinHolderCount {
		t.Errorf("%d of %d contacts are live after %d reads and %d other requests, expected all after at most %d",
			liveCount, len(contacts), result.RequestCount, extraCount, 2*quorum.MinHolderCount)
	}
}

// Such lookups would otherwise last for their whole timeouts, and prolong the overload by as much.
func TestOneLastingRefusalEndsALookupThatNoServerServes(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.UseProductionLeases)
	reader, hasRefused := n.OldClient, false
	n.ExpectAbsent(n.NewContents(3), reader)
	simtest.InterceptRequests(n.GetServers(), func(caller host.Caller, request wire.Message, send func(wire.Message)) bool {
		if caller.Address != reader.Endpoint.Address || wire.GetPriority(request) == 0 {
			return false
		}
		if !hasRefused {
			hasRefused = true
			send(newLastingRefusal())
		}
		return true
	})
	startTime := n.Elapsed()
	n.ExpectOutcome(reader, n.NewContents(1)[0], lookup.Unavailable)
	if duration, maxDuration := n.Elapsed()-startTime, flow.OverloadDelay+3*n.Config.RequestTimeout/2; duration < flow.OverloadDelay || duration > maxDuration {
		t.Errorf("the lookup ended after %v, expected %v to %v", duration, flow.OverloadDelay, maxDuration)
	}
}

// confirmOverload has all servers refuse the reader's queries for 10 s, during which it makes lookups.
func confirmOverload(n *simtest.Network, reader *simulation.Node) {
	n.T.Helper()
	n.ExpectAbsent(n.NewContents(3), reader)
	endTime := n.Elapsed() + 10*time.Second
	stallQueries(n, reader, endTime-n.Elapsed(), newLastingRefusal())
	for range 2 {
		n.ExpectOutcome(reader, n.NewContents(1)[0], lookup.Unavailable)
		n.Run(4 * time.Second)
	}
	n.Run(endTime - n.Elapsed())
}

func TestSimultaneousLookupsAfterAnOverloadAreBothAnswered(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.UseProductionTimers)
	confirmOverload(n, n.OldClient)
	var outcomes []lookup.Outcome
	for _, content := range n.NewContents(2) {
		n.OldClient.Peer.Find(content, lookup.Options{}, func(result lookup.Result) { outcomes = append(outcomes, result.Outcome) })
	}
	if n.Run(lookup.DefaultTimeout); !slices.Equal(outcomes, []lookup.Outcome{lookup.NotFound, lookup.NotFound}) {
		t.Errorf("the outcomes are %v, expected %s twice", outcomes, lookup.NotFound)
	}
}

func TestClientPostponesItsUpkeepAfterAnOverload(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.UseProductionTimers)
	reader, queryCount := n.OldClient, 0
	confirmOverload(n, reader)
	n.ExpectAbsent(n.NewContents(3), reader)
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if from == reader.Endpoint && wire.GetPurpose(message) == wire.PurposeWalk {
			queryCount++
		}
	}
	reader.Peer.Router.Reseed(simtest.OldVersion)
	n.Run(5 * time.Second)
	earlyCount := queryCount
	if n.Run(70 * time.Second); earlyCount > 0 || queryCount == 0 {
		t.Errorf("the client sent %d queries for its table within 5 s and %d within 75 s, expected none and then some", earlyCount, queryCount)
	}
}
