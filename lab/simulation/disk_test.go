package simulation

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
)

func TestOffloadedWorkWaitsForTheFsyncsOfItsCommits(t *testing.T) {
	runWithAndWithoutMachines(t, func(t *testing.T, w *World, n, _ *worldNode) {
		const fsyncDelay = time.Second
		n.conditions.FsyncDelay = fsyncDelay
		for _, c := range []struct{ jobCount, commitCount, expectedFsyncCount int }{
			{1, 0, 0}, {1, 1, 2}, {1, 3, 6},
			{20, 1, 3}, // all but the first wait for its fsync, and then share theirs
		} {
			duration := measureOperations(t, w, n, c.jobCount, func(h host.Host, done func()) {
				h.Offload(func() {
					for range c.commitCount {
						_ = n.Disk.State.SaveState(nil) // memory never fails
					}
				}, done)
			})
			if int(duration/fsyncDelay) != c.expectedFsyncCount {
				t.Errorf("%d jobs of %d commits took %v, expected %d fsyncs of %v", c.jobCount, c.commitCount, duration, c.expectedFsyncCount, fsyncDelay)
			}
		}
	})
}

func TestCommitOfARecordStoreTakesOneFsync(t *testing.T) {
	runWithAndWithoutMachines(t, func(t *testing.T, w *World, n, _ *worldNode) {
		const fsyncDelay = time.Second
		n.conditions.FsyncDelay = fsyncDelay
		n.Disk.Stores[OldVersion] = memory.NewRecords(store.Quota{})
		duration := measureOperations(t, w, n, 1, func(h host.Host, done func()) {
			h.Offload(func() { _ = n.Disk.Stores[OldVersion].SaveState(nil) }, done) // memory never fails
		})
		if duration/fsyncDelay != 1 {
			t.Errorf("the commit took %v, expected 1 fsync of %v", duration, fsyncDelay)
		}
	})
}
