package migration_test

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
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// newIncompleteNetwork returns a network in prefer-new that writes only v2, and has no complete keyspace.
func newIncompleteNetwork(t *testing.T) *simtest.Network {
	t.Helper()
	n := simtest.NewNetwork(t, 22, 22, func(p *config.Parameters) { p.ClockTolerance = 500 * time.Millisecond })
	n.MoveToNewOnly()
	n.MustExecute(policy.CommandStepBack)
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectAbsent(n.NewContents(1), n.OldClient, n.NewClient)
	if complete := n.OldClient.Peer.GetStatus().Policy.Complete; complete != 0 {
		t.Fatalf("keyspaces %v are complete, expected none", complete.List())
	}
	return n
}

func TestDistantOldReaderProvesAbsenceWhileNoKeyspaceIsComplete(t *testing.T) {
	n := newIncompleteNetwork(t)
	n.DelayLinks(n.OldClient, 300*time.Millisecond)
	n.ExpectAbsent(n.NewContents(1), n.OldClient)
}

// Content has a provider at all times: its v2 record arrives after v2 has answered, and
// its v1 record expires and is deleted before v1 answers.
func TestRecordThatMovesDuringALookupIsFound(t *testing.T) {
	n := newIncompleteNetwork(t)
	provider := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.Store(provider, 1)
	for _, reader := range []*simulation.Node{n.OldClient, n.NewClient} {
		content, stallEnd := n.NewContents(1)[0], n.Elapsed()+4*n.Config.ClockTolerance+2*n.Config.RepairInterval
		n.PlantUntil(content, n.GetReplicas(simtest.OldVersion, content), n.Now().Add(2*n.Config.ClockTolerance))
		for _, server := range n.GetServers() {
			server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
				var delay time.Duration
				if query, isQuery := request.(*wire.Query); isQuery && query.Read != nil && query.Context.Keyspace == simtest.OldVersion {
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
