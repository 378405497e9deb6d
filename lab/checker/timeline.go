package checker

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/wayfern/wayfern/internal/callstats"
	"github.com/wayfern/wayfern/lab/history"
)

const (
	// timelineBin is the length of one row of a Timeline.
	timelineBin = 10 * time.Second
	// maxBinCount is a day. The last bin has all later calls.
	maxBinCount = 8640
)

// Timeline describes a run over time.
type Timeline struct {
	// ReadySeconds is when the last machine had all its peers ready, or nil if one never had.
	ReadySeconds *float64      `json:"ready_s"`
	Bins         []TimelineBin `json:"bins"`
	// Calls is the calls between nodes in the whole run, on all machines.
	Calls callstats.Totals `json:"calls,omitempty"`
}

// TimelineBin has the calls that were scheduled in 10 s, and the state at its end.
type TimelineBin struct {
	StartSeconds float64       `json:"start_s"`
	Phase        history.Phase `json:"phase"`
	Adoption     float64       `json:"adoption"`
	// IsInFault means that the bin overlaps an injected fault or its allowance.
	IsInFault bool `json:"in_fault"`
	CallSummary
	// The usage is that of all machines.
	PeerCount      int              `json:"peers"`
	CoreCount      float64          `json:"cores"`
	BytesPerSecond float64          `json:"sent_bytes_per_second"`
	ResidentBytes  int64            `json:"resident_bytes"`
	Calls          callstats.Totals `json:"calls,omitempty"`
}

// CallSummary describes the lookups and announces of one period.
type CallSummary struct {
	Lookups   Rate         `json:"lookups"`
	Announces Rate         `json:"announces"`
	Contents  ContentRates `json:"contents"`
	// The percentiles are as in LatencySummary, and also nil without a lookup.
	FoundP50    *float64 `json:"found_p50_ms"`
	FoundP99    *float64 `json:"found_p99_ms"`
	NotFoundP50 *float64 `json:"not_found_p50_ms"`
	NotFoundP99 *float64 `json:"not_found_p99_ms"`
	// HopCount is the sum over Lookups.
	HopCount int `json:"hops"`

	latencies map[history.Outcome][]time.Duration
}

func (s *CallSummary) addLatency(outcome history.Outcome, latency time.Duration) {
	if s.latencies == nil {
		s.latencies = map[history.Outcome][]time.Duration{}
	}
	s.latencies[outcome] = append(s.latencies[outcome], latency)
}

func (s *CallSummary) setPercentiles() {
	s.FoundP50, s.FoundP99 = getMedianAndTail(s.latencies[history.Found])
	s.NotFoundP50, s.NotFoundP99 = getMedianAndTail(s.latencies[history.NotFound])
	s.latencies = nil
}

func (t *Timeline) getBin(at history.Time) *TimelineBin {
	index := int(min(max(at, 0)/timelineBin, maxBinCount-1))
	for len(t.Bins) <= index {
		t.Bins = append(t.Bins, TimelineBin{StartSeconds: float64(len(t.Bins)) * timelineBin.Seconds()})
	}
	return &t.Bins[index]
}

// addUsage charges what a machine used between two samples to the bin of their midpoint.
func (t *Timeline) addUsage(events []history.Event) {
	previous := map[int]*history.Event{}
	readyTime, isReady := history.Time(0), true
	for i := range events {
		usage := events[i].Usage
		if usage == nil {
			continue
		}
		if last := previous[usage.Machine]; usage.IsLast {
			readyTime, isReady = max(readyTime, usage.ReadyTime), isReady && usage.ReadyTime > 0
		} else if last != nil {
			bin := t.getBin((last.Time + events[i].Time) / 2)
			bin.PeerCount, bin.ResidentBytes = bin.PeerCount+usage.PeerCount, bin.ResidentBytes+usage.ResidentBytes
			bin.Calls = bin.Calls.Add(usage.Calls.Subtract(last.Usage.Calls))
			bin.CoreCount += (usage.CPUTime - last.Usage.CPUTime).Seconds() / timelineBin.Seconds()
			bin.BytesPerSecond += float64(usage.SentBytes-last.Usage.SentBytes) / timelineBin.Seconds()
		}
		previous[usage.Machine] = &events[i]
	}
	for _, last := range previous {
		t.Calls = t.Calls.Add(last.Usage.Calls)
	}
	if isReady && readyTime > 0 {
		t.ReadySeconds = new(readyTime.Seconds())
	}
}

func (c *checker) summarizeTimeline(events []history.Event) {
	t := &c.report.Timeline
	t.addUsage(events)
	for i := range t.Bins {
		bin := &t.Bins[i]
		span := interval{history.Time(i) * timelineBin, history.Time(i+1) * timelineBin}
		bin.IsInFault = c.faults.disturbance.overlaps(span)
		if index := findLastStarted(c.migration.adoption, span.end, func(s adoptionSample) history.Time { return s.start }); index >= 0 {
			bin.Adoption = c.migration.adoption[index].share
		}
		if index := findLastStarted(c.migration.policies, span.end, func(p policy) history.Time { return p.issued.end }); index >= 0 {
			bin.Phase = c.migration.policies[index].Phase
		}
		bin.setPercentiles()
	}
}

func getMedianAndTail(latencies []time.Duration) (p50, p99 *float64) {
	if len(latencies) == 0 {
		return nil, nil
	}
	slices.Sort(latencies)
	return GetPercentile(latencies, 500), GetPercentile(latencies, 990)
}

func formatPercentiles(p50, p99 *float64) string {
	parts := []string{"-", "-"}
	for i, value := range []*float64{p50, p99} {
		if value != nil {
			parts[i] = fmt.Sprintf("%.1f", *value)
		}
	}
	return strings.Join(parts, "/")
}

// String renders the timeline for a terminal.
func (t Timeline) String() string {
	var text strings.Builder
	if t.ReadySeconds != nil {
		fmt.Fprintf(&text, "All peers were ready at %.1f s.\n", *t.ReadySeconds)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "s\tphase\tadoption\tfault\tlookups\tfailed\tfound ms\tnot found ms\thops\tannounced\tfailed\tpeers\tcores\tMB/s\tMB\tcalls\tretransmissions\ttimeouts\trefusals") // a strings.Builder never fails
	for _, bin := range t.Bins {
		calls := bin.Calls.Sum()
		_, _ = fmt.Fprintf(table, "%.0f\t%s\t%.3f\t%t\t%d\t%d\t%s\t%s\t%.2f\t%d\t%d\t%d\t%.1f\t%.2f\t%d\t%d\t%d\t%d\t%d\n", bin.StartSeconds, bin.Phase, bin.Adoption, bin.IsInFault,
			bin.Lookups.Total, bin.Lookups.Total-bin.Lookups.Succeeded, formatPercentiles(bin.FoundP50, bin.FoundP99), formatPercentiles(bin.NotFoundP50, bin.NotFoundP99),
			float64(bin.HopCount)/float64(max(bin.Lookups.Total, 1)), bin.Announces.Total, bin.Announces.Total-bin.Announces.Succeeded, bin.PeerCount, bin.CoreCount, bin.BytesPerSecond/1e6, bin.ResidentBytes/1e6,
			calls.Calls, calls.Retransmissions, calls.Timeouts, calls.Refusals)
	}
	_, _ = fmt.Fprintln(table, "\ns\t"+contentColumns)
	for _, bin := range t.Bins {
		_, _ = fmt.Fprintf(table, "%.0f\t%v\n", bin.StartSeconds, bin.Contents)
	}
	t.writeCallBins(table)
	_ = table.Flush()
	return text.String()
}
