package lookup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// countLookupRequests returns the requests that all peers send for an absent lookup by
// reader, those of bridges and the reader's relayed attempts included. Such an attempt counts
// twice: when it is sealed, and when it is sent. The reader also relays heartbeats and
// requests for seeds, at times that do not depend on the lookup. Those are otherRelayCount.
func countLookupRequests(n *simtest.Network, reader *simulation.Node, content []byte, expected lookup.Outcome) (count, otherRelayCount int) {
	n.T.Helper()
	isCounted := false // about the previous message, which a Relay carries
	isFromLookup := false
	n.ObserveCall = func(_ wire.Message, options host.CallOptions) { isFromLookup = options.Demand != nil } // only a lookup sets it
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch message.(type) {
		case *wire.Query:
			isCounted = isFromLookup
		case *wire.DelegatedRead:
			isCounted = true
		case *wire.Relay:
			if !isCounted && from == reader.Endpoint {
				otherRelayCount++
			}
			isCounted = isCounted && from == reader.Endpoint
		default:
			isCounted = false
		}
		if isCounted {
			count++
		}
	}
	n.ExpectOutcome(reader, content, expected)
	n.Run(n.Config.RequestTimeout)
	n.Observe, n.ObserveCall = nil, nil
	return count, otherRelayCount
}

// lookupCost is the results of countLookupRequests without and with a fault.
type lookupCost struct{ calmCount, count, otherRelayCount float64 }

// measureFailingLookups returns the costs of the old and the new client. deadCount is the
// replicas of each keyspace that crash with the coordinators, and so stay listed.
func measureFailingLookups(n *simtest.Network, deadCount int, isSteppedBack bool) (costs [2]lookupCost) {
	if isSteppedBack {
		n.MoveToNewOnly()
		n.MustExecute(policy.CommandStepBack)
		n.WaitForPhase("prefer-new")
		n.Run(2 * n.Config.HeartbeatInterval)
	}
	content, readers := n.NewContents(1)[0], []*simulation.Node{n.OldClient, n.NewClient}
	for index, reader := range readers {
		_, firstRelayCount := countLookupRequests(n, reader, content, lookup.NotFound)
		calmCount, relayCount := countLookupRequests(n, reader, content, lookup.NotFound)
		if costs[index].calmCount = float64(calmCount); max(firstRelayCount, relayCount) > maxOtherRelayCount {
			n.T.Errorf("%s relayed %d and %d requests without a fault, expected at most %d", reader.Name, firstRelayCount, relayCount, maxOtherRelayCount)
		}
	}
	simtest.Crash(n.Coordinators[1:]...)
	if simtest.Crash(slices.Concat(n.GetReplicas(simtest.OldVersion, content)[:deadCount], n.GetReplicas(simtest.NewVersion, content)[:deadCount])...); deadCount == 0 {
		n.Run(2 * n.Config.MembershipLease)
	}
	for index, reader := range readers {
		count, otherRelayCount := countLookupRequests(n, reader, content, lookup.Unavailable)
		costs[index].count, costs[index].otherRelayCount = float64(count), float64(otherRelayCount)
	}
	return costs
}

// maxOtherRelayCount is the requests of one calm lookup.
const maxOtherRelayCount = keyspace.ReplicaCount

// The relayed attempts depend on which dead servers a reader draws, so the limits apply to
// seed 1 and to the mean of several seeds. Another seed may exceed a limit by half a calm lookup.
func TestFailingLookupCostsAFewCalmOnes(t *testing.T) {
	const seedCount = 4
	for name, fault := range map[string]struct {
		deadCount               int
		maxRatio, maxTotalRatio float64
	}{"coordinators are down": {0, 3, 3}, "replicas are down too": {5, 3.75, 4}} {
		isWithinLimits := func(cost lookupCost, margin float64) bool {
			return cost.count <= (fault.maxRatio+margin)*cost.calmCount && cost.count+cost.otherRelayCount <= (fault.maxTotalRatio+margin)*cost.calmCount &&
				cost.otherRelayCount <= (1+margin)*maxOtherRelayCount
		}
		for _, isSteppedBack := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/stepped back=%t", name, isSteppedBack), func(t *testing.T) {
				t.Parallel()
				var means [2]lookupCost
				for seed := range uint64(seedCount) {
					for index, cost := range measureFailingLookups(simtest.NewSeededNetwork(t, 1+seed, 60, 60), fault.deadCount, isSteppedBack) {
						if margin := min(float64(seed), 0.5); !isWithinLimits(cost, margin) {
							t.Errorf("with seed %d, the cost of reader %d is %+v, expected it within %v calm lookups of %+v", 1+seed, index, cost, margin, fault)
						}
						means[index].calmCount += cost.calmCount / seedCount
						means[index].count += cost.count / seedCount
						means[index].otherRelayCount += cost.otherRelayCount / seedCount
					}
				}
				if t.Logf("mean costs of the old and the new reader: %+v", means); !isWithinLimits(means[0], 0) || !isWithinLimits(means[1], 0) {
					t.Errorf("expected mean costs within %+v", fault)
				}
			})
		}
	}
}

// Failing walks are paid for on credit, and the debt must not outlast the fault.
func TestRetriesResumeSoonAfterALongSplit(t *testing.T) {
	n := simtest.NewNetwork(t, 80, 0, simtest.UseProductionLeases)
	reader := n.OldClient
	n.ExpectAbsent(n.NewContents(20), reader)
	nearSide := n.GetClosest(simtest.OldVersion, keyspace.Position{})[:18]
	n.Partition(append(slices.Clone(nearSide), reader))
	for range 300 {
		reader.Peer.Find(n.NewContents(1)[0], lookup.Options{}, func(lookup.Result) {})
		n.Run(50 * time.Millisecond)
	}
	n.Heal()
	n.Run(15 * time.Second)
	if !reader.Peer.Router.RetryBudget.CanSpend(1, reader.Host.Uptime()) {
		t.Errorf("15 s after the heal the reader can pay for no retry: %+v", reader.Peer.Router.RetryBudget)
	}
}
