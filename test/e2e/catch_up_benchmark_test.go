package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/lab/driver"
)

var (
	catchUpEntryCount    = flag.Int("catch-up-entries", 665_000, "entries per keyspace of each source in BenchmarkCatchUp")
	catchUpProviderCount = flag.Int("catch-up-providers", 0, "small providers in BenchmarkCatchUp; 0 means one for 13.3 entries")
	catchUpJoinerCount   = flag.Int("catch-up-joiners", 1, "servers that join at once in BenchmarkCatchUp; with several, none returns")
)

// filterPullDelay is the two leases for which a restarted server waits before it pulls the key filter, and the time to start.
const filterPullDelay = 28 * time.Second

var callMetricPattern = regexp.MustCompile(`(?m)^wayfern_(call\w*_total\{.*request="(?:Reconcile|PullFilter|Intent|Store)".*\}) (\S+)$`)

// BenchmarkCatchUp has a server join 20 full ones with an empty disk, crash, and return with the disk
// of an hour earlier. CPU time and bytes are those of all servers until they are idle again, less their
// idle rates. Bytes include the IPv4 and UDP headers. Durations end when the server is ready.
func BenchmarkCatchUp(b *testing.B) {
	schemes := []record.Scheme{v1.Scheme{}, v2.Scheme{}}
	for b.Loop() {
		network, history, runDevnet := startFullNetwork(b, schemes, 20, 0)
		sources := getServers(b, network)

		join := measureEvent(b, network, func() { runDevnet("add", fmt.Sprint("--servers=", *catchUpJoinerCount), "--ready-timeout=10m") })
		servers := getServers(b, network)
		joiner := servers[len(servers)-1]
		var positions []keyspace.Position
		for _, server := range servers {
			positions = append(positions, server.PeerID.Position())
		}
		var keys keyspace.Set
		var copyCount float64
		for _, joined := range servers[len(sources):] {
			keys = keyspace.NewReplicaKeys(joined.PeerID.Position(), positions)
			copyCount += float64(history.checkEntryCounts(b, joined, schemes, keys, len(servers)-len(sources) == 1))
		}
		b.ReportMetric(copyCount, "join-copies")
		b.ReportMetric(join.duration.Seconds(), "join-s")
		b.ReportMetric(join.cpuSeconds*1e6/copyCount, "join-µs/copy")
		b.ReportMetric(join.byteCount/copyCount, "join-B/copy")
		if reportMemory(b, devnet.Peers{joiner}, "VmHWM", "joiner-peak-RSS-MB"); *catchUpJoinerCount > 1 {
			runDevnet("down")
			continue
		}
		b.ReportMetric(join.lastCPUSeconds*1e6/copyCount, "joiner-µs/copy")

		runDevnet("stop", "--kill", joiner.Name)
		removalTime := time.Now().Add(13 * time.Second)
		for _, scheme := range schemes {
			replaceStore(b, joiner, scheme, history.writeStore(b, scheme, keys, history.hourEarlier))
		}
		time.Sleep(time.Until(removalTime))
		comeback := measureEvent(b, network, func() { runDevnet("start", "--ready-timeout=10m", joiner.Name) })
		history.checkEntryCounts(b, joiner, schemes, keys, true)
		b.ReportMetric(comeback.duration.Seconds(), "return-s")
		b.ReportMetric(comeback.cpuSeconds, "return-CPU-s")
		b.ReportMetric(comeback.lastCPUSeconds, "returner-CPU-s")
		b.ReportMetric(comeback.byteCount/1e6, "return-MB")
		runDevnet("down")
	}
}

// startFullNetwork returns an idle network with production timers, whose servers have all records of history.
func startFullNetwork(b *testing.B, schemes []record.Scheme, serverCount, clientCount int) (network driver.Network, history *productionHistory, runDevnet func(string, ...string)) {
	b.Setenv("GOMAXPROCS", "2") // more would spin while the servers share a few cores
	network, err := workspace.NewNetwork()
	storetest.RequireNoError(b, err)
	runDevnet = func(subcommand string, arguments ...string) {
		_, err := network.RunDevnet(b.Context(), subcommand, arguments...)
		storetest.RequireNoError(b, err)
	}
	runDevnet("up", fmt.Sprint("--servers=", serverCount), fmt.Sprint("--clients=", clientCount), "--coordinators=1", "--upgraded=1", "--record-lifetime=48h", "--hold")
	_, err = network.RunOperatorCommand(b.Context(), "network", "set", "membership_lease=10s", "renew_interval=3s", "epoch_interval=1s",
		"repair_interval=10m", "refresh_interval=30m", "probe_interval=10s", "request_timeout=3s", "heartbeat_interval=1m")
	storetest.RequireNoError(b, err)
	sources := getServers(b, network)
	file, err := config.LoadNetwork(filepath.Join(sources[0].DataDirectory, "network.toml"))
	storetest.RequireNoError(b, err)
	history = newProductionHistory(file, *catchUpEntryCount, *catchUpProviderCount)
	runDevnet("down")
	for _, scheme := range schemes {
		template := history.writeStore(b, scheme, keyspace.FullSet(), history.present)
		for _, source := range sources {
			replaceStore(b, source, scheme, template)
		}
	}
	runDevnet("up", "--ready-timeout=10m")
	time.Sleep(filterPullDelay)
	return network, history, runDevnet
}

