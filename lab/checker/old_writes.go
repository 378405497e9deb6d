package checker

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// hidingIndex has what promise 6 needs once a status has said new-only.
type hidingIndex struct {
	// periods run from each such status until the next command that resumes v1 writes.
	periods []interval
	// announceTimes has the start of the first announce of each content.
	announceTimes map[history.Content]history.Time
}

func buildHidingIndex(events []history.Event) *hidingIndex {
	index := &hidingIndex{announceTimes: map[history.Content]history.Time{}}
	for i := range events {
		switch event := &events[i]; {
		case event.NewOnlyReported != nil:
			index.periods = append(index.periods, interval{event.Time, farFuture})
		case event.Operator != nil && event.Operator.Command == history.CommandResumeV1Writes:
			for j := range index.periods {
				index.periods[j].end = min(index.periods[j].end, event.Time)
			}
		case event.AnnounceStart != nil:
			for _, content := range event.AnnounceStart.Contents {
				index.announceTimes[content] = cmp.Or(index.announceTimes[content], event.Time)
			}
		}
	}
	return index
}

// isHidden reports whether content was first announced after a status said new-only,
// and no operator had resumed v1 writes by the end of span.
func (c *checker) isHidden(content history.Content, span interval) bool {
	announceTime, isAnnounced := c.hiding.announceTimes[content]
	return isAnnounced && c.isHiding(interval{announceTime - c.header.RecorderUncertainty, span.end})
}

// isHiding reports whether a status had said new-only before span, and no operator had
// resumed v1 writes by its end.
func (c *checker) isHiding(span interval) bool {
	return slices.ContainsFunc(c.hiding.periods, func(period interval) bool { return period.start < span.start && span.end < period.end })
}

// isStopJustified reports whether the step from one policy to the next may stop v1 writes.
func (c *checker) isStopJustified(from, to *policy) bool {
	if from.refusesOldReaders() || to.refusesOldReaders() {
		return true
	}
	gate := c.header.NewOnlyGate
	if from.Phase != history.PreferNew || to.Phase != history.PreferNew || !c.isMeasured(to.issued, gate) {
		return false
	}
	rule := c.findStepViolation(to.issued, gate, true, farPast)
	if rule == RuleGateNotMet && c.isFollowedByNewOnly(to) && c.isLongSplitStep(to.issued, gate, true) {
		c.report.LongSplitSteps.addExample("policy %d stopped v1 writes at %v", to.Sequence, to.issued.end)
		return true
	}
	return rule == ""
}

// isFollowedByNewOnly reports whether the step to new-only is the next change after stop.
func (c *checker) isFollowedByNewOnly(stop *policy) bool {
	index := slices.IndexFunc(c.migration.policies, func(p policy) bool {
		return p.Sequence > stop.Sequence && (p.Phase != stop.Phase || !p.V1Stopped)
	})
	return index >= 0 && c.migration.policies[index].refusesOldReaders()
}

// judgeV1Writes checks the rules for stopping and resuming v1 writes in every policy.
func (c *checker) judgeV1Writes() {
	// stopTime is the earliest issue of the first of the last policies that skip v1,
	// and resumeTime that of their successor.
	stopTime, resumeTime := farPast, farPast
	for i := 1; i < len(c.migration.policies); i++ {
		from, to := &c.migration.policies[i-1], &c.migration.policies[i]
		switch {
		case to.V1Stopped && !from.V1Stopped:
			c.report.countChecks(promisePhases, 1)
			if stopTime = to.issued.start; !c.isStopJustified(from, to) {
				c.report.addViolation(RuleV1StoppedEarly, "policy %d stopped v1 writes in %s at %v", to.Sequence, to.Phase, to.issued.end)
			}
		case from.V1Stopped && !to.V1Stopped:
			c.report.countChecks(promisePrivacy, 1)
			if resumeTime = to.issued.start; c.migration.findLastCommand(history.CommandResumeV1Writes, to.issued.end) <= stopTime {
				c.report.addViolation(RuleV1ResumedWithoutCommand, "policy %d resumed v1 writes at %v", to.Sequence, to.issued.end)
			}
		}
		if to.V1Complete && (to.V1Stopped || to.issued.end < resumeTime+c.header.RecordLifetime) {
			c.report.addViolation(RuleV1CompleteEarly, "policy %d marked v1 complete at %v", to.Sequence, to.issued.end)
		}
	}
}
