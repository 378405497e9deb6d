package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// countComparisons runs for duration, and counts the requests of copies and verifications that compare records with a running server.
func countComparisons(n *simtest.Network, duration time.Duration) (count int) {
	servers := n.GetServers()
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
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	servers := n.GetServers()
	n.Store(n.NewClient, 5)
	simtest.Crash(servers...)
	simtest.Start(servers[1:]...)
	n.Run(30 * time.Second)
	count := countComparisons(n, 30*time.Second)
	if reason := servers[1].Peer.GetHolder(simtest.OldVersion).DescribeStalledVerification(); reason == "" || count > 0 {
		t.Errorf("%d comparisons with the stall reason %q, expected none during a stall", count, reason)
	}
	simtest.Start(servers[0])
	n.WaitUntilReady()
}

func TestStalledCopyRepeatsNoComparison(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.DisableTimedRepair)
	stored, crashed := n.Store(n.NewClient, 5), n.GetServers()[:15]
	simtest.Crash(crashed...)
	var joiner *simulation.Node
	for range 4 {
		joiner = n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.Run(30 * time.Second)
	if count := countComparisons(n, 10*time.Second); joiner.Peer.GetHolder(simtest.OldVersion).IsCaughtUp() || count > 0 {
		t.Errorf("%d comparisons by joiners with the status %+v, expected none while they lack a source quorum", count, joiner.Peer.GetStatus())
	}
	simtest.Start(crashed...)
	n.WaitUntilReady()
	n.ExpectFound(stored, n.NewClient)
}

// A joiner's gap has a dead source. The live ones verify their stores over slow links, so its first copies from them cover nothing.
func TestDeadSourcesDoNotDelayTheRepeatOfACopy(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair, func(p *config.Parameters) { p.RequestTimeout = 10 * time.Second })
	stored, founders := n.Store(n.NewClient, 5), n.GetServers()
	simtest.StallCopies(founders...)
	simtest.Crash(founders...)
	simtest.Start(founders...)
	lost := n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.Run(n.Config.MembershipLease)
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.Run(n.Config.MembershipLease)
	simtest.Crash(lost)
	n.Run(4 * n.Config.MembershipLease)
	servers := n.GetServers()
	simtest.Crash(servers...) // ends the stalled calls
	for _, server := range founders {
		server.Faults.SetBehavior(faulty.Honest)
	}
	simtest.Start(servers...)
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
		return !slices.ContainsFunc(founders, func(server *simulation.Node) bool { return !server.Peer.GetHolder(simtest.OldVersion).IsVerified() })
	}
	if !n.WaitUntil(time.Minute, areSourcesVerified) || joiner.Peer.GetHolder(simtest.OldVersion).IsCaughtUp() {
		t.Fatalf("expected verified sources and a joiner with a gap, got %+v", joiner.Peer.GetStatus())
	}
	if timeout := n.Config.RequestTimeout / 4; !n.WaitUntil(timeout, joiner.Peer.GetHolder(simtest.OldVersion).IsCaughtUp) {
		t.Errorf("the joiner has not caught up %v after its sources", timeout)
	}
	n.WaitUntilReady()
	n.ExpectFound(stored, n.NewClient)
}

// All servers crash, and one stays down. Another is lost after the rest have pulled from it, which shrinks the keyspace.
func TestShrinkKeepsThePullFromAnAwaitedReplica(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	servers, stored := n.GetServers(), n.Store(n.NewClient, 5)
	simtest.Crash(servers...)
	simtest.Start(servers[1:]...)
	n.Run(4 * n.Config.MembershipLease)
	simtest.Crash(servers[1])
	n.Run(4 * n.Config.MembershipLease)
	if servers[2].Peer.GetHolder(simtest.OldVersion).IsVerified() {
		t.Fatal("a server does not await the replica that stays down")
	}
	simtest.Start(servers[0])
	n.WaitUntilReady()
	n.ExpectFound(stored, n.NewClient)
	n.ExpectAbsent(n.NewContents(5))
}

func TestDeadRemovedSourcesAreCalledRarely(t *testing.T) {
	for name, prepare := range map[string]func(n *simtest.Network) (caller, dead *simulation.Node){
		"a verification": func(n *simtest.Network) (caller, dead *simulation.Node) {
			servers := n.GetServers()
			simtest.Crash(servers...)
			simtest.Start(servers[1:]...)
			return servers[1], servers[0]
		},
		"a copy": func(n *simtest.Network) (caller, dead *simulation.Node) {
			servers := n.GetServers()
			simtest.Crash(servers[:7]...)
			return n.AddPeer(config.RoleServer, simtest.OldVersion), servers[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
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
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	founders := n.GetServers()
	simtest.Crash(founders...)
	simtest.Start(founders[1:]...)
	dying := n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.Run(4 * n.Config.MembershipLease)
	sources := n.GetServers()
	simtest.StallCopies(sources...)
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.Run(8 * n.Config.MembershipLease) // the older a catch-up, the longer a repeat waits for other transfers
	for _, content := range n.NewContents(300) {
		n.Plant(content, []*simulation.Node{dying})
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
	simtest.Start(founders[0])
	if timeout := 3 * n.Config.MembershipLease; !n.WaitUntil(timeout, joiner.Peer.GetHolder(simtest.OldVersion).IsCaughtUp) {
		t.Errorf("the joiner has not caught up %v after the awaited replica has returned", timeout)
	}
}

// crashUntilReplaced stores a few records, crashes server, and gives the records to its successors, whose copies are late.
func crashUntilReplaced(n *simtest.Network, server *simulation.Node) {
	n.T.Helper()
	contents, _ := n.StoreAndExit(simtest.OldVersion, 5)
	server.Crash()
	n.Run(6 * n.Config.MembershipLease)
	for _, content := range contents {
		records := n.GetHolders(simtest.OldVersion, content)[0].GetRecords(simtest.OldVersion, content)
		n.PutRecords(simtest.OldVersion, records[0].Lease.Provider, records, n.GetReplicas(simtest.OldVersion, content)...)
	}
	n.ExpectHolders(simtest.OldVersion, contents)
}

// The stores are equal, so a comparison takes one request.
func TestReturningServerComparesOnceWithEachSource(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
	returning, sourceCount := n.GetServers()[0], len(n.GetServers())-1
	crashUntilReplaced(n, returning)
	count := 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if request, isReconcile := message.(*wire.Reconcile); isReconcile && from == returning.Endpoint && request.Purpose == wire.PurposeCatchUp && len(request.Parts) > 0 {
			count++
		}
	}
	returning.Start()
	n.WaitUntilReady()
	if count > sourceCount {
		t.Errorf("%d comparisons with %d sources, expected at most one with each", count, sourceCount)
	}
}
