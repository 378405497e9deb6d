package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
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
	t.Run("before their next renewal", func(t *testing.T) { expectOutcomeOrReport(t, findAfterCrash(t, 0), lookup.NotFound) })
}

// Half of the servers crash, a survivor stops, and the crashed ones return. Only the survivor has the record.
func TestStopDuringAnOutageBlocksNoAbsence(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before they are overdue": 0, "before their removal": 2 * time.Second, "after their removal": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 12, 0, disableTimedRepair)
			n.Run(2 * n.Config.MembershipLease)
			crashed, leaver, content := n.getServers()[:6], n.getServers()[6], n.newContents(1)[0]
			crash(crashed...)
			n.Run(delay)
			provider, hasStopped := n.plant(content, []*simulation.Node{leaver}), false
			leaver.Stop(func(error) { hasStopped = true })
			n.WaitUntil(time.Hour, func() bool { return hasStopped })
			n.Run(2 * n.Config.MembershipLease)
			start(crashed...)
			n.waitUntilReady()
			n.expectFound([][]byte{content}, provider, n.oldClient)
			n.expectAbsent(n.newContents(5), n.oldClient)
		})
	}
}

func TestStopDuringAnOutageBlocksNoAbsenceAfterTheSurvivorsRestart(t *testing.T) {
	n := newNetwork(t, 12, 0, disableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	servers, hasStopped := n.getServers(), false
	crash(servers[:6]...)
	n.Run(10 * time.Second)
	servers[6].Stop(func(error) { hasStopped = true })
	n.WaitUntil(time.Hour, func() bool { return hasStopped })
	crash(servers[7:]...)
	start(servers[7:]...)
	start(servers[:6]...)
	n.Run(20 * n.Config.MembershipLease)
	knownbug.ExpectFailure(t, 139, func(t testing.TB) { expectOutcomeOrReport(t, n.oldClient.Find(n.newContents(1)[0]), lookup.NotFound) })
}
