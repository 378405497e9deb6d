package checker

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// String renders the report as text for a terminal.
func (r Report) String() string {
	var text strings.Builder
	verdict := "FAIL"
	if r.Passed {
		verdict = "PASS"
	}
	fmt.Fprintf(&text, "%s: %d violations, %d wrong answers in %d lookups (%d more aborted), %d events\n",
		verdict, r.ViolationCount, r.WrongAnswerCount, r.LookupCount, r.AbortedLookupCount, r.EventCount)
	fmt.Fprintf(&text, "whole run: %v of lookups answered correctly, %v of announces STORED\n", r.WholeRun.AllLookups, r.WholeRun.Announces)
	for _, target := range r.MissedTargets {
		fmt.Fprintf(&text, "missed target: %s\n", target)
	}
	writeTally(&text, "history problems", r.HistoryProblems)
	for _, promise := range r.Promises {
		for _, rule := range slices.Sorted(maps.Keys(promise.Violations)) {
			writeTally(&text, fmt.Sprintf("promise %d, %s", promise.Number, rule), *promise.Violations[rule])
		}
	}
	writeTally(&text, "stated exceptions (never confirmed, all holders cut off)", r.StatedExceptions)
	writeTally(&text, "stale-policy cases (the peer could not have learned the installed policy)", r.StalePolicyCases)
	writeTally(&text, "long-split steps (peers cut off for over L + G were no longer counted)", r.LongSplitSteps)
	writeTally(&text, "uncovered losses (all holders destroyed)", r.UncoveredLosses)
	writeTally(&text, "suspected losses", r.SuspectedLosses)
	writeTally(&text, "failed calls outside faults", r.FailuresOutsideFaults)
	writeTally(&text, "of those, lookups of never-announced content", r.UnannouncedFailures)
	for _, window := range r.Windows {
		writeTally(&text, fmt.Sprintf("failed lookups in the window %q", window.Name), window.Failures)
	}
	for _, change := range r.PhaseChanges {
		fmt.Fprintf(&text, "phase %s -> %s at %.1f s\n", change.From, change.To, change.IssuedSeconds)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	r.writeTables(table)
	r.writeCohorts(table)
	writeWindows(table, r.Windows)
	r.Timeline.writeCallTotals(table)
	_ = table.Flush() // a strings.Builder never fails
	return text.String()
}

func (r Report) writeTables(table io.Writer) {
	fmt.Fprintln(table, "\npromise\tchecks\tviolations")
	for _, promise := range r.Promises {
		violations := fmt.Sprint(promise.ViolationCount)
		if promise.CheckCount == 0 && promise.ViolationCount == 0 {
			violations = "not tested"
		}
		fmt.Fprintf(table, "%d %s\t%d\t%s\n", promise.Number, promise.Name, promise.CheckCount, violations)
	}
	fmt.Fprintln(table, "\nsuccess\twhole run\toutside faults\tinside faults")
	whole, inside := r.WholeRun.listRates(), r.InsideFaults.listRates()
	for i, outside := range r.OutsideFaults.listRates() {
		fmt.Fprintf(table, "%s\t%v\t%v\t%v\n", outside.name, whole[i].Rate, outside.Rate, inside[i].Rate)
	}
	fmt.Fprintln(table, "\nlatency, ms\treader\tscope\tcount\tp50\tp90\tp99\tp99.9\tmax")
	for _, latency := range r.Latencies {
		scope := "whole run"
		if latency.OutsideFaultsOnly {
			scope = "outside faults"
		}
		fmt.Fprintf(table, "%s\tv%d\t%s\t%d", latency.Outcome, latency.ReaderVersion, scope, latency.Count)
		for _, percentile := range []*float64{latency.P50, latency.P90, latency.P99, latency.P999, latency.Max} {
			if percentile == nil {
				fmt.Fprint(table, "\tinf")
			} else {
				fmt.Fprintf(table, "\t%.1f", *percentile)
			}
		}
		fmt.Fprintln(table)
	}
	if len(r.Recoveries) > 0 {
		fmt.Fprintln(table, "\nrecovery from fault\tended\tstored lookups\tabsent lookups\tannounces")
	}
	for _, recovery := range r.Recoveries {
		fmt.Fprintf(table, "%d %s\t%.1f s\t%v\t%v\t%v\n", recovery.FaultID, recovery.Kind, recovery.EndSeconds,
			recovery.StoredLookups, recovery.AbsentLookups, recovery.Announces)
	}
}

func writeTally(text io.Writer, name string, tally Tally) {
	if tally.Count > 0 {
		fmt.Fprintf(text, "%s: %d\n  %s\n", name, tally.Count, strings.Join(tally.Examples, "\n  "))
	}
}

// String renders the rate as a percentage with its counts.
func (r Rate) String() string {
	if r.Total == 0 {
		return "no calls"
	}
	return fmt.Sprintf("%.3f%% (%d/%d)", 100*r.Share, r.Succeeded, r.Total)
}

// String renders the recovery time in seconds.
func (r RecoveryTime) String() string {
	switch {
	case r.CallCount == 0:
		return "no calls"
	case r.Seconds == nil:
		return "not recovered"
	}
	return fmt.Sprintf("%.1f s", *r.Seconds)
}
