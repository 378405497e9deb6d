package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// expectViewsWithPrekeys requires that each server sends, with its view, a prekey that each member holds.
func expectViewsWithPrekeys(n *simtest.Network) {
	n.T.Helper()
	servers := n.GetServers()
	for _, source := range servers {
		message, err := n.SendRequest(n.OldClient, source, &wire.Query{Context: wire.Context{Keyspace: simtest.OldVersion}, NeedsView: true})
		reply, isReply := message.(*wire.QueryReply)
		if !isReply || reply.Context.View == nil || len(reply.MemberPrekeys) != len(servers) {
			n.T.Fatalf("%s replied with %+v and error %v, expected a view with %d prekeys", source.Name, message, err, len(servers))
		}
		for index, member := range reply.Context.View.Members {
			owner := servers[slices.IndexFunc(servers, func(server *simulation.Node) bool { return server.Endpoint == member.Endpoint })]
			if !owner.Host.HasPrekey(reply.MemberPrekeys[index]) {
				n.T.Fatalf("%s passes on the prekey %+v, which %s lacks", source.Name, reply.MemberPrekeys[index], owner.Name)
			}
		}
	}
}

// Routine probes are too rare here to spread the new prekeys.
func TestViewsComeWithNewPrekeysSoonAfterRestarts(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 0, simtest.UseProductionTimers)
	expectViewsWithPrekeys(n)
	restarted := n.GetServers()[:2]
	simtest.Crash(restarted...)
	simtest.Start(restarted...)
	n.WaitUntilReady()
	expectViewsWithPrekeys(n)
}

func TestFirstLookupWaitsOnlyForTheNearestCoordinator(t *testing.T) {
	const farDelay = 500 * time.Millisecond
	n := simtest.NewNetwork(t, 30, 0)
	content := n.Store(n.OldClient, 1)[0]
	for range 5 {
		reader := n.AddPeer(config.RoleClient, simtest.OldVersion)
		n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
			if from == reader.Endpoint && slices.Index(n.Config.Coordinators, to) > 0 {
				return farDelay, true
			}
			return time.Millisecond, true
		}
		startTime := n.Elapsed()
		if n.ExpectOutcome(reader, content, lookup.Found); n.Elapsed()-startTime >= farDelay {
			t.Errorf("the first lookup took %v, expected less than the %v to a far coordinator", n.Elapsed()-startTime, farDelay)
		}
	}
}
