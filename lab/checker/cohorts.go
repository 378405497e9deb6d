package checker

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

// CohortSummary has the lookups by the readers of one cohort and version.
type CohortSummary struct {
	Cohort        string          `json:"cohort"`
	ReaderVersion history.Version `json:"reader_version"`
	Lookups       Rate            `json:"lookups"`
	// RefusedLocallyCount is the failed lookups that the reader's own limiter never admitted.
	RefusedLocallyCount int `json:"refused_locally"`
	// FirstProvider and Found measure the same lookups, to their first provider and to their end.
	FirstProvider Distribution `json:"first_provider"`
	Found         Distribution `json:"found"`
	NotFound      Distribution `json:"not_found"`
}

// Distribution describes the lookups with one expected outcome.
type Distribution struct {
	// The percentiles are as in LatencySummary, and also nil without a lookup.
	P50 *float64 `json:"p50_ms"`
	P99 *float64 `json:"p99_ms"`
	// MeanRequestCount is that of whole lookups.
	MeanRequestCount float64 `json:"mean_requests"`

	latencies []time.Duration
}

func (d *Distribution) addLookup(latency time.Duration, requestCount int) {
	d.latencies = append(d.latencies, latency)
	d.MeanRequestCount += (float64(requestCount) - d.MeanRequestCount) / float64(len(d.latencies))
}

// cohortSummaries is sorted by cohort and version.
type cohortSummaries []*CohortSummary

// addLookup counts call under outcome, which is the expected one. latency is that of LatencySummary.
func (summaries *cohortSummaries) addLookup(cohort string, call lookup, outcome history.Outcome, latency time.Duration) {
	index, exists := slices.BinarySearchFunc(*summaries, cohort, func(s *CohortSummary, cohort string) int {
		return cmp.Or(cmp.Compare(s.Cohort, cohort), cmp.Compare(s.ReaderVersion, call.Version))
	})
	if !exists {
		*summaries = slices.Insert(*summaries, index, &CohortSummary{Cohort: cohort, ReaderVersion: call.Version})
	}
	s := (*summaries)[index]
	if s.Lookups.addCalls(1, latency != InfiniteLatency); call.IsRefusedLocally {
		s.RefusedLocallyCount++
	}
	switch outcome {
	case history.Found:
		s.FirstProvider.addLookup(latency, call.RequestCount)
		s.Found.addLookup(max(latency, call.ended-call.Scheduled), call.RequestCount)
	case history.NotFound:
		s.NotFound.addLookup(latency, call.RequestCount)
	}
}

// addCohortLookup counts call in the whole run and in its windows, unless its reader has no cohort.
func (c *checker) addCohortLookup(call lookup, outcome history.Outcome, latency time.Duration) {
	cohort := c.peers.cohorts[call.Reader]
	if cohort == "" {
		return
	}
	c.report.Cohorts.addLookup(cohort, call, outcome, latency)
	for _, w := range c.findWindows(call.Scheduled) {
		w.Cohorts.addLookup(cohort, call, outcome, latency)
	}
}

func (summaries cohortSummaries) setPercentiles() {
	for _, s := range summaries {
		for _, d := range []*Distribution{&s.FirstProvider, &s.Found, &s.NotFound} {
			d.P50, d.P99 = getMedianAndTail(d.latencies)
			d.latencies = nil
		}
	}
}

func (r Report) writeCohorts(table io.Writer) {
	if len(r.Cohorts) == 0 {
		return
	}
	fmt.Fprintln(table, "\ncohort\treader\twindow\tlookups\trefused locally\tfirst provider ms\tfound ms\tnot found ms\trequests: found/not found")
	r.Cohorts.writeRows(table, "whole run")
	for _, w := range r.Windows {
		w.Cohorts.writeRows(table, w.Name)
	}
}

func (summaries cohortSummaries) writeRows(table io.Writer, window string) {
	for _, s := range summaries {
		fmt.Fprintf(table, "%s\tv%d\t%s\t%v\t%d", s.Cohort, s.ReaderVersion, window, s.Lookups, s.RefusedLocallyCount)
		for _, d := range []Distribution{s.FirstProvider, s.Found, s.NotFound} {
			fmt.Fprintf(table, "\t%s", formatPercentiles(d.P50, d.P99))
		}
		fmt.Fprintf(table, "\t%.1f/%.1f\n", s.Found.MeanRequestCount, s.NotFound.MeanRequestCount)
	}
}
