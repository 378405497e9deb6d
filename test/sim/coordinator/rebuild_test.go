package coordinator_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func planRebuild(n *simtest.Network, survivor *simulation.Node, request coordinator.RebuildRequest) (revision *config.Revision, err error) {
	err = simulation.Await(n.Cluster, func(done func(error)) {
		survivor.Coordinator.PlanRebuild(request, func(plan *coordinator.RebuildPlan, err error) {
			if err == nil {
				revision = new(*plan.Revision)
				n.AuthorizeRebuild(revision)
			}
			done(err)
		})
	})
	return revision, err
}

func runRebuild(n *simtest.Network, survivor *simulation.Node, authorized *config.Revision) error {
	return simulation.Await(n.Cluster, func(done func(error)) { survivor.Coordinator.Rebuild(authorized, done) })
}

// mustRebuild first lets the servers' leases end.
func mustRebuild(n *simtest.Network, survivor *simulation.Node, request coordinator.RebuildRequest) *config.Revision {
	n.T.Helper()
	n.Run(3 * n.Config.MembershipLease)
	revision, err := planRebuild(n, survivor, request)
	if err == nil {
		err = runRebuild(n, survivor, revision)
	}
	if err != nil {
		n.T.Fatalf("the rebuild fails: %v", err)
	}
	return revision
}

func newReplacement(replaced, added *simulation.Node) config.Replacement {
	return config.Replacement{Replaced: replaced.Key.ID(), Coordinator: config.NamedEndpoint{Endpoint: added.Endpoint}}
}

// replaceCoordinators rebuilds from the first coordinator with new keys for the others, and returns the former ones.
func replaceCoordinators(n *simtest.Network) (former []*simulation.Node) {
	n.T.Helper()
	var request coordinator.RebuildRequest
	former = slices.Clone(n.Coordinators[1:])
	for index, replaced := range former {
		n.Coordinators[index+1] = n.NewCoordinator()
		request.Replacements = append(request.Replacements, newReplacement(replaced, n.Coordinators[index+1]))
	}
	mustRebuild(n, n.Coordinators[0], request)
	file := n.Coordinators[0].Coordinator.GetConfiguration().GetChain().GetNetwork().Clone()
	file.RebuildEpoch = 0 // which no file has
	for _, added := range n.Coordinators[1:] {
		added.NetworkFile = file
		added.Start()
	}
	n.SetObservedCoordinators(file)
	return former
}

func waitForRejoins(n *simtest.Network, servers []*simulation.Node) {
	n.T.Helper()
	for _, server := range servers {
		member := server.Peer.GetHolder(simtest.OldVersion).Member
		if !n.WaitUntil(time.Minute, func() bool { return member.GetRebuildEpoch() != 0 && member.IsLeased() && member.IsSettled() }) {
			n.T.Fatalf("%s has not rejoined: %v", server.Name, member.GetRenewalError())
		}
	}
}

// expectRebuiltNetwork expects writes at once, and absence only after a waiver.
func expectRebuiltNetwork(n *simtest.Network, stored [][]byte) {
	n.T.Helper()
	n.WaitForCoordinators()
	waitForRejoins(n, n.GetServers())
	stored = slices.Concat(stored, n.Store(n.NewClient, 3))
	n.ExpectFound(stored, n.NewClient)
	n.ExpectOutcome(n.OldClient, n.NewContents(1)[0], lookup.Unavailable)
	if reason := n.GetServers()[0].Peer.GetStatus().Keyspaces[0].VerificationError; !strings.Contains(reason, "membership waive") {
		n.T.Errorf("verification_error is %q, expected the remedy", reason)
	}
	n.MustExecute(policy.CommandWaive)
	n.WaitUntilReady()
	n.ExpectAbsent(n.NewContents(5))
	n.ExpectFound(stored, n.NewClient)
}

func TestNetworkOutlivesTheLossOfMostCoordinatorDisks(t *testing.T) {
	for _, count := range []int{2, 3, 5} {
		n := newCoordinatedNetwork(t, count)
		stored := n.Store(n.NewClient, 5)
		simtest.RestartWiped(n.Coordinators[1:]...)
		mustRebuild(n, n.Coordinators[0], coordinator.RebuildRequest{})
		expectRebuiltNetwork(n, stored)
		n.MustConfigure(simtest.NewChange(t, "dwell=7s"))
	}
}

