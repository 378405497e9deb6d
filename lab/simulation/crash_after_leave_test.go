package simulation_test

import (
	"slices"
	"testing"
	"time"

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
	expectOutcomeOrReport(t, n.oldClient.Find(n.newContents(1)[0]), lookup.NotFound)
}

// stopWithin stops server with a handoff of at most timeout, whose failure is expected.
func (n *network) stopWithin(server *simulation.Node, timeout time.Duration) {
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
			n := newNetwork(t, fault.serverCount, 0, disableTimedRepair)
			n.Run(2 * n.Config.MembershipLease)
			content := n.newContents(1)[0]
			servers := n.GetClosest(oldVersion, simulation.GetScheme(oldVersion).Locate(content))
			leaver, survivors, crashed := servers[0], servers[1:4], servers[4:]
			if crash(crashed...); fault.hasCoordinatorOutage {
				crash(n.Coordinators...)
			}
			n.Run(2 * n.Config.RenewInterval)
			provider := n.plant(content, []*simulation.Node{leaver})
			n.stopWithin(leaver, n.Config.RenewInterval/2)
			if fault.hasSurvivorRestart {
				crash(survivors...)
				start(survivors...)
			}
			if fault.hasCoordinatorOutage {
				start(n.Coordinators...)
			}
			start(crashed...)
			n.waitUntilReady()
			n.expectFound([][]byte{content}, provider, n.oldClient)
			n.expectAbsent(n.newContents(5), n.oldClient)
		})
	}
}

// The leaver restarts under the view of its notice, and acknowledges a write that the restored disks lose.
func TestNoticeOfAStopCoversNoWriteAfterARestart(t *testing.T) {
	n := newNetwork(t, 8, 0, disableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	leaver, others := n.getServers()[0], n.getServers()[1:]
	member := others[0].Peer.GetHolder(oldVersion).Member
	savedView := member.GetView()
	n.stopWithin(leaver, n.Config.RenewInterval) // the coordinators refuse to remove one of 8 members
	leaver.Start()
	n.Run(n.Config.MembershipLease)
	if member.GetView() != savedView || !slices.ContainsFunc(others, func(server *simulation.Node) bool {
		return len(server.Peer.GetHolder(oldVersion).Member.GetDepartures()) > 0
	}) {
		t.Fatal("the view has changed, or no server has the notice")
	}
	crash(n.Coordinators...)
	n.Run(n.Config.RenewInterval)
	var backups []simulation.Disk
	for _, server := range others {
		backups = append(backups, server.Disk.Clone())
	}
	contents := n.store(n.oldClient, 1)
	crash(n.getServers()...)
	for index, server := range others {
		server.Disk = backups[index]
	}
	start(n.Coordinators...)
	start(others...)
	n.Run(10 * n.Config.MembershipLease)
	n.expectOutcome(n.newClient, contents[0], lookup.Unavailable)
	leaver.Start()
	n.waitUntilReady()
	n.expectFound(contents, n.oldClient)
}
