package checker

import (
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// maxExamples bounds the examples per rule, and the listed history problems.
const maxExamples = 5

// Report is the judgement of one history.
type Report struct {
	// Passed means no violation, no missed target and no history problem.
	Passed         bool `json:"passed"`
	ViolationCount int  `json:"violation_count"`
	// WrongAnswerCount counts the lookups that violate any rule and the
	// content ids falsely reported STORED.
	WrongAnswerCount int `json:"wrong_answer_count"`
	// MissedTargets describes each success rate below 99.9% outside faults, unfinished ids, and each missed history.Targets.
	MissedTargets []string `json:"missed_targets,omitempty"`
	// HistoryProblems tallies what makes the history itself unfit as evidence.
	HistoryProblems Tally `json:"history_problems"`

	// Promises holds the seven promises, in order.
	Promises []PromiseReport `json:"promises"`
	// StatedExceptions tallies NOT_FOUND for a never-confirmed record whose
	// holders were all cut off, if it became stored only after the first of staggered losses,
	// or an operator has declared a crash since. These are not violations.
	StatedExceptions Tally `json:"stated_exceptions"`
	// StalePolicyCases tallies old readers served, and multihashes sent
	// before any status said new-only, under an earlier policy by a peer that could not
	// have learned its successor. These are not violations.
	StalePolicyCases Tally `json:"stale_policy_cases"`
	// LongSplitSteps tallies phase steps that followed the adoption of the peers
	// that had not been cut off for L + G. These are not violations.
	LongSplitSteps Tally `json:"long_split_steps"`
	// UncoveredLosses tallies, once each, the records whose holders were all
	// destroyed faster than repair could act. These are not violations.
	UncoveredLosses Tally `json:"uncovered_losses"`
	// SuspectedLosses tallies stored content whose last lookups outside faults
	// were UNAVAILABLE, but too few or too close together for RuleRecordLost.
	SuspectedLosses Tally `json:"suspected_losses"`
	// FailuresOutsideFaults tallies the calls that did not succeed in OutsideFaults.
	FailuresOutsideFaults Tally `json:"failures_outside_faults"`
	// UnannouncedFailures is those of them that looked up never-announced content, which key filters prove absent in a hold.
	UnannouncedFailures Tally `json:"unannounced_failures"`

	// WholeRun counts every call, and InsideFaults those that overlap an injected
	// fault or its recovery allowance, or that failed on a key held after such a fault.
	WholeRun      Rates            `json:"whole_run"`
	OutsideFaults Rates            `json:"outside_faults"`
	InsideFaults  Rates            `json:"inside_faults"`
	Latencies     []LatencySummary `json:"latencies"`
	Cohorts       cohortSummaries  `json:"cohorts,omitempty"`
	Recoveries    []Recovery       `json:"recoveries,omitempty"`
	Windows       []*WindowSummary `json:"windows,omitempty"`
	PhaseChanges  []PhaseChange    `json:"phase_changes,omitempty"`
	Timeline      Timeline         `json:"timeline"`

	EventCount int `json:"event_count"`
	// LookupCount excludes the lookups counted in AbortedLookupCount.
	LookupCount        int `json:"lookup_count"`
	AbortedLookupCount int `json:"aborted_lookup_count"`
	// UnfinishedIDCount is the background ids without a result when the run ended. They count as not STORED.
	UnfinishedIDCount int `json:"unfinished_id_count,omitempty"`
}

// PromiseReport is the judgement of one promise.
type PromiseReport struct {
	Number int    `json:"number"`
	Name   string `json:"name"`
	// CheckCount counts the observations that could have violated the promise.
	// With 0, the history says nothing about it.
	CheckCount     int             `json:"check_count"`
	ViolationCount int             `json:"violation_count"`
	Violations     map[Rule]*Tally `json:"violations,omitempty"`
}

// Tally is a count with its first few examples.
type Tally struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

// Rates holds the success rates of one part of a run.
type Rates struct {
	// StoredLookups succeed with FOUND.
	StoredLookups Rate `json:"stored_lookups"`
	// AbsentLookups, for content with no possibly live record, succeed with NOT_FOUND.
	AbsentLookups Rate `json:"absent_lookups"`
	// Announces count content ids and succeed with STORED.
	Announces Rate `json:"announces"`
	// RefusedLookups, by old readers with new-only installed, succeed with VERSION_REFUSED.
	RefusedLookups Rate `json:"refused_lookups"`
	// AllLookups adds the lookups for which more than one answer is right.
	AllLookups Rate `json:"all_lookups"`
}

// Rate is the share of calls that succeeded.
type Rate struct {
	Total     int `json:"total"`
	Succeeded int `json:"succeeded"`
	// Share is Succeeded / Total, or 0 without calls.
	Share float64 `json:"share"`
}

// LatencySummary holds nearest-rank percentiles in milliseconds, from the
// scheduled start to the first provider or the end. A lookup without the right
// answer is infinitely slow, and an infinite percentile is nil.
type LatencySummary struct {
	// Outcome is the expected outcome.
	Outcome       history.Outcome `json:"outcome"`
	ReaderVersion history.Version `json:"reader_version"`
	// OutsideFaultsOnly is false for the summary of the whole run.
	OutsideFaultsOnly bool     `json:"outside_faults_only"`
	Count             int      `json:"count"`
	P50               *float64 `json:"p50_ms"`
	P90               *float64 `json:"p90_ms"`
	P99               *float64 `json:"p99_ms"`
	P999              *float64 `json:"p999_ms"`
	Max               *float64 `json:"max_ms"`
}

// Recovery holds the time from one fault's end until calls succeeded again: the
// scheduled start of the first of 1,000 consecutive successes, or of a shorter
// run that reaches the next fault or the end of the history.
type Recovery struct {
	FaultID       int               `json:"fault_id"`
	Kind          history.FaultKind `json:"kind"`
	EndSeconds    float64           `json:"end_s"`
	StoredLookups RecoveryTime      `json:"stored_lookups"`
	AbsentLookups RecoveryTime      `json:"absent_lookups"`
	Announces     RecoveryTime      `json:"announces"`
}

// RecoveryTime is the recovery of one kind of call.
type RecoveryTime struct {
	// CallCount counts the calls between the fault's end and the next fault.
	CallCount int `json:"call_count"`
	// Seconds is 0 if the first calls succeeded, and nil if no recovery was seen.
	Seconds *float64 `json:"seconds"`
}

// PhaseChange is one step of the migration.
type PhaseChange struct {
	IssuedSeconds float64       `json:"issued_s"`
	From          history.Phase `json:"from"`
	To            history.Phase `json:"to"`
}

func newReport(eventCount int) *Report {
	report := &Report{EventCount: eventCount}
	for i, definition := range promiseDefinitions {
		report.Promises = append(report.Promises, PromiseReport{Number: i + 1, Name: definition.name})
	}
	return report
}

func (t *Tally) addExample(format string, arguments ...any) {
	t.Count++
	if len(t.Examples) < maxExamples {
		t.Examples = append(t.Examples, fmt.Sprintf(format, arguments...))
	}
}

func (r *Report) addProblem(format string, arguments ...any) {
	r.HistoryProblems.addExample(format, arguments...)
}

func (r *Report) countChecks(checked promise, count int) { r.Promises[checked].CheckCount += count }

func (r *Report) addViolation(rule Rule, format string, arguments ...any) {
	for i, definition := range promiseDefinitions {
		if !slices.Contains(definition.rules, rule) {
			continue
		}
		violated := &r.Promises[i]
		if violated.Violations == nil {
			violated.Violations = map[Rule]*Tally{}
		}
		if violated.Violations[rule] == nil {
			violated.Violations[rule] = &Tally{}
		}
		violated.Violations[rule].addExample(format, arguments...)
		violated.ViolationCount++
		r.ViolationCount++
	}
}

func (r *Rate) addCalls(count int, succeeded bool) {
	if count == 0 {
		return
	}
	r.Total += count
	if succeeded {
		r.Succeeded += count
	}
	r.Share = float64(r.Succeeded) / float64(r.Total)
}

func (r Rate) add(other Rate) Rate {
	r.addCalls(other.Succeeded, true)
	r.addCalls(other.Total-other.Succeeded, false)
	return r
}

func (r Rates) add(other Rates) Rates {
	return Rates{
		StoredLookups:  r.StoredLookups.add(other.StoredLookups),
		AbsentLookups:  r.AbsentLookups.add(other.AbsentLookups),
		Announces:      r.Announces.add(other.Announces),
		RefusedLookups: r.RefusedLookups.add(other.RefusedLookups),
		AllLookups:     r.AllLookups.add(other.AllLookups),
	}
}

type namedRate struct {
	name string
	Rate
}

func (r Rates) listRates() []namedRate {
	return []namedRate{
		{"stored lookups FOUND", r.StoredLookups},
		{"absent lookups NOT_FOUND", r.AbsentLookups},
		{"announces STORED", r.Announces},
		{"old readers refused in new-only", r.RefusedLookups},
		{"all lookups answered correctly", r.AllLookups},
	}
}

func (r *Report) setVerdict() {
	if r.LookupCount == 0 {
		r.addProblem("the history has no lookups")
	} else if r.OutsideFaults.AllLookups.Total == 0 {
		r.MissedTargets = append(r.MissedTargets, "no lookup ran outside faults")
	}
	if r.UnfinishedIDCount > 0 {
		r.MissedTargets = append(r.MissedTargets, fmt.Sprintf("%d ids had no result when the run ended, expected none", r.UnfinishedIDCount))
	}
	for _, rate := range r.OutsideFaults.listRates() {
		if rate.Total > 0 && rate.Share < successTarget {
			r.MissedTargets = append(r.MissedTargets,
				fmt.Sprintf("%s: %v outside faults, expected %.1f%%", rate.name, rate.Rate, 100*successTarget))
		}
	}
	r.Passed = r.ViolationCount == 0 && len(r.MissedTargets) == 0 && r.HistoryProblems.Count == 0
}
