package simulation_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
)

func newAddition(nodes ...*simulation.Node) config.Change {
	var endpoints []config.NamedEndpoint
	for _, node := range nodes {
		endpoints = append(endpoints, config.NamedEndpoint{Endpoint: node.Endpoint})
	}
	return *config.NewAddition(endpoints...)
}

func isLeader(node *simulation.Node) bool {
	return node.Coordinator != nil && node.Coordinator.GetStatus().IsLeader
}

// waitForCoordinators waits until all are ready.
func (n *network) waitForCoordinators() {
	n.t.Helper()
	for index, node := range n.Coordinators {
		if !n.WaitUntil(30*time.Second, func() bool { return node.Coordinator.GetStatus().IsReady }) {
			n.t.Fatalf("coordinator %d has the status %+v", index, node.Coordinator.GetStatus())
		}
	}
}

// startAddedCoordinators gives nodes the configuration in force, which must list them.
func (n *network) startAddedCoordinators(nodes ...*simulation.Node) {
	for _, node := range nodes {
		node.NetworkFile, n.Coordinators = n.getLiveNetwork(), append(n.Coordinators, node)
		node.Start()
	}
	n.SetObservedCoordinators(n.getLiveNetwork())
}

func (n *network) addCoordinators(nodes ...*simulation.Node) {
	n.t.Helper()
	n.configure(newAddition(nodes...))
	n.startAddedCoordinators(nodes...)
	n.waitForCoordinators()
}

func (n *network) removeLastCoordinator() (removed *simulation.Node) {
	n.t.Helper()
	removed, n.Coordinators = n.Coordinators[len(n.Coordinators)-1], n.Coordinators[:len(n.Coordinators)-1]
	n.configure(*config.NewRemoval(removed.Key.ID()))
	n.Run(5 * time.Second)
	n.waitForCoordinators()
	return removed
}

// electLeader restarts other leaders until the coordinator with index leads.
func (n *network) electLeader(index int) {
	n.t.Helper()
	for attempt := 0; !isLeader(n.Coordinators[index]); attempt++ {
		if attempt == 50 {
			n.t.Fatalf("coordinator %d was never elected", index)
		}
		if leaderIndex := slices.IndexFunc(n.Coordinators, isLeader); leaderIndex >= 0 {
			n.Coordinators[leaderIndex].Crash()
			n.Coordinators[leaderIndex].Start()
		}
		n.Run(3 * time.Second)
	}
}

// expectJoinWithout checks that peers with the first network file join while the given coordinators are down.
func (n *network) expectJoinWithout(coordinators ...*simulation.Node) {
	n.t.Helper()
	crash(coordinators...)
	n.AddPeer(config.RoleServer, newVersion)
	client := n.AddPeer(config.RoleClient, newVersion)
	n.Run(10 * time.Second)
	n.waitUntilReady()
	n.expectFound(n.store(client, 5), client, n.newClient)
	n.expectAbsent(n.newContents(5), client, n.newClient)
	start(coordinators...)
	n.waitForCoordinators()
}

func TestThreeCoordinatorsGrowToFiveAndShrinkAgain(t *testing.T) {
	n := newNetwork(t, 10, 10, func(p *config.Parameters) { p.ShardThreshold = 4 })
	n.oldClient.Crash()
	if err := n.Execute(policy.CommandResume); err != nil {
		t.Fatal(err)
	}
	n.Run(time.Minute) // the last policy has 2 signatures, which 5 coordinators do not accept
	contents := n.store(n.newClient, 20)

	n.addCoordinators(n.NewCoordinator(), n.NewCoordinator())
	n.expectJoinWithout(n.Coordinators[:2]...)
	crash(n.Coordinators...) // three of them still have the first file
	n.Coordinators[0].WipeDisk()
	start(n.Coordinators...)
	n.waitForCoordinators()

	n.electLeader(4)
	removed := []*simulation.Node{n.removeLastCoordinator(), n.removeLastCoordinator()}
	for _, node := range removed {
		if status := node.Coordinator.GetStatus(); !status.IsReplaced || status.IsReady {
			t.Errorf("a removed coordinator has the status %+v", status)
		}
	}
	n.expectJoinWithout(n.Coordinators[2])

	n.addCoordinators(n.NewCoordinator()) // the removed ones are still running
	n.addCoordinators(n.NewCoordinator())
	n.expectJoinWithout(n.Coordinators[1:3]...)
	n.expectFound(contents, n.newClient, n.newClient)
	if sequence := n.newClient.Peer.GetStatus().Policy.Sequence; sequence == 0 {
		t.Error("no policy was signed")
	}
}

