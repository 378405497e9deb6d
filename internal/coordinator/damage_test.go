package coordinator

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/disk"
)

// diskCluster is a cluster whose coordinators have real databases.
type diskCluster struct {
	*cluster
	directories []string
}

func newDiskCluster(t *testing.T, count int) *diskCluster {
	c := &diskCluster{cluster: newStoppedCluster(t, 1, count)}
	for index := range count {
		c.directories = append(c.directories, filepath.Join(t.TempDir(), "raft"))
		c.reopen(index)
	}
	c.waitUntilReady()
	return c
}

// reopen starts a coordinator as a process would, and reports whether its log was damaged.
func (c *diskCluster) reopen(index int) (isDamaged bool) {
	storage, err := RecoverStorage(vfs.Default, c.directories[index], len(c.hosts), func(error) { isDamaged = true })
	assertNoError(c.t, err)
	c.t.Cleanup(func() { _ = storage.Close() }) // stop may have closed it
	c.storages[index] = storage
	c.startWith(index, isDamaged)
	return isDamaged
}

func (c *diskCluster) stop(index int) {
	c.crash(index)
	assertNoError(c.t, c.storages[index].(*DiskStorage).Close())
}

// statLog returns the path and the size of the newest write-ahead log of a coordinator.
func (c *diskCluster) statLog(index int) (string, int64) {
	paths, err := filepath.Glob(filepath.Join(c.directories[index], "*.log"))
	assertNoError(c.t, err)
	info, err := os.Stat(slices.Max(paths))
	assertNoError(c.t, err)
	return slices.Max(paths), info.Size()
}

// The only other coordinator that knows of the lost entries is down, so no counter shows the loss.
func TestCoordinatorThatLostDurableWritesDoesNotVote(t *testing.T) {
	c := newDiskCluster(t, 3)
	leader, damaged, outdated := c.getLeaderIndex(), c.getFollowerIndex(1), c.getFollowerIndex(2)
	c.stop(outdated)
	c.world.Run(c.network.EpochInterval)
	path, size := c.statLog(damaged)
	server := c.newServer()
	assertNoError(t, server.renew())
	c.stop(leader)
	c.stop(damaged)
	assertNoError(t, os.Truncate(path, size))
	if isDamaged, isOtherDamaged := c.reopen(damaged), c.reopen(outdated); !isDamaged || isOtherDamaged {
		t.Errorf("damage was reported for the truncated log: %t, and for an intact one: %t", isDamaged, isOtherDamaged)
	}
	c.assertNever(20*time.Second, "leader without the committed join", c.hasLeader)
	c.reopen(leader)
	c.waitUntil(7*c.network.RenewInterval/2, "a leader after the wait for witnesses", c.hasLeader)
	c.waitUntil(3*c.network.RenewInterval/2, "ready coordinators", c.isReady)
	if c.assertConverged(); server.getListing() == nil {
		t.Error("the committed join is lost")
	}
}

func TestDamagedCoordinatorsFoundNoSecondHistory(t *testing.T) {
	for _, count := range []int{1, 3} {
		c := newDiskCluster(t, count)
		for index := range count {
			c.stop(index)
			path, size := c.statLog(index)
			assertNoError(t, os.Truncate(path, size/2))
		}
		if count == 1 {
			if _, err := RecoverStorage(vfs.Default, c.directories[0], count, nil); !errors.Is(err, disk.ErrDamaged) || !strings.Contains(err.Error(), "network rebuild") {
				t.Errorf("the only coordinator opened its damaged log with error %v", err)
			}
			continue
		}
		for index := range count {
			c.reopen(index)
		}
		c.assertNever(20*time.Second, "leader", c.hasLeader)
	}
}
