package e2e

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/driver"
)

const (
	coresPerNetwork = 3
	// maxLogLineCount bounds what a failed test prints from each log.
	maxLogLineCount = 4
)

var (
	// networkSlots limits how many networks run at once.
	networkSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerNetwork))

	stackTracePattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |goroutine \d+ )`)
	warningPattern    = regexp.MustCompile(`(?m)^.*level=(WARN|ERROR).*$`)
)

// testNetwork is the development network of one test. Its methods fail that test,
// so they must run on its goroutine. Other goroutines use the embedded Network and
// its Binaries, which return errors.
type testNetwork struct {
	driver.Network
	t *testing.T
}

// newNetwork waits for a free slot and returns an empty directory for "devnet up".
// At the end of the test its processes are stopped, and a crash in any log is a
// failure. A test calls it once, since there may be only one slot.
func newNetwork(t *testing.T) *testNetwork {
	t.Helper()
	t.Cleanup(acquireSlot(t))
	network, err := workspace.NewNetwork()
	requireNoError(t, err)
	n := &testNetwork{Network: network, t: t}
	t.Cleanup(n.tearDown)
	return n
}

// startNetwork is newNetwork and "devnet up" with flags, which are separated by spaces.
func startNetwork(t *testing.T, flags string) *testNetwork {
	t.Helper()
	n := newNetwork(t)
	t.Logf("devnet up %s: %v", flags, n.runDevnet("up", strings.Fields(flags)...).Duration)
	return n
}

func (n *testNetwork) tearDown() {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	status, err := n.GetStatus(ctx)
	if err != nil {
		return // The network was never created; otherwise the watchdog stops it.
	}
	if _, err := n.RunDevnet(ctx, "down"); err != nil {
		n.t.Error(err)
		return
	}
	for _, peer := range status.Peers {
		inspectLog(n.t, peer.Name, peer.LogFile)
	}
	if shouldKeepFiles {
		n.t.Logf("data and logs: %s", n.Directory)
	} else if err := os.RemoveAll(n.Directory); err != nil {
		n.t.Error(err)
	}
}

// inspectLog fails the test if a peer crashed, and prints the last warnings of a failed test.
func inspectLog(t *testing.T, name, path string) {
	content, _ := os.ReadFile(path) // A peer that never started has none.
	if match := stackTracePattern.FindIndex(content); match != nil {
		t.Errorf("%s crashed:\n%.2000s", name, content[match[0]:])
	} else if warnings := warningPattern.FindAllString(string(content), -1); t.Failed() && len(warnings) > 0 {
		t.Logf("%s logged:\n%s", name, strings.Join(warnings[max(0, len(warnings)-maxLogLineCount):], "\n"))
	}
}

// tryDevnet runs a devnet subcommand and returns its result for any exit code.
func (n *testNetwork) tryDevnet(subcommand string, arguments ...string) driver.Result {
	n.t.Helper()
	return runCommand(n.t, newVersion, n.GetDevnetArguments(subcommand, arguments...)...)
}

// runDevnet runs a devnet subcommand, which must succeed.
func (n *testNetwork) runDevnet(subcommand string, arguments ...string) driver.Result {
	n.t.Helper()
	result, err := n.RunDevnet(newCommandContext(n.t), subcommand, arguments...)
	requireNoError(n.t, err)
	return result
}

// runOperatorCommand runs a signed command, such as "migration", "hold", which must succeed.
func (n *testNetwork) runOperatorCommand(arguments ...string) {
	n.t.Helper()
	_, err := n.RunOperatorCommand(newCommandContext(n.t), arguments...)
	requireNoError(n.t, err)
}

func (n *testNetwork) getStatus() devnet.Status {
	n.t.Helper()
	status, err := n.GetStatus(newCommandContext(n.t))
	requireNoError(n.t, err)
	return status
}

// getPeers returns the peers of role, stopped ones included. A Peer is a
// snapshot: its PID and Version are stale after a restart.
func (n *testNetwork) getPeers(role config.Role) devnet.Peers {
	n.t.Helper()
	return n.getStatus().Peers.WithRole(role)
}

func (n *testNetwork) getPeer(name string) devnet.Peer {
	n.t.Helper()
	peers := n.getStatus().Peers
	index := slices.Index(peers.Names(), name)
	if index < 0 {
		n.t.Fatalf("no peer is named %q", name)
	}
	return peers[index]
}

// getClientPairs returns an old and a new provider, and an old and a new reader,
// of a network that has two clients of each version.
func (n *testNetwork) getClientPairs() (providers, readers devnet.Peers) {
	n.t.Helper()
	clients := n.getPeers(roleClient)
	oldClients, newClients := clients.WithVersion(oldVersion), clients.WithVersion(newVersion)
	if len(oldClients) < 2 || len(newClients) < 2 {
		n.t.Fatalf("the network has %d old and %d new clients, expected 2 of each", len(oldClients), len(newClients))
	}
	return devnet.Peers{oldClients[0], newClients[0]}, devnet.Peers{oldClients[1], newClients[1]}
}

// addPeers runs "devnet add" and returns the added peers.
func (n *testNetwork) addPeers(role config.Role, version keyspace.Version, count int) devnet.Peers {
	n.t.Helper()
	names := strings.Fields(n.runDevnet("add", fmt.Sprintf("--%ss=%d", role, count), fmt.Sprintf("--version=%d", version)).Stdout)
	return n.getPeers(role).Filter(func(peer devnet.Peer) bool { return slices.Contains(names, peer.Name) })
}

// killPeers crashes peers with SIGKILL and waits until they have exited. As in a loss of power, their next start is unclean.
func (n *testNetwork) killPeers(peers ...devnet.Peer) {
	n.t.Helper()
	n.runDevnet("stop", append([]string{"--kill"}, devnet.Peers(peers).Names()...)...)
	removeVolatileWatermarks(n.t, peers...)
}

// sendSignal signals the current processes of peers, which must be running.
func (n *testNetwork) sendSignal(signal syscall.Signal, peers ...devnet.Peer) {
	n.t.Helper()
	names := devnet.Peers(peers).Names()
	for _, peer := range n.getStatus().Peers {
		if !slices.Contains(names, peer.Name) {
			continue
		}
		if peer.PID == 0 {
			n.t.Fatalf("cannot signal %s, which is not running", peer.Name)
		}
		requireNoError(n.t, syscall.Kill(peer.PID, signal))
	}
}

func (n *testNetwork) waitForPhase(phase string) {
	n.t.Helper()
	waitUntil(n.t, func() error {
		if actual := n.getStatus().Phase; actual != phase {
			return fmt.Errorf("the phase is %s, expected %s", actual, phase)
		}
		return nil
	})
}

// waitUntilStable waits until the membership lists as many servers as are running
// and every running peer is ready. No peer may be paused.
func (n *testNetwork) waitUntilStable() {
	n.t.Helper()
	waitUntil(n.t, func() error {
		running := n.getStatus().Peers.Running()
		if err := checkMemberCounts(newCommandContext(n.t), running); err != nil {
			return err
		}
		for _, peer := range running {
			if status := getPeerStatus(n.t, peer); !status.IsReady {
				return fmt.Errorf("%s is not ready: %+v", peer.Name, status.Keyspaces)
			}
		}
		return nil
	})
}

// checkMemberCounts compares the size of each keyspace with its servers in running.
func checkMemberCounts(ctx context.Context, running devnet.Peers) error {
	status, err := running[0].NewClient().GetNetworkStatus(ctx)
	if err != nil {
		return err
	}
	memberCounts := map[keyspace.Version]int{}
	for _, counts := range status.Keyspaces {
		memberCounts[counts.Keyspace] = counts.MemberCount
	}
	servers := running.WithRole(roleServer)
	if newCount := len(servers.WithVersion(newVersion)); memberCounts[oldVersion] != len(servers) || memberCounts[newVersion] != newCount {
		return fmt.Errorf("the member counts are %v, expected %d in v1 and %d in v2", memberCounts, len(servers), newCount)
	}
	return nil
}
