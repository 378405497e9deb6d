package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestLeaveThatEveryReplicaRefusesBacksOff(t *testing.T) {
	const timeout, maxRequestCount = 2 * time.Minute, 20
	for name, isRefusedAtOnce := range map[string]bool{"before the removal": true, "after the removal": false} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
			n.Store(n.OldClient, 5)
			leaver, others := n.GetServers()[0], n.GetServers()[1:]
			member, startTime, lateCount := leaver.Peer.GetHolder(simtest.OldVersion).Member, n.Elapsed(), 0
			simtest.InterceptRequests(others, func(caller host.Caller, request wire.Message, send func(wire.Message)) bool {
				_, isReconcile := request.(*wire.Reconcile)
				if !isReconcile || caller.ID != leaver.Endpoint.ID || !isRefusedAtOnce && member.GetView().FindMember(caller.ID) != nil {
					return false
				}
				if age := n.Elapsed() - startTime; timeout/4 < age && age < timeout/2 {
					lateCount++
				}
				send(wire.NewFailure(wire.FailureRefused, "injected refusal"))
				return true
			})
			if err := leave(n, leaver, timeout); err == nil {
				t.Error("the leave has succeeded without a handoff")
			}
			if perReplica := lateCount / len(others); lateCount == 0 || perReplica > maxRequestCount {
				t.Errorf("a replica got %d requests in the second quarter of the timeout, expected some and at most %d", perReplica, maxRequestCount)
			}
		})
	}
}
