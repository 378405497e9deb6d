package census

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/fleet/fleettest"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// operationInterval is the pause between two operations of one loop.
	operationInterval = 200 * time.Millisecond
	// contentRangeSize separates the contents of each provider, and the absent ones.
	contentRangeSize = 1 << 20
)

// startLoop repeats operation until it fails or the test ends, and returns its
// count of completed calls.
func startLoop(t *testing.T, interval time.Duration, operation func(iteration int) error) *atomic.Int64 {
	var group sync.WaitGroup
	var count atomic.Int64
	t.Cleanup(group.Wait)
	group.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(interval) {
			if err := operation(int(count.Load())); err != nil {
				t.Error(err)
				return
			}
			count.Add(1)
		}
	})
	return &count
}

// startWorkload has an old and a new client announce, find each other's records
// and look up absent content until the test ends. Each operation must give the
// exact answer, however long a split delays it. The old client is the last
// old one in f.clients, so no share below 1 upgrades it.
func (f *fixture) startWorkload(t *testing.T) {
	t.Helper()
	oldClients := listOldPeers(f.clients)
	peers := []*fleet.Node{f.clients[slices.IndexFunc(f.clients, isUpgraded)], oldClients[len(oldClients)-1]}
	addLoop := func(operation func(iteration int) error) *atomic.Int64 {
		count := startLoop(t, operationInterval, operation)
		f.operationCounts = append(f.operationCounts, count)
		return count
	}
	for index, provider := range peers {
		reader, firstContent := peers[1-index], (index+1)*contentRangeSize
		fleettest.Store(t, provider, fleettest.NewContents(firstContent, 1))
		storedCount := addLoop(func(iteration int) error {
			return fleettest.CheckAnnounce(provider, fleettest.NewContents(firstContent+1+iteration, 1))
		})
		addLoop(func(int) error {
			return f.checkLookup(reader, world.Content(firstContent+rand.IntN(1+int(storedCount.Load()))), provider)
		})
		addLoop(func(iteration int) error { return f.checkLookup(reader, world.Content(iteration), nil) })
	}
}

// checkLookup is fleettest.CheckLookup, but lets new-only refuse an old reader.
func (f *fixture) checkLookup(reader *fleet.Node, content world.Content, provider *fleet.Node) error {
	result, err := fleettest.CheckLookup(reader, content, provider)
	if result.Outcome == lookup.VersionRefused && !isUpgraded(reader) && f.mayRefuse.Load() {
		return nil
	}
	return err
}

// waitForWorkload waits until each loop has started and completed another operation.
func (f *fixture) waitForWorkload(t *testing.T) {
	t.Helper()
	var expectedCounts []int64
	for _, count := range f.operationCounts {
		expectedCounts = append(expectedCounts, count.Load()+2)
	}
	fleettest.WaitUntil(t, fleettest.Timeout, func() error {
		for index, count := range f.operationCounts {
			if count.Load() < expectedCounts[index] {
				return fmt.Errorf("workload loop %d has completed %d operations, expected %d", index, count.Load(), expectedCounts[index])
			}
		}
		return nil
	})
}
