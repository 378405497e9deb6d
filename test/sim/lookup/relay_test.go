package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestBrokenLinksCostNoAnswerAndNoLease(t *testing.T) {
	simtest.RunWithSeeds(t, []uint64{1, 2, 11}, checkBrokenLinks)
}

func checkBrokenLinks(t *testing.T, seed uint64) {
	n := simtest.NewSeededNetwork(t, seed, 30, 30)
	incumbent := n.GetServers()[0]
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		isCut := from != to && from.ID[0]^to.ID[0] < 38 // 15% of the pairs
		for _, pair := range [][2]identity.Endpoint{{from, to}, {to, from}} {
			isCut = isCut || pair[0] == incumbent.Endpoint && slices.Contains(n.Config.Coordinators, pair[1])
		}
		return time.Millisecond, !isCut
	}
	hasLostLease := n.WaitUntil(5*n.Config.MembershipLease, func() bool {
		return slices.ContainsFunc(n.GetServers(), func(server *simulation.Node) bool { return !server.Peer.GetStatus().Keyspaces[0].IsLeased })
	})
	if hasLostLease {
		t.Fatal("a healthy server lost its lease")
	}
	stored := n.Store(n.NewClient, 20)
	for range 10 {
		n.AddPeer(config.RoleServer, simtest.NewVersion)
	}
	n.WaitUntilReady()
	n.ExpectFound(stored, n.NewClient)
	n.ExpectAbsent(n.NewContents(20))
}

func TestServerThatNoCoordinatorReachesJoinsThroughMembers(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0)
	n.Config.Bootstrap = []identity.Endpoint{n.GetServers()[0].Endpoint}
	added := n.AddPeer(config.RoleServer, simtest.OldVersion).Endpoint
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		isCut := from == added && slices.Contains(n.Config.Coordinators, to) || to == added && slices.Contains(n.Config.Coordinators, from)
		return time.Millisecond, !isCut
	}
	n.WaitUntilReady()
}

func TestTimeoutsOfAnIdleServerDoNotStopItsRelaying(t *testing.T) {
	n := simtest.NewSettledNetwork(t, 12)
	caller, target := n.GetServers()[0], n.GetServers()[1].Endpoint
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, from != caller.Endpoint || to != target
	}
	for range 6 { // these end before any relay is tried
		caller.Peer.Router.Call(target, &wire.Ping{}, host.CallOptions{Timeout: time.Millisecond}, func(wire.Message, error) {})
	}
	if n.Run(2 * time.Millisecond); !caller.Peer.Router.IsCongested() {
		t.Fatal("6 timeouts do not count as congestion")
	}
	isAnswered := false
	caller.Peer.Router.Call(target, &wire.Ping{}, host.CallOptions{Timeout: n.Config.RequestTimeout}, func(_ wire.Message, err error) { isAnswered = err == nil })
	if !n.WaitUntil(n.Config.RequestTimeout, func() bool { return isAnswered }) {
		t.Error("the call over the broken link was not answered")
	}
}

func TestDeadReplicasAreTriedThroughOneRelayEach(t *testing.T) {
	const deadCount = 10
	n := simtest.NewNetwork(t, 30, 0)
	absent := n.NewContents(1)[0]
	n.ExpectAbsent([][]byte{absent}, n.OldClient)
	for _, coordinator := range n.Coordinators { // the dead replicas stay listed
		coordinator.Crash()
	}
	simtest.Crash(n.GetReplicas(simtest.OldVersion, absent)[:deadCount]...)
	attemptCount := 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		// A table refresh may call the coordinators meanwhile, but no lookup does.
		if relay, isRelay := message.(*wire.Relay); isRelay && from == n.OldClient.Endpoint && !slices.Contains(n.Config.Coordinators, relay.Target) {
			attemptCount++
		}
	}
	start := n.Elapsed()
	n.ExpectOutcome(n.OldClient, absent, lookup.Unavailable)
	if maxCount := deadCount + int((n.Elapsed()-start)/n.Config.RequestTimeout); attemptCount == 0 || attemptCount > maxCount {
		t.Errorf("the lookup made %d relayed attempts, expected 1 to %d", attemptCount, maxCount)
	}
}
