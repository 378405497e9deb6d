package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// newIncompleteNetwork returns a network in prefer-new that writes only v2, and has no complete keyspace.
func newIncompleteNetwork(t *testing.T) *network {
	t.Helper()
	n := newNetwork(t, 22, 22, func(p *config.Parameters) { p.ClockTolerance = 500 * time.Millisecond })
	n.moveToNewOnly()
	n.execute(policy.CommandStepBack)
	n.Run(3 * n.Config.MembershipLease)
	n.expectAbsent(n.newContents(1), n.oldClient, n.newClient)
	if complete := n.oldClient.Peer.GetStatus().Policy.Complete; complete != 0 {
		t.Fatalf("keyspaces %v are complete, expected none", complete.List())
	}
	return n
}

func TestDistantOldReaderProvesAbsenceWhileNoKeyspaceIsComplete(t *testing.T) {
	n := newIncompleteNetwork(t)
	n.delayLinks(n.oldClient, 300*time.Millisecond)
	n.expectAbsent(n.newContents(1), n.oldClient)
}

// Content has a provider at all times: its v2 record arrives after v2 has answered, and
// its v1 record expires and is deleted before v1 answers.
func TestRecordThatMovesDuringALookupIsFound(t *testing.T) {
	n := newIncompleteNetwork(t)
	provider := n.AddPeer(config.RoleClient, newVersion)
	n.store(provider, 1)
	for _, reader := range []*simulation.Node{n.oldClient, n.newClient} {
		content, stallEnd := n.newContents(1)[0], n.Elapsed()+4*n.Config.ClockTolerance+2*n.Config.RepairInterval
		n.plantUntil(content, n.getReplicas(oldVersion, content), n.Now().Add(2*n.Config.ClockTolerance))
		for _, server := range n.getServers() {
			server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
				var delay time.Duration
				if query, isQuery := request.(*wire.Query); isQuery && query.Read != nil && query.Context.Keyspace == oldVersion {
					delay = max(stallEnd-n.Elapsed(), 0)
				}
				server.Host.AfterFunc(delay, func() { server.Peer.HandleRequest(caller, request, send) })
			}))
		}
		var result lookup.Result
		timeout := stallEnd - n.Elapsed() + 6*lookup.DefaultTimeout
		reader.Peer.Finder.Find(content, lookup.Options{Timeout: timeout}, func(r lookup.Result) { result = r })
		n.Run(n.Config.ClockTolerance * 3 / 2)
		provider.Peer.Provide([][]byte{content}, 0, func([]announce.Result, error) {})
		if n.Run(timeout); result.Outcome != lookup.Found {
			t.Errorf("the lookup by %s ended %s (%s), expected %s", reader.Name, result.Outcome, result.Reason, lookup.Found)
		}
	}
}
