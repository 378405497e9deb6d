package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Two of a record's 3 holders are cut off. The third begins to stop, and crashes before its handoff.
func TestCrashDuringALeaveHidesNoRecordInASplit(t *testing.T) {
	for _, isPushRefused := range []bool{false, true} {
		t.Run(fmt.Sprintf("isPushRefused=%t", isPushRefused), func(t *testing.T) {
			n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
			n.Run(2 * n.Config.MembershipLease)
			content := n.NewContents(1)[0]
			holders := n.GetReplicas(simtest.OldVersion, content)[:3]
			leaver := holders[2]
			n.Plant(content, holders)
			n.Partition(holders[:2])
			simtest.InterceptRequests(n.GetServers(), func(caller host.Caller, request wire.Message, send func(wire.Message)) bool {
				_, isComparison := request.(*wire.Reconcile)
				isRefused := isPushRefused && isComparison && caller.ID == leaver.Key.ID()
				if isRefused {
					send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
				}
				return isRefused
			})
			for _, node := range n.Coordinators {
				crashAtLeave(node, leaver)
			}
			leaver.Stop(func(error) {})
			for end := n.Elapsed() + 10*n.Config.MembershipLease; n.Elapsed() < end; n.Run(n.Config.RenewInterval) {
				n.ExpectOutcome(n.OldClient, content, lookup.Found, lookup.Unavailable)
			}
			n.Heal()
			n.WaitUntilReady()
			n.ExpectOutcome(n.OldClient, content, lookup.Found)
		})
	}
}

// crashAtLeave crashes leaver when the leader receives its request to leave.
func crashAtLeave(coordinator, leaver *simulation.Node) {
	coordinator.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
		if _, isLeave := request.(*wire.Leave); isLeave && coordinator.Coordinator.GetStatus().IsLeader {
			leaver.Crash()
		}
		coordinator.Coordinator.HandleRequest(caller, request, send)
	}))
}

// The only replicas that stay are successors, which refuse pushes while they defer their copies.
func TestLeaveExpeditesTheCopiesOfTheReplicasThatStay(t *testing.T) {
	n := simtest.NewNetwork(t, 28, 0, simtest.UseProductionTimers)
	n.Run(2 * n.Config.MembershipLease)
	contents := n.Store(n.OldClient, 200)
	replicas := n.GetReplicas(simtest.OldVersion, contents[0])
	n.Stop(replicas[:4]...)
	n.Run(n.Config.RenewInterval)
	n.RunAll(replicas[4:], func(server *simulation.Node, done func(error)) {
		server.Peer.Leave(n.Config.MembershipLease, func(err error) {
			server.Crash()
			done(err)
		})
	})
	n.ExpectFound(contents[:20], n.OldClient)
}

func TestLeaverKeepsItsLeaseDuringItsFirstPush(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	leaver := n.GetServers()[0]
	n.Plant(n.NewContents(1)[0], []*simulation.Node{leaver})
	simtest.DelayRequests(n.GetServers()[1:], leaver, n.Config.RequestTimeout/5)
	member := leaver.Peer.GetHolder(simtest.OldVersion).Member
	leaver.Stop(func(error) {})
	if n.Run(n.Config.RequestTimeout / 3); !member.IsLeased() || member.HasLeft() {
		t.Error("the server has given up its lease before the end of its push")
	}
	if !n.RunUntil(time.Minute, member.HasLeft) {
		t.Error("the server has not left")
	}
}

// The record reaches its 3 holders just before the leaver's push ends. The other two are then cut off.
func TestWriteDuringTheFirstPushOfALeaveIsNotMissingInASplit(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	content := n.NewContents(1)[0]
	replicas := n.GetReplicas(simtest.OldVersion, content)
	holders := replicas[len(replicas)-3:]
	leaver, pushCount := holders[2], 0
	n.Plant(n.NewContents(1)[0], []*simulation.Node{leaver})
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isStore := message.(*wire.Store); isStore && from == leaver.Endpoint {
			pushCount++
		}
	}
	for _, node := range n.Coordinators {
		crashAtLeave(node, leaver)
	}
	leaver.Stop(func(error) {})
	if !n.RunUntil(n.Config.MembershipLease, func() bool { return pushCount >= 3 }) || !leaver.Peer.GetHolder(simtest.OldVersion).Member.IsLeased() {
		t.Fatal("the leaver has not pushed to 3 replicas while it had its lease")
	}
	n.Plant(content, holders)
	n.Partition(holders[:2])
	prepareMissCheck(n, content)(t)
}
