package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// countLookupRequests returns the requests that all peers send for an absent lookup by
// reader, those of bridges and the reader's relayed attempts included. Such an attempt counts
// twice: when it is sealed, and when it is sent. The reader also relays heartbeats and
// requests for seeds, at times that do not depend on the lookup. Those have their own bound,
// and count toward totalCount.
func (n *network) countLookupRequests(reader *simulation.Node, content []byte, expected lookup.Outcome) (count, totalCount int) {
	n.t.Helper()
	const maxOtherRelayCount = keyspace.ReplicaCount // the requests of one calm lookup
	otherRelayCount := 0
	isCounted := false // about the previous message, which a Relay carries
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch message := message.(type) {
		case *wire.Query:
			isCounted = message.IsAbandoned != nil // only a lookup sets it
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
	n.expectOutcome(reader, content, expected)
	n.Run(n.Config.RequestTimeout)
	if n.Observe = nil; otherRelayCount > maxOtherRelayCount {
		n.t.Errorf("%s relayed %d requests beside those of the lookup, expected at most %d", reader.Name, otherRelayCount, maxOtherRelayCount)
	}
	return count, count + otherRelayCount
}

func TestFailingLookupCostsAFewCalmOnes(t *testing.T) {
	for name, fault := range map[string]struct {
		// deadCount is the replicas of each keyspace that crash with the coordinators, and so stay listed.
		deadCount               int
		maxRatio, maxTotalRatio float64
	}{"coordinators are down": {0, 3, 3}, "replicas are down too": {5, 3.75, 4}} {
		for _, isSteppedBack := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				n := newNetwork(t, 60, 60)
				if isSteppedBack {
					n.moveToNewOnly()
					n.execute(policy.CommandStepBack)
					n.waitForPhase("prefer-new")
					n.Run(2 * n.Config.HeartbeatInterval)
				}
				content, calmCounts := n.newContents(1)[0], map[*simulation.Node]int{}
				readers := []*simulation.Node{n.oldClient, n.newClient}
				for _, reader := range readers {
					n.countLookupRequests(reader, content, lookup.NotFound)
					calmCounts[reader], _ = n.countLookupRequests(reader, content, lookup.NotFound)
				}
				crash(n.Coordinators[1:]...)
				if crash(slices.Concat(n.getReplicas(oldVersion, content)[:fault.deadCount], n.getReplicas(newVersion, content)[:fault.deadCount])...); fault.deadCount == 0 {
					n.Run(2 * n.Config.MembershipLease)
				}
				for _, reader := range readers {
					count, totalCount := n.countLookupRequests(reader, content, lookup.Unavailable)
					t.Logf("stepped back: %t, %s: %d requests, %d with other relays, and %d when calm", isSteppedBack, reader.Name, count, totalCount, calmCounts[reader])
					if calmCount := float64(calmCounts[reader]); float64(count) > fault.maxRatio*calmCount || float64(totalCount) > fault.maxTotalRatio*calmCount {
						t.Fail()
					}
				}
			})
		}
	}
}

// Failing walks are paid for on credit, and the debt must not outlast the fault.
func TestRetriesResumeSoonAfterALongSplit(t *testing.T) {
	n := newNetwork(t, 80, 0, useProductionLeases)
	reader := n.oldClient
	n.expectAbsent(n.newContents(20), reader)
	nearSide := n.GetClosest(oldVersion, keyspace.Position{})[:18]
	n.Partition(append(slices.Clone(nearSide), reader))
	for range 300 {
		reader.Peer.Find(n.newContents(1)[0], lookup.Options{}, func(lookup.Result) {})
		n.Run(50 * time.Millisecond)
	}
	n.Heal()
	n.Run(15 * time.Second)
	if !reader.Peer.Router.RetryBudget.CanSpend(1, reader.Host.Uptime()) {
		t.Errorf("15 s after the heal the reader can pay for no retry: %+v", reader.Peer.Router.RetryBudget)
	}
}
