package coordinator

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// The only coordinator that has heard of the lost writes is down.
func TestRestoredDiskDoesNotVoteAgainstTheServers(t *testing.T) {
	for name, serverCount := range map[string]int{"backup with servers": 5, "backup without servers": 0} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, serverCount)
			leaderIndex, restoredIndex, laggingIndex := c.getLeaderIndex(), c.getFollowerIndex(1), c.getFollowerIndex(2)
			c.crash(laggingIndex)
			c.world.Run(time.Second)
			backup := c.copyStorage(restoredIndex)
			c.addServers(3)
			c.world.Run(2 * c.network.MembershipLease)
			c.crash(leaderIndex)
			c.storages[restoredIndex] = backup
			c.start(restoredIndex)
			c.start(laggingIndex)
			c.assertNever(30*time.Second, "leader without the committed joins", c.hasLeader)

			c.start(leaderIndex)
			c.waitUntil(10*time.Second, "the promotion", func() bool { return c.coordinators[restoredIndex].GetStatus().IsReady })
			c.assertConverged()
			c.assertCounts(keyspace.BaseVersion, serverCount+3, 0)
		})
	}
}

func TestCoordinatorsThatAreAllRestoredOrWipedElectNoLeader(t *testing.T) {
	for name, isWiped := range map[string]bool{"restored": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 10)
			backups := []Storage{c.copyStorage(0), c.copyStorage(1), c.copyStorage(2)}
			c.addServers(1)
			c.world.Run(2 * c.network.MembershipLease)
			for index, backup := range backups {
				if c.storages[index] = backup; isWiped {
					c.storages[index] = NewMemoryStorage()
				}
				c.start(index)
			}
			c.assertNever(30*time.Second, "leader", c.hasLeader)
		})
	}
}

func TestFalseEpochsOfTwoServersPreventNoElection(t *testing.T) {
	c := newCluster(t, 3, 10)
	stopServers(c.servers[:2])
	c.crash(0)
	c.start(1)
	c.start(2)
	for _, s := range c.servers[:2] {
		request := s.newRenew()
		request.Witness = &wire.Witness{Epoch: 1 << 40}
		for _, coordinator := range c.network.Coordinators {
			s.host.Call(coordinator, request, host.CallOptions{Timeout: time.Second}, func(wire.Message, error) {})
		}
	}
	c.waitUntilReady()
}

// restartWithOperators gives one coordinator a network file of its own.
func (c *cluster) restartWithOperators(index int, operators ...identity.PeerID) {
	shared := c.network
	c.network = shared.Clone()
	c.network.Operators = operators
	c.start(index)
	c.network = shared
	c.world.Run(3 * c.network.RenewInterval)
}

func TestOneOutdatedFileRestoresNoOperator(t *testing.T) {
	c := newCluster(t, 3, 0)
	revoked, current := virtual.NewKey(operatorKeyIndex), virtual.NewKey(operatorKeyIndex+1)
	outdatedIndex, followerIndexes := c.getLeaderIndex(), []int{c.getFollowerIndex(1), c.getFollowerIndex(2)}
	for _, index := range followerIndexes {
		c.restartWithOperators(index, current.ID())
	}
	if c.getLeaderIndex() != outdatedIndex {
		t.Fatalf("coordinator %d leads, expected %d", c.getLeaderIndex(), outdatedIndex)
	}
	request := c.newCommand(policy.CommandWaive, keyspace.Prefix{})
	request.Command.Sign(c.network.ID, revoked)
	assertFailure(t, c.execute(request), wire.FailureForbidden)
	request.Command.Sign(c.network.ID, current)
	assertNoError(t, c.execute(request))

	fetchOperators := func() (operators []identity.PeerID) {
		isDone := false
		c.operator.client.FetchOperators(c.network, func(fetched []identity.PeerID) { operators, isDone = fetched, true })
		c.waitUntil(time.Minute, "the operators", func() bool { return isDone })
		return operators
	}
	if operators := fetchOperators(); len(operators) != 1 || operators[0] != current.ID() {
		t.Errorf("a peer with the outdated file fetched the operators %v, expected only %s", operators, current.ID())
	}
	c.crash(followerIndexes[0])
	if operators := fetchOperators(); len(operators) != 0 {
		t.Errorf("two coordinators that disagree gave the operators %v", operators)
	}
}

// limitConsensus drops the consensus requests for which isDropped holds.
func (c *cluster) limitConsensus(isDropped func(to identity.Endpoint, size int) bool) {
	isDelivered := true
	c.world.Observe = func(_, to identity.Endpoint, _ wire.Message, encoded []byte) {
		isDelivered = !isDropped(to, len(encoded))
	}
	c.world.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return time.Millisecond, isDelivered }
}

func TestSnapshotCrossesALossyOrSlowLink(t *testing.T) {
	chunkCount := 0
	for name, isDropped := range map[string]func(identity.Endpoint, int) bool{
		"large chunks time out": func(_ identity.Endpoint, size int) bool { return size > 100<<10 },
		"every fifth chunk is lost": func(_ identity.Endpoint, size int) bool {
			if size < 8<<10 {
				return false
			}
			chunkCount++
			return chunkCount%5 == 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newGovernedCluster(t, &largeGovernor{})
			index := c.getFollowerIndex(1)
			c.limitConsensus(isDropped)
			c.wipe(index)
			c.waitUntil(3*time.Minute, "the promotion", func() bool { return c.coordinators[index].GetStatus().IsReady })
			c.assertConverged()
		})
	}
}

func TestLaggingCoordinatorIsNotReady(t *testing.T) {
	c := newCluster(t, 3, 10)
	index := c.getFollowerIndex(1)
	c.crash(index)
	c.world.Run(time.Minute)
	c.limitConsensus(func(_ identity.Endpoint, size int) bool { return size > 1<<10 })
	c.start(index)
	c.assertNever(10*time.Second, "readiness a minute behind the leader", func() bool { return c.coordinators[index].GetStatus().IsReady })
	c.limitConsensus(func(identity.Endpoint, int) bool { return false })
	c.waitUntil(time.Minute, "readiness", func() bool { return c.coordinators[index].GetStatus().IsReady })
}

func TestEmptyCoordinatorLeavesSeedsToAnother(t *testing.T) {
	c := newCluster(t, 3, 5)
	c.crash(0)
	c.crash(1)
	c.wipe(2)
	_, err := callOne[*wire.Seeds](c.operator, 2, &wire.GetSeeds{Keyspace: keyspace.BaseVersion})
	assertFailure(t, err, wire.FailureBusy)
}
