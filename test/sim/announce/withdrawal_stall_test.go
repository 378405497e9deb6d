package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// stallWithdrawals makes the servers of version ignore conversions and leases until the returned function runs.
func stallWithdrawals(n *simtest.Network, version keyspace.Version) (stop func()) {
	isStalled := true
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		switch request := request.(type) {
		case *wire.Convert:
			return isStalled && request.Context.Keyspace == version
		case *wire.Extend:
			return isStalled && request.Context.Keyspace == version
		}
		return false
	})
	return func() { isStalled = false }
}

func TestStalledKeyspaceDoesNotDelayWithdrawalsInAnother(t *testing.T) {
	const callSize = store.MaxUrgentWithdrawalCount + 1
	for name, test := range map[string]struct{ providerVersion, stalledVersion, healthyVersion keyspace.Version }{
		"bridges": {simtest.OldVersion, simtest.NewVersion, simtest.OldVersion},
		"v2":      {simtest.NewVersion, simtest.NewVersion, simtest.OldVersion},
		"v1":      {simtest.NewVersion, simtest.OldVersion, simtest.NewVersion},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 8, simtest.UseProductionLifetime)
			provider := n.NewClient
			contents := n.Store(provider, 3*callSize)
			n.Run(time.Minute)
			expectCopiesIn(n, simtest.NewVersion, contents[0])
			stopStalling := stallWithdrawals(n, test.stalledVersion)
			// The first call resumes after the restart.
			n.Withdraw(provider, contents[:callSize])
			restartAs(provider, test.providerVersion)
			for call := range slices.Chunk(contents, callSize) {
				n.Withdraw(provider, call)
				n.Run(3 * time.Second)
				for _, server := range n.GetServers() {
					for _, content := range call {
						for _, r := range server.GetRecords(test.healthyVersion, content) {
							if !r.Lease.IsWithdrawal {
								t.Fatalf("v%d has a live copy 3 s after its withdrawal, expected none", test.healthyVersion)
							}
						}
					}
				}
			}
			if n.Run(time.Minute); countPendingWithdrawals(provider) != len(contents) {
				t.Fatalf("%d withdrawals are pending during the stall, expected %d", countPendingWithdrawals(provider), len(contents))
			}
			stopStalling()
			waitUntilWithdrawn(n, provider)
			expectNoLiveCopy(n, contents)
		})
	}
}
