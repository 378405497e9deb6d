package migration

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
)

type governor struct {
	parameters *config.Parameters
	// conversion and fillCheck run the passes over v1 and v2. They are nil unless Lead has returned
	// the governor, and no pass ends without them.
	conversion, fillCheck passRunner
	servers               serverTracker
	// upgradeNotice is that of the last call of Advance, or nil.
	upgradeNotice *policy.UpgradeNotice
	lag           epochLag
}

// NewGovernor returns the governor of the migration from v1 to v2. Its Describe
// method returns a Status.
func NewGovernor(parameters *config.Parameters) policy.Governor {
	return &governor{parameters: parameters}
}

// loadState decodes data and applies the policy and membership of observation.
func (g *governor) loadState(data []byte, observation *policy.Observation) (*state, *planInput, error) {
	s, err := decodeState(g.parameters, data)
	if err != nil {
		return nil, nil, err
	}
	phase, err := GetPhase(observation.Policy)
	if err != nil {
		return nil, nil, fmt.Errorf("policy %d: %w", observation.Policy.Sequence, err)
	}
	if len(data) == 0 && observation.IsRebuilt {
		s.resumeAfterRebuild(observation, phase)
	}
	input := &planInput{
		now: observation.Epoch,
		// The committed epoch can precede the installation by up to one lease.
		horizon:        g.parameters.GetHorizon() + g.parameters.GetLeaseBound(),
		noticeDuration: g.parameters.GetTimestampBound() - g.parameters.GetLeaseBound(),
		latest:         observation.Policy,
		phase:          phase,
		isInstalled:    observation.IsInstalled,
		awaitsComplete: g.parameters.AwaitComplete,
		isEnforced:     observation.IsEnforced,
		shortageEnd:    observation.ShortageEnds[newVersion],
		canConfirmNew:  hasNewMembers(observation.Servers, g.parameters.GetQuorums().GetMinMemberCount()),
	}
	if observation.OutageEpoch > 0 && s.validEpoch <= observation.OutageEpoch {
		s.restartForwardDwells()
		s.isReadingValid, s.validDuration = false, 0
	}
	for phase := PreferNew; phase <= NewOnly; phase++ {
		s.getGate(phase).setThreshold(getThreshold(g.parameters, phase))
	}
	s.observePolicy(input)
	g.updateStop(s, input)
	return s, input, nil
}

// GetUnenforcedKeyspaces returns the required keyspaces without which a provider can still be confirmed.
func (g *governor) GetUnenforcedKeyspaces(data []byte, observation *policy.Observation) (keyspace.Versions, error) {
	s, input, err := g.loadState(data, observation)
	if err != nil {
		return 0, err
	}
	return input.latest.Required &^ s.installed.required, nil
}

// Advance implements policy.Governor. Between readings it returns equal bytes
// unless the policy or its installation has changed.
func (g *governor) Advance(data []byte, observation *policy.Observation) ([]byte, *policy.Policy, error) {
	s, input, err := g.loadState(data, observation)
	if err != nil {
		return nil, nil, err
	}
	if g.parameters.StartNewOnly && observation.Epoch == 0 {
		first := s.startNewOnly()
		return codec.Encode(s), first, nil
	}
	g.lag.observe(observation.EpochLag, input.isOldStopped())
	if input.now.Since(s.readingEpoch)+g.lag.sinceReading >= g.parameters.ReadingInterval {
		g.lag.shortenNotice(&s.planner.noticeTimer, input.now)
		if g.recordReading(s, observation); s.isReadingValid {
			s.target = g.chooseTarget(s, input)
		}
		g.updateStop(s, input)
	}
	g.upgradeNotice = g.newUpgradeNotice(s)
	g.advancePasses(s, input, observation)
	// Statuses show the predecessor of such a policy, so its successor waits, unless that
	// cancels the step to PreferNew or v2 confirms no write.
	isCanceled := s.target < input.phase && s.installed.required.Contains(oldVersion)
	if s.isAwaitingEnforcement(input) && !isCanceled && input.canConfirmNew {
		return codec.Encode(s), nil, nil
	}
	next := s.planner.planPolicy(input, s.target)
	return codec.Encode(s), next, nil
}

