package coordinator

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/disk"
)

// copyLog returns the directory of a copy of a coordinator's files.
func (c *diskCluster) copyLog(index int) string {
	directory := filepath.Join(c.t.TempDir(), "raft")
	assertNoError(c.t, os.CopyFS(directory, os.DirFS(c.directories[index])))
	return directory
}

// The only other coordinator that knows of the lost entries is down, so no counter shows the loss.
func TestCoordinatorThatIsRestoredFromFilesDoesNotVote(t *testing.T) {
	c := newDiskCluster(t, 3)
	leader, restored, outdated := c.getLeaderIndex(), c.getFollowerIndex(1), c.getFollowerIndex(2)
	c.stop(outdated)
	c.world.Run(c.network.EpochInterval)
	backup, server := c.copyLog(restored), c.newServer()
	assertNoError(t, server.renew())
	c.stop(leader)
	c.stop(restored)
	c.directories[restored] = backup
	if isRestored, isOtherRestored := c.reopen(restored), c.reopen(outdated); !isRestored || isOtherRestored {
		t.Errorf("a restore was reported for the copy: %t, and for an original: %t", isRestored, isOtherRestored)
	}
	c.assertNever(20*time.Second, "leader without the committed join", c.hasLeader)
	c.reopen(leader)
	c.waitUntil(5*c.network.RenewInterval, "ready coordinators", c.isReady)
	if c.assertConverged(); server.getListing() == nil {
		t.Error("the committed join is lost")
	}

	// The log that was set aside is older than the present one, so a later move must not bring it back.
	c.stop(restored)
	assertNoError(t, AcceptCopy(vfs.Default, backup))
	if _, err := os.Stat(backup + restoredSuffix); err != nil {
		t.Errorf("the outdated log has replaced the present one: %v", err)
	}
}

func TestCoordinatorsThatAreAllMovedResumeOnceTheirCopiesAreAccepted(t *testing.T) {
	for _, count := range []int{1, 3} {
		c := newDiskCluster(t, count)
		server := c.newServer()
		assertNoError(t, server.renew())
		for index := range count {
			c.stop(index)
			c.directories[index] = c.copyLog(index)
		}
		if count == 1 {
			if _, err := RecoverStorage(vfs.Default, c.directories[0], count, nil); !errors.Is(err, disk.ErrRestored) || !strings.Contains(err.Error(), "accept-copy") {
				t.Fatalf("the only coordinator opened its copied log with error %v", err)
			}
		} else {
			for index := range count {
				c.reopen(index)
			}
			c.assertNever(20*time.Second, "leader", c.hasLeader)
			for index := range count {
				c.stop(index)
			}
			// A second copy of the empty log must not replace the one that was set aside.
			second := c.copyLog(0)
			assertNoError(t, disk.ReplaceDirectory(vfs.Default, second, c.directories[0]))
			c.reopen(0)
			c.stop(0)
		}
		for index := range count {
			assertNoError(t, AcceptCopy(vfs.Default, c.directories[index]))
			if c.reopen(index) {
				t.Errorf("the accepted copy of coordinator %d counts as restored", index)
			}
		}
		c.waitUntil(5*c.network.RenewInterval, "ready coordinators", c.isReady)
		if c.assertConverged(); server.getListing() == nil {
			t.Error("the committed join is lost")
		}
	}
}
