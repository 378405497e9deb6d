package simulation_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
)

func (n *network) findWithOptions(reader *simulation.Node, content []byte, options lookup.Options) lookup.Result {
	return simulation.Await(n.Cluster, func(done func(lookup.Result)) { reader.Peer.Find(content, options, done) })
}

func countRequests(trace *lookup.Trace, matches func(lookup.TracedRequest) bool) int {
	return len(slices.DeleteFunc(slices.Clone(trace.Requests), func(r lookup.TracedRequest) bool { return !matches(r) }))
}

func TestTraceListsEveryRequestAndExplainsTheOutcome(t *testing.T) {
	n := newNetwork(t, 30, 0)
	stored, absent := n.store(n.oldClient, 1)[0], n.newContents(1)[0]
	if result := n.oldClient.Find(stored); result.Trace != nil || result.HopCount != 1 {
		t.Errorf("got trace %v and hop count %d, expected no trace and 1 hop from the cached view", result.Trace, result.HopCount)
	}
	found := n.findWithOptions(n.oldClient, stored, lookup.Options{IsTraced: true, Limit: 1})
	if count := countRequests(found.Trace, func(r lookup.TracedRequest) bool { return r.ProviderCount == 1 && r.RoundTrip > 0 }); count != 1 || !strings.Contains(found.Trace.Reason, "limit") {
		t.Errorf("expected one reply with the provider and the limit as the reason, got %+v", found.Trace)
	}

	// One replica is down, and one has lost its lease.
	replicas := n.getReplicas(oldVersion, absent)
	crash(replicas[0])
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		isCut := from == replicas[1].Endpoint && slices.Contains(n.Config.Coordinators, to)
		return time.Millisecond, !isCut
	}
	n.Run(n.Config.MembershipLease)
	result := n.findWithOptions(n.oldClient, absent, lookup.Options{IsTraced: true})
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
			n := newNetwork(t, 20, 0)
			content, servers := n.newContents(1)[0], n.getServers()
			provider := n.AddPeer(config.RoleClient, oldVersion)
			n.waitUntilReady()
			n.expectAbsent([][]byte{content}, n.oldClient)
			// Three replicas reply at once. The replies of the others arrive after the expiry.
			n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
				if to == n.oldClient.Endpoint && !slices.ContainsFunc(servers[:3], func(s *simulation.Node) bool { return s.Endpoint == from }) {
					return delay, true
				}
				return time.Millisecond, true
			}
			plantLease := func(sequence uint64, lifetime time.Duration) {
				n.plantLease(provider, content, servers, sequence, n.Now().Add(lifetime))
			}
			plantLease(1, delay*9/10)
			if expected == lookup.Found {
				n.AfterFunc(delay*8/10, func() { plantLease(2, time.Minute) })
			}
			emittedCount := 0
			result := n.findWithOptions(n.oldClient, content, lookup.Options{OnProvider: func(lookup.Provider) { emittedCount++ }})
			if result.Outcome != expected || emittedCount != 1 {
				t.Errorf("got %s (%s) after %d streamed providers, expected %s after 1", result.Outcome, result.Reason, emittedCount, expected)
			}
		})
	}
}
