package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/wayfern/wayfern/internal/blockers"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/lab/driver"
)

func TestBlockersNameTheOldPeersOnlyToAnOperator(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 12 --clients 6 --upgraded 0.5 --hold")
	operatorKey, servers, clients := network.getStatus().OperatorKey, network.getPeers(roleServer), network.getPeers(roleClient)
	oldServers, oldClients, caller := servers.WithVersion(oldVersion), clients.WithVersion(oldVersion), clients.WithVersion(newVersion)[0]
	cids := newCIDs(30)
	provideCIDs(t, oldClients[0], cids...)
	provideCIDs(t, oldServers[0], newCIDs(4)...)
	provideCIDs(t, caller, newCIDs(50)...)
	listBlockers := func(arguments ...string) driver.Result {
		return runCommand(t, newVersion, append([]string{"migration", "blockers", "--api", caller.API}, arguments...)...)
	}
	waitForReport := func(api, expected string) {
		t.Helper()
		waitUntil(t, func() error {
			var report blockers.Report
			result := listBlockers("--api", api, "--operator-key", operatorKey, "--json")
			if json.Unmarshal([]byte(result.Stdout), &report) != nil || result.ExitCode != 0 || summarizeBlockers(&report) != expected {
				return fmt.Errorf("the report has %s, expected %s: %v", summarizeBlockers(&report), expected, result)
			}
			return nil
		})
	}
	expected := fmt.Sprintf("6 old of 12 servers, 6 with a release; 3 clients in 127.0.0.0/24; %s has 30; %s has 4", oldClients[0].PeerID, oldServers[0].PeerID)
	for _, peer := range (devnet.Peers{caller, oldServers[0], network.getPeers(roleCoordinator)[0]}) {
		waitForReport(peer.API, expected)
	}

	text := listBlockers("--operator-key", operatorKey, "--limit", "2").Stdout
	if !strings.Contains(text, "Old clients: about 3 online") || !strings.Contains(text, "--limit 0 shows the other 4") || !strings.Contains(text, "2 online, with 34 records") {
		t.Errorf("the tables are:\n%s", text)
	}
	for _, hidden := range []string{oldClients[1].PeerID.String(), caller.PeerID.String(), cids[0]} {
		if strings.Contains(listBlockers("--operator-key", operatorKey, "--json").Stdout, hidden) {
			t.Errorf("the report names %s, which is a reader, an upgraded provider or a CID", hidden)
		}
	}
	if result := listBlockers(); result.ExitCode != 0 || !strings.Contains(result.Stdout, "Old servers: 6 of 12") || strings.Contains(result.Stdout, oldClients[0].PeerID.String()) {
		t.Errorf("without a key, expected only the servers: %v", result)
	}
	checkExit(t, listBlockers("--operator-key", filepath.Join(caller.DataDirectory, config.KeyFileName)), 1, "is not an operator")
	checkExit(t, listBlockers("--operator-key", ""), 2, "")
	checkExit(t, listBlockers("--operator-key", filepath.Join(caller.DataDirectory, config.PeerFileName)), 2, config.PeerFileName)
	checkExit(t, listBlockers("--limit", "-1"), 2, "--limit")

	network.killPeers(oldClients[0], oldServers[0])
	waitForReport(caller.API, "5 old of 11 servers, 5 with a release; 2 clients in 127.0.0.0/24")
	network.sendSignal(syscall.SIGSTOP, oldServers[1:]...)
	checkExit(t, listBlockers("--operator-key", operatorKey), 4, "servers answered")
	network.sendSignal(syscall.SIGCONT, oldServers[1:]...)
	network.killPeers(network.getPeers(roleCoordinator)...)
	checkExit(t, listBlockers("--operator-key", operatorKey), 4, "no coordinator")
}

func summarizeBlockers(report *blockers.Report) string {
	named := slices.DeleteFunc(slices.Clone(report.Servers), func(server blockers.Server) bool { return server.Release == "" || server.Release == "unknown" })
	parts := []string{fmt.Sprintf("%d old of %d servers, %d with a release", len(report.Servers), report.ServerCount, len(named))}
	for _, group := range report.Clients {
		parts = append(parts, fmt.Sprintf("%d clients in %s", group.ClientCount, group.Subnet))
	}
	for _, provider := range report.Providers {
		parts = append(parts, fmt.Sprintf("%s has %d", provider.ID, provider.RecordCount))
	}
	return strings.Join(parts, "; ")
}

func TestOldPeersWarnOnceADwellHasBegun(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 12 --clients 4 --upgraded 0.75 --upgraded-clients 0.5")
	oldPeers := devnet.Peers{network.getPeers(roleServer).WithVersion(oldVersion)[0], network.getPeers(roleClient).WithVersion(oldVersion)[0]}
	waitForWarning := func(expected string) {
		t.Helper()
		for _, peer := range oldPeers {
			waitUntil(t, func() error {
				if warning := getPeerStatus(t, peer).UpgradeWarning; !strings.Contains(warning, expected) || expected == "" && warning != "" {
					return fmt.Errorf("%s warns %q, expected %q", peer.Name, warning, expected)
				}
				return nil
			})
		}
	}
	waitForWarning("")
	network.runOperatorCommand("network", "set", "dwell=10h", "client_retention=1s", "prefer_new_gate=0.4")
	waitForWarning("will start its migration, in 9 h 5")
	checkExit(t, runCommand(t, oldVersion, "find", "--api", oldPeers[1].API, newCID()), 3, "warning: enough peers have upgraded")
	checkExit(t, runCommand(t, oldVersion, "provide", "--api", oldPeers[1].API, newCID()), 0, "Upgrade this peer")
	waitForLog(t, oldPeers[1], "Upgrade this peer")
	if upgraded := network.getPeers(roleClient).WithVersion(newVersion)[0]; getPeerStatus(t, upgraded).UpgradeWarning != "" || getMetric(t, upgraded, "wayfern_upgrade_needed") != 0 {
		t.Error("an upgraded client asks for its upgrade")
	}
	if value := getMetric(t, oldPeers[1], "wayfern_upgrade_needed"); value != 1 {
		t.Errorf("wayfern_upgrade_needed is %v, expected 1", value)
	}

	network.killPeers(oldPeers...)
	network.runDevnet("start", oldPeers.Names()...)
	waitForWarning("will start its migration")
	network.runOperatorCommand("network", "set", "prefer_new_gate=0.9")
	waitForWarning("")
	network.runOperatorCommand("network", "set", "dwell=1s", "prefer_new_gate=0.4")
	waitForWarning("once enough peers have upgraded")
	network.runOperatorCommand("network", "set", "dwell=2h", "new_only_gate=0.45")
	waitForWarning("will refuse the lookups of version 1, in 1 h 5")
}
