package replay

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/heap"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// workerArgument is the only argument of a worker process.
	workerArgument = "replay-worker"
	reportInterval = time.Second
	serverNiceness = 15
)

// job is what a worker runs: a coordinator if DataDirectory is set, or else servers.
type job struct {
	Network *config.Network

	Key           world.KeySeed
	Address       netip.AddrPort
	DataDirectory string

	ServerCount  int
	JoinDuration time.Duration
	// LoadFactor is already applied to the ChurnRate of Network.
	LoadFactor    float64
	KeepsPriority bool
}

// report is a worker's state, once per reportInterval.
type report struct {
	IsLeader    bool
	CPUTime     time.Duration
	LeasedCount int
	Counts      counts
}

// ServeIfWorker returns at once unless Run started this process. Then it runs its
// job until its standard input ends. Call it first in main or TestMain.
func ServeIfWorker() {
	if len(os.Args) != 2 || os.Args[1] != workerArgument {
		return
	}
	var j job
	err := gob.NewDecoder(os.Stdin).Decode(&j)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // an error also means that the parent has ended
		os.Exit(0)
	}()
	heap.Relax()
	if err == nil && j.DataDirectory != "" {
		err = runCoordinator(j)
	} else if err == nil {
		err = runServers(j)
	}
	fmt.Fprintln(os.Stderr, "replay worker:", err)
	os.Exit(1)
}

// sendReports returns only with an error.
func sendReports(newReport func() (report, error)) error {
	encoder := gob.NewEncoder(os.Stdout)
	for range time.Tick(reportInterval) {
		var usage syscall.Rusage
		r, err := newReport()
		if err = errors.Join(err, syscall.Getrusage(syscall.RUSAGE_SELF, &usage)); err == nil {
			r.CPUTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
			err = encoder.Encode(r)
		}
		if err != nil {
			return err
		}
	}
	panic("a ticker has no end")
}

func runCoordinator(j job) error {
	settings := config.NewPeer(config.RoleCoordinator)
	settings.Listen = j.Address
	coordinator, err := node.StartCoordinator(node.CoordinatorConfig{
		Network: j.Network, Settings: settings, Key: j.Key.NewKey(), DataDirectory: j.DataDirectory, IsNewNetwork: true, NewGovernor: migration.NewGovernor,
	})
	if err != nil {
		return err
	}
	return sendReports(func() (report, error) {
		status, err := coordinator.GetStatus(context.Background())
		return report{IsLeader: status.IsLeader}, err
	})
}

// runServers starts the servers over the join duration. From then on it replaces
// random ones, which fall silent as in a crash.
func runServers(j job) error {
	// Coordinators would have machines of their own. A process group names all threads.
	if !j.KeepsPriority {
		if err := errors.Join(syscall.Setpgid(0, 0), syscall.Setpriority(syscall.PRIO_PGRP, 0, serverNiceness)); err != nil {
			return fmt.Errorf("lower the priority of the servers: %w", err)
		}
	}
	var servers []*server
	startTime, owedCrashCount := time.Now(), rand.Float64()
	return sendReports(func() (r report, err error) {
		for _, s := range servers {
			taken, isLeased := s.takeCounts(time.Now())
			if r.Counts.add(taken); isLeased {
				r.LeasedCount++
			}
		}
		progress := min(1, float64(time.Since(startTime))/float64(max(j.JoinDuration, 1)))
		if len(servers) == j.ServerCount {
			owedCrashCount += j.Network.ChurnRate * reportInterval.Hours() * float64(j.ServerCount)
		}
		for ; owedCrashCount >= 1 && len(servers) > 0; owedCrashCount-- {
			index := rand.IntN(len(servers))
			if err := servers[index].Close(); err != nil {
				return r, err
			}
			servers = slices.Delete(servers, index, index+1)
		}
		for len(servers) < int(progress*float64(j.ServerCount)) {
			added, err := startServer(j.Network, identity.GenerateKey(), j.LoadFactor)
			if err != nil {
				return r, err
			}
			servers = append(servers, added)
		}
		return r, nil
	})
}

// drawLoopbackAddress spreads servers over many subnets, as on the Internet, where
// the system routes all of 127.0.0.0/8.
func drawLoopbackAddress() netip.Addr {
	if runtime.GOOS != "linux" {
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), byte(1 + rand.IntN(254))})
}
