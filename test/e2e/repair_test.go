package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
)

func TestRecordsOutliveTheirHoldersUntilExpiry(t *testing.T) {
	t.Parallel()
	killServers := func(network *testNetwork, servers devnet.Peers) { network.killPeers(servers...) }
	for name, removeServers := range map[string]func(*testNetwork, devnet.Peers){
		"handoff":        func(network *testNetwork, servers devnet.Peers) { network.runDevnet("stop", servers.Names()...) },
		"crash":          killServers,
		"declared crash": killServers,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const recordCount, batchSize = 10, 4
			network := startNetwork(t, "--servers 24 --upgraded 0.5 --record-lifetime 2m --hold")
			providers, readers := network.getClientPairs()
			records := provideRecords(t, recordCount, providers...)
			network.runDevnet("stop", providers.Names()...)
			expiry := getLastExpiry(t, readers[0], records)

			var lastRemovalTime time.Time
			for batch := range slices.Chunk(network.getPeers(roleServer), batchSize) {
				network.addPeers(roleServer, batch[0].Version, len(batch))
				removeServers(network, batch)
				network.waitUntilStable()
				lastRemovalTime = time.Now()
				t.Logf("replaced %v %v before the expiry", batch.Names(), time.Until(expiry).Round(time.Second))
				requireFound(t, records, readers...)
			}

			// These readers have never seen a first holder, and no bootstrap server runs.
			readers = slices.Concat(readers, network.addPeers(roleClient, oldVersion, 1), network.addPeers(roleClient, newVersion, 1))
			requireFound(t, records, readers...)
			// A new reader also asks v1, so only the stores show that v2 was repaired.
			servers := network.getPeers(roleServer).Running()
			for _, server := range servers.WithVersion(newVersion) {
				if count := countEntries(t, newVersion, server); count != recordCount {
					t.Errorf("%s has %d v2 entries, expected the new provider's %d", server.Name, count, recordCount)
				}
			}
			waitUntil(t, func() error { // the last successors copy late
				if count, expected := countEntries(t, oldVersion, servers...), keyspace.ReplicaCount*len(records); count < expected {
					return fmt.Errorf("the servers have %d v1 entries, expected at least %d", count, expected)
				}
				return nil
			})

			time.Sleep(time.Until(expiry))
			switch name {
			case "crash":
				awaitHoldEnd(network, readers, records, lastRemovalTime)
			case "declared crash":
				network.runOperatorCommand("membership", "declare-crashed", "--yes")
			}
			for _, stored := range records {
				requireNotFound(t, stored.cid, readers...)
			}
			waitUntil(t, func() error {
				if count := countEntries(t, oldVersion, servers...) + countEntries(t, newVersion, servers...); count > 0 {
					return fmt.Errorf("the servers still have %d expired entries", count)
				}
				return nil
			})
		})
	}
}

// getLastExpiry finds records and returns a time after which all have expired.
func getLastExpiry(t *testing.T, reader devnet.Peer, records []storedRecord) (lastExpiry time.Time) {
	t.Helper()
	for _, stored := range records {
		if expiry := requireOutcome(t, reader, stored.cid, lookup.Found, stored.provider).Providers[0].ExpiresAt; expiry.After(lastExpiry) {
			lastExpiry = expiry
		}
	}
	return lastExpiry.Add(time.Millisecond)
}

// awaitHoldEnd follows the expiry of records. Servers that crash together may be cut off with the only
// copies of another record, so absence is withheld for one horizon after lastRemovalTime, and no longer.
func awaitHoldEnd(network *testNetwork, readers devnet.Peers, records []storedRecord, lastRemovalTime time.Time) {
	t := network.t
	t.Helper()
	parameters, err := config.LoadNetwork(filepath.Join(network.Directory, config.NetworkFileName))
	requireNoError(t, err)
	var group sync.WaitGroup
	for _, reader := range readers {
		for _, stored := range records {
			group.Go(func() {
				if answer := findCID(t, reader, stored.cid, shortFindTimeout); answer.Outcome != lookup.Unavailable && answer.Outcome != lookup.NotFound {
					t.Errorf("%s got %s for an expired record, expected %s or %s", reader.Name, answer.Outcome, lookup.Unavailable, lookup.NotFound)
				}
			})
		}
	}
	group.Wait()
	time.Sleep(time.Until(lastRemovalTime.Add(parameters.GetHorizon())))
}
