package runner

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// Result is the judgement of one run.
type Result struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	// Passed means that Check passed and MissedTargets is empty.
	Passed bool `json:"passed"`
	// Check is the checker's judgement of the history.
	Check   checker.Report `json:"check"`
	Targets []TargetResult `json:"targets,omitempty"`
	// Phases is the installed phases, from the starting one.
	Phases []history.Phase `json:"phases"`
	// MissedTargets describes each of the scenario's targets that did not hold.
	MissedTargets []string `json:"missed_targets,omitempty"`
	// Warnings describes the parts of the scenario that had no effect.
	Warnings []string `json:"warnings,omitempty"`
	// WarmUpSeconds is the time in the history at which the scenario's time is 0.
	WarmUpSeconds float64 `json:"warm_up_s"`
	// TotalSeconds is the length of the run, in the world's time.
	TotalSeconds float64    `json:"total_s"`
	Cost         world.Cost `json:"cost"`
}

// TargetResult is a target of the scenario and what was measured.
type TargetResult struct {
	scenario.Target
	Measured checker.Rate `json:"measured"`
	IsMet    bool         `json:"met"`
}

// sample is one success or failure under a metric.
type sample struct {
	metric scenario.Metric
	// start is a time of the scenario.
	start     time.Duration
	isSuccess bool
}

func (r *runner) addSample(metric scenario.Metric, start history.Time, isSuccess bool) {
	r.samples = append(r.samples, sample{metric, start - r.loadStart, isSuccess})
}

func (r *runner) newResult() *Result {
	s, phases := r.scenario, r.monitor.phases
	if r.skippedLookupCount > 0 {
		r.addWarning("%d lookups had no running reader", r.skippedLookupCount)
	}
	result := &Result{
		Scenario: s.Name, Seed: s.Seed, Check: checker.Check(r.events), Phases: phases[max(slices.Index(phases, cmp.Or(s.StartPhase, history.ServeBoth)), 0):],
		Warnings: r.warnings, WarmUpSeconds: r.loadStart.Seconds(), TotalSeconds: r.events[len(r.events)-1].Time.Seconds(), Cost: r.cost,
	}
	for _, target := range s.Targets {
		measured := r.measureTarget(target, result.Check.OutsideFaults)
		judged := TargetResult{Target: target, Measured: measured, IsMet: measured.Share >= target.MinShare}
		if result.Targets = append(result.Targets, judged); !judged.IsMet {
			result.MissedTargets = append(result.MissedTargets, judged.String())
		}
	}
	if len(s.ExpectedPhases) > 0 && !slices.Equal(result.Phases, s.ExpectedPhases) {
		result.MissedTargets = append(result.MissedTargets, fmt.Sprintf("the phases were %v, expected %v; the next step was waiting for %s", result.Phases, s.ExpectedPhases, r.monitor.waitingFor))
	}
	result.Passed = result.Check.Passed && len(result.MissedTargets) == 0
	return result
}

func (r *runner) measureTarget(target scenario.Target, outsideFaults checker.Rates) (rate checker.Rate) {
	if !target.HasWindow() {
		return map[scenario.Metric]checker.Rate{
			scenario.MetricFound: outsideFaults.StoredLookups, scenario.MetricNotFound: outsideFaults.AbsentLookups, scenario.MetricStored: outsideFaults.Announces,
		}[target.Metric]
	}
	for _, s := range r.samples {
		if s.metric == target.Metric && s.start >= target.GetFrom().Get() && (target.Until == 0 || s.start < target.Until.Get()) {
			if rate.Total++; s.isSuccess {
				rate.Succeeded++
			}
			rate.Share = float64(rate.Succeeded) / float64(rate.Total)
		}
	}
	return rate
}

func (t TargetResult) String() string {
	window := "outside faults"
	if t.Until != 0 {
		window = fmt.Sprintf("from %v to %v", t.GetFrom(), t.Until)
	} else if t.HasWindow() {
		window = fmt.Sprintf("from %v", t.GetFrom())
	}
	return fmt.Sprintf("%s %s: %v, expected at least %g%%", t.Metric, window, t.Measured, 100*t.MinShare)
}

// String renders the result for a terminal.
func (r *Result) String() string {
	report := r.Check
	report.Passed = r.Passed // the checker does not know the scenario's targets
	var text strings.Builder
	fmt.Fprintf(&text, "Scenario %s, seed %d: %.1f s, of which %.1f s of warm-up\n\n%s\n\nPhases: %v\n", r.Scenario, r.Seed, r.TotalSeconds, r.WarmUpSeconds, strings.TrimSpace(report.String()), r.Phases)
	fmt.Fprintf(&text, "Cost: %d packets, %.1f MB", r.Cost.PacketCount, float64(r.Cost.ByteCount)/1e6)
	if r.Cost.CPUTime > 0 {
		fmt.Fprintf(&text, ", %.1f s of CPU, %.0f MB resident", r.Cost.CPUTime.Seconds(), float64(r.Cost.ResidentBytes)/1e6)
	}
	text.WriteString("\n")
	for _, target := range r.Targets {
		if target.IsMet {
			fmt.Fprintf(&text, "Met: %v\n", target)
		}
	}
	for _, missed := range r.MissedTargets {
		fmt.Fprintf(&text, "Missed: %s\n", missed)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(&text, "Warning: %s\n", warning)
	}
	fmt.Fprintf(&text, "Scenario %s\n", map[bool]string{true: "PASSED", false: "FAILED"}[r.Passed])
	return text.String()
}
