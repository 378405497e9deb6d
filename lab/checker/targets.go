package checker

import (
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// The values of history.RateTarget.Metric.
const (
	metricFound      = "found"
	metricNotFound   = "not_found"
	metricStored     = "stored"
	metricReplicated = "replicated"
)

// targetState has the history's targets, and the rate of each.
type targetState struct {
	history.Targets
	measured []Rate
}

func newTargetState(events []history.Event) targetState {
	index := slices.IndexFunc(events, func(event history.Event) bool { return event.Targets != nil })
	if index < 0 {
		return targetState{}
	}
	return targetState{*events[index].Targets, make([]Rate, len(events[index].Targets.Rates))}
}

// addSamples counts count results of metric that began at start.
func (t *targetState) addSamples(metric string, start history.Time, count int, succeeded, insideFault bool) {
	for i, target := range t.Rates {
		if target.Metric == metric && (target.Until == 0 && !insideFault || target.From <= start && start < target.Until) {
			t.measured[i].addCalls(count, succeeded)
		}
	}
}

func (c *checker) judgeTargets(events []history.Event) {
	for i, target := range c.targets.Rates {
		if measured := c.targets.measured[i]; measured.Share < target.MinShare {
			window := "outside faults"
			if target.Until != 0 {
				window = fmt.Sprintf("from %v to %v", target.From, target.Until)
			}
			c.report.MissedTargets = append(c.report.MissedTargets, fmt.Sprintf("%s %s: %v, expected at least %g%%", target.Metric, window, measured, 100*target.MinShare))
		}
	}
	if phases := listInstalledPhases(events); len(c.targets.Phases) > 0 && !slices.Equal(phases, c.targets.Phases) {
		c.report.MissedTargets = append(c.report.MissedTargets, fmt.Sprintf("the phases were %v, expected %v", phases, c.targets.Phases))
	}
}

// listInstalledPhases returns the first policy's phase and those of the installed ones, without repeats in a row.
func listInstalledPhases(events []history.Event) (phases []history.Phase) {
	issuedPhases := map[uint64]history.Phase{}
	for i := range events {
		if issued := events[i].PolicyIssued; issued != nil {
			if issuedPhases[issued.Sequence] = issued.Phase; len(phases) == 0 {
				phases = append(phases, issued.Phase)
			}
		} else if installed := events[i].PolicyInstalled; installed != nil {
			phases = append(phases, issuedPhases[installed.Sequence])
		}
	}
	return slices.Compact(phases)
}
