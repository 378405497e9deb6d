package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Servers join faster than they copy, so each loses keys in which it still has a gap.
func TestHistoryCallsEndAfterAWaveOfJoins(t *testing.T) {
	n := simtest.NewSettledNetwork(t, 20)
	stalled := n.GetServers()
	simtest.StallCopies(stalled...)
	for range 5 {
		for range 16 {
			n.AddPeer(config.RoleServer, simtest.OldVersion)
		}
		n.Run(2 * n.Config.EpochInterval)
	}
	for _, server := range stalled {
		server.Faults.SetBehavior(faulty.Honest)
	}
	n.Run(2 * time.Minute)
	n.WaitUntilReady()
	callCount := 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isHistory := message.(*wire.GetHistory); isHistory {
			callCount++
		}
	}
	if n.Run(time.Minute); callCount > 0 {
		t.Errorf("%d GetHistory calls in a minute after all servers were ready, expected none", callCount)
	}
	n.ExpectAbsent(n.NewContents(20), n.OldClient)
}
