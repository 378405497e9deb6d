package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// The sources cover half of the keys, so each first reply splits its copy. The replies arrive when the copier has no view.
func TestCopySurvivesAReincarnationBeforeItsFirstReply(t *testing.T) {
	n := simtest.NewNetwork(t, 9, 0, simtest.DisableTimedRepair)
	stored, sources := n.Store(n.OldClient, 50), n.GetServers()
	joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
	var heldReplies []func()
	isHolding := true
	for _, source := range sources {
		simtest.InterceptRequests([]*simulation.Node{source}, func(caller host.Caller, request wire.Message, send func(wire.Message)) bool {
			if reconcile, isReconcile := request.(*wire.Reconcile); !isHolding || !isReconcile || !reconcile.NeedsSource {
				return false
			}
			source.Peer.HandleRequest(caller, request, func(message wire.Message) {
				if reply, isReply := message.(*wire.ReconcileReply); isReply && reply.Source != nil {
					reply.Source.Coverage = reply.Source.Coverage.Restrict(keyspace.NewPrefix(keyspace.Position{}, 1).Set())
					heldReplies = append(heldReplies, func() { send(reply) })
				} else {
					send(message)
				}
			})
			return true
		})
	}
	member := joiner.Peer.GetHolder(simtest.OldVersion).Member
	if !n.RunUntil(time.Minute, func() bool { return len(heldReplies) > 0 }) {
		t.Fatal("the new server has started no copy")
	}
	for _, coordinator := range n.Coordinators {
		coordinator.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if _, isRenew := request.(*wire.Renew); isRenew && isHolding && caller.ID == joiner.Endpoint.ID {
				send(wire.NewFailure(wire.FailureStaleDisk, "injected refusal"))
			} else {
				coordinator.Coordinator.HandleRequest(caller, request, send)
			}
		}))
	}
	if !n.RunUntil(time.Minute, func() bool { return member.GetView() == nil }) {
		t.Fatal("the new server has kept its view")
	}
	for _, send := range heldReplies {
		send()
	}
	n.Run(100 * time.Millisecond)
	isHolding = false
	n.WaitUntilReady()
	if count := joiner.Disk.Stores[simtest.OldVersion].GetCount(); count != len(stored) {
		t.Errorf("the new server has %d entries, expected %d", count, len(stored))
	}
}
