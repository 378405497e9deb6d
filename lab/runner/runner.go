// Package runner is the scenario engine. It drives a world.World through a
// scenario, records a history, and has package checker judge it.
package runner

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// drainTimeout bounds the wait for the calls in flight when the load ends.
	drainTimeout = time.Minute
	// progressReportCount is the number of progress lines during the load.
	progressReportCount = 20
)

// Options controls one run.
type Options struct {
	// NewWorld creates the network, which Run closes.
	NewWorld func(world.Config) (world.World, error)
	// OnProgress, if not nil, gets a line now and then, on the first machine only.
	OnProgress func(line string)
	// OnDetail, if not nil, gets the reason of each UNAVAILABLE lookup, and each
	// change in the coordinators' counts.
	OnDetail func(line string)
	// IsControl skips the timeline's actions on nodes, its partitions and its joins. Their
	// nodes are still drawn, so the churn equals that of the full run up to its first join.
	IsControl bool
	// RecordsProgress polls the peers for the events that package timetable needs.
	RecordsProgress bool
	// Share, if not nil, limits the run to this machine's part, and must be valid.
	// The result then has only Warnings and Cost.
	Share *Share
}

// runner is the state of one run. All its methods run as callbacks of the world.
type runner struct {
	scenario   *scenario.Scenario
	options    Options
	parameters config.Parameters
	world      world.World
	// lockstep is world on one of several machines, and nil otherwise.
	lockstep *lockstepWorld
	// random draws what all machines must agree on, and loadRandom the rest.
	random, loadRandom *rand.Rand
	// crashRandom selects the crashes that are power losses.
	crashRandom *rand.Rand

	// origin is time 0 of the history, and loadStart is time 0 of the scenario in it.
	origin    time.Time
	loadStart history.Time
	// readyTime is when all peers of this machine were first ready, or 0.
	readyTime history.Time
	events    []history.Event

	population          population
	links               linkState
	groups              []*group
	backgroundProviders []*backgroundProvider
	contents            contentState
	monitor             monitor
	probes              probeState
	commands            operationQueue
	commandCount        int
	// holderRound counts the holder samples.
	holderRound int
	faultCount  int

	// openCalls has, by call number, what records a call in flight as aborted.
	openCalls map[uint64]func()
	callCount uint64
	// skippedLookupCount is the lookups for which no reader was running.
	skippedLookupCount int
	samples            []sample
	warnings           []string
	cost               world.Cost
	isDone             bool
	err                error
}

// newRunner returns a runner that has only the coordinators, and no world.
func newRunner(s *scenario.Scenario, options Options) (*runner, world.Config, error) {
	parameters, err := s.GetParameters()
	if err != nil {
		return nil, world.Config{}, err
	}
	r := &runner{
		scenario: s, options: options, parameters: parameters,
		random: rand.New(rand.NewPCG(s.Seed, 0x72756e6e6572)), crashRandom: rand.New(rand.NewPCG(s.Seed, 0x6372617368)), openCalls: map[uint64]func(){},
	}
	worldConfig := world.Config{Seed: s.Seed, Parameters: parameters, Coordinators: r.createCoordinators(), PeerCount: s.GetPeerCount(), Machines: s.Machines.GetModel()}
	networkSeed := r.drawKeySeed()
	worldConfig.NetworkID = identity.NetworkID(networkSeed[:])
	return r, worldConfig, nil
}

// Run runs a valid scenario, unless ctx ends first. It returns the history so far with an error too.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*Result, []history.Event, error) {
	r, worldConfig, err := newRunner(s, options)
	if err != nil {
		return nil, nil, err
	}
	if r.world, err = options.NewWorld(worldConfig); err != nil {
		return nil, nil, err
	}
	// Expiries and the times of other processes have no monotonic reading.
	r.origin, r.loadRandom = r.world.Now().Round(0), r.random
	if options.Share != nil {
		r.joinShare(options.Share)
	}
	r.recordAt(0, history.Event{Header: r.newHeader()})
	r.world.AfterFunc(0, r.startWarmUp)
	r.repeat(r.getPollInterval(), func() { r.failOnError("run", ctx.Err()) })
	err = r.world.Run(func() bool { return r.isDone })
	r.recordTraffic()
	r.events = history.SortByTime(r.events)
	if err = errors.Join(r.err, err, r.world.Close()); err != nil {
		return nil, r.events, err
	}
	if options.Share != nil {
		return &Result{Warnings: r.warnings, Cost: r.cost}, r.events, nil
	}
	return r.newResult(), r.events, nil
}

