package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// One server hands off and leaves. All others crash, and all of those restart.
func TestCrashAfterAnotherServersLeaveBlocksNoAbsence(t *testing.T) {
	findAfterCrash := func(t *testing.T, leaseCount int) lookup.Result {
		n := simtest.NewNetwork(t, 10, 0)
		n.Run(2 * n.Config.MembershipLease)
		servers := n.GetServers()
		n.Stop(servers[0])
		n.Run(time.Duration(leaseCount) * n.Config.MembershipLease)
		simtest.Crash(servers[1:]...)
		simtest.Start(servers[1:]...)
		n.Run(10 * n.Config.MembershipLease)
		return n.OldClient.Find(n.NewContents(1)[0])
	}
	t.Run("a lease later", func(t *testing.T) { simtest.ExpectOutcomeOrReport(t, findAfterCrash(t, 1), lookup.NotFound) })
	t.Run("before their next renewal", func(t *testing.T) { simtest.ExpectOutcomeOrReport(t, findAfterCrash(t, 0), lookup.NotFound) })
}

// Half of the servers crash, a survivor stops, and the crashed ones return. Only the survivor has the record.
func TestStopDuringAnOutageBlocksNoAbsence(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before they are overdue": 0, "before their removal": 2 * time.Second, "after their removal": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
			n.Run(2 * n.Config.MembershipLease)
			crashed, leaver, content := n.GetServers()[:6], n.GetServers()[6], n.NewContents(1)[0]
			simtest.Crash(crashed...)
			n.Run(delay)
			provider, hasStopped := n.Plant(content, []*simulation.Node{leaver}), false
			leaver.Stop(func(error) { hasStopped = true })
			n.WaitUntil(time.Hour, func() bool { return hasStopped })
			n.Run(2 * n.Config.MembershipLease)
			simtest.Start(crashed...)
			n.WaitUntilReady()
			n.ExpectFound([][]byte{content}, provider, n.OldClient)
			n.ExpectAbsent(n.NewContents(5), n.OldClient)
		})
	}
}

func TestStopDuringAnOutageBlocksNoAbsenceAfterTheSurvivorsRestart(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	servers, hasStopped := n.GetServers(), false
	simtest.Crash(servers[:6]...)
	n.Run(10 * time.Second)
	servers[6].Stop(func(error) { hasStopped = true })
	n.WaitUntil(time.Hour, func() bool { return hasStopped })
	simtest.Crash(servers[7:]...)
	simtest.Start(servers[7:]...)
	simtest.Start(servers[:6]...)
	n.Run(20 * n.Config.MembershipLease)
	simtest.ExpectOutcomeOrReport(t, n.OldClient.Find(n.NewContents(1)[0]), lookup.NotFound)
}

// stopWithin stops server with a handoff of at most timeout, whose failure is expected.
func stopWithin(n *simtest.Network, server *simulation.Node, timeout time.Duration) {
	hasStopped := false
	server.Peer.Leave(timeout, func(error) { hasStopped = true })
	n.RunUntil(2*timeout, func() bool { return hasStopped })
	server.Crash()
}

// The leaver stops under the view that the crashed servers have saved. Only it has the record.
func TestStopWithoutANewerViewBlocksNoAbsence(t *testing.T) {
	for name, fault := range map[string]struct {
		serverCount                              int
		hasCoordinatorOutage, hasSurvivorRestart bool
	}{
		"refused leave":                          {serverCount: 12},
		"no coordinators":                        {serverCount: 12, hasCoordinatorOutage: true},
		"no coordinators, and full replica sets": {serverCount: 21, hasCoordinatorOutage: true},
		"no coordinators, and survivors restart": {serverCount: 12, hasCoordinatorOutage: true, hasSurvivorRestart: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, fault.serverCount, 0, simtest.DisableTimedRepair)
			n.Run(2 * n.Config.MembershipLease)
			content := n.NewContents(1)[0]
			servers := n.GetClosest(simtest.OldVersion, simulation.GetScheme(simtest.OldVersion).Locate(content))
			leaver, survivors, crashed := servers[0], servers[1:4], servers[4:]
			if simtest.Crash(crashed...); fault.hasCoordinatorOutage {
				simtest.Crash(n.Coordinators...)
			}
			n.Run(2 * n.Config.RenewInterval)
			provider := n.Plant(content, []*simulation.Node{leaver})
			stopWithin(n, leaver, n.Config.RenewInterval/2)
			if fault.hasSurvivorRestart {
				simtest.Crash(survivors...)
				simtest.Start(survivors...)
			}
			if fault.hasCoordinatorOutage {
				simtest.Start(n.Coordinators...)
			}
			simtest.Start(crashed...)
			n.WaitUntilReady()
			n.ExpectFound([][]byte{content}, provider, n.OldClient)
			n.ExpectAbsent(n.NewContents(5), n.OldClient)
		})
	}
}

// The leaver restarts under the view of its notice, and acknowledges a write that the restored disks lose.
func TestNoticeOfAStopCoversNoWriteAfterARestart(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	leaver, others := n.GetServers()[0], n.GetServers()[1:]
	member := others[0].Peer.GetHolder(simtest.OldVersion).Member
	savedView := member.GetView()
	stopWithin(n, leaver, n.Config.RenewInterval) // the coordinators refuse to remove one of 8 members
	leaver.Start()
	n.Run(n.Config.MembershipLease)
	if member.GetView() != savedView || !slices.ContainsFunc(others, func(server *simulation.Node) bool {
		return len(server.Peer.GetHolder(simtest.OldVersion).Member.GetDepartures()) > 0
	}) {
		t.Fatal("the view has changed, or no server has the notice")
	}
	simtest.Crash(n.Coordinators...)
	n.Run(n.Config.RenewInterval)
	var backups []simulation.Disk
	for _, server := range others {
		backups = append(backups, server.Disk.Clone())
	}
	contents := n.Store(n.OldClient, 1)
	simtest.Crash(n.GetServers()...)
	for index, server := range others {
		server.Disk = backups[index]
	}
	simtest.Start(n.Coordinators...)
	simtest.Start(others...)
	n.Run(10 * n.Config.MembershipLease)
	n.ExpectOutcome(n.NewClient, contents[0], lookup.Unavailable)
	leaver.Start()
	n.WaitUntilReady()
	n.ExpectFound(contents, n.OldClient)
}
