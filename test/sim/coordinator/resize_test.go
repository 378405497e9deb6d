package coordinator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func isLeader(node *simulation.Node) bool {
	return node.Coordinator != nil && node.Coordinator.GetStatus().IsLeader
}

func removeLastCoordinator(n *simtest.Network) (removed *simulation.Node) {
	n.T.Helper()
	removed, n.Coordinators = n.Coordinators[len(n.Coordinators)-1], n.Coordinators[:len(n.Coordinators)-1]
	n.MustConfigure(*config.NewRemoval(removed.Key.ID()))
	n.Run(5 * time.Second)
	n.WaitForCoordinators()
	return removed
}

// electLeader restarts other leaders until the coordinator with index leads.
func electLeader(n *simtest.Network, index int) {
	n.T.Helper()
	for attempt := 0; !isLeader(n.Coordinators[index]); attempt++ {
		if attempt == 50 {
			n.T.Fatalf("coordinator %d was never elected", index)
		}
		if leaderIndex := slices.IndexFunc(n.Coordinators, isLeader); leaderIndex >= 0 {
			n.Coordinators[leaderIndex].Crash()
			n.Coordinators[leaderIndex].Start()
		}
		n.Run(3 * time.Second)
	}
}

// expectJoinWithout checks that peers with the first network file join while the given coordinators are down.
func expectJoinWithout(n *simtest.Network, coordinators ...*simulation.Node) {
	n.T.Helper()
	simtest.Crash(coordinators...)
	n.AddPeer(config.RoleServer, simtest.NewVersion)
	client := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.Run(10 * time.Second)
	n.WaitUntilReady()
	n.ExpectFound(n.Store(client, 5), client, n.NewClient)
	n.ExpectAbsent(n.NewContents(5), client, n.NewClient)
	simtest.Start(coordinators...)
	n.WaitForCoordinators()
}

func TestThreeCoordinatorsGrowToFiveAndShrinkAgain(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, func(p *config.Parameters) { p.ShardThreshold = 4 })
	n.OldClient.Crash()
	if err := n.Execute(policy.CommandResume); err != nil {
		t.Fatal(err)
	}
	n.Run(time.Minute) // the last policy has 2 signatures, which 5 coordinators do not accept
	contents := n.Store(n.NewClient, 20)

	n.AddCoordinators(n.NewCoordinator(), n.NewCoordinator())
	expectJoinWithout(n, n.Coordinators[:2]...)
	simtest.Crash(n.Coordinators...) // three of them still have the first file
	n.Coordinators[0].WipeDisk()
	simtest.Start(n.Coordinators...)
	n.WaitForCoordinators()

	electLeader(n, 4)
	removed := []*simulation.Node{removeLastCoordinator(n), removeLastCoordinator(n)}
	for _, node := range removed {
		if status := node.Coordinator.GetStatus(); !status.IsReplaced || status.IsReady {
			t.Errorf("a removed coordinator has the status %+v", status)
		}
	}
	expectJoinWithout(n, n.Coordinators[2])

	n.AddCoordinators(n.NewCoordinator()) // the removed ones are still running
	n.AddCoordinators(n.NewCoordinator())
	expectJoinWithout(n, n.Coordinators[1:3]...)
	n.ExpectFound(contents, n.NewClient, n.NewClient)
	if sequence := n.NewClient.Peer.GetStatus().Policy.Sequence; sequence == 0 {
		t.Error("no policy was signed")
	}
}

func TestAdditionSurvivesACrashOfTheLeaderAtAnyStep(t *testing.T) {
	for step := range 16 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 0)
			added := []*simulation.Node{n.NewCoordinator(), n.NewCoordinator()}
			if err := n.Configure(simtest.NewAddition(added...)); err != nil {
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
			if !n.WaitUntil(10*time.Second, func() bool { return len(n.GetLiveNetwork().Coordinators) == 5 }) {
				t.Fatal("the revision never took effect")
			}
			n.StartAddedCoordinators(added...)
			n.Run(5 * time.Second)
			n.WaitForCoordinators()
			expectJoinWithout(n, n.Coordinators[:2]...)
			if status, err := n.GetStatus(); err != nil || status.CommandSequence != 1 {
				t.Errorf("the status is %+v, %v, expected command sequence 1", status, err)
			}
		})
	}
}

func TestServersWithTheFirstFileFindALeaderThatItLacks(t *testing.T) {
	for name, change := range map[string]func(*simtest.Network){
		"added":    func(n *simtest.Network) { n.AddCoordinators(n.NewCoordinator()) },
		"replaced": func(n *simtest.Network) { replaceCoordinator(n, 2).Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 0)
			witness := n.AddPeer(config.RoleServer, simtest.OldVersion)
			offline := slices.DeleteFunc(slices.Clone(n.Peers), func(node *simulation.Node) bool { return node == witness })
			simtest.Crash(offline...)
			n.Run(5 * time.Second)
			change(n)
			witness.Crash()
			electLeader(n, len(n.Coordinators)-1)
			simtest.Start(offline...)
			n.WaitUntilReady()
		})
	}
}

func TestImpossibleResizesAreRefused(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	expectRefusal := func(change config.Change, expected string) {
		t.Helper()
		if err := n.Configure(change); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v, expected %q", &change, err, expected)
		}
	}
	expectRefusal(simtest.NewAddition(n.NewCoordinator(), n.NewCoordinator(), n.NewCoordinator()), "adds at most 2")
	expectRefusal(simtest.NewAddition(n.Coordinators[0]), "repeats peer id")
	expectRefusal(*config.NewRemoval(n.Coordinators[2].Key.ID()), "fewer than 3")
	n.Coordinators[0].Crash()
	n.Run(5 * time.Second)
	expectRefusal(simtest.NewAddition(n.NewCoordinator()), "needs 3 running coordinators")
	n.Coordinators[0].Start()
	n.WaitForCoordinators()

	mistyped := n.NewCoordinator() // it never starts
	n.MustConfigure(simtest.NewAddition(mistyped))
	expectRefusal(*config.NewRemoval(n.Coordinators[1].Key.ID()), "only the last coordinator")
	expectRefusal(*config.NewRemoval(n.OldClient.Key.ID()), "is not a coordinator")
	expectRefusal(simtest.NewAddition(n.NewCoordinator(), n.NewCoordinator()), "needs 4 running coordinators")
	n.MustConfigure(*config.NewRemoval(mistyped.Key.ID()))
	expectJoinWithout(n, n.Coordinators[0])
}
