package simulation_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/lab/simulation"
)

// addServersInHalf adds count upgraded servers whose positions start with bit.
func (n *network) addServersInHalf(bit, count int) (servers []*simulation.Node) {
	half := keyspace.Prefix{}.Child(bit)
	for index := 1000 * len(n.Peers); len(servers) < count; index++ {
		if key := virtual.NewKey(index); half.Contains(key.ID().Position()) {
			servers = append(servers, n.AddPeerWithKey(config.RoleServer, newVersion, key))
		}
	}
	return servers
}

// restartWithQuota gives servers empty stores in both keyspaces.
func restartWithQuota(quota store.Quota, servers ...*simulation.Node) {
	for _, server := range servers {
		server.Crash()
		server.Disk.Stores[oldVersion], server.Disk.Stores[newVersion] = memory.NewRecords(quota), memory.NewRecords(quota)
		server.Start()
	}
}

// removeQuotas restarts servers on the content of their stores, without a quota.
func (n *network) removeQuotas(servers ...*simulation.Node) {
	for _, server := range servers {
		server.Crash()
		for version, limited := range server.Disk.Stores {
			unlimited := memory.NewRecords(store.Quota{})
			state, loadErr := limited.LoadState()
			_, putErr := unlimited.Put(store.CopyWriter, storetest.ScanAll(n.t, limited, 0), nil)
			storetest.RequireNoError(n.t, errors.Join(loadErr, putErr, unlimited.SaveState(state)))
			server.Disk.Stores[version] = unlimited
		}
		server.Start()
	}
}

func (n *network) leave(server *simulation.Node, timeout time.Duration) error {
	return simulation.Await(n.Cluster, func(done func(error)) { server.Peer.Leave(timeout, done) })
}

func (n *network) prepareDowngrade(server *simulation.Node, timeout time.Duration) error {
	return simulation.Await(n.Cluster, func(done func(error)) { server.Peer.PrepareDowngrade(timeout, done) })
}

// newSplitNetwork returns a network whose first servers have all records, but are in one
// of its two regions. The servers of the other one have no room for a copy.
func newSplitNetwork(t *testing.T) (n *network, first, full []*simulation.Node, contents [][]byte, provider *simulation.Node) {
	t.Parallel()
	parameters := config.NewDevelopmentParameters(recordLifetime)
	parameters.StartHeld = true
	n = &network{Cluster: simulation.NewCluster(1, parameters, 3), t: t}
	first = n.addServersInHalf(0, 8)
	n.oldClient, n.newClient = n.AddPeer(config.RoleClient, oldVersion), n.AddPeer(config.RoleClient, newVersion)
	n.waitUntilReady()
	contents, provider = n.storeAndExit(newVersion, 40)
	n.addServersInHalf(0, 30)
	full = n.addServersInHalf(1, 20)
	restartWithQuota(store.Quota{MaxEntries: 1}, full...)
	n.Run(5 * n.Config.MembershipLease)
	return n, first, full, contents, provider
}

func TestLeaveWaitsForTheSuccessorsOfFormerKeys(t *testing.T) {
	n, first, full, contents, provider := newSplitNetwork(t)
	if err := n.prepareDowngrade(first[0], 10*time.Second); err == nil {
		t.Error("a downgrade succeeded although no server of the other region has its records")
	}
	if err := n.leave(first[1], 10*time.Second); err == nil {
		t.Error("a stop reported a complete handoff although no server of the other region has its records")
	}
	n.removeQuotas(full...)
	n.runAll(first, func(server *simulation.Node, done func(error)) { server.Peer.Leave(time.Minute, done) })
	crash(first...)
	n.expectFound(contents, provider)
}

func TestLeaveEndsAtItsTimeout(t *testing.T) {
	const timeout = 300 * time.Millisecond
	n, first, full, _, _ := newSplitNetwork(t)
	for _, server := range full {
		server.Host.Pause()
	}
	startTime := n.Elapsed()
	if err := n.leave(first[0], timeout); err == nil || n.Elapsed()-startTime > timeout {
		t.Errorf("Leave returned %v after %v, expected an error within %v", err, n.Elapsed()-startTime, timeout)
	}
}

func TestLeaveReportsStrayRecordsThatItCouldNotPassOn(t *testing.T) {
	n, _, _, _, _ := newSplitNetwork(t)
	server := n.addServersInHalf(0, 1)[0]
	n.Run(5 * n.Config.MembershipLease)
	for _, content := range n.newContents(8) {
		n.plant(content, []*simulation.Node{server})
	}
	if err := n.leave(server, 5*time.Second); err == nil {
		t.Error("a stop reported a complete handoff although the replicas of its stray records are full")
	}
}

func isUpgradedMember(server *simulation.Node) bool {
	return server.Peer.GetHolder(newVersion).Member.IsLeased()
}

func TestTimeoutOfAnEarlierDowngradeKeepsALaterOne(t *testing.T) {
	n := newNetwork(t, 10, 10)
	server := n.getServers()[0]
	crash(n.Coordinators...)
	server.Peer.PrepareDowngrade(20*time.Second, func(error) {})
	n.Run(time.Second)
	n.AfterFunc(time.Second, func() { start(n.Coordinators...) })
	if err := n.prepareDowngrade(server, time.Minute); err != nil {
		t.Fatal(err)
	}
	if n.Run(30 * time.Second); isUpgradedMember(server) {
		t.Error("the server rejoined after a downgrade had succeeded")
	}
	crash(n.Coordinators...)
	if err := n.prepareDowngrade(server, time.Second); err != nil || !server.Peer.GetHolder(newVersion).Member.HasLeft() {
		t.Errorf("repeating the downgrade returned %v, expected success without a change", err)
	}
}

