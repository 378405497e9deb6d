package recovery_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// restartWithQuota gives servers empty stores in both keyspaces.
func restartWithQuota(quota store.Quota, servers ...*simulation.Node) {
	for _, server := range servers {
		server.Crash()
		server.Disk.Stores[simtest.OldVersion], server.Disk.Stores[simtest.NewVersion] = memory.NewRecords(quota), memory.NewRecords(quota)
		server.Start()
	}
}

// removeQuotas restarts servers on the content of their stores, without a quota.
func removeQuotas(n *simtest.Network, servers ...*simulation.Node) {
	for _, server := range servers {
		server.Crash()
		for version, limited := range server.Disk.Stores {
			unlimited := memory.NewRecords(store.Quota{})
			state, loadErr := limited.LoadState()
			_, putErr := unlimited.Put(store.CopyWriter, storetest.ScanAll(n.T, limited, 0), nil)
			var entries []keyfilter.Entry
			limited.GetFilter().Scan(0, keyfilter.MaxFingerprint, 0, func(entry keyfilter.Entry) bool { entries = append(entries, entry); return true })
			storetest.RequireNoError(n.T, errors.Join(loadErr, putErr, unlimited.GetFilter().Merge(entries), unlimited.SaveState(state)))
			server.Disk.Stores[version] = unlimited
		}
		server.Start()
	}
}

func leave(n *simtest.Network, server *simulation.Node, timeout time.Duration) error {
	return simulation.Await(n.Cluster, func(done func(error)) { server.Peer.Leave(timeout, done) })
}

// newSplitNetwork returns a network whose first servers have all records, but are in one
// of its two regions. The servers of the other one have no room for a copy.
func newSplitNetwork(t *testing.T) (n *simtest.Network, first, full []*simulation.Node, contents [][]byte, provider *simulation.Node) {
	t.Parallel()
	parameters := config.NewDevelopmentParameters(simtest.RecordLifetime)
	parameters.StartHeld = true
	n = &simtest.Network{Cluster: simulation.NewCluster(1, parameters, 3), T: t}
	first = n.AddServersInHalf(0, 8)
	n.OldClient, n.NewClient = n.AddPeer(config.RoleClient, simtest.OldVersion), n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.WaitUntilReady()
	contents, provider = n.StoreAndExit(simtest.NewVersion, 40)
	n.AddServersInHalf(0, 30)
	full = n.AddServersInHalf(1, 20)
	restartWithQuota(store.Quota{MaxEntries: 1}, full...)
	n.Run(5 * n.Config.MembershipLease)
	return n, first, full, contents, provider
}

func TestLeaveWaitsForTheSuccessorsOfFormerKeys(t *testing.T) {
	n, first, full, contents, provider := newSplitNetwork(t)
	if err := n.PrepareDowngrade(first[0], 10*time.Second); err == nil {
		t.Error("a downgrade succeeded although no server of the other region has its records")
	}
	if err := leave(n, first[1], 10*time.Second); err == nil {
		t.Error("a stop reported a complete handoff although no server of the other region has its records")
	}
	removeQuotas(n, full...)
	n.RunAll(first, func(server *simulation.Node, done func(error)) { server.Peer.Leave(time.Minute, done) })
	simtest.Crash(first...)
	n.ExpectFound(contents, provider)
}

func TestLeaveEndsAtItsTimeout(t *testing.T) {
	const timeout = 300 * time.Millisecond
	n, first, full, _, _ := newSplitNetwork(t)
	for _, server := range full {
		server.Host.Pause()
	}
	startTime := n.Elapsed()
	if err := leave(n, first[0], timeout); err == nil || n.Elapsed()-startTime > timeout {
		t.Errorf("Leave returned %v after %v, expected an error within %v", err, n.Elapsed()-startTime, timeout)
	}
}

func TestLeaveReportsStrayRecordsThatItCouldNotPassOn(t *testing.T) {
	n, _, _, _, _ := newSplitNetwork(t)
	server := n.AddServersInHalf(0, 1)[0]
	n.Run(5 * n.Config.MembershipLease)
	for _, content := range n.NewContents(8) {
		n.Plant(content, []*simulation.Node{server})
	}
	if err := leave(n, server, 5*time.Second); err == nil {
		t.Error("a stop reported a complete handoff although the replicas of its stray records are full")
	}
}

func isUpgradedMember(server *simulation.Node) bool {
	return server.Peer.GetHolder(simtest.NewVersion).Member.IsLeased()
}

func TestTimeoutOfAnEarlierDowngradeKeepsALaterOne(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10)
	server := n.GetServers()[0]
	simtest.Crash(n.Coordinators...)
	server.Peer.PrepareDowngrade(20*time.Second, func(error) {})
	n.Run(time.Second)
	n.AfterFunc(time.Second, func() { simtest.Start(n.Coordinators...) })
	if err := n.PrepareDowngrade(server, time.Minute); err != nil {
		t.Fatal(err)
	}
	if n.Run(30 * time.Second); isUpgradedMember(server) {
		t.Error("the server rejoined after a downgrade had succeeded")
	}
	simtest.Crash(n.Coordinators...)
	if err := n.PrepareDowngrade(server, time.Second); err != nil || !server.Peer.GetHolder(simtest.NewVersion).Member.HasLeft() {
		t.Errorf("repeating the downgrade returned %v, expected success without a change", err)
	}
}

