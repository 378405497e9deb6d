package compare

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
)

// Latency has nearest-rank percentiles in milliseconds.
type Latency struct {
	Count int `json:"count"`
	// FailedCount is the calls without the right answer, which are infinitely slow.
	FailedCount int    `json:"failed_count"`
	P50         Number `json:"p50_ms"`
	P90         Number `json:"p90_ms"`
	P99         Number `json:"p99_ms"`
	// MeanHopCount, MaxHopCount and MeanRequestCount are reported only by Wayfern's lookups.
	MeanHopCount     float64 `json:"mean_hops,omitempty"`
	MaxHopCount      int     `json:"max_hops,omitempty"`
	MeanRequestCount float64 `json:"mean_requests,omitempty"`
	// Percentiles has p1 to p100, rounded, but for the infinite ones.
	Percentiles []int `json:"percentiles_ms,omitempty"`
}

// IsZero omits a Latency without samples from JSON.
func (l Latency) IsZero() bool { return l.Count == 0 }

// Row compares one class of calls.
type Row struct {
	Name    string  `json:"name"`
	Wayfern Latency `json:"wayfern"`
	Peer    Latency `json:"peer"`
	// Floor is absent for announces.
	Floor Latency `json:"floor,omitzero"`
	// P99Speedup is the peer's p99 over Wayfern's, or NaN if the peer's is infinite.
	P99Speedup Number `json:"p99_speedup"`
}

// class selects the samples of one row.
type class struct {
	name     string
	contains func(sample) bool
}

func (c class) narrow(suffix string, contains func(sample) bool) class {
	return class{c.name + "/" + suffix, func(s sample) bool { return c.contains(s) && contains(s) }}
}

func formatRowName(cohort string, kind callKind) string { return cohort + "/" + string(kind) }

// listClasses returns the classes of a recording, some of which may be empty.
func listClasses(recording *Recording) (classes []class) {
	starts, versions := recording.indexStarts(), []history.Version{history.V2, history.V1}
	crashTime := getCrashTime(recording.Scenario, recording.LoadStart)
	for _, cohort := range recording.Scenario.Cohorts {
		measured := getMeasuredWindow(recording.Scenario, recording.LoadStart, cohort.Name)
		for _, kind := range []callKind{kindFound, kindNotFound} {
			all := class{formatRowName(cohort.Name, kind), func(s sample) bool { return s.kind == kind && starts[s.caller].Cohort == cohort.Name }}
			calm := class{all.name, func(s sample) bool { return all.contains(s) && measured.contains(s.start) }}
			classes = append(classes, calm, all.narrow("after_crash", func(s sample) bool { return s.start >= crashTime }))
			if kind == kindFound && !isColdCohort(recording.Scenario, cohort.Name) {
				classes = append(classes, calm.narrow("unpopular", func(s sample) bool { return s.isFirstRequest }))
			}
			if cohort.Name != clientCohort {
				continue
			}
			for _, reader := range versions {
				byReader := calm.narrow(fmt.Sprintf("reader_v%d", reader), func(s sample) bool { return starts[s.caller].Version == reader })
				if kind == kindNotFound {
					classes = append(classes, byReader)
					continue
				}
				for _, provider := range versions {
					classes = append(classes, byReader.narrow(fmt.Sprintf("provider_v%d", provider), func(s sample) bool { return starts[s.provider].Version == provider }))
				}
			}
		}
	}
	announces := class{string(kindAnnounce), func(s sample) bool { return s.kind == kindAnnounce }}
	classes = append(classes, announces)
	for _, provider := range versions {
		classes = append(classes, announces.narrow(fmt.Sprintf("provider_v%d", provider), func(s sample) bool { return starts[s.caller].Version == provider }))
	}
	return classes
}

func (c class) summarizeLatency(samples []sample) (summary Latency) {
	var latencies []time.Duration
	for _, s := range samples {
		if c.contains(s) {
			if latencies = append(latencies, s.latency); s.latency == checker.InfiniteLatency {
				summary.FailedCount++
			}
			summary.MeanHopCount, summary.MaxHopCount = summary.MeanHopCount+float64(s.hopCount), max(summary.MaxHopCount, s.hopCount)
			summary.MeanRequestCount += float64(s.requestCount)
		}
	}
	if summary.Count = len(latencies); summary.Count == 0 {
		missing := Number(math.NaN())
		return Latency{P50: missing, P90: missing, P99: missing}
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) Number {
		return Number(*cmp.Or(checker.GetPercentile(latencies, 10*percent), new(math.Inf(1))))
	}
	for percent := 1; percent <= 100 && getPercentile(percent).isFinite(); percent++ {
		summary.Percentiles = append(summary.Percentiles, int(math.Round(float64(getPercentile(percent)))))
	}
	summary.MeanHopCount, summary.MeanRequestCount = summary.MeanHopCount/float64(summary.Count), summary.MeanRequestCount/float64(summary.Count)
	summary.P50, summary.P90, summary.P99 = getPercentile(50), getPercentile(90), getPercentile(99)
	return summary
}

func (c class) newRow(wayfern, peer, floors []sample) Row {
	row := Row{Name: c.name, Wayfern: c.summarizeLatency(wayfern), Peer: c.summarizeLatency(peer), Floor: c.summarizeLatency(floors)}
	if row.P99Speedup = row.Peer.P99 / row.Wayfern.P99; !row.P99Speedup.isFinite() {
		row.P99Speedup = Number(math.NaN())
	}
	return row
}
