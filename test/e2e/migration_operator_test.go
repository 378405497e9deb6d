package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	"github.com/wayfern/wayfern/lab/driver"
)

// longDwell leaves time to restart a server before a gate opens.
const longDwell = 15 * time.Second

func TestMigrationGatesAndPhaseCommands(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 24 --clients 4 --upgraded 1 --upgraded-clients 0.5 --record-lifetime 1h")
	setParameter(network, "dwell", longDwell.String())
	servers, clients := network.getPeers(roleServer), network.getPeers(roleClient)
	oldRelay := clients[3]
	w := startWorkload(network)

	// Every server, but only half of the clients.
	w.withChurn(func() {
		w.observePhase(migration.ServeBoth)
		time.Sleep(longDwell)
	})
	waitForStatusOutput(t, oldRelay,
		map[string]any{"phase": "serve-both", "held": false, "server_share": 1.0, "client_share": 0.5, "adoption": 0.5, "step_back_gate": nil},
		"Phase: serve-both Servers: 100.0% upgraded (24 of 24,", "Clients: 50.0% upgraded (about 4 online)", "% by new readers",
		"Next gate: prefer-new at 70.0% for 15s (0s so far)", "Waiting for: more clients to upgrade")

	// 16 of 24 servers are below the gate of 70%, and 17 are above it.
	w.changePeers("downgrade", servers[16:]...)
	w.changePeers("upgrade", clients[2])
	swingAroundGate(w, servers[16], "upgrade", "downgrade", func(r phaseReading) *migration.GateStatus { return r.NextGate })
	w.requirePhases(migration.ServeBoth)

	network.runOperatorCommand("migration", "hold")
	w.changePeers("upgrade", servers[16])
	checkWrongKeyIsRefused(network, "migration", "resume")
	w.waitForReading("the gate to be open", func(r phaseReading) bool {
		return r.Phase != migration.ServeBoth || r.NextGate.ElapsedSeconds >= longDwell.Seconds()+5
	})
	waitForStatusOutput(t, oldRelay, map[string]any{"phase": "serve-both", "held": true},
		"Phase: serve-both (held)", "Waiting for: an operator to run `wayfern migration resume`")
	checkExit(t, runSignedCommand(t, oldRelay, network.getStatus().OperatorKey, "migration", "resume"), 0, "")
	w.observePhase(migration.PreferNew)

	checkWrongKeyIsRefused(network, "migration", "hold")
	checkWrongKeyIsRefused(network, "migration", "step-back")
	swingAroundGate(w, servers[16], "downgrade", "upgrade", func(r phaseReading) *migration.GateStatus { return r.StepBackGate })
	waitForStatusOutput(t, oldRelay, map[string]any{"phase": "prefer-new", "held": false, "server_share": 17.0 / 24, "client_share": 0.75},
		"Next gate: new-only at 95.0%", "Step back: serve-both below 70.0%", "Keyspace v2: required, complete in", "Waiting for: more servers to upgrade")

	network.runOperatorCommand("migration", "step-back")
	w.observePhase(migration.ServeBoth)
	waitForStatusOutput(t, oldRelay, map[string]any{"phase": "serve-both", "held": true}, "Keyspace v2: not required, incomplete")
	checkExit(t, runSignedCommand(t, oldRelay, network.getStatus().OperatorKey, "migration", "step-back"), 1, "serve-both is the first phase")
	w.requireAllFound(clients[0], oldRelay)
	w.requirePhases(migration.ServeBoth, migration.PreferNew, migration.ServeBoth)
}

