package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

// recoveryRunLength is the run of successes that shows the target rate is back.
const recoveryRunLength = 1000

// InfiniteLatency is the latency of a lookup without the right answer.
const InfiniteLatency = farFuture

type callResult struct {
	start     history.Time
	succeeded bool
}

type latencyKey struct {
	outcome     history.Outcome
	version     history.Version
	insideFault bool
}

// statistics holds the per-call values that the report summarizes.
type statistics struct {
	storedLookups, absentLookups, announces []callResult
	// lastUnexcusedAbsence is the start of the last absent lookup outside faults.
	lastUnexcusedAbsence history.Time
	latencies            map[latencyKey][]time.Duration
}

func (c *checker) getRates(insideFault bool) *Rates {
	if insideFault {
		return &c.report.InsideFaults
	}
	return &c.report.OutsideFaults
}

func (c *checker) countAnnounces(write interval, count int, succeeded bool) {
	if count == 0 {
		return
	}
	insideFault := c.faults.disturbance.overlaps(write.widen(c.header.RecorderUncertainty))
	c.getRates(insideFault).Announces.addCalls(count, succeeded)
	c.targets.addSamples(metricStored, write.start, count, succeeded, insideFault)
	if !succeeded && !insideFault {
		c.report.FailuresOutsideFaults.addExample("an announce did not store %d ids during [%v, %v]", count, write.start, write.end)
	}
	for _, summary := range c.listSummaries(write.start) {
		summary.Announces.addCalls(count, succeeded)
	}
	c.statistics.announces = append(c.statistics.announces, callResult{write.start, succeeded})
}

func (c *checker) countLookup(call lookup, expected expectation, succeeded, insideFault bool) {
	rates, result := c.getRates(insideFault), callResult{call.Scheduled, succeeded}
	rates.AllLookups.addCalls(1, succeeded)
	if !succeeded && !insideFault {
		c.report.FailuresOutsideFaults.addExample("%v", call)
		if c.providers.contents[call.Content] == nil {
			c.report.UnannouncedFailures.addExample("%v: %s", call, call.Reason)
		}
	}
	for _, summary := range c.listLookupSummaries(call, expected) {
		summary.Lookups.addCalls(1, succeeded)
		summary.HopCount += call.HopCount
	}
	if c.countContentLookup(call, expected, succeeded); !succeeded {
		c.countFailedLookup(call, expected)
	}
	switch expected {
	case expectFound:
		rates.StoredLookups.addCalls(1, succeeded)
		c.targets.addSamples(metricFound, call.Scheduled, 1, succeeded, insideFault)
		c.statistics.storedLookups = append(c.statistics.storedLookups, result)
	case expectNotFound:
		rates.AbsentLookups.addCalls(1, succeeded)
		c.targets.addSamples(metricNotFound, call.Scheduled, 1, succeeded, insideFault)
		c.statistics.absentLookups = append(c.statistics.absentLookups, result)
		if !insideFault {
			c.statistics.lastUnexcusedAbsence = call.Scheduled
		}
	case expectRefusal:
		rates.RefusedLookups.addCalls(1, succeeded)
	}
}

func (c *checker) addLatency(call lookup, expected expectation, succeeded, insideFault bool) {
	// A failure with no single right answer is charged to FOUND: a record may exist.
	key := latencyKey{history.Found, call.Version, insideFault}
	switch {
	case succeeded:
		key.outcome = call.Outcome
	case expected == expectNotFound:
		key.outcome = history.NotFound
	case expected == expectRefusal:
		key.outcome = history.VersionRefused
	}
	latency := call.ended - call.Scheduled
	if !succeeded {
		latency = InfiniteLatency
	} else if call.Outcome == history.Found && call.FirstProvider != 0 {
		latency = call.FirstProvider - call.Scheduled
	}
	c.statistics.latencies[key] = append(c.statistics.latencies[key], latency)
	c.addCohortLookup(call, key.outcome, latency)
	for _, summary := range c.listLookupSummaries(call, expected) {
		summary.addLatency(key.outcome, latency)
	}
}

