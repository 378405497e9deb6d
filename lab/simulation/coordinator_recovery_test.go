package simulation_test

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
)

// newCoordinatedNetwork returns 8 ready servers and a client of each version.
func newCoordinatedNetwork(t *testing.T, coordinatorCount int) *network {
	n := &network{Cluster: simulation.NewCluster(1, config.NewDevelopmentParameters(recordLifetime), coordinatorCount), t: t}
	for range 8 {
		n.AddPeer(config.RoleServer, oldVersion)
	}
	n.oldClient, n.newClient = n.AddPeer(config.RoleClient, oldVersion), n.AddPeer(config.RoleClient, newVersion)
	n.waitUntilReady()
	return n
}

// newTwin returns a stopped node with the key of former, another address and an empty disk.
func (n *network) newTwin(former *simulation.Node) *simulation.Node {
	twin := n.NewCoordinator()
	twin.Key, twin.Endpoint.ID = former.Key, former.Key.ID()
	return twin
}

// moveCoordinator crashes the coordinator with index, and starts it at another address.
func (n *network) moveCoordinator(index int, hasCopiedDisk bool) (former *simulation.Node) {
	n.t.Helper()
	former = n.Coordinators[index]
	former.Crash()
	moved := n.newTwin(former)
	if hasCopiedDisk {
		moved.Disk = former.Disk.Clone()
	}
	n.Run(5 * time.Second)
	n.configure(config.Change{Replaced: former.Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: moved.Endpoint}})
	moved.NetworkFile, n.Coordinators[index] = n.getLiveNetwork(), moved
	moved.Start()
	n.SetObservedCoordinators(moved.NetworkFile)
	if !n.WaitUntil(20*time.Second, func() bool { return moved.Coordinator.GetStatus().IsReady }) {
		n.t.Fatalf("moved coordinator %d has the status %+v", index, moved.Coordinator.GetStatus())
	}
	return former
}

// expectNoEffectOf starts displaced, and checks that they stay unready while voters stay ready.
func (n *network) expectNoEffectOf(voters []*simulation.Node, displaced ...*simulation.Node) {
	n.t.Helper()
	var logs bytes.Buffer
	n.Logger = slog.New(slog.NewTextHandler(&logs, nil))
	start(displaced...)
	isReady := func(node *simulation.Node) bool { return node.Coordinator.GetStatus().IsReady }
	if n.WaitUntil(30*time.Second, func() bool {
		return slices.ContainsFunc(displaced, isReady) || slices.ContainsFunc(voters, func(node *simulation.Node) bool { return !isReady(node) })
	}) {
		n.t.Fatal("a displaced coordinator is ready, or a listed one is not")
	}
	if count := strings.Count(logs.String(), "another process with this coordinator's key"); count < len(displaced) || count > 10*len(displaced) {
		n.t.Errorf("%d displaced coordinators logged the cause %d times", len(displaced), count)
	}
}

func TestFormerMachinesOfMovedCoordinatorsEraseNoLog(t *testing.T) {
	for name, hasCopiedDisk := range map[string]bool{"empty disk": false, "copied disk": true} {
		t.Run(name, func(t *testing.T) {
			n := newCoordinatedNetwork(t, 3)
			former := []*simulation.Node{n.moveCoordinator(1, hasCopiedDisk), n.moveCoordinator(2, hasCopiedDisk)}
			n.expectNoEffectOf(n.Coordinators, former...)
			n.expectJoinWithout(n.Coordinators[0])
		})
	}
}

func TestCoordinatorThatMissedAMoveSpreadsNothingOfTheFormerMachine(t *testing.T) {
	n := newCoordinatedNetwork(t, 5)
	late := n.Coordinators[4]
	late.Crash()
	former := n.moveCoordinator(3, false)
	former.WipeDisk()
	former.Start()
	late.Start()
	if n.WaitUntil(20*time.Second, func() bool { return !n.Coordinators[3].Coordinator.GetStatus().IsReady }) {
		t.Fatal("the moved coordinator has lost its vote")
	}
	n.waitForCoordinators()
}

