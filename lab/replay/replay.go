// Package replay loads real coordinators with the renewals and churn of many
// servers, over real sockets, and crashes their leader under that load. Each
// server has a key and sockets of its own.
package replay

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	coordinatorCount = 5
	// serversPerWorker keeps a process within a common limit of file descriptors.
	serversPerWorker = 3000
	// minLeasedShare allows for the replacements that are still joining.
	minLeasedShare = 0.99
	// joinLeaseCount bounds the wait for the last joins, in leases.
	joinLeaseCount = 12
	// stageLeaseCount is the duration of each later stage, in leases.
	stageLeaseCount = 3
)

// Config describes one replay.
type Config struct {
	Parameters  config.Parameters
	ServerCount int
	// LoadFactor multiplies the servers' rate of renewals and of churn.
	LoadFactor float64
	// JoinDuration spreads the first start of the servers.
	JoinDuration time.Duration
	// KeepsServerPriority runs the servers at the caller's CPU priority instead of a lower one, which other programs would starve.
	KeepsServerPriority bool
	// OnProgress, if not nil, gets a line each second.
	OnProgress func(line string)
}

// Stage is the load during the joins, or during three leases.
type Stage struct {
	GrantsPerSecond       float64 `json:"grants_per_second"`
	MeanDelayMilliseconds float64 `json:"mean_delay_ms"`
	// MaxLeaseAgeSeconds is the age of the oldest lease when its renewal was granted.
	MaxLeaseAgeSeconds float64 `json:"max_lease_age_s"`
	// LapseCount counts the leases of running servers that ended before their renewal.
	// Coordinators remove a server only after such a lapse.
	LapseCount int `json:"lapse_count"`
	// CoreCounts has the CPU use of each coordinator, highest first.
	CoreCounts []float64 `json:"coordinator_cores"`
	// ServerCoreCount is the CPU use of all replayed servers.
	ServerCoreCount float64 `json:"server_cores"`
}

// Result is the outcome of a replay.
type Result struct {
	// Passed means that no lease lapsed in any stage.
	Passed      bool    `json:"passed"`
	JoinSeconds float64 `json:"join_s"`
	Join        Stage   `json:"join"`
	Steady      Stage   `json:"steady"`
	LeaderCrash Stage   `json:"leader_crash"`
}

func (s Stage) String() string {
	return fmt.Sprintf("%.0f grants/s, mean delay %.0f ms, oldest lease %.1f s, %d lapsed leases, coordinator cores %.1f, server cores %.1f",
		s.GrantsPerSecond, s.MeanDelayMilliseconds, s.MaxLeaseAgeSeconds, s.LapseCount, s.CoreCounts, s.ServerCoreCount)
}

func (r *Result) String() string {
	return fmt.Sprintf("The servers had joined after %.0f s.\nWhile joining: %v\nSteady: %v\nAfter a crash of the leader: %v\n", r.JoinSeconds, r.Join, r.Steady, r.LeaderCrash)
}

type worker struct {
	command *exec.Cmd
	last    report
	// isKilled means that the end of its reports is expected.
	isKilled bool
}

type event struct {
	worker *worker
	report report
	err    error
}

type replay struct {
	Config
	ctx                   context.Context
	events                chan event
	coordinators, servers []*worker
}

// Run runs one replay. The executable must call ServeIfWorker.
func Run(ctx context.Context, c Config) (result *Result, err error) {
	directory, err := os.MkdirTemp("", "wayfern-replay-")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	r := &replay{Config: c, ctx: ctx, events: make(chan event)}
	defer func() {
		cancel()
		for _, w := range slices.Concat(r.coordinators, r.servers) {
			_ = w.command.Wait() // reports the kill
		}
		err = errors.Join(err, os.RemoveAll(directory))
	}()
	if err := r.startWorkers(directory); err != nil {
		return nil, err
	}
	return r.measure()
}

func (r *replay) startWorkers(directory string) error {
	network := &config.Network{ID: identity.NewNetworkID(), Parameters: r.Parameters}
	network.StartHeld, network.MaxServersPerSubnet, network.ChurnRate = true, 0, network.ChurnRate*r.LoadFactor
	jobs, firstPort := make([]job, coordinatorCount), 10_000+rand.IntN(20_000)
	for index := range jobs {
		j := job{Network: network, Key: world.KeySeed{byte(index)}, DataDirectory: filepath.Join(directory, fmt.Sprint(index))}
		j.Address = netip.AddrPortFrom(drawLoopbackAddress(), uint16(firstPort+index))
		jobs[index], network.Coordinators = j, append(network.Coordinators, identity.Endpoint{ID: j.Key.NewKey().ID(), Address: j.Address})
	}
	for _, j := range jobs {
		if err := r.startWorker(&r.coordinators, j, max(runtime.GOMAXPROCS(0)/4, 2)); err != nil {
			return err
		}
	}
	workerCount := (r.ServerCount + serversPerWorker - 1) / serversPerWorker
	for index := range workerCount {
		j := job{Network: network, ServerCount: (r.ServerCount + index) / workerCount, JoinDuration: r.JoinDuration, LoadFactor: r.LoadFactor, KeepsPriority: r.KeepsServerPriority}
		if err := r.startWorker(&r.servers, j, 2); err != nil {
			return err
		}
	}
	return nil
}

func (r *replay) startWorker(group *[]*worker, j job, threadCount int) error {
	executable, err := os.Executable()
	w := &worker{command: exec.CommandContext(r.ctx, executable, workerArgument)}
	w.command.Stderr, w.command.Env = os.Stderr, append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", threadCount))
	input, inputErr := w.command.StdinPipe()
	output, outputErr := w.command.StdoutPipe()
	if err = errors.Join(err, inputErr, outputErr); err == nil {
		err = w.command.Start()
	}
	if err != nil {
		return fmt.Errorf("start a worker: %w", err)
	}
	*group = append(*group, w)
	go func() {
		for decoder, next := gob.NewDecoder(output), (event{}); next.err == nil; {
			next = event{worker: w}
			next.err = decoder.Decode(&next.report)
			select {
			case r.events <- next:
			case <-r.ctx.Done():
				return
			}
		}
	}()
	return gob.NewEncoder(input).Encode(j)
}
