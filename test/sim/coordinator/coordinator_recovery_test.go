package coordinator_test

import (
	"bytes"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// newCoordinatedNetwork returns 8 ready servers and a client of each version.
func newCoordinatedNetwork(t *testing.T, coordinatorCount int) *simtest.Network {
	n := &simtest.Network{Cluster: simulation.NewCluster(1, config.NewDevelopmentParameters(simtest.RecordLifetime), coordinatorCount), T: t}
	for range 8 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.OldClient, n.NewClient = n.AddPeer(config.RoleClient, simtest.OldVersion), n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.WaitUntilReady()
	return n
}

// newTwin returns a stopped node with the key of former, another address and an empty disk.
func newTwin(n *simtest.Network, former *simulation.Node) *simulation.Node {
	twin := n.NewCoordinator()
	twin.Key, twin.Endpoint.ID = former.Key, former.Key.ID()
	return twin
}

// moveCoordinator crashes the coordinator with index, and starts it at another address.
func moveCoordinator(n *simtest.Network, index int, hasCopiedDisk bool) (former *simulation.Node) {
	n.T.Helper()
	former = n.Coordinators[index]
	former.Crash()
	moved := newTwin(n, former)
	if hasCopiedDisk {
		moved.Disk = former.Disk.Clone()
	}
	n.Run(5 * time.Second)
	n.MustConfigure(config.Change{Replaced: former.Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: moved.Endpoint}})
	moved.NetworkFile, n.Coordinators[index] = n.GetLiveNetwork(), moved
	moved.Start()
	n.SetObservedCoordinators(moved.NetworkFile)
	if !n.WaitUntil(20*time.Second, func() bool { return moved.Coordinator.GetStatus().IsReady }) {
		n.T.Fatalf("moved coordinator %d has the status %+v", index, moved.Coordinator.GetStatus())
	}
	return former
}

// expectNoEffectOf starts displaced, and checks that they stay unready while voters stay ready.
func expectNoEffectOf(n *simtest.Network, voters []*simulation.Node, displaced ...*simulation.Node) {
	n.T.Helper()
	var logs bytes.Buffer
	n.Logger = slog.New(slog.NewTextHandler(&logs, nil))
	simtest.Start(displaced...)
	isReady := func(node *simulation.Node) bool { return node.Coordinator.GetStatus().IsReady }
	if n.WaitUntil(30*time.Second, func() bool {
		return slices.ContainsFunc(displaced, isReady) || slices.ContainsFunc(voters, func(node *simulation.Node) bool { return !isReady(node) })
	}) {
		n.T.Fatal("a displaced coordinator is ready, or a listed one is not")
	}
	if count := strings.Count(logs.String(), "another process with this coordinator's key"); count < len(displaced) || count > 10*len(displaced) {
		n.T.Errorf("%d displaced coordinators logged the cause %d times", len(displaced), count)
	}
}

func TestFormerMachinesOfMovedCoordinatorsEraseNoLog(t *testing.T) {
	for name, hasCopiedDisk := range map[string]bool{"empty disk": false, "copied disk": true} {
		t.Run(name, func(t *testing.T) {
			n := newCoordinatedNetwork(t, 3)
			former := []*simulation.Node{moveCoordinator(n, 1, hasCopiedDisk), moveCoordinator(n, 2, hasCopiedDisk)}
			expectNoEffectOf(n, n.Coordinators, former...)
			expectJoinWithout(n, n.Coordinators[0])
		})
	}
}

func TestCoordinatorThatMissedAMoveSpreadsNothingOfTheFormerMachine(t *testing.T) {
	n := newCoordinatedNetwork(t, 5)
	late := n.Coordinators[4]
	late.Crash()
	former := moveCoordinator(n, 3, false)
	former.WipeDisk()
	former.Start()
	late.Start()
	if n.WaitUntil(20*time.Second, func() bool { return !n.Coordinators[3].Coordinator.GetStatus().IsReady }) {
		t.Fatal("the moved coordinator has lost its vote")
	}
	n.WaitForCoordinators()
}