func TestTimeoutOfADowngradeCancelsNoOtherCall(t *testing.T) {
	for name, call := range map[string]func(*simtest.Network, *simulation.Node, time.Duration) error{"stop": leave, "downgrade": (*simtest.Network).PrepareDowngrade} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 10, 10)
			server := n.GetServers()[0]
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
	n := simtest.NewNetwork(t, 10, 10)
	server := n.GetServers()[0]
	simtest.Crash(n.Coordinators...)
	server.Crash()
	server.Start()
	if err := n.PrepareDowngrade(server, 50*time.Millisecond); err == nil {
		t.Fatal("a downgrade succeeded without a coordinator")
	}
	simtest.Start(n.Coordinators...)
	n.WaitUntilReady()
}

func TestDowngradesThatFailInACoordinatorOutageCostNoConfirmation(t *testing.T) {
	n := simtest.NewNetwork(t, 16, 16, simtest.UseLowGates, func(p *config.Parameters) { p.WriteGrace = 5 * time.Minute })
	n.MoveToNewOnly()
	simtest.Crash(n.Coordinators...)
	n.Run(n.Config.MembershipLease)
	failureCount := 0
	for _, server := range n.GetServers() {
		server.Peer.PrepareDowngrade(20*time.Second, func(err error) {
			if err != nil {
				failureCount++
			}
		})
	}
	if n.Run(30 * time.Second); failureCount != 16 {
		t.Fatalf("%d downgrades failed without a coordinator, expected 16", failureCount)
	}
	n.Store(n.NewClient, 1)
}

// forEachCrashAge runs test with the times after which crashed servers are overdue, and suspects.
func forEachCrashAge(t *testing.T, test func(t *testing.T, age time.Duration)) {
	lease := config.NewDevelopmentParameters(simtest.RecordLifetime).MembershipLease
	for name, age := range map[string]time.Duration{"overdue": lease * 7 / 10, "suspected": 4 * lease} {
		t.Run(name, func(t *testing.T) { test(t, age) })
	}
}

// With 6 suspects, v2 needs 15 acknowledgements.
func TestDowngradeLeavesTheWriteQuorumThatSuspectsNeed(t *testing.T) {
	forEachCrashAge(t, func(t *testing.T, age time.Duration) {
		n := simtest.NewNetwork(t, 21, 21, simtest.UseLowGates)
		n.MoveToNewOnly()
		servers := n.GetServers()
		simtest.Crash(servers[:6]...)
		n.Run(age)
		if err := n.PrepareDowngrade(servers[6], time.Minute); err == nil || !strings.Contains(err.Error(), "declare-crashed") {
			t.Fatalf("the downgrade of one of 15 members returned %v, expected a refusal with the remedy", err)
		}
		n.Run(4 * n.Config.MembershipLease)
		n.Store(n.NewClient, 1)
		n.DeclareCrashed()
		storetest.RequireNoError(t, n.PrepareDowngrade(servers[6], time.Minute))
	})
}

func TestDowngradeThatLeavesExactlyTheWriteQuorumIsAccepted(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22, simtest.UseLowGates)
	n.MoveToNewOnly()
	servers := n.GetServers()
	simtest.Crash(servers[:6]...)
	n.Run(4 * n.Config.MembershipLease)
	storetest.RequireNoError(t, n.PrepareDowngrade(servers[6], time.Minute))
	if err := n.PrepareDowngrade(servers[7], time.Minute); err == nil {
		t.Fatal("the downgrade of one of 15 members succeeded, expected a refusal")
	}
	n.Run(2 * n.Config.MembershipLease)
	n.Store(n.NewClient, 1)
}

// With 12 members and 6 suspects, v1 needs 13 acknowledgements.
func TestOldWritesDoNotResumeWhileSuspectsPreventTheirConfirmation(t *testing.T) {
	forEachCrashAge(t, func(t *testing.T, age time.Duration) {
		n := simtest.NewNetwork(t, 18, 12, simtest.UseLowGates)
		n.WaitForPhase("new-only")
		n.MustExecute(policy.CommandStepBack)
		n.WaitForReportedPhase(migration.PreferNew)
		simtest.Crash(slices.DeleteFunc(n.GetServers(), func(server *simulation.Node) bool { return server.Peer.GetHolder(simtest.NewVersion) != nil })...)
		n.Run(age)
		if err := n.Execute(policy.CommandResumeOldWrites); err == nil || !strings.Contains(err.Error(), "declare-crashed") {
			t.Fatalf("resuming v1 writes returned %v, expected a refusal with the remedy", err)
		}
		n.Run(4 * n.Config.MembershipLease)
		n.Store(n.NewClient, 1)
		n.DeclareCrashed()
		n.MustExecute(policy.CommandResumeOldWrites)
	})
}