func TestAdditionSurvivesACrashOfTheLeaderAtAnyStep(t *testing.T) {
	for step := range 16 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			n := newNetwork(t, 8, 0)
			added := []*simulation.Node{n.NewCoordinator(), n.NewCoordinator()}
			if err := n.Configure(newAddition(added...)); err != nil {
				t.Fatal(err)
			}
			leader := n.Coordinators[slices.IndexFunc(n.Coordinators, isLeader)]
			n.AfterFunc(time.Duration(step)*100*time.Millisecond, leader.Crash)
			n.AfterFunc(time.Duration(step+1)*100*time.Millisecond, func() {
				if step%2 == 0 {
					leader.WipeDisk()
				}
				leader.Start()
			})
			if !n.WaitUntil(10*time.Second, func() bool { return len(n.getLiveNetwork().Coordinators) == 5 }) {
				t.Fatal("the revision never took effect")
			}
			n.startAddedCoordinators(added...)
			n.Run(5 * time.Second)
			n.waitForCoordinators()
			n.expectJoinWithout(n.Coordinators[:2]...)
			if status, err := n.GetStatus(); err != nil || status.CommandSequence != 1 {
				t.Errorf("the status is %+v, %v, expected command sequence 1", status, err)
			}
		})
	}
}

func TestServersWithTheFirstFileFindALeaderThatItLacks(t *testing.T) {
	for name, change := range map[string]func(*network){
		"added":    func(n *network) { n.addCoordinators(n.NewCoordinator()) },
		"replaced": func(n *network) { n.replaceCoordinator(2).Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 8, 0)
			witness := n.AddPeer(config.RoleServer, oldVersion)
			offline := slices.DeleteFunc(slices.Clone(n.Peers), func(node *simulation.Node) bool { return node == witness })
			crash(offline...)
			n.Run(5 * time.Second)
			change(n)
			witness.Crash()
			n.electLeader(len(n.Coordinators) - 1)
			start(offline...)
			n.waitUntilReady()
		})
	}
}

func TestImpossibleResizesAreRefused(t *testing.T) {
	n := newNetwork(t, 8, 0)
	expectRefusal := func(change config.Change, expected string) {
		t.Helper()
		if err := n.Configure(change); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v, expected %q", &change, err, expected)
		}
	}
	expectRefusal(newAddition(n.NewCoordinator(), n.NewCoordinator(), n.NewCoordinator()), "adds at most 2")
	expectRefusal(newAddition(n.Coordinators[0]), "repeats peer id")
	expectRefusal(*config.NewRemoval(n.Coordinators[2].Key.ID()), "fewer than 3")
	n.Coordinators[0].Crash()
	n.Run(5 * time.Second)
	expectRefusal(newAddition(n.NewCoordinator()), "needs 3 running coordinators")
	n.Coordinators[0].Start()
	n.waitForCoordinators()

	mistyped := n.NewCoordinator() // it never starts
	n.configure(newAddition(mistyped))
	expectRefusal(*config.NewRemoval(n.Coordinators[1].Key.ID()), "only the last coordinator")
	expectRefusal(*config.NewRemoval(n.oldClient.Key.ID()), "is not a coordinator")
	expectRefusal(newAddition(n.NewCoordinator(), n.NewCoordinator()), "needs 4 running coordinators")
	n.configure(*config.NewRemoval(mistyped.Key.ID()))
	n.expectJoinWithout(n.Coordinators[0])
}
