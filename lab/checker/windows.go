package checker

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

// WindowSummary has the calls that were scheduled in one history.Window, whatever the faults.
type WindowSummary struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
	CallSummary
	// HeldCount is the failed lookups whose key a suspected-split hold had to cover.
	// CallSummary omits them, except in Contents.
	HeldCount int `json:"held"`
	// Failures is the other failed lookups.
	Failures Tally `json:"failures"`
	// ListingSeconds and AdoptionSeconds are the longest times that a server had run without
	// being listed in v1, or counted as upgraded. They are lower bounds, derived from counts.
	ListingSeconds  float64 `json:"listing_s"`
	AdoptionSeconds float64 `json:"adoption_s"`
	Movement
	// Cohorts includes the lookups of HeldCount.
	Cohorts cohortSummaries `json:"cohorts,omitempty"`

	span interval
}

func listWindows(events []history.Event) (windows []*WindowSummary) {
	for i := range events {
		if start, window := events[i].Time, events[i].Window; window != nil {
			windows = append(windows, &WindowSummary{Name: window.Name, StartSeconds: start.Seconds(), EndSeconds: window.End.Seconds(), span: interval{start, window.End - 1}})
		}
	}
	return windows
}

// findWindows returns the windows that contain the instant at.
func (c *checker) findWindows(at history.Time) []*WindowSummary {
	return slices.DeleteFunc(slices.Clone(c.report.Windows), func(w *WindowSummary) bool { return !w.span.overlaps(newInstant(at)) })
}

// listSummaries returns the bin, and then the windows, that count a call with the given start.
func (c *checker) listSummaries(start history.Time) []*CallSummary {
	summaries := []*CallSummary{&c.report.Timeline.getBin(start).CallSummary}
	for _, w := range c.findWindows(start) {
		summaries = append(summaries, &w.CallSummary)
	}
	return summaries
}

func (c *checker) isAbsenceHeld(call lookup, expected expectation) bool {
	return expected != expectFound && c.isHeldAfterFault(call)
}

// listLookupSummaries omits the windows for a lookup that they count as held.
func (c *checker) listLookupSummaries(call lookup, expected expectation) []*CallSummary {
	summaries := c.listSummaries(call.Scheduled)
	if len(summaries) > 1 && c.isAbsenceHeld(call, expected) {
		return summaries[:1]
	}
	return summaries
}

func (c *checker) countFailedLookup(call lookup, expected expectation) {
	for _, w := range c.findWindows(call.Scheduled) {
		if c.isAbsenceHeld(call, expected) {
			w.HeldCount++
		} else {
			w.Failures.addExample("%v: %s", call, cmp.Or(call.Reason, "no reason is recorded"))
		}
	}
}

func (c *checker) summarizeWindows(events []history.Event) {
	for _, w := range c.report.Windows {
		w.setPercentiles()
		w.Cohorts.setPercentiles()
		c.measureMemberDelays(w, events)
		c.measureMovement(w, events)
	}
}

// measureMemberDelays compares each count of the coordinators with the running
// servers, at the last instant of the window at which that count held.
func (c *checker) measureMemberDelays(w *WindowSummary, events []history.Event) {
	end := w.span.end
	for i := len(events) - 1; i >= 0 && end >= w.span.start; i-- {
		if members := events[i].Members; members != nil && events[i].Time <= end {
			w.ListingSeconds = max(w.ListingSeconds, c.getUncountedAge(history.V1, members.ListedCount, end).Seconds())
			w.AdoptionSeconds = max(w.AdoptionSeconds, c.getUncountedAge(history.V2, members.UpgradedCount, end).Seconds())
			end = events[i].Time - 1
		}
	}
}

// getUncountedAge returns how long the oldest uncounted server of keyspace has run at
// the instant at, if the count oldest ones are counted. It is 0 if all are.
func (c *checker) getUncountedAge(keyspace history.Version, count int, at history.Time) time.Duration {
	var starts []history.Time
	for _, s := range c.peers.servers {
		if c.peers.isServing(s.peer, keyspace, at) {
			starts = append(starts, c.peers.findSession(s.peer, at).start)
		}
	}
	if count < 0 || count >= len(starts) {
		return 0
	}
	slices.Sort(starts)
	return at - starts[count]
}

func writeWindows(table io.Writer, windows []*WindowSummary) {
	if len(windows) == 0 {
		return
	}
	fmt.Fprintln(table, "\nwindow\ts\tlookups\theld\tannounces\tfound ms\tnot found ms\tunlisted s\tuncounted s")
	for _, w := range windows {
		fmt.Fprintf(table, "%s\t%.0f-%.0f\t%v\t%d\t%v\t%s\t%s\t%.1f\t%.1f\n", w.Name, w.StartSeconds, w.EndSeconds, w.Lookups, w.HeldCount, w.Announces,
			formatPercentiles(w.FoundP50, w.FoundP99), formatPercentiles(w.NotFoundP50, w.NotFoundP99), w.ListingSeconds, w.AdoptionSeconds)
	}
	fmt.Fprintln(table, "\nwindow\t"+contentColumns)
	for _, w := range windows {
		fmt.Fprintf(table, "%s\t%v\n", w.Name, w.Contents)
	}
	fmt.Fprintln(table, "\nwindow\t"+movementColumns)
	for _, w := range windows {
		fmt.Fprintf(table, "%s\t%s\n", w.Name, w.formatMovement())
	}
}