func (c *checker) summarizeStatistics() {
	for _, outcome := range []history.Outcome{history.Found, history.NotFound, history.VersionRefused} {
		for _, version := range keyspaces {
			outside := c.statistics.latencies[latencyKey{outcome, version, false}]
			inside := c.statistics.latencies[latencyKey{outcome, version, true}]
			c.summarizeLatencies(LatencySummary{Outcome: outcome, ReaderVersion: version}, slices.Concat(outside, inside))
			c.summarizeLatencies(LatencySummary{Outcome: outcome, ReaderVersion: version, OutsideFaultsOnly: true}, outside)
		}
	}
	c.report.WholeRun = c.report.OutsideFaults.add(c.report.InsideFaults)
	c.report.Cohorts.setPercentiles()
	c.summarizeRecoveries()
	c.judgeFinalRecovery()
}

// judgeFinalRecovery misses a target if the run does not show that the network
// recovered from its last fault. A collapse would otherwise count as inside it.
func (c *checker) judgeFinalRecovery() {
	disturbance := c.faults.disturbance
	if len(disturbance) == 0 || slices.ContainsFunc(c.faults.faults, func(f *fault) bool { return f.end == farFuture }) {
		return
	}
	end, calls := disturbance[len(disturbance)-1].end, c.statistics.absentLookups
	if last := len(calls) - 1; last >= 0 && !calls[last].succeeded && c.statistics.lastUnexcusedAbsence <= end {
		c.report.MissedTargets = append(c.report.MissedTargets,
			"the last absent lookup failed, and none ran outside holds after the last fault's recovery allowance")
	}
}

// GetPercentile returns a nearest-rank percentile in milliseconds, or nil if it
// is infinite. latencies is sorted and not empty.
func GetPercentile(latencies []time.Duration, perMille int) *float64 {
	latency := latencies[(len(latencies)*perMille+999)/1000-1]
	if latency == InfiniteLatency {
		return nil
	}
	return new(float64(latency) / float64(time.Millisecond))
}

func (c *checker) summarizeLatencies(summary LatencySummary, latencies []time.Duration) {
	if len(latencies) == 0 {
		return
	}
	slices.Sort(latencies)
	summary.Count = len(latencies)
	summary.P50, summary.P90, summary.P99 = GetPercentile(latencies, 500), GetPercentile(latencies, 900), GetPercentile(latencies, 990)
	summary.P999, summary.Max = GetPercentile(latencies, 999), GetPercentile(latencies, 1000)
	c.report.Latencies = append(c.report.Latencies, summary)
}

func (c *checker) summarizeRecoveries() {
	// Lookups are already in order of their start; announces are in order of their end.
	slices.SortStableFunc(c.statistics.announces, func(a, b callResult) int { return cmp.Compare(a.start, b.start) })
	faults := c.faults.faults
	for i, ended := range faults {
		if ended.end == farFuture {
			continue
		}
		span := interval{ended.end, farFuture}
		later := faults[i+1:]
		if next := slices.IndexFunc(later, func(f *fault) bool { return f.start >= ended.end }); next >= 0 {
			span.end = later[next].start
		}
		c.report.Recoveries = append(c.report.Recoveries, Recovery{
			FaultID: ended.id, Kind: ended.kind, EndSeconds: ended.end.Seconds(),
			StoredLookups: measureRecovery(c.statistics.storedLookups, span),
			AbsentLookups: measureRecovery(c.statistics.absentLookups, span),
			Announces:     measureRecovery(c.statistics.announces, span),
		})
	}
}

// measureRecovery applies the definition in Recovery to the sorted calls that
// start in [span.start, span.end).
func measureRecovery(calls []callResult, span interval) RecoveryTime {
	findFirst := func(at history.Time) int {
		return sort.Search(len(calls), func(i int) bool { return calls[i].start >= at })
	}
	calls = calls[findFirst(span.start):findFirst(span.end)]
	runStart := 0
	for i := 0; i < len(calls) && i-runStart < recoveryRunLength; i++ {
		if !calls[i].succeeded {
			runStart = i + 1
		}
	}
	recovery := RecoveryTime{CallCount: len(calls)}
	switch {
	case runStart == len(calls):
	case runStart == 0:
		recovery.Seconds = new(0.0)
	default:
		recovery.Seconds = new((calls[runStart].start - span.start).Seconds())
	}
	return recovery
}
