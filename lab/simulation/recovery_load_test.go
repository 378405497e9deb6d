package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/simulation"
)

// countComparisons runs for duration, and counts the requests of copies and verifications that compare records with a running server.
func (n *network) countComparisons(duration time.Duration) (count int) {
	servers := n.getServers()
	n.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
		request, isReconcile := message.(*wire.Reconcile)
		if isReconcile && request.Purpose == wire.PurposeCatchUp && len(request.Parts) > 0 &&
			slices.ContainsFunc(servers, func(server *simulation.Node) bool { return server.Endpoint == to }) {
			count++
		}
	}
	n.Run(duration)
	n.Observe = nil
	return count
}

func TestStalledVerificationRepeatsNoComparison(t *testing.T) {
	n := newNetwork(t, 12, 0, disableTimedRepair)
	servers := n.getServers()
	n.store(n.newClient, 5)
	crash(servers...)
	start(servers[1:]...)
	n.Run(30 * time.Second)
	count := n.countComparisons(30 * time.Second)
	if reason := servers[1].Peer.GetHolder(oldVersion).DescribeStalledVerification(); reason == "" || count > 0 {
		t.Errorf("%d comparisons with the stall reason %q, expected none during a stall", count, reason)
	}
	start(servers[0])
	n.waitUntilReady()
}

func TestStalledCopyRepeatsNoComparison(t *testing.T) {
	n := newNetwork(t, 20, 0, disableTimedRepair)
	stored, crashed := n.store(n.newClient, 5), n.getServers()[:15]
	crash(crashed...)
	var joiner *simulation.Node
	for range 4 {
		joiner = n.AddPeer(config.RoleServer, oldVersion)
	}
	n.Run(30 * time.Second)
	if count := n.countComparisons(10 * time.Second); joiner.Peer.GetHolder(oldVersion).IsCaughtUp() || count > 0 {
		t.Errorf("%d comparisons by joiners with the status %+v, expected none while they lack a source quorum", count, joiner.Peer.GetStatus())
	}
	start(crashed...)
	n.waitUntilReady()
	n.expectFound(stored, n.newClient)
}

// A joiner's gap has a dead source. The live ones verify their stores over slow links, so its first copies from them cover nothing.
func TestDeadSourcesDoNotDelayTheRepeatOfACopy(t *testing.T) {
	n := newNetwork(t, 12, 0, disableTimedRepair, func(p *config.Parameters) { p.RequestTimeout = 10 * time.Second })
	stored, founders := n.store(n.newClient, 5), n.getServers()
	stallCopies(founders...)
	crash(founders...)
	start(founders...)
	lost := n.AddPeer(config.RoleServer, oldVersion)
	n.Run(n.Config.MembershipLease)
	joiner := n.AddPeer(config.RoleServer, oldVersion)
	n.Run(n.Config.MembershipLease)
	crash(lost)
	n.Run(4 * n.Config.MembershipLease)
	servers := n.getServers()
	crash(servers...) // ends the stalled calls
	for _, server := range founders {
		server.Faults.SetBehavior(faulty.Honest)
	}
	start(servers...)
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		isPrompt := func(e identity.Endpoint) bool {
			return e == joiner.Endpoint || slices.Contains(n.Config.Coordinators, e)
		}
		if from == to || isPrompt(from) || isPrompt(to) {
			return time.Millisecond, true
		}
		return 100 * time.Millisecond, true
	}
	areSourcesVerified := func() bool {
		return !slices.ContainsFunc(founders, func(server *simulation.Node) bool { return !server.Peer.GetHolder(oldVersion).IsVerified() })
	}
	if !n.WaitUntil(time.Minute, areSourcesVerified) || joiner.Peer.GetHolder(oldVersion).IsCaughtUp() {
		t.Fatalf("expected verified sources and a joiner with a gap, got %+v", joiner.Peer.GetStatus())
	}
	if timeout := n.Config.RequestTimeout / 4; !n.WaitUntil(timeout, joiner.Peer.GetHolder(oldVersion).IsCaughtUp) {
		t.Errorf("the joiner has not caught up %v after its sources", timeout)
	}
	n.waitUntilReady()
	n.expectFound(stored, n.newClient)
}

