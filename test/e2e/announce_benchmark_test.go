package e2e

import (
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/lab/driver"
)

var announceIDCount = flag.Int("announce-ids", 100_000, "content ids of each bulk stage of BenchmarkAnnounce")

// BenchmarkAnnounce has providers announce to 20 servers, whose stores are empty or full. It reports the
// CPU time of the servers and providers per stored copy, until the servers are idle again and less their idle rate.
func BenchmarkAnnounce(b *testing.B) {
	b.Setenv("GOMAXPROCS", "2") // more would spin while 20 servers share a few cores
	for _, stores := range []string{"empty", "full"} {
		b.Run(stores, func(b *testing.B) {
			for b.Loop() {
				var content storetest.Server
				if stores == "full" {
					content = storetest.NewProductionServer(nil, 0)
				}
				network := startAnnounceNetwork(b, content)
				status, err := network.GetStatus(b.Context())
				storetest.RequireNoError(b, err)
				clients := status.Peers.WithRole(roleClient)
				upgraded, old := clients.WithVersion(newVersion)[0], clients.WithVersion(oldVersion)[0]
				measureAnnounce(b, network, "bulk", upgraded, *announceIDCount, *announceIDCount)
				measureAnnounce(b, network, "old-provider", old, *announceIDCount/2, *announceIDCount/2)
				measureAnnounce(b, network, "calls-of-5", upgraded, 2000, 5)
				reportMemory(b, getServers(b, network), "VmRSS", "RSS-MB")
				reportMemory(b, getServers(b, network), "VmHWM", "peak-RSS-MB")
				_, err = network.RunDevnet(b.Context(), "down")
				storetest.RequireNoError(b, err)
				storetest.RequireNoError(b, os.RemoveAll(network.Directory))
			}
		})
	}
}

// startAnnounceNetwork returns a network with production timers in prefer-new, which writes both keyspaces.
// content is as for fillServers, or zero for empty stores.
func startAnnounceNetwork(b *testing.B, content storetest.Server) driver.Network {
	network, err := workspace.NewNetwork()
	storetest.RequireNoError(b, err)
	runDevnet := func(subcommand string, arguments ...string) {
		_, err := network.RunDevnet(b.Context(), subcommand, arguments...)
		storetest.RequireNoError(b, err)
	}
	runDevnet("up", "--servers=20", "--clients=5", "--coordinators=1", "--upgraded=1", "--upgraded-clients=0.8", "--record-lifetime=48h")
	for deadline := time.Now().Add(commandTimeout); ; time.Sleep(time.Second) {
		result, err := workspace.Binaries.RunChecked(b.Context(), newVersion, "migration", "status", "--json", "--api", getServers(b, network)[0].API)
		var status struct{ Phase string }
		if err == nil && json.Unmarshal([]byte(result.Stdout), &status) == nil && status.Phase == "prefer-new" {
			break
		} else if time.Now().After(deadline) {
			b.Fatalf("the phase is %q with error %v, expected prefer-new", status.Phase, err)
		}
	}
	_, err = network.RunOperatorCommand(b.Context(), "migration", "hold")
	storetest.RequireNoError(b, err)
	_, err = network.RunOperatorCommand(b.Context(), "network", "set", "membership_lease=10s", "renew_interval=3s", "epoch_interval=1s",
		"repair_interval=10m", "refresh_interval=30m", "probe_interval=10s", "request_timeout=3s")
	storetest.RequireNoError(b, err)
	servers := getServers(b, network)
	runDevnet("down")
	if content.EntryCount > 0 {
		fillServers(b, servers, content)
	}
	runDevnet("up", "--ready-timeout=10m")
	time.Sleep(filterPullDelay) // or the first stage would pay for the restart's pulls
	return network
}

// measureAnnounce has provider announce idCount new ids, in calls of idsPerCall.
func measureAnnounce(b *testing.B, network driver.Network, stage string, provider devnet.Peer, idCount, idsPerCall int) {
	countCopies := func() (copyCount int) {
		counts, _ := getStoreFigures(b, getServers(b, network))
		for _, count := range slices.Concat(counts[oldVersion], counts[newVersion]) {
			copyCount += count
		}
		return copyCount
	}
	cids, previousCount := newCIDs(idCount), countCopies()
	var providerSeconds float64
	b.Log(stage)
	used := measureEvent(b, network, func() {
		providerSeconds = -getUsage(b, devnet.Peers{provider}).cpuSeconds
		for call := range slices.Chunk(cids, idsPerCall) {
			storetest.RequireNoError(b, provideFromFile(b, provider, call))
		}
		providerSeconds += getUsage(b, devnet.Peers{provider}).cpuSeconds
	})
	copyCount := float64(countCopies() - previousCount)
	b.ReportMetric(copyCount/float64(idCount), stage+"-copies/id")
	b.ReportMetric(float64(idCount)/used.duration.Seconds(), stage+"-ids/s")
	b.ReportMetric((used.cpuSeconds+providerSeconds)*1e6/copyCount, stage+"-µs/copy")
	b.ReportMetric(providerSeconds*1e6/copyCount, stage+"-provider-µs/copy")
}
