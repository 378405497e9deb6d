package coordinator_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestIdleServerRenewsBothKeyspacesTogetherAndSamplesItsNeighbors(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 30)
	n.Store(n.NewClient, 100)
	n.Run(n.Config.RepairInterval)
	renewalCount, reconcileCount := 0, 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch message.(type) {
		case *wire.Renew:
			renewalCount++
		case *wire.Reconcile:
			reconcileCount++
		}
	}
	n.Run(n.Config.RepairInterval)
	if maxCount := 30 * int(n.Config.RepairInterval/n.Config.RenewInterval) * 11 / 10; renewalCount > maxCount {
		t.Errorf("%d renewals, expected at most %d", renewalCount, maxCount)
	}
	// Each of 60 holders has 29 neighbors, and runs one or two rounds.
	if reconcileCount < 60*2 || reconcileCount > 60*12 {
		t.Errorf("%d repair requests, expected 120 to 720", reconcileCount)
	}
}