// swingAroundGate changes the version of server back and forth for two dwell times.
// Adoption is past the gate for several readings at a time, which must cause no step.
func swingAroundGate(w *workload, server devnet.Peer, crossCommand, returnCommand string, getGate func(phaseReading) *migration.GateStatus) {
	w.t.Helper()
	waitForElapsed := func(description string, isExpected func(seconds float64) bool) {
		w.waitForReading(description, func(r phaseReading) bool { return getGate(r) != nil && isExpected(getGate(r).ElapsedSeconds) })
	}
	swingCount := 0
	for deadline := time.Now().Add(2 * longDwell); time.Now().Before(deadline); swingCount++ {
		w.changePeers(crossCommand, server)
		waitForElapsed("adoption to be past the gate for 3s", func(seconds float64) bool { return seconds >= 3 })
		w.changePeers(returnCommand, server)
		waitForElapsed("the dwell time to start over", func(seconds float64) bool { return seconds == 0 })
	}
	w.t.Logf("adoption crossed the gate and returned %d times", swingCount)
}

func TestMembershipCommandsRestoreAbsence(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 18 --clients 2 --upgraded 0 --record-lifetime 1h")
	// Only a command can then end the hold of a suspected split.
	setParameter(network, "write_grace", "1h")
	servers, clients := network.getPeers(roleServer), network.getPeers(roleClient)
	reader := clients[0]
	records := provideRecords(t, 10, clients[1])
	// Key filters prove the absence of other content without a command.
	lowCID, highCID := newCIDWithFirstBit(t, 0), newCIDWithFirstBit(t, 1)
	provideCIDs(t, clients[1], lowCID, highCID)
	checkExit(t, runCommand(t, clients[1].Version, "unprovide", "--api", clients[1].API, lowCID, highCID), 0, "")
	for _, id := range []string{lowCID, highCID} {
		waitUntil(t, func() error { return findCID(t, reader, id, 2*faultTimeout).Check(lookup.NotFound) })
	}
	network.runDevnet("stop", clients[1].Name)
	checkUnavailable := func(id string) {
		t.Helper()
		if err := findCID(t, reader, id, 2*faultTimeout).Check(lookup.Unavailable); err != nil {
			t.Error(err)
		}
	}
	crashServers := func(crashed devnet.Peers) {
		t.Helper()
		network.killPeers(crashed...)
		waitUntil(t, func() error { return checkMemberCounts(newCommandContext(t), network.getStatus().Peers.Running()) })
	}

	crashServers(servers[13:])
	checkWrongKeyIsRefused(network, "membership", "declare-crashed", "--yes")
	checkUnavailable(lowCID)
	requireNotFound(t, newCID(), reader)
	requireFound(t, records, reader)
	network.runOperatorCommand("membership", "declare-crashed", "--yes")
	requireNotFound(t, lowCID, reader)

	// Five sources are one too few for the added servers to catch up.
	crashServers(servers[5:13])
	network.runOperatorCommand("membership", "declare-crashed", "--yes")
	checkExit(t, network.tryDevnet("add", "--servers=5", "--version=1", "--ready-timeout=10s"), 1, "not ready")
	records = append(records, provideRecords(t, 2, reader)...)
	checkWrongKeyIsRefused(network, "membership", "waive", "--yes")
	checkUnavailable(lowCID)
	network.runOperatorCommand("membership", "waive", "--yes", "--prefix", "0")
	requireNotFound(t, lowCID, reader)
	checkUnavailable(highCID)
	network.runOperatorCommand("membership", "waive", "--yes")
	requireNotFound(t, highCID, reader)
	requireFound(t, records, reader)
}

// newCIDWithFirstBit returns a CID whose position in v1 starts with bit.
func newCIDWithFirstBit(t *testing.T, bit byte) string {
	t.Helper()
	for {
		if id := newCID(); (v1.Scheme{}).Locate(decodeCID(t, id).Hash())[0]>>7 == bit {
			return id
		}
	}
}

// setParameter changes a duration, and waits until a coordinator has applied the change.
func setParameter(network *testNetwork, key, value string) {
	t := network.t
	t.Helper()
	network.runOperatorCommand("network", "set", key+"="+value)
	waitUntil(t, func() error {
		result := runCommand(t, newVersion, "network", "show", "--api", network.getPeers(roleCoordinator)[0].API)
		if !strings.Contains(result.Stdout, fmt.Sprintf("%s = '%v'", key, value)) {
			return fmt.Errorf("expected %s to be %v: %v", key, value, result)
		}
		return nil
	})
}