func TestNetworkOutlivesTheLossOfAllCoordinatorDisksTwice(t *testing.T) {
	for _, count := range []int{1, 3} {
		n := newCoordinatedNetwork(t, count)
		stored := n.Store(n.NewClient, 5)
		n.MustConfigure(simtest.NewChange(t, "record_lifetime=20m"))
		for range 2 {
			simtest.RestartWiped(n.Coordinators...)
			mustRebuild(n, n.Coordinators[count-1], coordinator.RebuildRequest{IgnoresSilentServers: true})
			n.Run(3 * n.Config.MembershipLease)
			expectRebuiltNetwork(n, stored)
			if lifetime := n.GetLiveNetwork().RecordLifetime; lifetime != 20*time.Minute {
				t.Errorf("record_lifetime is %v after a rebuild of %d coordinators, expected 20m", lifetime, count)
			}
		}
	}
}

func TestRebuiltNetworkProvesAbsenceAfterAHorizonWithoutAWaiver(t *testing.T) {
	n := simtest.NewShortHorizonNetwork(t, 3, 12, 3*time.Second)
	simtest.RestartWiped(n.Coordinators[1:]...)
	mustRebuild(n, n.Coordinators[0], coordinator.RebuildRequest{})
	waitForRejoins(n, n.GetServers())
	n.Run(n.Config.GetHorizon())
	n.WaitUntilReady()
	n.ExpectAbsent(n.NewContents(5), n.NewClient)
}

// The lost majority returns with intact disks, beside its successors or under the same keys.
func TestLostCoordinatorsThatReturnLeadNoSecondGroup(t *testing.T) {
	for _, hasNewKeys := range []bool{false, true} {
		n := newCoordinatedNetwork(t, 3)
		electLeader(n, 1)
		stored, lost := n.Store(n.NewClient, 5), slices.Clone(n.Coordinators[1:])
		n.Partition(lost) // so they keep their leader
		if hasNewKeys {
			replaceCoordinators(n)
			waitForRejoins(n, n.GetServers())
		} else {
			mustRebuild(n, n.Coordinators[0], coordinator.RebuildRequest{})
		}
		if !slices.ContainsFunc(lost, isLeader) {
			t.Fatal("the lost coordinators have no leader")
		}
		n.Heal()
		n.Run(3 * n.Config.RenewInterval)
		for _, node := range lost {
			if status := node.Coordinator.GetStatus(); status.IsLeader || status.IsReplaced != hasNewKeys {
				t.Errorf("with new keys %t, %s has the status %+v", hasNewKeys, node.Name, status)
			}
		}
		expectRebuiltNetwork(n, stored)
	}
}

// The survivor has missed the joins of all holders, which are cut off during the rebuild.
func TestStaleSurvivorReportsNoRecordMissing(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	survivor, listed, content := n.Coordinators[0], n.GetServers(), n.NewContents(1)[0]
	survivor.Crash()
	holders := n.AddClosestServers(content, 20)
	n.WaitUntilReady()
	n.Run(3 * n.Config.MembershipLease)
	if results, err := n.NewClient.Provide(content); err != nil || !results[0].IsStored {
		t.Fatalf("the announce returned %+v and error %v, expected STORED", results, err)
	}
	simtest.Crash(n.NewClient, n.Coordinators[1], n.Coordinators[2])
	n.Partition(slices.DeleteFunc(n.GetServers(), func(server *simulation.Node) bool { return slices.Contains(listed, server) }))
	survivor.Start()
	simtest.RestartWiped(n.Coordinators[1:]...)
	mustRebuild(n, survivor, coordinator.RebuildRequest{})
	waitForRejoins(n, listed)
	for range 10 {
		n.ExpectOutcome(listed[0], content, lookup.Unavailable)
	}
	n.Heal()
	waitForRejoins(n, holders)
	n.ExpectFound([][]byte{content}, n.NewClient, n.OldClient)
}

