package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/disk"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/lab/driver"
)

// BenchmarkServerFootprint reports the memory, disk and restart time of server
// processes that hold 1.33 million copies and 4 million filter entries each. All figures are the worst server's.
func BenchmarkServerFootprint(b *testing.B) {
	const lookupCount, announceCount, repairTime = 10_000, 10_000, 20 * time.Second
	for b.Loop() {
		network, err := workspace.NewNetwork()
		storetest.RequireNoError(b, err)
		runDevnet := func(subcommand string, arguments ...string) (servers, clients devnet.Peers, duration time.Duration) {
			result, err := network.RunDevnet(b.Context(), subcommand, arguments...)
			status, statusErr := network.GetStatus(b.Context())
			storetest.RequireNoError(b, errors.Join(err, statusErr))
			return status.Peers.WithRole(roleServer), status.Peers.WithRole(roleClient), result.Duration
		}
		servers, _, _ := runDevnet("up", "--servers=8", "--clients=1", "--coordinators=1", "--upgraded=1", "--record-lifetime=48h", "--hold")
		time.Sleep(repairTime)
		reportMemory(b, servers, "RssAnon", "empty-anonymous-MB")
		reportMemory(b, servers, "VmRSS", "empty-RSS-MB")
		runDevnet("down")
		fillServers(b, servers, storetest.NewProductionServer(nil, 0))
		_, clients, _ := runDevnet("up")
		cids := newCIDs(announceCount)
		result, err := workspace.Binaries.Provide(b.Context(), clients[0], cids...)
		storetest.RequireNoError(b, errors.Join(err, result.CheckProvideCounts(driver.ProvideCounts{Stored: announceCount})))
		client := clients[0].NewClient()
		for _, id := range cids[:lookupCount] {
			if response, err := client.Find(b.Context(), id, 10*time.Second); err != nil || len(response.Providers) != 1 {
				b.Fatalf("the lookup of %s returned %+v, %v", id, response, err)
			}
		}
		time.Sleep(repairTime)
		reportMemory(b, getServers(b, network), "RssAnon", "anonymous-MB")
		reportMemory(b, getServers(b, network), "VmRSS", "RSS-MB")
		reportMemory(b, getServers(b, network), "VmHWM", "peak-RSS-MB")
		reportDiskSize(b, servers, "disk-MB")
		crashed := getServers(b, network)[0]
		storetest.RequireNoError(b, syscall.Kill(crashed.PID, syscall.SIGKILL))
		for getServers(b, network)[0].PID != 0 {
			time.Sleep(time.Millisecond)
		}
		_, _, duration := runDevnet("start", crashed.Name)
		b.ReportMetric(duration.Seconds(), "restart-s")
		runDevnet("down")
	}
}

func getServers(b *testing.B, network driver.Network) devnet.Peers {
	status, err := network.GetStatus(b.Context())
	storetest.RequireNoError(b, err)
	return status.Peers.WithRole(roleServer)
}

// reportDiskSize reports the largest data directory.
func reportDiskSize(b *testing.B, servers devnet.Peers, unit string) {
	var size int64
	for _, server := range servers {
		size = max(size, storetest.GetDirectorySize(b, server.DataDirectory))
	}
	b.ReportMetric(float64(size)/1e6, unit)
}

// reportMemory reports the highest value of a field of /proc/PID/status.
func reportMemory(b *testing.B, servers devnet.Peers, field, unit string) {
	maxKibibytes := 0
	for _, server := range servers {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", server.PID))
		_, rest, _ := bytes.Cut(status, []byte(field+":"))
		var kibibytes int
		_, scanErr := fmt.Sscan(string(rest), &kibibytes)
		storetest.RequireNoError(b, errors.Join(err, scanErr))
		maxKibibytes = max(maxKibibytes, kibibytes)
	}
	b.ReportMetric(float64(maxKibibytes)*1024/1e6, unit)
}

// fillServers gives each stopped server a copy of one full store per keyspace,
// with the state of its own. It ignores the Scheme and the Expiry of content.
func fillServers(b *testing.B, servers devnet.Peers, content storetest.Server) {
	schemes := []record.Scheme{v1.Scheme{}, v2.Scheme{}}
	templates, errs := []string{b.TempDir(), b.TempDir()}, make([]error, len(schemes))
	var group sync.WaitGroup
	for i, scheme := range schemes {
		group.Go(func() {
			errs[i] = useRecords(templates[i], scheme, func(records *disk.Records) error {
				server := content
				server.Scheme, server.Expiry = scheme, time.Now().Add(47*time.Hour).UnixMilli()
				if err := server.MergeEndedKeys(records); err != nil {
					return err
				}
				for _, batch := range server.NewBatches() {
					if _, err := records.Put(batch.Writer, batch.Records, nil); err != nil {
						return err
					}
				}
				time.Sleep(2 * time.Second) // for the compaction in progress
				return nil
			})
		})
	}
	group.Wait()
	storetest.RequireNoError(b, errors.Join(errs...))
	for _, server := range servers {
		for i, scheme := range schemes {
			replaceStore(b, server, scheme, templates[i])
		}
	}
}

// replaceStore gives a stopped server the records of the store in template, and keeps its state.
// Table files are immutable, so the stores share them.
func replaceStore(b *testing.B, server devnet.Peer, scheme record.Scheme, template string) {
	var state []byte
	directory := getStoreDirectory(server, scheme.Version())
	storetest.RequireNoError(b, errors.Join(
		useRecords(directory, scheme, func(records *disk.Records) (err error) { state, err = records.LoadState(); return err }),
		os.RemoveAll(directory),
		filepath.WalkDir(template, func(path string, entry fs.DirEntry, err error) error {
			target := filepath.Join(directory, strings.TrimPrefix(path, template))
			switch {
			case err != nil:
				return err
			case entry.Name() == disk.MarkerName:
				return fs.SkipDir
			case entry.IsDir():
				return os.Mkdir(target, 0o700)
			case filepath.Ext(path) == ".sst" && os.Link(path, target) == nil:
				return nil
			}
			data, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(target, data, 0o600))
		}),
		useRecords(directory, scheme, func(records *disk.Records) error { return records.SaveState(state) }),
	))
}

func useRecords(directory string, scheme record.Scheme, use func(*disk.Records) error) error {
	records, err := disk.OpenRecords(directory, scheme, store.Quota{})
	if err != nil {
		return err
	}
	return errors.Join(use(records), records.Close())
}
