package compare

import (
	"fmt"
	"runtime"
	"strings"
	"text/tabwriter"

	"github.com/wayfern/wayfern/lab/compare/peernet"
)

// Report is the result of a comparison. A speedup is Row.P99Speedup, or nil without samples.
type Report struct {
	FirstProviderP99Speedup *float64 `json:"first_provider_p99_speedup"`
	NotFoundP99Speedup      *float64 `json:"not_found_p99_speedup"`
	GatewayP99Speedup       *float64 `json:"gateway_p99_speedup"`
	// WrongAnswerCount is Wayfern's false answers, and ViolationCount all its broken promises.
	WrongAnswerCount     int `json:"wrong_answer_count"`
	ViolationCount       int `json:"violation_count"`
	PeerWrongAnswerCount int `json:"peer_wrong_answer_count"`

	Rows    []Row     `json:"latencies"`
	Wayfern Resources `json:"wayfern_resources"`
	Peer    Resources `json:"peer_resources"`

	Scenario  string `json:"scenario"`
	Seed      uint64 `json:"seed"`
	CoreCount int    `json:"core_count"`
}

// NewReport judges both runs. peerRun is empty if the peer did not run.
func NewReport(recording *Recording, peerRun *Run) *Report {
	wayfern, peer := judgeCalls(recording.Events), judgeCalls(peerRun.Events)
	report := &Report{
		WrongAnswerCount: max(recording.WrongAnswerCount, countWrongAnswers(wayfern)), ViolationCount: recording.ViolationCount, PeerWrongAnswerCount: countWrongAnswers(peer),
		Wayfern: measureResources(recording, &recording.Run), Peer: measureResources(recording, peerRun),
		Scenario: recording.Scenario.Name, Seed: recording.Scenario.Seed, CoreCount: runtime.GOMAXPROCS(0),
	}
	floors, speedups := computeFloors(recording, wayfern), map[string]*float64{}
	for _, c := range listClasses(recording) {
		if row := c.newRow(wayfern, peer, floors); row.Wayfern.Count > 0 {
			report.Rows, speedups[row.Name] = append(report.Rows, row), row.P99Speedup
		}
	}
	report.FirstProviderP99Speedup = speedups[formatRowName(clientCohort, kindFound)]
	report.NotFoundP99Speedup = speedups[formatRowName(clientCohort, kindNotFound)]
	report.GatewayP99Speedup = speedups[formatRowName(peernet.GatewayCohort, kindFound)]
	return report
}

// HasPassed reports whether Wayfern kept its promises, whatever its speed.
func (r *Report) HasPassed() bool { return r.WrongAnswerCount == 0 && r.ViolationCount == 0 }

func countWrongAnswers(samples []sample) (count int) {
	for _, s := range samples {
		if s.isWrong {
			count++
		}
	}
	return count
}

func formatNumber(format string, number *float64, missing string) string {
	if number == nil {
		return missing
	}
	return fmt.Sprintf(format, *number)
}

func formatSpeedup(speedup *float64) string { return formatNumber("%.2f", speedup, "-") }

func (l Latency) String() string {
	if l.Count == 0 {
		return "-"
	}
	text := formatNumber("%.0f", l.P50, "inf") + " / " + formatNumber("%.0f", l.P99, "inf")
	if l.FailedCount > 0 {
		text += fmt.Sprintf(" (%d failed)", l.FailedCount)
	}
	return text
}

// String renders the report for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Scenario %s, seed %d, %d cores\n\n", r.Scenario, r.Seed, r.CoreCount)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "first_provider_p99_speedup\t%s\nnot_found_p99_speedup\t%s\ngateway_p99_speedup\t%s\n",
		formatSpeedup(r.FirstProviderP99Speedup), formatSpeedup(r.NotFoundP99Speedup), formatSpeedup(r.GatewayP99Speedup))
	fmt.Fprintf(table, "wrong_answer_count\t%d\nviolation_count\t%d\npeer_wrong_answer_count\t%d\n", r.WrongAnswerCount, r.ViolationCount, r.PeerWrongAnswerCount)
	fmt.Fprint(table, "\np50 / p99, ms\tcalls\tWayfern\tkad-dht\tfloor\tp99 speedup\thops, mean / max\trequests\n")
	for _, row := range r.Rows {
		fmt.Fprintf(table, "%s\t%d\t%v\t%v\t%v\t%s\t%.2f / %d\t%.1f\n", row.Name, row.Wayfern.Count, row.Wayfern, row.Peer, row.Floor, formatSpeedup(row.P99Speedup),
			row.Wayfern.MeanHopCount, row.Wayfern.MaxHopCount, row.Wayfern.MeanRequestCount)
	}
	fmt.Fprint(table, "\nwhole network\tadded per lookup\tupkeep per server\tbusy cores, mean / peak\tpeak memory\n")
	fmt.Fprintf(table, "Wayfern\t%s\nkad-dht\t%s\n", r.Wayfern.formatCells(), r.Peer.formatCells())
	_ = table.Flush() // a strings.Builder does not fail
	return text.String()
}

func (r Resources) formatCells() string {
	return fmt.Sprintf("%.1f kB, %.1f ms\t%.0f B/s, %.2f ms/s\t%.1f / %.1f\t%.1f GB", r.PerLookup.Bytes/1e3, r.PerLookup.CPUMilliseconds,
		r.Upkeep.Bytes, r.Upkeep.CPUMilliseconds, r.MeanCoreCount, r.PeakCoreCount, float64(r.PeakResidentBytes)/1e9)
}