// runSignedCommand runs an operator's command through the API of relay.
func runSignedCommand(t *testing.T, relay devnet.Peer, keyFile string, arguments ...string) driver.Result {
	t.Helper()
	return runCommand(t, newVersion, slices.Concat(arguments, []string{"--api", relay.API, "--operator-key", keyFile})...)
}

// checkWrongKeyIsRefused signs a command with the key of a coordinator, which is no operator.
func checkWrongKeyIsRefused(network *testNetwork, arguments ...string) {
	network.t.Helper()
	coordinator := network.getPeers(roleCoordinator)[0]
	result := runSignedCommand(network.t, coordinator, filepath.Join(coordinator.DataDirectory, "identity.key"), arguments...)
	checkExit(network.t, result, 1, "is not an operator")
}

// waitForStatusOutput waits until "migration status" has fields in its JSON, and
// phrases in its text with each run of white space replaced by one space.
func waitForStatusOutput(t *testing.T, relay devnet.Peer, fields map[string]any, phrases ...string) {
	t.Helper()
	waitUntil(t, func() error {
		result := runCommand(t, newVersion, "migration", "status", "--json", "--api", relay.API)
		var actual map[string]any
		if err := json.Unmarshal([]byte(result.Stdout), &actual); err != nil {
			return fmt.Errorf("%w: %v", err, result)
		}
		for name, expected := range fields {
			if value, isPresent := actual[name]; !isPresent || !reflect.DeepEqual(value, expected) {
				return fmt.Errorf("expected %q to be %v: %v", name, expected, result)
			}
		}
		result = runCommand(t, newVersion, "migration", "status", "--api", relay.API)
		for _, phrase := range phrases {
			if !strings.Contains(strings.Join(strings.Fields(result.Stdout), " "), phrase) {
				return fmt.Errorf("expected the phrase %q: %v", phrase, result)
			}
		}
		return nil
	})
}

func TestHoldersConvertTheRecordsOfAStoppedProviderUnlessItIsWaived(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 10 --clients 4 --upgraded 1 --upgraded-clients 0.5 --hold --record-lifetime 1h")
	clients := network.getPeers(roleClient)
	reader, converted, waived := clients[0], clients[2], clients[3]
	// In serve-both, old providers write only v1.
	records := provideRecords(t, 100, converted)
	provideRecords(t, 50, waived)
	network.runDevnet("stop", converted.Name, waived.Name)

	operatorKey := network.getStatus().OperatorKey
	checkExit(t, runSignedCommand(t, reader, operatorKey, "migration", "waive-provider"), 2, "provider")
	unconfirmed := runSignedCommand(t, reader, operatorKey, "migration", "waive-provider", "--provider", waived.PeerID.String())
	checkExit(t, unconfirmed, 2, waived.PeerID.String()+" is not named as a blocking provider.")
	checkExit(t, unconfirmed, 2, "a script passes --yes")
	checkWrongKeyIsRefused(network, "migration", "waive-provider", "--yes", "--provider", waived.PeerID.String())
	network.runOperatorCommand("migration", "waive-provider", "--yes", "--provider", waived.PeerID.String())
	waitForStatusOutput(t, reader, nil, "Waived: "+waived.PeerID.String())

	network.runOperatorCommand("migration", "resume")
	network.waitForPhase(devnet.PhaseNewOnly)
	for _, server := range network.getPeers(roleServer) {
		waitUntil(t, func() error {
			if count := getPeerStatus(t, server).Keyspaces[1].EntryCount; count != len(records) {
				return fmt.Errorf("%s has %d entries in v2, expected the %d of the provider that is not waived", server.Name, count, len(records))
			}
			return nil
		})
	}
	requireFound(t, records[:10], reader)
}
