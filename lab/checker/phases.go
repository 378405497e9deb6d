package checker

import (
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// judgePhaseChanges checks promise 3 for every policy that changes the phase.
func (c *checker) judgePhaseChanges() {
	policies, requests := c.migration.policies, listStepRequests(c.migration.commands)
	phaseStart := farPast
	for i := 1; i < len(policies); i++ {
		from, to := &policies[i-1], &policies[i]
		if from.rank == to.rank {
			continue
		}
		c.report.countChecks(promisePhases, 1)
		c.report.PhaseChanges = append(c.report.PhaseChanges, PhaseChange{to.issued.end.Seconds(), from.Phase, to.Phase})
		description := fmt.Sprintf("policy %d went from %s to %s at %v", to.Sequence, from.Phase, to.Phase, to.issued.end)
		isForward, gate := to.rank > from.rank, c.header.PreferNewGate
		if from.Phase == history.NewOnly || to.Phase == history.NewOnly {
			gate = c.header.NewOnlyGate
		}
		rule := c.findStepViolation(to.issued, gate, isForward, phaseStart)
		isLongSplit := rule != "" && rule != RuleHeldPhaseChanged && c.isLongSplitStep(to.issued, gate, isForward)
		switch {
		case max(to.rank-from.rank, from.rank-to.rank) > 1:
			c.report.addViolation(RuleSkippedPhase, "%s", description)
		case !isForward && requests.consume(to.issued, rule == "" || isLongSplit):
		case !c.isMeasured(to.issued, gate) && rule != RuleHeldPhaseChanged:
			c.report.addProblem("policy %d changes the phase, but the history has no gate or no earlier adoption sample", to.Sequence)
		case isLongSplit:
			c.report.LongSplitSteps.addExample("%s", description)
		case rule != "":
			c.report.addViolation(rule, "%s", description)
		}
		if phaseStart = to.issued.start; isForward {
			requests.dropBefore(phaseStart)
		}
	}
}

// isMeasured reports whether the history has a gate and an adoption sample for a step within issued.
func (c *checker) isMeasured(issued interval, gate float64) bool {
	return gate > 0 && len(c.migration.adoption) > 0 && c.migration.adoption[0].start <= issued.end
}

// findStepViolation judges an unrequested step within issued, out of a phase that
// began at phaseStart. It returns "" if true adoption justifies the step.
func (c *checker) findStepViolation(issued interval, gate float64, isForward bool, phaseStart history.Time) Rule {
	m, phase := c.migration, interval{phaseStart - c.header.CensusDelay, issued.end}
	switch {
	case m.findLastCommand(history.CommandHoldPhase, issued.start-1) > m.findLastCommand(history.CommandReleasePhase, issued.end):
		return RuleHeldPhaseChanged
	case isForward && c.hasLowReading(m.findAdoptionBelow(gate-gateTolerance), issued):
		return RuleGateNotMet
	case !isForward && !m.findAdoptionBelow(gate+gateTolerance).overlaps(phase) && !c.lacksNewMembers(issued):
		return RuleUnjustifiedStepBack
	}
	return ""
}

// lacksNewMembers reports whether the three census readings before a step within issued
// may have shown fewer than MinMemberCount servers in v2.
func (c *checker) lacksNewMembers(issued interval) bool {
	var shortages []interval
	minDuration := 2 * c.header.ReadingInterval
	for _, t := range c.listTopologies(interval{issued.start - c.header.CensusDelay - minDuration, issued.end}) {
		count := 0
		for _, s := range c.peers.servers {
			if c.peers.isServing(s.peer, history.V2, t.start) && t.canRenew(s.peer) {
				count++
			}
		}
		// Without a majority of the coordinators, no member is removed.
		if len(t.majority) > 0 && count < c.header.MinMemberCount {
			shortages = append(shortages, t.interval)
		}
	}
	return slices.ContainsFunc(newIntervalSet(shortages), func(shortage interval) bool { return shortage.end-shortage.start >= minDuration })
}

// hasLowReading reports whether some census reading in the dwell time before the
// step must have fallen in lowAdoption, whenever within issued the step was taken.
func (c *checker) hasLowReading(lowAdoption intervalSet, issued interval) bool {
	for _, low := range lowAdoption {
		// A reading trails the truth by up to the census delay.
		firstReading := low.start + c.header.CensusDelay
		if firstReading < low.end && firstReading <= issued.start && low.end > issued.end-c.header.GateDwell {
			return true
		}
	}
	return false
}
