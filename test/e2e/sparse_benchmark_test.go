package e2e

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/lab/driver"
)

var sparseIDCount = flag.Int("sparse-ids", 1_500_000, "content ids of all providers in BenchmarkSparseKeyspace")

// BenchmarkSparseKeyspace has upgraded providers offer 8 upgraded servers of 160
// half as much again as their quota. It fails if a record is lost or a server
// stops serving, and reports the memory and disk of the worst server of each kind.
func BenchmarkSparseKeyspace(b *testing.B) {
	const providerCount, lookupCount, repairTime = 3, 1000, time.Minute
	maxEntryCount := *sparseIDCount * 2 / 3
	b.Setenv("WAYFERN_MAX_ENTRIES", fmt.Sprint(maxEntryCount))
	for b.Loop() {
		network, err := workspace.NewNetwork()
		storetest.RequireNoError(b, err)
		_, err = network.RunDevnet(b.Context(), "up", "--servers=160", "--upgraded=0.05", "--clients=4", "--upgraded-clients=0.75", "--record-lifetime=48h")
		status, statusErr := network.GetStatus(b.Context())
		storetest.RequireNoError(b, errors.Join(err, statusErr))
		clients, cids := status.Peers.WithRole(roleClient), newCIDs(*sparseIDCount)
		providers, idsPerProvider := clients.WithVersion(newVersion), (len(cids)+providerCount-1)/providerCount
		var group errgroup.Group
		for index, part := range slices.Collect(slices.Chunk(cids, idsPerProvider)) {
			group.Go(func() error { return provideFromFile(b, providers[index], part) })
		}
		storetest.RequireNoError(b, group.Wait())
		time.Sleep(repairTime) // four rounds, among stores that are full and differ
		for index := 0; index < len(cids); index += max(len(cids)/lookupCount, 1) {
			for _, reader := range []devnet.Peer{clients.WithVersion(oldVersion)[0], providers[(index/idsPerProvider+1)%providerCount]} {
				found, err := workspace.Binaries.Find(b.Context(), reader, cids[index], findTimeout)
				storetest.RequireNoError(b, errors.Join(err, found.Check(lookup.Found, providers[index/idsPerProvider])))
			}
		}
		absent, err := workspace.Binaries.Find(b.Context(), providers[0], newCID(), findTimeout)
		storetest.RequireNoError(b, errors.Join(err, absent.Check(lookup.NotFound)))
		servers := getServers(b, network)
		entryCounts, maxRepairSize := getStoreFigures(b, servers)
		copyCount := 0
		for _, count := range entryCounts[oldVersion] {
			copyCount += count
		}
		if copyCount < keyspace.ReplicaCount*len(cids) || slices.Max(entryCounts[newVersion]) > maxEntryCount {
			b.Fatalf("v1 has %d copies of %d ids, and the v2 stores %v with a quota of %d", copyCount, len(cids), entryCounts[newVersion], maxEntryCount)
		}
		b.ReportMetric(float64(copyCount)/float64(len(cids)), "v1-copies/id")
		b.ReportMetric(float64(slices.Min(entryCounts[newVersion])), "min-v2-entries")
		b.ReportMetric(float64(maxRepairSize)/1e6, "repair-MB")
		for kind, version := range map[string]keyspace.Version{"old": oldVersion, "upgraded": newVersion} {
			reportMemory(b, servers.WithVersion(version), "VmHWM", kind+"-peak-RSS-MB")
			reportDiskSize(b, servers.WithVersion(version), kind+"-disk-MB")
		}
		_, err = network.RunDevnet(b.Context(), "down")
		storetest.RequireNoError(b, err)
	}
}

// provideFromFile fails unless all cids are stored.
func provideFromFile(b *testing.B, provider devnet.Peer, cids []string) error {
	path := filepath.Join(b.TempDir(), "cids")
	if err := os.WriteFile(path, []byte(strings.Join(cids, "\n")), 0o600); err != nil {
		return err
	}
	result, err := workspace.Binaries.RunChecked(b.Context(), provider.Version, "provide", "--json", "--api", provider.API, "--from-file", path)
	return errors.Join(err, result.CheckProvideCounts(driver.ProvideCounts{Stored: len(cids)}))
}

// getStoreFigures returns the size of each store by keyspace, and the most bytes
// that the repair of one has sent. Every server must be ready.
func getStoreFigures(b *testing.B, servers devnet.Peers) (counts map[keyspace.Version][]int, maxRepairSize int64) {
	counts = map[keyspace.Version][]int{}
	for _, server := range servers {
		status, err := server.NewClient().GetStatus(b.Context())
		if err != nil || !status.IsReady {
			b.Fatalf("%s is not ready: %v, error %v", server.Name, status.UnreadyReasons, err)
		}
		for _, space := range status.Keyspaces {
			counts[space.Keyspace], maxRepairSize = append(counts[space.Keyspace], space.EntryCount), max(maxRepairSize, space.RepairByteCount)
		}
	}
	return counts, maxRepairSize
}
