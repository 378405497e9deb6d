package checker

import "github.com/wayfern/wayfern/lab/history"

// judgePhaseChanges checks promise 3 for every policy that changes the phase.
func (c *checker) judgePhaseChanges() {
	policies := c.migration.policies
	phaseStart := farPast + 1 // later than the result for a command that was never given
	forwardStart := phaseStart
	for i := 1; i < len(policies); i++ {
		from, to := &policies[i-1], &policies[i]
		if from.rank == to.rank {
			continue
		}
		c.report.countChecks(promisePhases, 1)
		c.report.PhaseChanges = append(c.report.PhaseChanges, PhaseChange{to.issued.end.Seconds(), from.Phase, to.Phase})
		isQueued := to.rank < from.rank && c.migration.hasTwoStepBacks(interval{forwardStart, to.issued.end}) && from.rank-to.rank == 1
		if rule, violated := c.findStepViolation(from, to, phaseStart); violated && !isQueued {
			c.report.addViolation(rule, "policy %d went from %s to %s at %v", to.Sequence, from.Phase, to.Phase, to.issued.end)
		}
		if phaseStart = to.issued.start; to.rank > from.rank {
			forwardStart = phaseStart
		}
	}
}

// findStepViolation judges the step out of a phase that began at phaseStart.
func (c *checker) findStepViolation(from, to *policy, phaseStart history.Time) (Rule, bool) {
	forward := to.rank > from.rank
	gate := c.header.PreferNewGate
	if from.Phase == history.NewOnly || to.Phase == history.NewOnly {
		gate = c.header.NewOnlyGate
	}
	findLastCommand := c.migration.findLastCommand
	switch {
	case max(to.rank-from.rank, from.rank-to.rank) > 1:
		return RuleSkippedPhase, true
	case !forward && findLastCommand(history.CommandStepBack, to.issued.end) >= phaseStart:
		return "", false
	case findLastCommand(history.CommandHoldPhase, to.issued.start-1) > findLastCommand(history.CommandReleasePhase, to.issued.end):
		return RuleHeldPhaseChanged, true
	case gate <= 0 || len(c.migration.adoption) == 0 || c.migration.adoption[0].start > to.issued.end:
		c.report.addProblem("policy %d changes the phase, but the history has no gate or no earlier adoption sample", to.Sequence)
		return "", false
	}
	rule, isViolated := RuleGateNotMet, c.hasLowReading(gate, to.issued)
	isJustified := func(adoption float64) bool { return adoption >= gate-gateTolerance }
	if !forward {
		phase := interval{phaseStart - c.header.CensusDelay, to.issued.end}
		rule, isViolated = RuleUnjustifiedStepBack, !c.migration.findAdoptionBelow(gate+gateTolerance).overlaps(phase) && !c.lacksNewMembers(to.issued)
		isJustified = func(adoption float64) bool { return adoption < gate+gateTolerance }
	}
	if isViolated && c.isLongSplitStep(to.issued, isJustified) {
		c.report.LongSplitSteps.addExample("policy %d went from %s to %s at %v", to.Sequence, from.Phase, to.Phase, to.issued.end)
		return "", false
	}
	return rule, isViolated
}

// lacksNewMembers reports whether a census reading at a step within issued may
// have shown fewer than MinMemberCount servers in v2.
func (c *checker) lacksNewMembers(issued interval) bool {
	for _, t := range c.listTopologies(interval{issued.start - c.header.CensusDelay, issued.end}) {
		count := 0
		for _, s := range c.peers.servers {
			if c.peers.isServing(s.peer, history.V2, t.start) && t.canRenew(s.peer) {
				count++
			}
		}
		// Without a majority of the coordinators, no member is removed.
		if len(t.majority) > 0 && count < c.header.MinMemberCount {
			return true
		}
	}
	return false
}

// hasLowReading reports whether some census reading in the dwell time before the
// step must have been below gate, whenever within issued the step was taken.
func (c *checker) hasLowReading(gate float64, issued interval) bool {
	for _, low := range c.migration.findAdoptionBelow(gate - gateTolerance) {
		// A reading trails the truth by up to the census delay.
		firstReading := low.start + c.header.CensusDelay
		if firstReading < low.end && firstReading <= issued.start && low.end > issued.end-c.header.GateDwell {
			return true
		}
	}
	return false
}
