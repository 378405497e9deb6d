package lookup_test

import (
	"math"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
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