// usage is what the running servers of a network have consumed.
type usage struct {
	duration              time.Duration
	cpuSeconds, byteCount float64
	// lastCPUSeconds is the part of cpuSeconds of the server that was added last.
	lastCPUSeconds float64
	// calls has the counts, bytes and timeouts of the calls, by metric.
	calls map[string]float64
}

// measureEvent returns the duration of event, and the usage from its start until the servers are idle.
func measureEvent(b *testing.B, network driver.Network, event func()) usage {
	before, idleRate := waitUntilIdle(b, network)
	startTime := time.Now()
	event()
	duration := time.Since(startTime)
	b.Logf("measured from %s for %v, with idle rates of %.3f CPU s/s and %.0f B/s", startTime.Format(time.TimeOnly), duration, idleRate.cpuSeconds, idleRate.byteCount)
	time.Sleep(time.Until(startTime.Add(filterPullDelay)))
	after, _ := waitUntilIdle(b, network)
	seconds := time.Since(startTime).Seconds()
	for _, metric := range slices.Sorted(maps.Keys(after.calls)) {
		if count := after.calls[metric] - before.calls[metric]; count > 0 && testing.Verbose() {
			b.Logf("%12.0f %s", count, metric)
		}
	}
	return usage{
		duration:       duration,
		cpuSeconds:     after.cpuSeconds - before.cpuSeconds - idleRate.cpuSeconds*seconds,
		byteCount:      after.byteCount - before.byteCount - idleRate.byteCount*seconds,
		lastCPUSeconds: after.lastCPUSeconds,
	}
}

// waitUntilIdle returns the totals after the first interval with little work, and the usage per second in it.
func waitUntilIdle(b *testing.B, network driver.Network) (total, rate usage) {
	const interval, maxIdleCoresPerServer, maxIdleByteRate = 3 * time.Second, 0.0075, 50_000
	servers := getServers(b, network).Running()
	total = getUsage(b, servers)
	for deadline := time.Now().Add(commandTimeout); time.Now().Before(deadline); {
		previous := total
		time.Sleep(interval)
		total = getUsage(b, servers)
		rate = usage{cpuSeconds: (total.cpuSeconds - previous.cpuSeconds) / interval.Seconds(), byteCount: (total.byteCount - previous.byteCount) / interval.Seconds()}
		if rate.cpuSeconds < maxIdleCoresPerServer*float64(len(servers)) && rate.byteCount < maxIdleByteRate {
			return total, rate
		}
	}
	b.Fatalf("after %v the servers still use %.2f cores and send %.0f B/s", commandTimeout, rate.cpuSeconds, rate.byteCount)
	return total, rate
}

func getUsage(b *testing.B, servers devnet.Peers) (total usage) {
	const ticksPerSecond, userTimeIndex, headerSize = 100, 11, 28
	total.calls = map[string]float64{}
	for _, server := range servers {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", server.PID))
		storetest.RequireNoError(b, err)
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		total.lastCPUSeconds = (parseNumber(b, fields[userTimeIndex]) + parseNumber(b, fields[userTimeIndex+1])) / ticksPerSecond
		total.cpuSeconds += total.lastCPUSeconds
		response, err := http.Get(server.API + "/metrics")
		storetest.RequireNoError(b, err)
		metrics, err := io.ReadAll(response.Body)
		storetest.RequireNoError(b, errors.Join(err, response.Body.Close()))
		getCounter := func(name string) float64 {
			_, rest, _ := strings.Cut(string(metrics), "\nwayfern_network_"+name+"_total ")
			value, _, _ := strings.Cut(rest, "\n")
			return parseNumber(b, value)
		}
		for _, match := range callMetricPattern.FindAllStringSubmatch(string(metrics), -1) {
			total.calls[match[1]] += parseNumber(b, match[2])
		}
		total.byteCount += getCounter("sent_bytes") + headerSize*getCounter("sent_packets")
	}
	return total
}

func parseNumber(b *testing.B, text string) float64 {
	number, err := strconv.ParseFloat(text, 64)
	storetest.RequireNoError(b, err)
	return number
}