// In the survivor's roster, v2 is too small to confirm a write, and the policy requires v1.
func TestStaleSurvivorKeepsThePolicyThatTheServersHave(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	n.Coordinators[0].Crash()
	n.MoveToNewOnly()
	stored, before := n.Store(n.NewClient, 5), *n.GetServerPolicy()
	n.Coordinators[0].Start()
	simtest.RestartWiped(n.Coordinators[1:]...)
	mustRebuild(n, n.Coordinators[0], coordinator.RebuildRequest{})
	waitForRejoins(n, n.GetServers())
	n.Run(3 * n.Config.MembershipLease)
	if after := n.GetServerPolicy(); after.Sequence <= before.Sequence || after.Required != before.Required || after.Complete != before.Complete || after.MinReadVersion != before.MinReadVersion {
		t.Errorf("the policy is %+v, expected the rules of %+v", *after, before)
	}
	if status := n.GetMigrationStatus(); status.Phase != migration.NewOnly || !status.Held {
		t.Errorf("the phase is %s and held is %t, expected a held new-only", status.Phase, status.Held)
	}
	n.ExpectNoExposure(n.NewClient)
	n.ExpectFound(stored, n.NewClient, n.NewClient)
	n.ExpectOutcome(n.NewClient, n.NewContents(1)[0], lookup.Unavailable)
}

func TestRebuildSurvivesACrashOfTheSurvivorAtAnyTime(t *testing.T) {
	for delay := time.Millisecond / 4; delay < 4*time.Second; delay *= 2 {
		n := newCoordinatedNetwork(t, 3)
		stored, survivor := n.Store(n.NewClient, 2), n.Coordinators[0]
		simtest.RestartWiped(n.Coordinators[1:]...)
		n.Run(3 * n.Config.MembershipLease)
		revision, err := planRebuild(n, survivor, coordinator.RebuildRequest{})
		if err != nil {
			t.Fatal(err)
		}
		survivor.Coordinator.Rebuild(revision, func(error) {})
		n.Run(delay)
		survivor.Crash()
		survivor.Start()
		if runRebuild(n, survivor, revision) != nil { // the plan has ended with its process
			mustRebuild(n, survivor, coordinator.RebuildRequest{})
		}
		expectRebuiltNetwork(n, stored)
	}
}

// Two operators rebuild from two survivors, which cannot reach each other.
func TestLaterOfTwoConcurrentRebuildsWins(t *testing.T) {
	n := newCoordinatedNetwork(t, 5)
	stored := n.Store(n.NewClient, 2)
	simtest.Crash(n.Coordinators[2:]...)
	n.Partition(append(n.GetServers()[:4], n.Coordinators[0]))
	mustRebuild(n, n.Coordinators[0], coordinator.RebuildRequest{IgnoresSilentServers: true})
	later := mustRebuild(n, n.Coordinators[1], coordinator.RebuildRequest{IgnoresSilentServers: true})
	n.Heal()
	simtest.Start(n.Coordinators[2:]...)
	n.Run(5 * n.Config.MembershipLease)
	if epoch := n.GetLiveNetwork().RebuildEpoch; epoch != later.RebuildEpoch {
		t.Errorf("the rebuild epoch is %d, expected %d", epoch, later.RebuildEpoch)
	}
	expectRebuiltNetwork(n, stored)
}

func TestPeerWhoseFileLacksTheOperatorFollowsARebuildThatKeepsTheKeys(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	for _, node := range []*simulation.Node{n.OldClient, n.GetServers()[0]} {
		node.Crash()
		node.NetworkFile = n.Config.Clone()
		node.NetworkFile.Operators = nil
		node.Start()
	}
	n.WaitUntilReady()
	simtest.RestartWiped(n.Coordinators[1:]...)
	mustRebuild(n, n.Coordinators[0], coordinator.RebuildRequest{})
	expectRebuiltNetwork(n, nil)
}

