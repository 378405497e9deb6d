package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// BenchmarkIdle reports the mean CPU time of 40 servers and of 10 clients that have production timers and no load.
func BenchmarkIdle(b *testing.B) {
	const settlingTime, measuredTime = 50 * time.Second, 60 * time.Second
	for b.Loop() {
		network, err := workspace.NewNetwork()
		storetest.RequireNoError(b, err)
		_, err = network.RunDevnet(b.Context(), "up", "--servers=40", "--clients=10", "--upgraded=1", "--record-lifetime=48h", "--hold")
		storetest.RequireNoError(b, err)
		_, err = network.RunOperatorCommand(b.Context(), "network", "set", "membership_lease=10s", "renew_interval=3s", "epoch_interval=1s",
			"repair_interval=10m", "refresh_interval=30m", "probe_interval=10s", "request_timeout=3s", "heartbeat_interval=1m", "reading_interval=1m")
		storetest.RequireNoError(b, err)
		status, err := network.GetStatus(b.Context())
		storetest.RequireNoError(b, err)
		servers, clients := status.Peers.WithRole(roleServer), status.Peers.WithRole(roleClient)
		time.Sleep(settlingTime)
		serverSeconds, clientSeconds := getMeanCPUSeconds(b, servers), getMeanCPUSeconds(b, clients)
		time.Sleep(measuredTime)
		b.ReportMetric((getMeanCPUSeconds(b, servers)-serverSeconds)*1e3/measuredTime.Seconds(), "server-ms/s")
		b.ReportMetric((getMeanCPUSeconds(b, clients)-clientSeconds)*1e3/measuredTime.Seconds(), "client-ms/s")
		_, err = network.RunDevnet(b.Context(), "down")
		storetest.RequireNoError(b, err)
	}
}

// getMeanCPUSeconds reads the scheduler's counters, since an idle client uses about one clock tick in a minute.
func getMeanCPUSeconds(b *testing.B, peers devnet.Peers) float64 {
	var nanoseconds float64
	for _, peer := range peers {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", peer.PID))
		if err != nil || len(paths) == 0 {
			b.Fatalf("%s has %d threads with a schedstat, with error %v", peer.Name, len(paths), err)
		}
		for _, path := range paths {
			counters, err := os.ReadFile(path)
			storetest.RequireNoError(b, err)
			nanoseconds += parseNumber(b, strings.Fields(string(counters))[0])
		}
	}
	return nanoseconds / 1e9 / float64(len(peers))
}
