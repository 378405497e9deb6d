package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestStalledVerificationRepeatsNoComparison(t *testing.T) {
	n := newNetwork(t, 12, 0, disableTimedRepair)
	servers := n.getServers()
	n.store(n.newClient, 5)
	crash(servers...)
	start(servers[1:]...)
	n.Run(30 * time.Second)
	comparisonCount := 0
	n.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
		if request, isReconcile := message.(*wire.Reconcile); isReconcile && len(request.Parts) > 0 && to != servers[0].Endpoint {
			comparisonCount++
		}
	}
	n.Run(30 * time.Second)
	if reason := servers[1].Peer.GetHolder(oldVersion).DescribeStalledVerification(); reason == "" || comparisonCount > 0 {
		t.Errorf("%d comparisons with the stall reason %q, expected none during a stall", comparisonCount, reason)
	}
	start(servers[0])
	n.waitUntilReady()
}