// moveNamedCoordinator gives the coordinator with index a host name, crashes it, and
// starts it at another address, to which that name then resolves.
func (n *network) moveNamedCoordinator(index int) (former *simulation.Node) {
	n.t.Helper()
	former = n.Coordinators[index]
	address := former.Endpoint.Address
	n.LookupHost = func(string) ([]netip.Addr, error) { return []netip.Addr{address.Addr()}, nil }
	crash(slices.Concat(n.Coordinators, n.Peers)...)
	start(slices.Concat(n.Coordinators, n.Peers)...)
	n.waitUntilReady()
	named := &config.NamedEndpoint{Endpoint: identity.Endpoint{ID: former.Key.ID()}, HostName: config.HostName{Name: "coordinator.test", Port: address.Port()}}
	n.configure(config.Change{Replaced: former.Key.ID(), Replacement: named})
	n.electLeader(index) // so that every server resolves the name
	n.Run(5 * time.Second)
	n.electLeader((index + 1) % len(n.Coordinators))
	n.Run(5 * time.Second)

	former.Crash()
	moved := n.newTwin(former)
	address, n.Coordinators[index] = moved.Endpoint.Address, moved
	moved.Start()
	n.Run(10 * time.Second)
	n.waitForCoordinators()
	return former
}

func TestFormerMachineOfARenamedCoordinatorErasesNoLog(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	former := n.moveNamedCoordinator(2)
	n.expectNoEffectOf(n.Coordinators, former)
}

func TestServersReachAMovedLeaderWhileItsFormerMachineAnswers(t *testing.T) {
	for name, move := range map[string]func(*network, int) *simulation.Node{
		"host name": (*network).moveNamedCoordinator,
		"revision":  func(n *network, index int) *simulation.Node { return n.moveCoordinator(index, false) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newCoordinatedNetwork(t, 3)
			move(n, 2).Start()
			n.electLeader(2)
			n.Run(20 * time.Second)
			n.waitUntilReady()
		})
	}
}

func TestWipedMinorityWithTheFirstFileFoundsNoHistory(t *testing.T) {
	for name, isPartitioned := range map[string]bool{"whole disks": false, "Raft logs beyond a partition": true} {
		t.Run(name, func(t *testing.T) {
			n := newCoordinatedNetwork(t, 3)
			n.addCoordinators(n.NewCoordinator(), n.NewCoordinator())
			n.addCoordinators(n.NewCoordinator(), n.NewCoordinator())
			n.Run(5 * time.Second)
			contents, wiped := n.store(n.oldClient, 20), n.Coordinators[:3]
			crash(wiped...)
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
			start(wiped...)
			if n.Run(20 * time.Second); strings.Contains(logs.String(), "founding the network") {
				t.Fatal("the wiped coordinators founded a second history")
			}
			n.Heal()
			n.waitForCoordinators()
			reader := n.AddPeer(config.RoleClient, oldVersion)
			n.waitUntilReady()
			n.expectFound(contents, n.oldClient, reader)
		})
	}
}

func TestWipedCoordinatorRejoinsWhenItsFileListsNoOther(t *testing.T) {
	for name, change := range map[string]func(*network, int){
		"moved":    func(n *network, index int) { n.moveCoordinator(index, false) },
		"replaced": func(n *network, index int) { n.replaceCoordinator(index).Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			n := newCoordinatedNetwork(t, 3)
			change(n, 1)
			n.Run(5 * time.Second)
			change(n, 2)
			n.Coordinators[0].Crash()
			n.Coordinators[0].WipeDisk()
			n.Coordinators[0].Start()
			n.waitForCoordinators()
		})
	}
}

func TestLeaderThatReachesOnlyCoordinatorsGrantsLeasesAndAdmitsServers(t *testing.T) {
	n := newNetwork(t, 30, 0)
	leader := n.Coordinators[slices.IndexFunc(n.Coordinators, isLeader)].Endpoint
	isCut := func(from, to identity.Endpoint) bool {
		return from == leader && !slices.Contains(n.Config.Coordinators, to)
	}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, !isCut(from, to) && !isCut(to, from)
	}
	n.Run(3 * n.Config.MembershipLease)
	for _, server := range n.getServers() {
		if status := server.Peer.GetStatus().Keyspaces[0]; !status.IsLeased || status.MemberCount != 30 {
			t.Fatalf("%s has the status %+v, expected a lease among 30 members", server.Name, status)
		}
	}
	for range 3 {
		n.AddPeer(config.RoleServer, oldVersion)
	}
	n.waitUntilReady()
	n.stop(n.getServers()[0])
	n.expectFound(n.store(n.oldClient, 10), n.oldClient)
	n.expectAbsent(n.newContents(5))
}
