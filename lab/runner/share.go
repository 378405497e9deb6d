package runner

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

const (
	// remoteAnnounceDelay is when lookups start to ask for an id that another machine announces.
	remoteAnnounceDelay = 5 * time.Second
	// sharedDrainTime keeps the peers of all machines running until every call has ended.
	sharedDrainTime = announce.DefaultTimeout + time.Second
)

// Share is one machine's part of a run on several machines. They exchange
// nothing but Wayfern's own packets: each derives the whole timeline from the
// scenario's seed, and carries out the part that concerns its nodes.
type Share struct {
	// Index is below MachineCount. Machine 0 also observes the coordinators, sends
	// the operator's commands and records the events of the whole network.
	Index, MachineCount int
	// DedicatedCount machines, from the first, run only coordinators.
	DedicatedCount int
	// Origin is time 0 of the history on all machines.
	Origin time.Time
	// ClockUncertainty bounds the difference between the clocks of two machines.
	ClockUncertainty time.Duration
}

// GetCoordinatorMachine returns the machine of the coordinator with index.
func (s *Share) GetCoordinatorMachine(index int) int {
	return index % cmp.Or(s.DedicatedCount, s.MachineCount)
}

// Validate reports the parts of a valid scenario that need one engine to know
// what another has observed.
func (s *Share) Validate(run *scenario.Scenario) error {
	var defects []error
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			defects = append(defects, fmt.Errorf(format, arguments...))
		}
	}
	require(0 <= s.Index && s.Index < s.MachineCount, "the machine's index is %d, expected 0 to %d", s.Index, s.MachineCount-1)
	require(0 <= s.DedicatedCount && s.DedicatedCount < s.MachineCount, "%d machines are dedicated to coordinators, expected 0 to %d", s.DedicatedCount, s.MachineCount-1)
	require(run.ReadyTimeout > 0, "ready_timeout is missing: on several machines it is the time from the last start to the load")
	const suffix = " needs a run on one machine"
	require(cmp.Or(run.StartPhase, history.ServeBoth) == history.ServeBoth, "start_phase"+suffix)
	for i, g := range run.Records {
		require(g.PlantedHolderCount == 0, "records[%d]: planted_holders"+suffix, i)
		require(len(g.Steps) == 0, "records[%d]: steps"+suffix, i)
		require(g.Then != scenario.EndingLeave, "records[%d]: then %q"+suffix, i, g.Then)
	}
	for i, load := range run.Lookups {
		require(!load.IsCold, "lookups[%d]: cold"+suffix, i)
	}
	for i, event := range run.Timeline {
		for _, selector := range slices.Concat(append(slices.Clone(event.Sides), event.Select)...) {
			require(!selector.IsLeader && selector.HoldersOf == "", "timeline[%d]: a selection by leader or holders_of"+suffix, i)
			require(selector.ClosestTo == "" || selector.Keyspace != 0, "timeline[%d]: closest_to without keyspace"+suffix, i)
		}
	}
	return errors.Join(defects...)
}

// joinShare makes the runner one of several, in lockstep.
func (r *runner) joinShare(share *Share) {
	r.lockstep = newLockstepWorld(r)
	r.world, r.loadRandom = r.lockstep, rand.New(rand.NewPCG(r.scenario.Seed, uint64(share.Index)))
	r.origin = share.Origin
}

// recordTargets leaves the scenario's targets to the checker, since no machine sees all calls.
func (r *runner) recordTargets() {
	targets := &history.Targets{Phases: r.scenario.ExpectedPhases}
	for _, target := range r.scenario.Targets {
		rate := history.RateTarget{Metric: string(target.Metric), MinShare: target.MinShare}
		if target.HasWindow() { // a call may start at the last instant
			rate.From, rate.Until = r.loadStart+target.GetFrom().Get(), r.loadStart+cmp.Or(target.Until, r.scenario.Duration+1).Get()
		}
		targets.Rates = append(targets.Rates, rate)
	}
	r.record(history.Event{Targets: targets})
}

// getPeerMachines returns the first machine with peers, and the number of those.
func (r *runner) getPeerMachines() (first, count int) {
	if share := r.options.Share; share != nil {
		return share.DedicatedCount, share.MachineCount - share.DedicatedCount
	}
	return 0, r.scenario.GetMachineCount()
}

func (r *runner) isLocal(n *node) bool {
	return r.options.Share == nil || r.getMachine(n) == r.options.Share.Index
}

// isObserver reports whether this machine records what concerns the whole network.
func (r *runner) isObserver() bool { return r.options.Share == nil || r.options.Share.Index == 0 }

// isOwnEvent reports whether this machine records an event that all of them generate.
func (r *runner) isOwnEvent(event *history.Event) bool {
	switch {
	case event.PeerStart != nil:
		return r.isLocal(r.population.nodes[event.PeerStart.Peer])
	case event.PeerStop != nil:
		return r.isLocal(r.population.nodes[event.PeerStop.Peer])
	case event.Adoption != nil, event.Window != nil, event.FaultStart != nil, event.FaultEnd != nil:
		return r.isObserver()
	}
	return true
}
