package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
)

// One server hands off and leaves. All others crash, and all of those restart.
func TestCrashAfterAnotherServersLeaveBlocksNoAbsence(t *testing.T) {
	findAfterCrash := func(t *testing.T, leaseCount int) lookup.Result {
		n := newNetwork(t, 10, 0)
		n.Run(2 * n.Config.MembershipLease)
		servers := n.getServers()
		n.stop(servers[0])
		n.Run(time.Duration(leaseCount) * n.Config.MembershipLease)
		crash(servers[1:]...)
		start(servers[1:]...)
		n.Run(10 * n.Config.MembershipLease)
		return n.oldClient.Find(n.newContents(1)[0])
	}
	t.Run("a lease later", func(t *testing.T) { expectOutcomeOrReport(t, findAfterCrash(t, 1), lookup.NotFound) })
	t.Run("before their next renewal", func(t *testing.T) {
		result := findAfterCrash(t, 0)
		knownbug.ExpectFailure(t, 139, func(t testing.TB) { expectOutcomeOrReport(t, result, lookup.NotFound) })
	})
}