// All servers crash, and one stays down. Another is lost after the rest have pulled from it, which shrinks the keyspace.
func TestShrinkKeepsThePullFromAnAwaitedReplica(t *testing.T) {
	n := newNetwork(t, 12, 0, disableTimedRepair)
	servers, stored := n.getServers(), n.store(n.newClient, 5)
	crash(servers...)
	start(servers[1:]...)
	n.Run(4 * n.Config.MembershipLease)
	crash(servers[1])
	n.Run(4 * n.Config.MembershipLease)
	if servers[2].Peer.GetHolder(oldVersion).IsVerified() {
		t.Fatal("a server does not await the replica that stays down")
	}
	start(servers[0])
	n.waitUntilReady()
	n.expectFound(stored, n.newClient)
	n.expectAbsent(n.newContents(5))
}

func TestDeadRemovedSourcesAreCalledRarely(t *testing.T) {
	for name, prepare := range map[string]func(n *network) (caller, dead *simulation.Node){
		"a verification": func(n *network) (caller, dead *simulation.Node) {
			servers := n.getServers()
			crash(servers...)
			start(servers[1:]...)
			return servers[1], servers[0]
		},
		"a copy": func(n *network) (caller, dead *simulation.Node) {
			servers := n.getServers()
			crash(servers[:7]...)
			return n.AddPeer(config.RoleServer, oldVersion), servers[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 12, 0, disableTimedRepair)
			caller, dead := prepare(n)
			n.Run(10 * n.Config.MembershipLease)
			callCount := 0
			n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
				if _, isReconcile := message.(*wire.Reconcile); isReconcile && from == caller.Endpoint && to == dead.Endpoint {
					callCount++
				}
			}
			if n.Run(20 * n.Config.MembershipLease); callCount == 0 || callCount > 5 {
				t.Errorf("%d calls to a dead source in 20 leases, expected 1 to 5", callCount)
			}
		})
	}
}

// The sources of a joiner's gap await a crashed replica, which returns. Another source dies after its first reply.
func TestSourceThatDiesDuringACopyDelaysNoRepeat(t *testing.T) {
	n := newNetwork(t, 12, 0, disableTimedRepair)
	founders := n.getServers()
	crash(founders...)
	start(founders[1:]...)
	dying := n.AddPeer(config.RoleServer, oldVersion)
	n.Run(4 * n.Config.MembershipLease)
	sources := n.getServers()
	stallCopies(sources...)
	joiner := n.AddPeer(config.RoleServer, oldVersion)
	n.Run(8 * n.Config.MembershipLease) // the older a catch-up, the longer a repeat waits for other transfers
	for _, content := range n.newContents(300) {
		n.plant(content, []*simulation.Node{dying})
	}
	n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if request, isReconcile := message.(*wire.Reconcile); isReconcile && from == joiner.Endpoint && to == dying.Endpoint &&
			request.Purpose == wire.PurposeCatchUp && slices.ContainsFunc(request.Parts, func(part wire.Part) bool { return part.IsListed }) {
			dying.Crash()
		}
	}
	for _, server := range sources {
		server.Faults.SetBehavior(faulty.Honest)
	}
	if !n.RunUntil(time.Minute, func() bool { return dying.Peer == nil }) {
		t.Fatal("the joiner has asked the source for no records")
	}
	n.Run(3 * n.Config.MembershipLease)
	start(founders[0])
	if timeout := 3 * n.Config.MembershipLease; !n.WaitUntil(timeout, joiner.Peer.GetHolder(oldVersion).IsCaughtUp) {
		t.Errorf("the joiner has not caught up %v after the awaited replica has returned", timeout)
	}
}

// The stores are equal, so a comparison takes one request.
func TestReturningServerComparesOnceWithEachSource(t *testing.T) {
	n := newNetwork(t, 24, 0, disableTimedRepair)
	n.storeAndExit(oldVersion, 5)
	returning, sourceCount := n.getServers()[0], len(n.getServers())-1
	returning.Crash()
	n.Run(6 * n.Config.MembershipLease)
	count := 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if request, isReconcile := message.(*wire.Reconcile); isReconcile && from == returning.Endpoint && request.Purpose == wire.PurposeCatchUp && len(request.Parts) > 0 {
			count++
		}
	}
	returning.Start()
	n.waitUntilReady()
	if count > sourceCount {
		t.Errorf("%d comparisons with %d sources, expected at most one with each", count, sourceCount)
	}
}
