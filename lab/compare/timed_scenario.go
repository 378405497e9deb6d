package compare

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

// clientCohort and gatewayCohort have the readers of the headline figures.
const clientCohort, gatewayCohort = "clients", "gateways"

// window is a half-open interval of a run.
type window struct{ start, end history.Time }

func (w window) contains(at history.Time) bool { return w.start <= at && at < w.end }

// validateTimedLoad reports the parts of a valid scenario that a comparison cannot replay or measure.
func validateTimedLoad(s *scenario.Scenario) error {
	var defects []error
	require := func(isMet bool, format string, arguments ...any) {
		if !isMet {
			defects = append(defects, fmt.Errorf(format, arguments...))
		}
	}
	for i, event := range s.Timeline {
		require(event.Action == scenario.ActionCrash && event.Return != scenario.ReturnStale && !event.HasNewAddress,
			"timeline[%d]: a comparison supports only the action crash, without a stale disk or a new address", i)
	}
	for i, cohort := range s.Cohorts {
		require(len(cohort.Upgraded) <= 1, "cohorts[%d].upgraded has %d points, expected at most 1 in a comparison", i, len(cohort.Upgraded))
		require(cohort.MaxEntriesPerWriter == 0, "cohorts[%d]: a comparison supports no max_entries_per_writer", i)
		require(cohort.Churn == nil || cohort.Churn.NewAddressShare == 0 && cohort.Churn.ReturnWeights[scenario.ReturnStale] == 0,
			"cohorts[%d].churn: a comparison supports neither stale disks nor new addresses", i)
	}
	for i, group := range s.Records {
		require(group.BatchSize <= 1 && group.PlantedHolderCount == 0 && group.RaceShare == 0 && cmp.Or(group.Then, scenario.EndingStay) == scenario.EndingStay,
			"records[%d]: a comparison supports none of batch_size, planted_holders, race_share and then", i)
		require(len(group.Steps) == 0, "records[%d]: a comparison supports no steps", i)
		require(group.Timeout == s.Records[0].Timeout, "records[%d].timeout is %v, expected that of records[0] in a comparison", i, group.Timeout)
	}
	for i, load := range s.Lookups {
		require(load.Cohort != "", "lookups[%d].cohort is empty, expected a name in a comparison", i)
		require(load.Timeout == s.Lookups[0].Timeout && load.Limit == s.Lookups[0].Limit, "lookups[%d]: timeout and limit must be those of lookups[0] in a comparison", i)
	}
	require(slices.ContainsFunc(s.Lookups, func(load scenario.LookupLoad) bool { return load.Cohort == clientCohort }),
		"lookups has no entry with the cohort %q, which a comparison needs", clientCohort)
	if len(s.Lookups) > 0 {
		idle := getIdleWindow(s, 0)
		require(idle.end-idle.start >= 2*costInterval, "the first lookups start at %v, expected at least %v after the last announce in a comparison", idle.end, 4*costInterval)
	}
	return errors.Join(defects...)
}

// getIdleWindow returns the second half of the time from the last announce to the first lookup.
func getIdleWindow(s *scenario.Scenario, loadStart history.Time) window {
	var announceEnd time.Duration
	for _, group := range s.Records {
		announceEnd = max(announceEnd, (group.At + group.Over).Get())
	}
	lookupStart := slices.MinFunc(s.Lookups, func(a, b scenario.LookupLoad) int { return cmp.Compare(a.From, b.From) }).From.Get()
	return window{loadStart + (announceEnd+lookupStart)/2, loadStart + lookupStart}
}

// getFinalIdleWindow returns the last three quarters of the time after all lookups, which may be empty.
func getFinalIdleWindow(s *scenario.Scenario, loadStart history.Time) window {
	var lookupEnd scenario.Duration
	for _, load := range s.Lookups {
		lookupEnd = max(lookupEnd, cmp.Or(load.Until, s.Duration))
	}
	return window{loadStart + (lookupEnd + (s.Duration-lookupEnd)/4).Get(), loadStart + s.Duration.Get()}
}

// getCrashTime returns the time of the first event of the timeline, or the end of the load.
func getCrashTime(s *scenario.Scenario, loadStart history.Time) history.Time {
	first := s.Duration
	for _, event := range s.Timeline {
		first = min(first, event.At)
	}
	return loadStart + first.Get()
}

// getMeasuredWindow returns the interval of the last lookup stream of cohort
// that starts before any crash. Earlier streams only warm the cohort's caches.
func getMeasuredWindow(s *scenario.Scenario, loadStart history.Time, cohort string) (measured window) {
	crashTime := getCrashTime(s, loadStart)
	for _, load := range s.Lookups {
		if start := loadStart + load.From.Get(); load.Cohort == cohort && start < crashTime && start >= measured.start {
			measured = window{start, min(loadStart+cmp.Or(load.Until, s.Duration).Get(), crashTime)}
		}
	}
	return measured
}

func isColdCohort(s *scenario.Scenario, cohort string) bool {
	return slices.ContainsFunc(s.Lookups, func(load scenario.LookupLoad) bool { return load.Cohort == cohort && load.IsCold })
}
