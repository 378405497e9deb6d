package compare

import (
	"fmt"
	"io"
)

// TimedReport has the figures of a timed scenario. A speedup is Row.P99Speedup.
type TimedReport struct {
	FirstProviderP99Speedup Number `json:"first_provider_p99_speedup"`
	NotFoundP99Speedup      Number `json:"not_found_p99_speedup"`
	GatewayP99Speedup       Number `json:"gateway_p99_speedup"`

	Rows    []Row     `json:"latencies"`
	Wayfern Resources `json:"wayfern_resources"`
	Peer    Resources `json:"peer_resources"`
}

func newTimedReport(recording *Recording, peerRun *Run, wayfern, peer []sample) *TimedReport {
	report := &TimedReport{Wayfern: measureResources(recording, &recording.Run), Peer: measureResources(recording, peerRun)}
	floors, speedups := computeFloors(recording, wayfern), Figures{}
	for _, c := range listClasses(recording) {
		if row := c.newRow(wayfern, peer, floors); row.Wayfern.Count > 0 {
			report.Rows, speedups = append(report.Rows, row), append(speedups, Figure{row.Name, float64(row.P99Speedup)})
		}
	}
	report.FirstProviderP99Speedup = Number(speedups.get(formatRowName(clientCohort, kindFound)))
	report.NotFoundP99Speedup = Number(speedups.get(formatRowName(clientCohort, kindNotFound)))
	report.GatewayP99Speedup = Number(speedups.get(formatRowName(gatewayCohort, kindFound)))
	return report
}

func (l Latency) String() string {
	if l.Count == 0 {
		return "-"
	}
	text := fmt.Sprintf("%.0f / %.0f", l.P50, l.P99)
	if l.FailedCount > 0 {
		text += fmt.Sprintf(" (%d failed)", l.FailedCount)
	}
	return text
}

func (r *TimedReport) writeTables(table io.Writer) {
	fmt.Fprint(table, "p50 / p99, ms\tcalls\tWayfern\tkad-dht\tfloor\tp99 speedup\thops, mean / max\trequests\n")
	for _, row := range r.Rows {
		fmt.Fprintf(table, "%s\t%d\t%v\t%v\t%v\t%s\t%.2f / %d\t%.1f\n", row.Name, row.Wayfern.Count, row.Wayfern, row.Peer, row.Floor, row.P99Speedup,
			row.Wayfern.MeanHopCount, row.Wayfern.MaxHopCount, row.Wayfern.MeanRequestCount)
	}
	fmt.Fprint(table, "\nwhole network\tadded per lookup\tupkeep per server\tbusy cores, mean / peak\tpeak memory\n")
	fmt.Fprintf(table, "Wayfern\t%s\nkad-dht\t%s\n", r.Wayfern.formatCells(), r.Peer.formatCells())
	fmt.Fprintf(table, "\nfirst_provider_p99_speedup\t%s\nnot_found_p99_speedup\t%s\ngateway_p99_speedup\t%s\n",
		r.FirstProviderP99Speedup, r.NotFoundP99Speedup, r.GatewayP99Speedup)
}

func (r Resources) formatCells() string {
	return fmt.Sprintf("%.1f kB, %.1f ms\t%.0f B/s, %.2f ms/s\t%.1f / %.1f\t%.1f GB", r.PerLookup.Bytes/1e3, r.PerLookup.CPUMilliseconds,
		r.Upkeep.Bytes, r.Upkeep.CPUMilliseconds, r.MeanCoreCount, r.PeakCoreCount, float64(r.PeakResidentBytes)/1e9)
}