func (r *runner) newHeader() *history.Header {
	p, checks := &r.parameters, r.scenario.Checks
	header := &history.Header{
		FormatVersion: history.FormatVersion, Scenario: r.scenario.Name, Seed: r.scenario.Seed,
		RecordLifetime: p.RecordLifetime, ClockTolerance: p.ClockTolerance, MembershipLease: p.MembershipLease, RepairWindow: p.RepairInterval,
		RecoveryAllowance: cmp.Or(checks.RecoveryAllowance.Get(), 2*p.MembershipLease),
		PreferNewGate:     p.PreferNewGate, NewOnlyGate: p.NewOnlyGate, GateDwell: p.Dwell, ReadingInterval: p.ReadingInterval,
		MinMemberCount: p.GetQuorums().GetMinMemberCount(), PolicyDelay: p.MembershipLease + 2*p.HeartbeatInterval,
		// A client joins, is counted over a few heartbeats, is reported with a renewal, and is then read.
		WriteGrace:  p.WriteGrace,
		CensusDelay: p.ProbeInterval + 4*p.HeartbeatInterval + p.MembershipLease + p.ReadingInterval,
		Pacing:      checks.Pacing, SignedLeasesRecorded: true,
		// A provider reconnects, has one write time out, and retries after its longest backoff.
		RenewalDelay: p.MembershipLease + p.RequestTimeout + p.ReannounceInterval/16,
		// So does one that withdraws, whose backoff is at least a second, and at most keeps the promise of a minute.
		WithdrawalDelay: min(p.MembershipLease+p.RequestTimeout+max(p.ReannounceInterval/16, time.Second), time.Minute),
	}
	if share := r.options.Share; share != nil {
		header.MachineCount, header.RecorderUncertainty, header.SignedLeasesRecorded = share.MachineCount, share.ClockUncertainty, false
	}
	return header
}

func (r *runner) startLoad() {
	r.loadStart = r.getTime()
	r.reportProgress("the network is ready")
	r.startChurn()
	r.startUpgradeCurves()
	r.startRecords()
	for _, load := range r.scenario.Lookups {
		r.startLookups(load)
	}
	for i := range r.scenario.Timeline {
		r.scheduleEvent(i)
	}
	for _, window := range r.scenario.Windows {
		end := r.loadStart + cmp.Or(window.Until, r.scenario.Duration).Get()
		r.recordAt(r.loadStart+window.From.Get(), history.Event{Window: &history.Window{Name: window.Name, End: end}})
	}
	if r.options.Share != nil && r.isObserver() {
		r.recordTargets()
	}
	r.startHolderSampling()
	r.startRenewalPolling()
	r.repeatDuringLoad(r.scenario.Duration.Get()/progressReportCount, func() {
		servers, clients := r.population.servers, r.population.clients
		r.reportProgress("%s, %d servers (%d upgraded), %d clients (%d upgraded), %d calls", r.monitor.getPhase(),
			servers.runningCount, servers.upgradedCount, clients.runningCount, clients.upgradedCount, r.callCount)
	})
	r.runAt(r.scenario.Duration.Get(), func() {
		r.startFinalLookups()
		r.drain()
	})
}

// drain waits for the calls and the phase step in flight, and ends the run.
func (r *runner) drain() {
	timeout, isIdle := drainTimeout, func() bool { return len(r.openCalls) == 0 && r.monitor.pendingPhase == "" }
	if r.lockstep != nil {
		timeout, isIdle = sharedDrainTime, func() bool { return false }
	}
	r.waitUntil(timeout, isIdle, func(bool) {
		for _, call := range slices.Sorted(maps.Keys(r.openCalls)) {
			r.openCalls[call]()
		}
		clear(r.openCalls)
		r.recordBulkBacklogs()
		r.recordPendingPolicy()
		r.sampleUsage(true, func() { r.drainProbes(func() { r.isDone = true }) })
	})
}

// openCall registers a call, and returns a function that reports whether it
// was still open and closes it.
func (r *runner) openCall(abort func()) (closeCall func() bool) {
	r.callCount++
	call := r.callCount
	r.openCalls[call] = abort
	return func() bool {
		isOpen := r.openCalls[call] != nil
		delete(r.openCalls, call)
		return isOpen
	}
}

// failOnError ends the run if err is not nil, and reports whether it did.
func (r *runner) failOnError(operation string, err error) bool {
	if err != nil && r.err == nil {
		r.err, r.isDone = fmt.Errorf("at %v: %s: %w", r.getTime().Round(time.Millisecond), operation, err), true
	}
	return err != nil
}

// addWarning notes a part of the scenario that had no effect.
func (r *runner) addWarning(format string, arguments ...any) {
	r.warnings = append(r.warnings, r.formatLine(format, arguments...))
}

func (r *runner) reportProgress(format string, arguments ...any) {
	if r.options.OnProgress != nil && r.isObserver() {
		r.options.OnProgress(r.formatLine(format, arguments...))
	}
}

func (r *runner) reportDetail(format string, arguments ...any) {
	if r.options.OnDetail != nil {
		r.options.OnDetail(r.formatLine(format, arguments...))
	}
}

func (r *runner) formatLine(format string, arguments ...any) string {
	return fmt.Sprintf("%v: %s", r.getTime().Round(100*time.Millisecond), fmt.Sprintf(format, arguments...))
}

// record adds an event at the present time.
func (r *runner) record(event history.Event) { r.recordAt(r.getTime(), event) }

func (r *runner) recordAt(at history.Time, event history.Event) {
	if event.Time = max(at, 0); r.isOwnEvent(&event) {
		r.events = append(r.events, event)
	}
}

func (r *runner) drawKeySeed() (seed world.KeySeed) {
	for i := 0; i < len(seed); i += 8 {
		binary.BigEndian.PutUint64(seed[i:], r.random.Uint64())
	}
	return seed
}