// moveNamedCoordinator gives the coordinator with index a host name, crashes it, and
// starts it at another address, to which that name then resolves.
func moveNamedCoordinator(n *simtest.Network, index int) (former *simulation.Node) {
	n.T.Helper()
	former = n.Coordinators[index]
	address := former.Endpoint.Address
	n.LookupHost = func(string) ([]netip.Addr, error) { return []netip.Addr{address.Addr()}, nil }
	simtest.Crash(slices.Concat(n.Coordinators, n.Peers)...)
	simtest.Start(slices.Concat(n.Coordinators, n.Peers)...)
	n.WaitUntilReady()
	named := &config.NamedEndpoint{Endpoint: identity.Endpoint{ID: former.Key.ID()}, HostName: config.HostName{Name: "coordinator.test", Port: address.Port()}}
	n.MustConfigure(config.Change{Replaced: former.Key.ID(), Replacement: named})
	electLeader(n, index) // so that every server resolves the name
	n.Run(5 * time.Second)
	electLeader(n, (index+1)%len(n.Coordinators))
	n.Run(5 * time.Second)

	former.Crash()
	moved := newTwin(n, former)
	address, n.Coordinators[index] = moved.Endpoint.Address, moved
	moved.Start()
	n.Run(10 * time.Second)
	n.WaitForCoordinators()
	return former
}

func TestFormerMachineOfARenamedCoordinatorErasesNoLog(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	former := moveNamedCoordinator(n, 2)
	expectNoEffectOf(n, n.Coordinators, former)
}

func TestServersReachAMovedLeaderWhileItsFormerMachineAnswers(t *testing.T) {
	for name, move := range map[string]func(*simtest.Network, int) *simulation.Node{
		"host name": moveNamedCoordinator,
		"revision":  func(n *simtest.Network, index int) *simulation.Node { return moveCoordinator(n, index, false) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newCoordinatedNetwork(t, 3)
			move(n, 2).Start()
			electLeader(n, 2)
			n.Run(20 * time.Second)
			n.WaitUntilReady()
		})
	}
}

func TestWipedMinorityWithTheFirstFileFoundsNoHistory(t *testing.T) {
	for name, isPartitioned := range map[string]bool{"whole disks": false, "Raft logs beyond a partition": true} {
		t.Run(name, func(t *testing.T) {
			n := newCoordinatedNetwork(t, 3)
			n.AddCoordinators(n.NewCoordinator(), n.NewCoordinator())
			n.AddCoordinators(n.NewCoordinator(), n.NewCoordinator())
			n.Run(5 * time.Second)
			contents, wiped := n.Store(n.OldClient, 20), n.Coordinators[:3]
			simtest.Crash(wiped...)
			n.Run(10 * time.Second)
			for _, node := range wiped {
				if isPartitioned {
					node.Disk.Raft = coordinator.NewMemoryStorage()
					n.Partition(wiped)
				} else {
					node.WipeDisk()
				}
			}
			var logs bytes.Buffer
			n.Logger = slog.New(slog.NewTextHandler(&logs, nil))
			simtest.Start(wiped...)
			if n.Run(20 * time.Second); strings.Contains(logs.String(), "founding the network") {
				t.Fatal("the wiped coordinators founded a second history")
			}
			n.Heal()
			n.WaitForCoordinators()
			reader := n.AddPeer(config.RoleClient, simtest.OldVersion)
			n.WaitUntilReady()
			n.ExpectFound(contents, n.OldClient, reader)
		})
	}
}

func TestWipedCoordinatorRejoinsWhenItsFileListsNoOther(t *testing.T) {
	for name, change := range map[string]func(*simtest.Network, int){
		"moved":    func(n *simtest.Network, index int) { moveCoordinator(n, index, false) },
		"replaced": func(n *simtest.Network, index int) { replaceCoordinator(n, index).Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			n := newCoordinatedNetwork(t, 3)
			change(n, 1)
			n.Run(5 * time.Second)
			change(n, 2)
			n.Coordinators[0].Crash()
			n.Coordinators[0].WipeDisk()
			n.Coordinators[0].Start()
			n.WaitForCoordinators()
		})
	}
}

func TestLeaderThatReachesOnlyCoordinatorsGrantsLeasesAndAdmitsServers(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 0)
	leader := n.Coordinators[slices.IndexFunc(n.Coordinators, isLeader)].Endpoint
	isCut := func(from, to identity.Endpoint) bool {
		return from == leader && !slices.Contains(n.Config.Coordinators, to)
	}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, !isCut(from, to) && !isCut(to, from)
	}
	n.Run(3 * n.Config.MembershipLease)
	for _, server := range n.GetServers() {
		if status := server.Peer.GetStatus().Keyspaces[0]; !status.IsLeased || status.MemberCount != 30 {
			t.Fatalf("%s has the status %+v, expected a lease among 30 members", server.Name, status)
		}
	}
	for range 3 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.WaitUntilReady()
	n.Stop(n.GetServers()[0])
	n.ExpectFound(n.Store(n.OldClient, 10), n.OldClient)
	n.ExpectAbsent(n.NewContents(5))
}
