package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/simulation"
)

// All servers restart. The only holder reaches two of the others, and is then lost for good.
func TestAnotherServersPullFromALostReplicaEndsTheWait(t *testing.T) {
	for name, serverCount := range map[string]int{"with a shrink": 12, "with full replica sets": 21} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, serverCount, 0, disableTimedRepair)
			n.Run(2 * n.Config.MembershipLease)
			servers, content := n.getServers(), n.newContents(1)[0]
			replicas := n.getReplicas(oldVersion, content)
			lost, reached := replicas[0], []identity.Endpoint{replicas[1].Endpoint, replicas[len(replicas)-1].Endpoint} // together, these have all keys
			n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
				isReached := func(e identity.Endpoint) bool {
					return slices.Contains(reached, e) || slices.Contains(n.Config.Coordinators, e)
				}
				return time.Millisecond, isReached(from) || isReached(to) || (from == lost.Endpoint) == (to == lost.Endpoint)
			}
			provider := n.plant(content, []*simulation.Node{lost})
			crash(servers...)
			start(servers...)
			n.Run(n.Config.MembershipLease)
			lost.Crash()
			n.Run(4 * n.Config.MembershipLease)
			n.waitUntilReady()
			if count := n.countHoldingReplicas(content); count < len(replicas)-1 {
				t.Errorf("%d replicas have the lost server's record, expected at least %d", count, len(replicas)-1)
			}
			n.expectFound([][]byte{content}, provider, n.oldClient)
			n.expectAbsent(n.newContents(20), n.oldClient)
		})
	}
}

// One server pulls from the intact holder, and then misses the write that the restored servers lose.
func TestPullFromBeforeARestartEndsNoWait(t *testing.T) {
	n := newNetwork(t, 12, 0, disableTimedRepair)
	servers := n.getServers()
	puller, intact, restored := servers[0], servers[1], servers[2:]
	puller.Crash()
	puller.Start()
	n.waitUntilReady()
	n.Run(2 * n.Config.MembershipLease)
	n.Partition([]*simulation.Node{puller})
	content := n.restoreDuringCoordinatorOutage(restored)
	intact.Crash()
	n.Heal()
	start(restored...)
	n.expectNeverMissing(content, 40*time.Second)
}