func (g *governor) recordReading(s *state, observation *policy.Observation) {
	g.servers.observeServers(g.parameters, observation, &s.serverHistory)
	r := takeReading(g.parameters, observation, s)
	elapsed, lag := observation.Epoch.Since(s.validEpoch), min(g.lag.sinceReading, getMaxSilence(g.parameters))
	g.lag.sinceReading = 0
	// A stalled leader skips the readings that would have been invalid, and no new client can bootstrap meanwhile.
	isConsecutive := s.isReadingValid && elapsed <= g.parameters.ReadingInterval+getMaxSilence(g.parameters)
	if s.isReadingValid && !isConsecutive {
		g.restartWarmUp(s, true)
	}
	s.readingEpoch, s.isReadingValid = observation.Epoch, r.invalidReason == ""
	if !s.isReadingValid {
		g.restartWarmUp(s, 2*r.servers.reporting <= r.servers.listed)
		return
	}
	if elapsed > g.getMaxReadingGap() {
		s.restartForwardDwells()
	}
	if elapsed += lag; !isConsecutive {
		elapsed = 0 // only time between consecutive valid readings counts
	}
	s.validEpoch, s.validDuration = observation.Epoch, s.validDuration+elapsed
	// When many servers join or leave, their clients are counted only some heartbeats later.
	if recent := s.serverHistory.recent; len(recent) > 0 {
		if previous, count := recent[len(recent)-1].getTotal(), float64(r.servers.reporting); min(previous, count) < minReportShare*max(previous, count) {
			g.restartWarmUp(s, 2*min(previous, count) <= max(previous, count))
		}
	}
	aging := elapsed
	if r.servers.isSplitSuspected() { // missing peers may be on its far side
		aging = 0
	}
	s.serverHistory.addReading(r.servers.getSoftwareTally(), aging, census.GetRetention(g.parameters))
	g.servers.addReading(aging, &s.serverHistory)
	s.lowClientHistory.addReading(r.clients.getLow(), aging, census.GetForwardRetention(g.parameters))
	s.highClientHistory.addReading(r.clients.getHigh(), aging, census.GetRetention(g.parameters))
	s.timeline.addReading(observation.Epoch, s.getReportedPhase(observation.Epoch), s.timeline.selectShares(r))
	for phase := PreferNew; phase <= NewOnly; phase++ {
		s.getGate(phase).addReading(g.parameters, phase, r, elapsed)
	}
}

// getMaxReadingGap returns the longest time between two valid readings that one
// election explains: up to a lease without a leader, and one with a new leader.
func (g *governor) getMaxReadingGap() time.Duration {
	return 2 * (g.parameters.MembershipLease + g.parameters.ReadingInterval)
}

// chooseTarget returns the target after a valid reading. It steps only when the
// planner can issue the first policy at once, so no step starts during a hold.
func (g *governor) chooseTarget(s *state, input *planInput) Phase {
	phase, dwell := input.phase, g.parameters.Dwell
	switch {
	case s.isHeld || !input.isInstalled || s.target != phase || g.getMinPhaseTimeLeft(s, input) > 0:
		return s.target
	case phase > ServeBoth && s.getGate(phase).isStepBackDue(dwell):
		return phase - 1
	case g.isForwardStepDue(s, input, 0) && !g.isAwaitingComplete(s) && (phase == ServeBoth || g.isRefusalDue(s, input)):
		return phase + 1
	}
	return phase
}

// isForwardStepDue reports whether the last reading allows the step out of input.phase, but for up to dwellLeft of its dwell.
func (g *governor) isForwardStepDue(s *state, input *planInput, dwellLeft time.Duration) bool {
	phase := input.phase
	return phase < NewOnly && s.installed.phase == phase && !s.isAwaitingEnforcement(input) && !s.isHeld && g.getMinPhaseTimeLeft(s, input) == 0 &&
		s.isReadingValid && s.getGate(phase+1).isOpen(g.getForwardDwell()-dwellLeft) && g.getWarmUpTimeLeft(s) == 0
}

