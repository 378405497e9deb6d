package migration

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration/completeness"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// passRunner is the methods of completeness.Runner.
type passRunner interface {
	Advance(input completeness.Input)
	HasPassed() bool
	IsOnSchedule() bool
	GetCheckpoint() *completeness.Checkpoint
	GetStatus() *completeness.Status
}

// Lead implements coordinator.ActiveGovernor.
func (g *governor) Lead(h host.Host) policy.Governor {
	return &governor{
		parameters: g.parameters,
		conversion: completeness.NewRunner(h, g.parameters, oldVersion),
		fillCheck:  completeness.NewRunner(h, g.parameters, newVersion),
	}
}

// mayOldHaveRecords reports whether v1 can have unexpired records although v2 is complete or v1 writes have stopped.
func (s *state) mayOldHaveRecords(input *planInput) bool {
	isExpired := input.awaitsComplete || s.planner.noticeTimer.hasExpired(input.now.Subtract(input.horizon))
	return input.latest.Populated.Contains(oldVersion) && (!input.isOldStopped() || !isExpired)
}

// isStopAwaitingConversion reports whether the gate to NewOnly may let v1 writes stop, before v2 is complete, within
// the time of one page. It counts missing peers as upgraded, so that the pass overlaps with the wait for them.
func (g *governor) isStopAwaitingConversion(s *state, input *planInput) bool {
	gate, leadTime := s.getGate(NewOnly), g.parameters.GetLeaseBound()+completeness.GetPageTimeout(g.parameters)
	return input.phase == PreferNew && !input.isOldStopped() && !input.awaitsComplete && !input.latest.Complete.Contains(newVersion) &&
		!s.isHeld && !s.isAwaitingEnforcement(input) && gate.below.count == 0 && gate.above.duration >= g.getForwardDwell()-leadTime
}

// canStopOldWrites reports whether v2 has every record whose renewals in v1 would end, or holders
// convert them at a rate that ends long before their leases.
func (s *state) canStopOldWrites(input *planInput) bool {
	return input.isOldStopped() || input.latest.Complete.Contains(newVersion) || s.isConversionOnSchedule
}

// getConversionGoal returns what the pass over v1 is for. None runs during the horizon, in which
// providers fill v2 at far less cost.
func (g *governor) getConversionGoal(s *state, input *planInput) completeness.Goal {
	timer := s.planner.getTimer(newVersion)
	goal := completeness.Goal{Deadline: timer.deadline}
	switch isComplete := input.latest.Complete.Contains(newVersion); {
	case !timer.isRunning:
	case !isComplete && timer.hasExpired(input.now):
		goal.Purpose = completeness.PurposeMark
	case g.isStopAwaitingConversion(s, input):
		goal.Purpose = completeness.PurposeStop
	case (isComplete || input.isOldStopped()) && s.mayOldHaveRecords(input):
		goal.Purpose = completeness.PurposeRefresh
	}
	return goal
}

// isOldAwaitingMark reports whether v1 is required again, and not yet complete.
func (s *state) isOldAwaitingMark(input *planInput) bool {
	return s.planner.getTimer(oldVersion).isRunning && !input.latest.Complete.Contains(oldVersion)
}

// getFillCheckGoal returns what the pass over v2 is for. None runs for a v1 whose timer has run since the
// network began, nor once v2 confirms no renewal for good, so that a rollback of all servers ends.
func (s *state) getFillCheckGoal(input *planInput, observation *policy.Observation) (goal completeness.Goal) {
	timer, hasNewHolders := s.planner.getTimer(oldVersion), input.canConfirmNew || observation.SuspectCounts[newVersion] > 0
	if s.isOldAwaitingMark(input) && timer.hasExpired(input.now) && *timer != expiredTimer && hasNewHolders {
		goal = completeness.Goal{Purpose: completeness.PurposeMark, Deadline: timer.deadline}
	}
	return goal
}

// advancePasses runs both passes for one epoch, and sets input.isNewProven and input.isFillPending.
// It saves their progress only with a reading, so that they add no entries to the log.
func (g *governor) advancePasses(s *state, input *planInput, observation *policy.Observation) {
	if !s.acceptsWaivers(input) {
		s.waivedProviders = nil
	}
	conversion, fillCheck := g.getConversionGoal(s, input), s.getFillCheckGoal(input, observation)
	hasPassed := func(runner passRunner, goal completeness.Goal, checkpoint **completeness.Checkpoint) bool {
		if runner == nil {
			return false
		}
		runner.Advance(completeness.Input{Now: input.now, Goal: goal, Servers: observation.Servers, WaivedProviders: s.waivedProviders, Checkpoint: *checkpoint})
		if s.readingEpoch == input.now || *checkpoint != nil && (*checkpoint).Goal != goal {
			*checkpoint = runner.GetCheckpoint()
		}
		return runner.HasPassed()
	}
	input.isNewProven = hasPassed(g.conversion, conversion, &s.conversion) && conversion.Purpose == completeness.PurposeMark
	s.isConversionOnSchedule = g.isStopAwaitingConversion(s, input) && (s.isConversionOnSchedule || g.conversion != nil && g.conversion.IsOnSchedule())
	input.isFillPending = !hasPassed(g.fillCheck, fillCheck, &s.fillCheck) && fillCheck.Purpose != completeness.PurposeNone
}

// acceptsWaivers reports whether a pass runs or is to come.
func (s *state) acceptsWaivers(input *planInput) bool {
	return !input.latest.Complete.Contains(newVersion) || s.mayOldHaveRecords(input)
}

// waiveProvider runs policy.CommandWaiveProvider.
func (s *state) waiveProvider(input *planInput, provider identity.PeerID) error {
	switch {
	case !s.acceptsWaivers(input):
		return errors.New("cannot waive a provider: v2 is complete already, and v1 has no records")
	case slices.Contains(s.waivedProviders, provider):
		return nil
	case len(s.waivedProviders) == wire.MaxWaivedProviderCount:
		return fmt.Errorf("cannot waive more than %d providers", wire.MaxWaivedProviderCount)
	}
	s.waivedProviders = append(s.waivedProviders, provider)
	return nil
}
