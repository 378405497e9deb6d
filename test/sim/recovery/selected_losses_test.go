package recovery_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func selectByID(servers ...*simulation.Node) *policy.Selection {
	selection := &policy.Selection{}
	for _, server := range servers {
		selection.Servers = append(selection.Servers, server.Key.ID())
	}
	return selection
}

func selectByHost(servers ...*simulation.Node) *policy.Selection {
	selection := &policy.Selection{}
	for _, server := range servers {
		ip := server.Endpoint.Address.Addr()
		selection.Subnets = append(selection.Subnets, netip.PrefixFrom(ip, ip.BitLen()))
	}
	slices.SortFunc(selection.Subnets, netip.Prefix.Compare)
	return selection
}

// mustGiveUp runs until the servers have learned of the command.
func mustGiveUp(n *simtest.Network, kind policy.CommandKind, selection *policy.Selection) {
	n.T.Helper()
	if err := n.ExecuteCommand(policy.Command{Kind: kind, Selection: selection}); err != nil {
		n.T.Fatal(err)
	}
	n.Run(3 * n.Config.MembershipLease)
}

// expectRemedy expects the status to name command, or no command if that is empty.
func expectRemedy(n *simtest.Network, command string) {
	n.T.Helper()
	status, err := n.GetStatus()
	if err != nil {
		n.T.Fatal(err)
	}
	if command == "" && status.Remedy != "" || command != "" && !strings.HasSuffix(status.Remedy, "`wayfern membership "+command+"`") {
		n.T.Errorf("the remedy is %q, expected the command %q", status.Remedy, command)
	}
}

func TestWaiverOfOneServerEndsOnlyTheWaitForThatServer(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.DisableTimedRepair)
	dead, intact, restored := n.GetServers()[0], n.GetServers()[1], n.GetServers()[2:]
	content := restoreDuringCoordinatorOutage(n, restored)
	dead.Crash()
	n.Partition([]*simulation.Node{intact})
	simtest.Start(restored...)
	n.Run(5 * n.Config.MembershipLease)
	mustGiveUp(n, policy.CommandDeclareServersCrashed, selectByID(intact))
	mustGiveUp(n, policy.CommandWaiveServers, selectByHost(dead))
	expectRemedy(n, "waive "+selectByID(intact).String())
	expectNeverMissing(n, content, 3*n.Config.MembershipLease)
	n.Heal()
	n.WaitUntilReady()
	n.ExpectFound([][]byte{content}, n.NewClient, n.OldClient)
	n.ExpectAbsent(n.NewContents(5), n.OldClient)
}

func TestNamedCommandEndsTheWaitAfterAPowerLoss(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	servers, stored := n.GetServers(), n.Store(n.NewClient, 5)
	expectRemedy(n, "")
	simtest.Crash(servers...)
	simtest.Start(servers[1:]...)
	n.Run(5 * n.Config.MembershipLease)
	if absence, write := n.RunSurvey()[0].GetFailingShares(); absence != 1 || write != 0 {
		t.Errorf("the failing shares are %v for absence and %v for writes, expected 1 and 0", absence, write)
	}
	expectRemedy(n, "waive "+selectByID(servers[0]).String())
	mustGiveUp(n, policy.CommandWaiveServers, selectByID(servers[0]))
	n.WaitUntilReady()
	n.ExpectAbsent(n.NewContents(5), n.OldClient)
	n.ExpectFound(stored, n.NewClient, n.OldClient)
	expectRemedy(n, "")
}

func TestNamedCommandEndsTheWaitAfterTheLossOfFifteenReplicas(t *testing.T) {
	n := simtest.NewNetwork(t, 36, 0)
	absent := n.NewContents(1)
	lost := n.GetReplicas(simtest.OldVersion, absent[0])[:15]
	simtest.Crash(lost...)
	n.Run(5 * n.Config.MembershipLease)
	expectRemedy(n, "waive "+selectByHost(lost...).String())
	mustGiveUp(n, policy.CommandWaiveServers, selectByHost(lost[:14]...))
	n.ExpectOutcome(n.OldClient, absent[0], lookup.Unavailable)
	mustGiveUp(n, policy.CommandWaiveServers, selectByHost(lost...))
	n.WaitUntilReady()
	n.ExpectAbsent(absent, n.OldClient)
	expectRemedy(n, "")
}

// 6 suspects raise the write quorum of 12 members to 13.
func TestDeclarationOfOneServerClearsOnlyThatSuspect(t *testing.T) {
	n := simtest.NewNetwork(t, 18, 0, simtest.UseProductionLifetime)
	lost := n.GetServers()[:6]
	simtest.Crash(lost...)
	n.Run(5 * n.Config.MembershipLease)
	expectRemedy(n, "declare-crashed "+selectByHost(lost...).String())
	if results, err := n.OldClient.Provide(n.NewContents(1)...); err != nil || results[0].IsStored {
		t.Errorf("the announce returned %+v and error %v, expected UNCONFIRMED", results, err)
	}
	if err := n.ExecuteCommand(policy.Command{Kind: policy.CommandDeclareServersCrashed, Selection: selectByID(n.GetServers()[0])}); err == nil {
		t.Error("a selection of one listed server was accepted")
	}
	mustGiveUp(n, policy.CommandDeclareServersCrashed, selectByID(lost[0]))
	if status, err := n.GetStatus(); err != nil || status.Keyspaces[0].SuspectCount != 5 {
		t.Errorf("the status is %+v with error %v, expected 5 suspects", status, err)
	}
	n.Store(n.OldClient, 1)
}

func TestStatusNamesAWaiverOfAllKeysAfterEveryDiskIsReplaced(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	simtest.RestartWiped(n.GetServers()...)
	n.Run(5 * n.Config.MembershipLease)
	expectRemedy(n, "waive")
}
