package compare

import (
	"fmt"
	"io"
)

// TimedReport has the figures of a timed scenario. A speedup is Row.P99Speedup, or nil without samples.
type TimedReport struct {
	FirstProviderP99Speedup *float64 `json:"first_provider_p99_speedup"`
	NotFoundP99Speedup      *float64 `json:"not_found_p99_speedup"`
	GatewayP99Speedup       *float64 `json:"gateway_p99_speedup"`

	Rows    []Row     `json:"latencies"`
	Wayfern Resources `json:"wayfern_resources"`
	Peer    Resources `json:"peer_resources"`
}

func newTimedReport(recording *Recording, peerRun *Run, wayfern, peer []sample) *TimedReport {
	report := &TimedReport{Wayfern: measureResources(recording, &recording.Run), Peer: measureResources(recording, peerRun)}
	floors, speedups := computeFloors(recording, wayfern), map[string]*float64{}
	for _, c := range listClasses(recording) {
		if row := c.newRow(wayfern, peer, floors); row.Wayfern.Count > 0 {
			report.Rows, speedups[row.Name] = append(report.Rows, row), row.P99Speedup
		}
	}
	report.FirstProviderP99Speedup = speedups[formatRowName(clientCohort, kindFound)]
	report.NotFoundP99Speedup = speedups[formatRowName(clientCohort, kindNotFound)]
	report.GatewayP99Speedup = speedups[formatRowName(gatewayCohort, kindFound)]
	return report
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

func (r *TimedReport) writeTables(table io.Writer) {
	fmt.Fprint(table, "p50 / p99, ms\tcalls\tWayfern\tkad-dht\tfloor\tp99 speedup\thops, mean / max\trequests\n")
	for _, row := range r.Rows {
		fmt.Fprintf(table, "%s\t%d\t%v\t%v\t%v\t%s\t%.2f / %d\t%.1f\n", row.Name, row.Wayfern.Count, row.Wayfern, row.Peer, row.Floor, formatSpeedup(row.P99Speedup),
			row.Wayfern.MeanHopCount, row.Wayfern.MaxHopCount, row.Wayfern.MeanRequestCount)
	}
	fmt.Fprint(table, "\nwhole network\tadded per lookup\tupkeep per server\tbusy cores, mean / peak\tpeak memory\n")
	fmt.Fprintf(table, "Wayfern\t%s\nkad-dht\t%s\n", r.Wayfern.formatCells(), r.Peer.formatCells())
	fmt.Fprintf(table, "\nfirst_provider_p99_speedup\t%s\nnot_found_p99_speedup\t%s\ngateway_p99_speedup\t%s\n",
		formatSpeedup(r.FirstProviderP99Speedup), formatSpeedup(r.NotFoundP99Speedup), formatSpeedup(r.GatewayP99Speedup))
}

func (r Resources) formatCells() string {
	return fmt.Sprintf("%.1f kB, %.1f ms\t%.0f B/s, %.2f ms/s\t%.1f / %.1f\t%.1f GB", r.PerLookup.Bytes/1e3, r.PerLookup.CPUMilliseconds,
		r.Upkeep.Bytes, r.Upkeep.CPUMilliseconds, r.MeanCoreCount, r.PeakCoreCount, float64(r.PeakResidentBytes)/1e9)
}
