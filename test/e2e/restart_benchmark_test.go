package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// BenchmarkRestart kills 3 of 12 full servers and starts them at once, so that absence needs one of them. It does so three times
// on idle cores, and three times beside 4 busy processes a core. CPU time is as in BenchmarkCatchUp, for one restart.
func BenchmarkRestart(b *testing.B) {
	const killedCount, repeatCount, busyProcessesPerCore = 3, 3, 4
	for b.Loop() {
		network, _, runDevnet := startFullNetwork(b, []record.Scheme{v1.Scheme{}, v2.Scheme{}}, 12, 1)
		status, err := network.GetStatus(b.Context())
		storetest.RequireNoError(b, err)
		reader, killed := status.Peers.WithRole(roleClient)[0], getServers(b, network)[:killedCount].Names()
		for index := range 2 * repeatCount {
			name, busyCount := fmt.Sprint("idle", index), 0
			if index >= repeatCount {
				name, busyCount = fmt.Sprint("busy", index-repeatCount), busyProcessesPerCore*runtime.NumCPU()
			}
			waitForAbsence(b, reader)
			before, idleRate := waitUntilIdle(b, network)
			lostUsage := getUsage(b, getServers(b, network)[:killedCount])
			stopBusyProcesses := startBusyProcesses(b, busyCount)
			runDevnet("stop", append([]string{"--kill"}, killed...)...)
			startTime := time.Now()
			var group sync.WaitGroup
			group.Go(func() {
				waitForAbsence(b, reader)
				b.ReportMetric(time.Since(startTime).Seconds(), name+"-absence-s")
			})
			runDevnet("start", append([]string{"--ready-timeout=10m"}, killed...)...)
			group.Wait()
			stopBusyProcesses()
			time.Sleep(time.Until(startTime.Add(filterPullDelay)))
			after, _ := waitUntilIdle(b, network)
			seconds := time.Since(startTime).Seconds()
			b.ReportMetric((after.cpuSeconds-before.cpuSeconds+lostUsage.cpuSeconds-idleRate.cpuSeconds*seconds)/killedCount, name+"-CPU-s")
		}
		runDevnet("down")
	}
}

// waitForAbsence starts a lookup every 50 ms, so that no backoff counts, and returns once one has proven absence.
func waitForAbsence(b *testing.B, reader devnet.Peer) {
	ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
	defer cancel()
	client := reader.NewClient()
	for ticker := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-ticker {
		go func() {
			if response, err := client.Find(ctx, newCID(), time.Second); err == nil && response.Outcome == lookup.NotFound {
				cancel()
			}
		}()
	}
	if ctx.Err() == context.DeadlineExceeded {
		b.Error("no lookup has proven absence within a minute")
	}
}

func startBusyProcesses(b *testing.B, count int) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	for range count {
		command := exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // the scheduler may share a core between sessions
		storetest.RequireNoError(b, command.Start())
		go func() { _ = command.Wait() }() // stop kills it
	}
	return cancel
}
