package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
)

// checkProcesses reports an error unless exactly the peers in stoppedNames are
// stopped, and every other is the process that the status describes.
func checkProcesses(network *testNetwork, stoppedNames ...string) {
	t := network.t
	t.Helper()
	for _, peer := range network.getStatus().Peers {
		actual, err := peer.NewClient().GetStatus(newCommandContext(t))
		if slices.Contains(stoppedNames, peer.Name) {
			if peer.PID != 0 || err == nil {
				t.Errorf("%s has pid %d and API error %v, expected it to be stopped", peer.Name, peer.PID, err)
			}
		} else if err != nil || actual.PID != peer.PID || actual.PeerID != peer.PeerID || actual.Role != peer.Role || actual.Version != peer.Version {
			t.Errorf("the status has %+v, but the process reports %+v (error %v)", peer, actual, err)
		}
	}
}

func checkUpgradedCounts(network *testNetwork, serverCount, clientCount int) {
	network.t.Helper()
	upgraded := network.getStatus().Peers.WithVersion(newVersion)
	if len(upgraded.WithRole(roleServer)) != serverCount || len(upgraded.WithRole(roleClient)) != clientCount {
		network.t.Errorf("upgraded peers: %v, expected %d servers and %d clients", upgraded.Names(), serverCount, clientCount)
	}
}

func TestDevnetStopsAndStarts(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 12 --hold")
	initial := network.getStatus().Peers
	providers, readers := network.getClientPairs()
	records := provideRecords(t, 3, providers...)
	checkProcesses(network)

	network.runDevnet("stop", "server-11", "coordinator-0")
	network.runDevnet("stop", "server-11") // Stopping a stopped peer is no error.
	network.runDevnet("stop", "--kill", "server-10")
	checkProcesses(network, "server-10", "server-11", "coordinator-0")
	requireFound(t, records, readers...)
	network.runDevnet("start", "server-9", "server-10", "server-11", "coordinator-0")
	checkProcesses(network)
	if peer := network.getPeer("server-9"); !slices.Contains(initial, peer) {
		t.Errorf("start changed a running peer to %+v", peer)
	}

	network.sendSignal(syscall.SIGSTOP, network.getPeer("server-0"))
	network.runDevnet("down")
	checkProcesses(network, initial.Names()...)
	network.runDevnet("start", "server-3") // It cannot become ready on its own.
	checkProcesses(network, slices.DeleteFunc(initial.Names(), func(name string) bool { return name == "server-3" })...)

	network.runDevnet("up", "--servers", "5") // An existing network keeps its peers.
	checkProcesses(network)
	if current := network.getStatus().Peers; !slices.EqualFunc(current, initial, func(a, b devnet.Peer) bool {
		a.PID, b.PID = 0, 0
		return a == b
	}) {
		t.Errorf("after a restart the peers are %+v, expected %+v with other pids", current, initial)
	}
	requireFound(t, records, readers...)
}

func TestDevnetChangesVersions(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 12 --clients 4 --upgraded 0.3 --hold")
	checkUpgradedCounts(network, 4, 1)
	records := provideRecords(t, 2, network.getPeers(roleClient)...)

	network.runDevnet("upgrade", "--to", "0.8")
	checkUpgradedCounts(network, 10, 3)
	checkProcesses(network)
	network.runDevnet("upgrade", "--to", "0.5") // An upgrade never downgrades.
	checkUpgradedCounts(network, 10, 3)

	network.runDevnet("stop", "server-0", "server-11")
	network.runDevnet("upgrade", "server-11", "client-3")
	network.runDevnet("downgrade", "server-0")
	checkUpgradedCounts(network, 10, 4)
	checkProcesses(network, "server-0", "server-11")
	network.runDevnet("start", "server-0", "server-11")

	network.runDevnet("downgrade", "--to", "0")
	checkUpgradedCounts(network, 0, 0)
	checkProcesses(network)
	requireFound(t, records, network.getPeers(roleClient)...)
	checkExit(t, network.tryDevnet("downgrade", "coordinator-0"), 2, "coordinator")
	checkExit(t, network.tryDevnet("upgrade", "server-12"), 2, "server-12")
}

func TestDevnetInNewOnly(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 8 --clients 2 --upgraded 1")
	network.waitForPhase(devnet.PhaseNewOnly)
	network.runOperatorCommand("migration", "hold")
	clients := network.getPeers(roleClient)
	records := provideRecords(t, 1, clients[0])

	// All eight servers are needed to confirm a write in v2.
	server := network.getPeer("server-7")
	checkExit(t, network.tryDevnet("downgrade", server.Name), 1, "not downgraded")
	if current := network.getPeer(server.Name); current != server {
		t.Errorf("a refused downgrade changed %+v to %+v", server, current)
	}
	requireFound(t, append(records, provideRecords(t, 1, clients[0])...), clients...)

	network.runDevnet("downgrade", clients[1].Name)
	oldReader := network.getPeer(clients[1].Name)
	checkExit(t, requireOutcome(t, oldReader, records[0].cid, lookup.VersionRefused).Result, 5, "upgrade")
	checkUncacheableStatus(t, oldReader, records[0].cid, http.StatusUpgradeRequired)

	checkPhase := func(situation string) {
		if phase := network.getStatus().Phase; phase != devnet.PhaseNewOnly {
			t.Errorf("%s the status has phase %s, expected %s", situation, phase, devnet.PhaseNewOnly)
		}
	}
	network.killPeers(network.getPeers(roleCoordinator)...)
	requireNoError(t, os.Remove(filepath.Join(network.Directory, "run", "policy.json")))
	checkPhase("with only the peers to ask")
	network.runDevnet("down")
	checkPhase("with every process stopped")
}