func TestRebuildIsRefusedUnlessItIsNeededAndAuthorized(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	survivor := n.Coordinators[0]
	expectRefusal := func(err error, expected string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("the error is %v, expected %q", err, expected)
		}
	}
	plan := func(replacements ...config.Replacement) error {
		n.Run(3 * n.Config.MembershipLease)
		_, err := planRebuild(n, survivor, coordinator.RebuildRequest{Replacements: replacements})
		return err
	}
	expectRefusal(plan(), "3 of 3 coordinators are ready")
	n.Partition(slices.Concat(n.Coordinators[1:], n.GetServers()[:3]))
	expectRefusal(plan(), "3 of 8 sampled servers are silent")
	n.Partition([]*simulation.Node{survivor})
	expectRefusal(plan(), "no server has named")
	n.Heal()
	n.WaitUntilReady()

	simtest.Crash(n.Coordinators[1:]...)
	added := n.NewCoordinator()
	_, err := planRebuild(n, survivor, coordinator.RebuildRequest{})
	expectRefusal(err, "servers hold a lease")
	expectRefusal(plan(newReplacement(added, added)), "is not a coordinator")
	expectRefusal(plan(newReplacement(survivor, added)), "must keep its key")
	expectRefusal(plan(newReplacement(n.Coordinators[1], n.Coordinators[2])), "cannot take index 1")
	expectRefusal(plan(newReplacement(n.Coordinators[1], added), newReplacement(n.Coordinators[1], added)), "replaced twice")
	expectRefusal(plan(newReplacement(n.Coordinators[1], added), newReplacement(n.Coordinators[2], added)), "repeats peer id")

	revision, err := planRebuild(n, survivor, coordinator.RebuildRequest{})
	if err != nil {
		t.Fatal(err)
	}
	forged, changed := *revision, *revision
	forged.Authorize(n.Config.ID, added.Key)
	expectRefusal(runRebuild(n, survivor, &forged), "is not an operator")
	changed.Parameters = nil
	expectRefusal(runRebuild(n, survivor, &changed), "no valid signature")
	simtest.Start(n.Coordinators[1:]...)
	n.WaitUntilReady()
	expectRefusal(runRebuild(n, survivor, revision), "needs no rebuild")
	simtest.Crash(n.Coordinators[1:]...)
	n.Run(3 * n.Config.MembershipLease)
	expectRefusal(runRebuild(n, survivor, revision), "not the latest plan")
	if epoch := n.GetLiveNetwork().RebuildEpoch; epoch != 0 {
		t.Errorf("the rebuild epoch is %d after the refusals, expected 0", epoch)
	}
}

// No server has rejoined yet, so the survivor lists none.
func TestRebuildFromAnEmptySurvivorCanBeRepeatedWithTheSameArguments(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	survivor := n.Coordinators[0]
	request := coordinator.RebuildRequest{IgnoresSilentServers: true, Replacements: []config.Replacement{newReplacement(n.Coordinators[1], n.NewCoordinator())}}
	simtest.Crash(n.Coordinators[1:]...)
	simtest.RestartWiped(survivor)
	first := mustRebuild(n, survivor, request)
	n.Partition([]*simulation.Node{survivor})
	n.Run(3 * n.Config.RenewInterval)
	n.Heal()
	second, err := planRebuild(n, survivor, request)
	if err != nil || !slices.Equal(second.Coordinators, first.Coordinators) {
		t.Errorf("the second plan is %+v with error %v, expected the coordinators %v", second, err, first.Coordinators)
	}
}

// The 12 servers that rejoin lack the record, and would look like a new network.
func TestEmptySurvivorReportsNoRecordMissing(t *testing.T) {
	n := simtest.NewNetwork(t, 32, 0)
	content := n.Store(n.NewClient, 1)[0]
	holders := n.GetReplicas(simtest.OldVersion, content)
	others := slices.DeleteFunc(n.GetServers(), func(server *simulation.Node) bool { return slices.Contains(holders, server) })
	n.NewClient.Crash()
	n.Partition(holders)
	simtest.RestartWiped(n.Coordinators...)
	mustRebuild(n, n.Coordinators[0], coordinator.RebuildRequest{IgnoresSilentServers: true})
	waitForRejoins(n, others)
	for range 5 {
		n.ExpectOutcome(n.OldClient, content, lookup.Unavailable)
	}
	n.Heal()
	waitForRejoins(n, holders)
	n.ExpectFound([][]byte{content}, n.NewClient, n.OldClient)
}
