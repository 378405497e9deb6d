package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// The restored disk needs no vote to commit the entries of a leader that has missed its deposition.
func TestPausedLeaderDoesNotResumeBesideARestoredDisk(t *testing.T) {
	c := newCluster(t, 3, 5)
	pausedIndex, restoredIndex, crashedIndex := c.getLeaderIndex(), c.getFollowerIndex(1), c.getFollowerIndex(2)
	backup, paused := c.copyStorage(restoredIndex), c.coordinators[pausedIndex]
	// A stopped process loses what does not fit in its socket's buffer, and what has timed out.
	c.hosts[pausedIndex].Pause()
	c.isolated[c.network.Coordinators[pausedIndex].ID] = true
	c.world.Run(3 * c.network.RenewInterval)
	c.addServers(3)
	c.world.Run(2 * c.network.MembershipLease)
	c.crash(crashedIndex)
	c.storages[restoredIndex] = backup
	c.start(restoredIndex)
	c.world.Run(2 * c.network.RenewInterval)
	epoch := paused.roster.GetEpoch()
	clear(c.isolated)
	c.hosts[pausedIndex].Resume()
	c.assertNever(20*time.Second, "commit without the committed joins", func() bool { return paused.roster.GetEpoch() > epoch+1000 })

	c.start(crashedIndex)
	c.world.Run(5 * time.Second)
	c.assertConverged()
	c.assertCounts(keyspace.BaseVersion, 8, 0)
}

func TestRestartedCoordinatorThatNoServerReachesUsesAnothersWitnesses(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		c := newCluster(t, 3, 5)
		leaderIndex, restartedIndex, laggingIndex := c.getLeaderIndex(), c.getFollowerIndex(1), c.getFollowerIndex(2)
		c.crash(laggingIndex)
		c.world.Run(time.Second)
		backup := c.copyStorage(restartedIndex)
		c.world.Run(2 * c.network.MembershipLease)
		c.addServers(3)
		c.world.Run(2 * c.network.MembershipLease)
		restarted := c.network.Coordinators[restartedIndex]
		c.world.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
			return time.Millisecond, from != restarted && to != restarted || slices.Contains(c.network.Coordinators, from) && slices.Contains(c.network.Coordinators, to)
		}
		if c.crash(leaderIndex); isRestored {
			c.storages[restartedIndex] = backup
		}
		c.start(restartedIndex)
		c.start(laggingIndex)
		if hasLeader := c.world.RunUntil(20*time.Second, c.hasLeader); hasLeader == isRestored {
			t.Errorf("the disk is restored: %t, and a leader was elected: %t", isRestored, hasLeader)
		}
	}
}

// Servers without a lease renew only about once in a renewal interval.
func TestRestoredCoordinatorsWaitForTheFirstServer(t *testing.T) {
	c := newCluster(t, 3, 5)
	backups := []Storage{c.copyStorage(0), c.copyStorage(1), c.copyStorage(2)}
	c.addServers(1)
	c.world.Run(2 * c.network.MembershipLease)
	c.setIsolated(c.servers, true)
	for index, backup := range backups {
		c.storages[index] = backup
		c.start(index)
	}
	c.world.AfterFunc(c.network.RenewInterval*5/4, func() { clear(c.isolated) })
	c.assertNever(20*time.Second, "leader", c.hasLeader)
}