// New readers ask only v2 once it is complete, so its last servers refuse a
// downgrade until the network has stepped back.
func TestDevnetDowngradeWaitsForStepBack(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 10 --clients 2 --upgraded 0.8 --record-lifetime 5s")
	coordinator := network.getPeer("coordinator-0").NewClient()
	waitUntil(t, func() error {
		status, err := coordinator.GetNetworkStatus(newCommandContext(t))
		if complete := status.InstalledPolicy.Complete; err == nil && !slices.Equal(complete, []int{1, 2}) {
			err = fmt.Errorf("the complete keyspaces are %v, expected both", complete)
		}
		return err
	})
	network.runDevnet("downgrade", "--to", "0")
	checkUpgradedCounts(network, 0, 0)
	checkProcesses(network)
}

func TestDevnetConcurrentCommands(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	runConcurrently := func(commands ...string) {
		ctx := newCommandContext(t)
		errs := make([]error, len(commands))
		var group sync.WaitGroup
		for index, command := range commands {
			fields := strings.Fields(command)
			group.Go(func() { _, errs[index] = network.RunDevnet(ctx, fields[0], fields[1:]...) })
		}
		group.Wait()
		requireNoError(t, errors.Join(errs...))
	}
	const upCommand = "up --servers 10 --clients 2 --upgraded 0 --hold"
	runConcurrently(upCommand, upCommand)
	runConcurrently("upgrade server-0 server-1 server-2", "upgrade server-2 server-3 client-0", "add --servers 1", "status",
		"add --servers 1 --clients 1 --version 1", "stop client-1", "status --json")
	checkUpgradedCounts(network, 5, 1)
	checkProcesses(network, "client-1")
	if names := network.getStatus().Peers.Names(); len(slices.Compact(slices.Sorted(slices.Values(names)))) != 3+12+3 {
		t.Errorf("the peers are %v, expected 3 coordinators, 12 servers and 3 clients", names)
	}
}

func TestDevnetWithThreeServersFromOldBinary(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	checkExit(t, runCommand(t, oldVersion, network.GetDevnetArguments("up", "--servers", "3", "--coordinators", "1")...), 0, "")
	providers, readers := network.getClientPairs()
	requireFound(t, provideRecords(t, 2, providers...), readers...)
	requireNotFound(t, newCID(), readers...)

	// The documented keys, independent of the Go type that produces them.
	var status struct {
		Phase string
		Peers []map[string]any
	}
	requireNoError(t, json.Unmarshal([]byte(network.runDevnet("status", "--json").Stdout), &status))
	if status.Phase != "serve-both" || len(status.Peers) != 1+3+4 {
		t.Fatalf("the status is %+v, expected serve-both and 8 peers", status)
	}
	for _, key := range []string{"name", "role", "version", "peer_id", "pid", "api", "data_dir"} {
		if status.Peers[0][key] == nil {
			t.Errorf("the status of a peer lacks %q: %v", key, status.Peers[0])
		}
	}
}

func TestDevnetUpStopsItsProcessesAfterFailure(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	checkExit(t, network.tryDevnet("up", "--servers", "3", "--ready-timeout", "500ms"), 1, "500ms") // Settling takes a 3 s lease.
	peers := network.getStatus().Peers
	checkProcesses(network, peers.Names()...)

	server := network.getPeer("server-2")
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(server.Address))
	requireNoError(t, err)
	checkExit(t, network.tryDevnet("up"), 1, server.Address.String())
	requireNoError(t, socket.Close())
	checkProcesses(network, peers.Names()...)

	requireNoError(t, os.WriteFile(filepath.Join(server.DataDirectory, config.PeerFileName), []byte("misspelled_key = 1"), 0o600))
	checkExit(t, network.tryDevnet("up"), 1, "misspelled_key") // The error quotes the log.
	checkProcesses(network, peers.Names()...)
}

func TestDevnetRejectsInvalidArguments(t *testing.T) {
	t.Parallel()
	network, err := workspace.NewNetwork()
	requireNoError(t, err)
	for command, message := range map[string]string{
		"up --servers 2":               "--servers",
		"up --clients -1":              "--clients",
		"up --coordinators 0":          "--coordinators",
		"up --upgraded 1.5":            "--upgraded",
		"up --upgraded NaN":            "--upgraded",
		"up --upgraded-clients -0.1":   "--upgraded-clients",
		"up --record-lifetime 1s":      "--record-lifetime",
		"up --new-only --upgraded 0.1": "--new-only needs 8 upgraded servers",
		"up --no-such-flag":            "--no-such-flag",
		"up surplus":                   "surplus",
		"upgrade":                      "--to",
		"upgrade --to 1 server-0":      "--to",
		"downgrade --to 2":             "--to",
		"add":                          "--servers",
		"add --servers 1 --version 3":  "--version",
		"stop":                         "arg",
		"status":                       "devnet up",
		"down":                         "devnet up",
		"status --dir=":                "--dir",
	} {
		fields := strings.Fields(command)
		for _, version := range []keyspace.Version{oldVersion, newVersion} {
			checkExit(t, runCommand(t, version, network.GetDevnetArguments(fields[0], fields[1:]...)...), 2, message)
		}
	}
	if entries, err := os.ReadDir(network.Directory); err != nil || len(entries) > 0 {
		t.Errorf("rejected commands created %v (error %v)", entries, err)
	}
}
