package simulation_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
)

// waitForPhase lets the gates move the network to phase, and holds it there.
func (n *network) waitForPhase(phase string) {
	n.t.Helper()
	n.execute(policy.CommandResume)
	if !n.WaitUntil(time.Minute, func() bool {
		status, err := n.GetStatus()
		return err == nil && string(status.InstalledPolicy.Extension) == phase
	}) {
		status, _ := n.GetStatus()
		n.t.Fatalf("the network did not reach %s: %s", phase, status.Governor)
	}
	n.execute(policy.CommandHold)
}

func (n *network) getMigrationStatus() (status migration.Status) {
	n.t.Helper()
	network, err := n.GetStatus()
	if err == nil {
		err = json.Unmarshal(network.Governor, &status)
	}
	if err != nil {
		n.t.Fatal(err)
	}
	return status
}

func (n *network) waitForStatus(description string, timeout time.Duration, isExpected func(migration.Status) bool) {
	n.t.Helper()
	if !n.WaitUntil(timeout, func() bool { return isExpected(n.getMigrationStatus()) }) {
		n.t.Fatalf("expected %s:\n%s", description, n.getMigrationStatus().Format())
	}
}

func (n *network) waitForReportedPhase(phase migration.Phase) {
	n.t.Helper()
	n.waitForStatus(phase.String(), 2*time.Minute, func(s migration.Status) bool { return s.Phase == phase })
}

func (n *network) execute(kind policy.CommandKind) {
	n.t.Helper()
	if err := n.Execute(kind); err != nil {
		n.t.Fatal(err)
	}
}

// moveToNewOnly upgrades every server, with the old client offline meanwhile.
func (n *network) moveToNewOnly() {
	n.t.Helper()
	n.oldClient.Crash()
	for _, server := range n.getServers() {
		if server.Version == oldVersion {
			server.Upgrade()
			n.Run(100 * time.Millisecond)
		}
	}
	n.waitForPhase("new-only")
	n.Run(2 * n.Config.MembershipLease) // the second policy drops v1 writes
	n.oldClient.Start()
}

func TestMigrationForwardBackAndForward(t *testing.T) {
	n := newNetwork(t, 45, 5)
	earlyContents, earlyProvider := n.storeAndExit(oldVersion, 10)
	n.moveToNewOnly()
	lateContents, lateProvider := n.storeAndExit(newVersion, 10)
	bridgedContents, bridgedProvider := n.storeAndExit(oldVersion, 10)
	if holders := n.GetHolders(oldVersion, lateContents[0]); len(holders) > 0 {
		t.Fatalf("a new-only announce reached %d holders in the old keyspace", len(holders))
	}
	check := func(readers ...*simulation.Node) {
		t.Helper()
		n.expectFound(earlyContents, earlyProvider, readers...)
		n.expectFound(lateContents, lateProvider, readers...)
		n.expectFound(bridgedContents, bridgedProvider, readers...)
		n.expectAbsent(n.newContents(10), readers...)
	}
	check(n.newClient)
	for _, content := range slices.Concat(earlyContents, n.newContents(1)) {
		n.expectOutcome(n.oldClient, content, lookup.VersionRefused)
	}

	n.runAll(n.getServers()[12:], (*simulation.Node).Downgrade)
	n.waitForPhase("prefer-new")
	check()
	n.waitForPhase("serve-both")
	check()
	n.runAll(n.getServers()[8:12], (*simulation.Node).Downgrade)
	if err := simulation.Await(n.Cluster, n.getServers()[0].Downgrade); err == nil || !strings.Contains(err.Error(), "strand") {
		t.Fatalf("expected the downgrade to be refused, got %v", err)
	}
	n.waitUntilReady()
	check()

	n.moveToNewOnly()
	check(n.newClient)
}

func TestOldProviderRenewsThroughBridges(t *testing.T) {
	n := newNetwork(t, 30, 30, useShortLifetime)
	n.moveToNewOnly()
	contents := n.store(n.oldClient, 20)
	n.Run(3 * n.Config.RecordLifetime)
	n.expectFound(contents, n.oldClient, n.newClient)
	n.expectHolders(newVersion, contents)
	n.expectAbsent(n.newContents(5), n.AddPeer(config.RoleClient, newVersion))
}
