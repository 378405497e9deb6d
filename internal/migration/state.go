package migration

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/migration/completeness"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const stateFormatVersion = 3

// installedPolicy summarizes the latest installed policy.
type installedPolicy struct {
	phase Phase
	// required lacks a keyspace that the policy adds until the policy is enforced.
	required, complete keyspace.Versions
	// phaseEpoch is when the first policy of phase was installed.
	phaseEpoch view.Epoch
}

// state is what the coordinators replicate for the governor.
type state struct {
	target    Phase
	isHeld    bool
	installed installedPolicy
	planner   planner
	// waivedProviders are skipped by the passes.
	waivedProviders []identity.PeerID
	// conversion and fillCheck are the progress of the passes over v1 and v2, or nil.
	conversion, fillCheck *completeness.Checkpoint
	// isConversionOnSchedule means that a pass over v1 has been on schedule since the step to NewOnly began to wait for one.
	isConversionOnSchedule bool

	readingEpoch   view.Epoch
	isReadingValid bool
	// validEpoch is that of the last valid reading.
	validEpoch view.Epoch
	// validDuration is the progress of the census's warm-up, which consecutive valid readings advance.
	validDuration time.Duration
	// gates has the gates of PreferNew and NewOnly.
	gates         [NewOnly]gate
	serverHistory peerHistory
	// The client histories retain clientEstimate.getLow and getHigh.
	lowClientHistory, highClientHistory peerHistory
	timeline                            timeline
}

// decodeState returns the state of a new network if data is empty.
func decodeState(parameters *config.Parameters, data []byte) (*state, error) {
	s := &state{}
	if len(data) == 0 {
		genesis := policy.NewGenesis()
		s.isHeld, s.planner = parameters.StartHeld, newPlanner()
		s.installed = installedPolicy{required: genesis.Required, complete: genesis.Complete}
	} else if err := codec.Decode(data, s); err != nil {
		return nil, fmt.Errorf("decode the migration state: %w", err)
	}
	return s, nil
}

// Code implements codec.Value.
func (s *state) Code(c *codec.Codec) {
	formatVersion := stateFormatVersion
	if codec.Uint(c, &formatVersion); formatVersion < 1 || formatVersion > stateFormatVersion {
		c.Fail("migration state has format version %d, but only versions 1 to %d are supported", formatVersion, stateFormatVersion)
	}
	s.target.Code(c)
	c.Flags(&s.isHeld, &s.isReadingValid)
	s.installed.phase.Code(c)
	s.installed.required.Code(c)
	s.installed.complete.Code(c)
	codec.Uint(c, &s.installed.phaseEpoch)
	for i := range s.planner.timers {
		s.planner.timers[i].Code(c)
	}
	codec.Uint(c, &s.readingEpoch)
	codec.Uint(c, &s.validEpoch)
	codec.Uint(c, &s.validDuration)
	for i := range s.gates {
		s.gates[i].Code(c)
	}
	s.serverHistory.Code(c)
	s.lowClientHistory.Code(c)
	s.highClientHistory.Code(c)
	codec.Slice(c, (*[]point)(&s.timeline), maxPointCount)
	if formatVersion > 1 {
		s.planner.noticeTimer.Code(c)
		c.Flags(&s.planner.isResumeRequested)
		codec.Slice(c, &s.waivedProviders, wire.MaxWaivedProviderCount)
	} else if !s.installed.required.Contains(oldVersion) {
		s.planner.noticeTimer = expiredTimer
	}
	if formatVersion == 2 {
		skipSample(c)
	} else if formatVersion > 2 {
		codec.Optional(c, &s.conversion)
		codec.Optional(c, &s.fillCheck)
		c.Flags(&s.isConversionOnSchedule)
	}
}

// skipSample decodes and discards the sample with which format version 2 ends. A pass replaces it.
func skipSample(c *codec.Codec) {
	const maxMissCount = 4096
	var isPresent, isExhaustive bool
	if c.Flags(&isPresent); !isPresent {
		return
	}
	codec.Uint(c, new(int)) // the present records
	codec.Uint(c, new(int)) // the abandoned ones
	c.Flags(&isExhaustive)
	codec.SliceFunc(c, new([]int64), maxMissCount, func(expiry *int64) {
		c.Fixed(make([]byte, len(keyspace.Position{})+len(identity.PeerID{})))
		codec.Uint(c, expiry)
	})
}

// startNewOnly returns the first policy of a network that starts in new-only.
func (s *state) startNewOnly() *policy.Policy {
	var first *policy.Policy
	first, s.planner = newNewOnlyStart()
	s.target, s.installed = NewOnly, installedPolicy{phase: NewOnly, required: first.Required, complete: first.Complete}
	return first
}

// getReportedPhase returns the phase that statuses show at now.
func (s *state) getReportedPhase(now view.Epoch) Phase {
	return s.planner.getReportedPhase(s.installed.phase, s.installed.required, now)
}

// getGate returns the gate into phase, which must not be ServeBoth.
func (s *state) getGate(phase Phase) *gate { return &s.gates[phase-1] }

// restartForwardDwells follows a time without readings, in which adoption may have been below a gate.
func (s *state) restartForwardDwells() {
	for i := range s.gates {
		s.gates[i].above = streak{}
	}
}

// observePolicy brings the installed policy and the mark timers up to date.
func (s *state) observePolicy(input *planInput) {
	s.planner.updateTimers(input)
	if !input.isInstalled {
		return
	}
	if s.installed.phase != input.phase {
		s.installed.phase, s.installed.phaseEpoch = input.phase, input.now
	}
	s.installed.required, s.installed.complete = s.installed.required&input.latest.Required, input.latest.Complete
	if input.isEnforced {
		s.installed.required = input.latest.Required
	}
}

// isAwaitingEnforcement reports whether the latest policy requires a keyspace that a
// cut-off provider may still skip.
func (s *state) isAwaitingEnforcement(input *planInput) bool {
	return !s.installed.required.ContainsAll(input.latest.Required)
}