// isStopDue reports whether the step to NewOnly is in its first part. That can last for
// a horizon, so it serves old readers, and ends if the gate closes.
func (g *governor) isStopDue(s *state, input *planInput, dwellLeft time.Duration) bool {
	return input.phase == PreferNew && s.target == PreferNew && g.isForwardStepDue(s, input, dwellLeft) && s.canStopOldWrites(input) &&
		(input.isOldStopped() || !g.isAwaitingComplete(s))
}

// updateStop sets input.isStopDue and input.isStopImminent.
func (g *governor) updateStop(s *state, input *planInput) {
	input.isStopDue, input.isStopImminent = g.isStopDue(s, input, 0), g.isStopDue(s, input, g.parameters.GetLeaseBound())
}

// isRefusalDue reports whether NewOnly can be reported once a policy that is issued now is installed.
func (g *governor) isRefusalDue(s *state, input *planInput) bool {
	return s.planner.noticeTimer.hasExpired(input.now + view.Epoch(g.parameters.GetLeaseBound().Milliseconds()))
}

// getForwardDwell returns how long a gate must be met. An old client that takes a
// new identity is missing from the census for up to two heartbeats and a renewal,
// so a shorter dwell could pass in that gap.
func (g *governor) getForwardDwell() time.Duration {
	return max(g.parameters.Dwell, 2*g.parameters.HeartbeatInterval+g.parameters.RenewInterval)
}

// getMinPhaseTimeLeft returns the time until the installed phase has lasted one dwell time.
func (g *governor) getMinPhaseTimeLeft(s *state, input *planInput) time.Duration {
	return max(0, g.parameters.Dwell-input.now.Since(s.installed.phaseEpoch))
}

// restartWarmUp omits the time to rejoin unless mayBeCutOff. While most servers answer, every client reaches some.
func (g *governor) restartWarmUp(s *state, mayBeCutOff bool) {
	if s.validDuration = min(s.validDuration, routing.GetRejoinBound(g.parameters)); mayBeCutOff {
		s.validDuration = 0
	}
}

// getWarmUpTimeLeft returns the time until the census is known to count clients
// again after an invalid reading. A client may first have to find the servers. One of those then
// needs a heartbeat interval to hear from it, two more to count it, and a renewal to report it.
func (g *governor) getWarmUpTimeLeft(s *state) time.Duration {
	return max(0, routing.GetRejoinBound(g.parameters)+3*g.parameters.HeartbeatInterval+g.parameters.RenewInterval-s.validDuration)
}

// isAwaitingComplete reports whether AwaitComplete blocks the next forward step.
func (g *governor) isAwaitingComplete(s *state) bool {
	return g.parameters.AwaitComplete && s.installed.phase == PreferNew && !s.installed.complete.Contains(newVersion)
}

// Execute implements policy.Governor.
func (g *governor) Execute(data []byte, observation *policy.Observation, command *policy.Command) ([]byte, error) {
	s, input, err := g.loadState(data, observation)
	if err != nil {
		return nil, err
	}
	switch command.Kind {
	case policy.CommandHold:
		s.isHeld = true
	case policy.CommandResume:
		s.isHeld = false
	case policy.CommandStepBack:
		switch {
		case !s.isHeld && s.target < s.getReportedPhase(input.now): // an automatic step to the previous phase is in progress
		case s.target == ServeBoth:
			return nil, fmt.Errorf("cannot step back: %s is the first phase", ServeBoth)
		default:
			s.target--
		}
		s.isHeld = true // otherwise an open gate would undo the step
	case policy.CommandResumeOldWrites:
		err = s.requestResume(input, g.checkOldQuorum(observation))
	case policy.CommandWaiveProvider:
		err = s.waiveProvider(input, command.Provider)
	default:
		err = fmt.Errorf("command kind %d is not a migration command", command.Kind)
	}
	if err != nil {
		return nil, err
	}
	return codec.Encode(s), nil
}

// Describe implements policy.Governor.
func (g *governor) Describe(data []byte, observation *policy.Observation) ([]byte, error) {
	s, input, err := g.loadState(data, observation)
	if err != nil {
		return nil, err
	}
	g.extendStreaks(s, input.now)
	return json.Marshal(g.newStatus(s, input, takeReading(g.parameters, observation, s)))
}