func TestTimeoutOfADowngradeCancelsNoOtherCall(t *testing.T) {
	for name, call := range map[string]func(*network, *simulation.Node, time.Duration) error{"stop": (*network).leave, "downgrade": (*network).prepareDowngrade} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 10, 10)
			server := n.getServers()[0]
			n.Partition([]*simulation.Node{server})
			var firstErr error
			server.Peer.PrepareDowngrade(time.Second, func(err error) { firstErr = err })
			n.AfterFunc(2*time.Second, n.Heal)
			if err := call(n, server, 20*time.Second); err != nil || firstErr == nil {
				t.Errorf("the calls returned %v and %v, expected an error from only the first", firstErr, err)
			}
			if n.Run(10 * time.Second); isUpgradedMember(server) {
				t.Error("the server rejoined")
			}
		})
	}
}

func TestServerRenewsAfterADowngradeThatTimedOutBeforeItsFirstGrant(t *testing.T) {
	n := newNetwork(t, 10, 10)
	server := n.getServers()[0]
	crash(n.Coordinators...)
	server.Crash()
	server.Start()
	if err := n.prepareDowngrade(server, 50*time.Millisecond); err == nil {
		t.Fatal("a downgrade succeeded without a coordinator")
	}
	start(n.Coordinators...)
	n.waitUntilReady()
}

func TestDowngradesThatFailInACoordinatorOutageCostNoConfirmation(t *testing.T) {
	n := newNetwork(t, 16, 16, useLowGates, func(p *config.Parameters) { p.WriteGrace = 5 * time.Minute })
	n.moveToNewOnly()
	crash(n.Coordinators...)
	n.Run(n.Config.MembershipLease)
	failureCount := 0
	for _, server := range n.getServers() {
		server.Peer.PrepareDowngrade(20*time.Second, func(err error) {
			if err != nil {
				failureCount++
			}
		})
	}
	if n.Run(30 * time.Second); failureCount != 16 {
		t.Fatalf("%d downgrades failed without a coordinator, expected 16", failureCount)
	}
	n.store(n.newClient, 1)
}

// forEachCrashAge runs test with the times after which crashed servers are overdue, and suspects.
func forEachCrashAge(t *testing.T, test func(t *testing.T, age time.Duration)) {
	lease := config.NewDevelopmentParameters(recordLifetime).MembershipLease
	for name, age := range map[string]time.Duration{"overdue": lease * 7 / 10, "suspected": 4 * lease} {
		t.Run(name, func(t *testing.T) { test(t, age) })
	}
}

// With 6 suspects, v2 needs 15 acknowledgements.
func TestDowngradeLeavesTheWriteQuorumThatSuspectsNeed(t *testing.T) {
	forEachCrashAge(t, func(t *testing.T, age time.Duration) {
		n := newNetwork(t, 21, 21, useLowGates)
		n.moveToNewOnly()
		servers := n.getServers()
		crash(servers[:6]...)
		n.Run(age)
		if err := n.prepareDowngrade(servers[6], time.Minute); err == nil || !strings.Contains(err.Error(), "declare-crashed") {
			t.Fatalf("the downgrade of one of 15 members returned %v, expected a refusal with the remedy", err)
		}
		n.Run(4 * n.Config.MembershipLease)
		n.store(n.newClient, 1)
		n.declareCrashed()
		storetest.RequireNoError(t, n.prepareDowngrade(servers[6], time.Minute))
	})
}

func TestDowngradeThatLeavesExactlyTheWriteQuorumIsAccepted(t *testing.T) {
	n := newNetwork(t, 22, 22, useLowGates)
	n.moveToNewOnly()
	servers := n.getServers()
	crash(servers[:6]...)
	n.Run(4 * n.Config.MembershipLease)
	storetest.RequireNoError(t, n.prepareDowngrade(servers[6], time.Minute))
	if err := n.prepareDowngrade(servers[7], time.Minute); err == nil {
		t.Fatal("the downgrade of one of 15 members succeeded, expected a refusal")
	}
	n.Run(2 * n.Config.MembershipLease)
	n.store(n.newClient, 1)
}

// With 12 members and 6 suspects, v1 needs 13 acknowledgements.
func TestOldWritesDoNotResumeWhileSuspectsPreventTheirConfirmation(t *testing.T) {
	forEachCrashAge(t, func(t *testing.T, age time.Duration) {
		n := newNetwork(t, 18, 12, useLowGates)
		n.waitForPhase("new-only")
		n.execute(policy.CommandStepBack)
		n.waitForReportedPhase(migration.PreferNew)
		crash(slices.DeleteFunc(n.getServers(), func(server *simulation.Node) bool { return server.Peer.GetHolder(newVersion) != nil })...)
		n.Run(age)
		if err := n.Execute(policy.CommandResumeOldWrites); err == nil || !strings.Contains(err.Error(), "declare-crashed") {
			t.Fatalf("resuming v1 writes returned %v, expected a refusal with the remedy", err)
		}
		n.Run(4 * n.Config.MembershipLease)
		n.store(n.newClient, 1)
		n.declareCrashed()
		n.execute(policy.CommandResumeOldWrites)
	})
}
