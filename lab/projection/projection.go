package projection

import (
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/wayfern/wayfern/internal/config"
)

// The production network.
const (
	serverCount = 60_000
	clientCount = 600_000
	recordCount = 2e9
	// newRecordRate, per second, replaces half of the records each day.
	newRecordRate    = recordCount / 2 / (24 * 60 * 60)
	reannouncePeriod = 22 * time.Hour
)

// Report has three runs, and what they project.
type Report struct {
	// Measured and Simulated ran the same scenario.
	Measured  Summary `json:"measured"`
	Simulated Summary `json:"simulated"`
	// Large simulated the production number of servers, with fewer clients and records.
	Large     Summary   `json:"large"`
	Projected Projected `json:"projected"`
}

// Projected has the bytes per second of the production network. No run measured them.
type Projected struct {
	// ByteFactor, the measured bytes over the simulated ones, is in all other fields.
	ByteFactor float64 `json:"byte_factor"`
	// PerClient is the requests and replies of one client's lookups and upkeep.
	PerClient float64 `json:"per_client"`
	// Coordinators is what they send together.
	Coordinators float64 `json:"coordinators"`
	// The other fields are requests and replies per server.
	Upkeep      float64 `json:"upkeep"`
	ClientCalls float64 `json:"client_calls"`
	// BulkWrites has the new records at the cost of Simulated, and free renewals.
	BulkWrites float64 `json:"bulk_writes"`
	// SparseWrites has the new records and all renewals at the cost of Large,
	// where a write has about one record.
	SparseWrites float64 `json:"sparse_writes"`
	// ChurnCopies has every departed server's records written again, in bulk.
	ChurnCopies float64 `json:"churn_copies"`
}

// NewReport fails if a run lacks what the projection divides by.
func NewReport(measured, simulated, large Summary) (*Report, error) {
	switch {
	case measured.CoordinatorCoreCount == 0:
		return nil, errors.New("the measured history has no CPU time of coordinators, expected a run without --simulate")
	case simulated.ClientCallByteRate == 0 || large.ClientCallByteRate == 0 || large.ClientCount == 0 || large.ServerCount == 0:
		return nil, errors.New("a simulated history has no calls of clients, expected a run with --simulate, servers and clients")
	}
	factor := measured.ByteRate / simulated.ByteRate
	perServer, perLargeServer := factor/serverCount, factor/float64(large.ServerCount)
	perClient := factor * large.ClientCallByteRate / float64(large.ClientCount)
	return &Report{measured, simulated, large, Projected{
		ByteFactor:   factor,
		PerClient:    perClient,
		Coordinators: measured.CoordinatorByteRate / simulated.CoordinatorByteRate * large.CoordinatorByteRate * serverCount / float64(large.ServerCount),
		Upkeep:       perLargeServer * (large.ByteRate - large.WriteByteRate - large.ClientCallByteRate),
		ClientCalls:  perClient * clientCount / serverCount,
		BulkWrites:   perServer * newRecordRate * simulated.BytesPerRecord,
		SparseWrites: perServer * (newRecordRate + recordCount/reannouncePeriod.Seconds()) * large.BytesPerRecord,
		ChurnCopies:  perServer * recordCount * config.NewProductionParameters().ChurnRate / time.Hour.Seconds() * simulated.BytesPerRecord,
	}}, nil
}

// summaryRows is the first table of a report.
var summaryRows = []struct {
	name, format string
	getValue     func(*Summary) float64
}{
	{"servers", "%.0f", func(s *Summary) float64 { return float64(s.ServerCount) }},
	{"clients", "%.0f", func(s *Summary) float64 { return float64(s.ClientCount) }},
	{"all ready, s", "%.0f", func(s *Summary) float64 { return s.ReadySeconds }},
	{"lookups/s", "%.0f", func(s *Summary) float64 { return s.LookupRate }},
	{"definite answers, %", "%.3f", func(s *Summary) float64 { return 100 * s.SuccessShare }},
	{"mean hops", "%.2f", func(s *Summary) float64 { return s.MeanHopCount }},
	{"found p50, ms", "%.0f", func(s *Summary) float64 { return s.FoundP50 }},
	{"found p99, ms", "%.0f", func(s *Summary) float64 { return s.FoundP99 }},
	{"not found p50, ms", "%.0f", func(s *Summary) float64 { return s.NotFoundP50 }},
	{"not found p99, ms", "%.0f", func(s *Summary) float64 { return s.NotFoundP99 }},
	{"sent per peer, B/s", "%.0f", func(s *Summary) float64 { return s.ByteRate / float64(s.ServerCount+s.ClientCount) }},
	{"sent by coordinators, kB/s", "%.0f", func(s *Summary) float64 { return s.CoordinatorByteRate / 1000 }},
	{"cores of coordinators", "%.2f", func(s *Summary) float64 { return s.CoordinatorCoreCount }},
	{"writes per record, B", "%.0f", func(s *Summary) float64 { return s.BytesPerRecord }},
}

// String renders the report for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	addText := func(format string, arguments ...any) { _, _ = fmt.Fprintf(table, format, arguments...) } // a strings.Builder never fails
	addText("last 30 s\tmeasured\tsimulated\tlarge, simulated\n")
	for _, row := range summaryRows {
		addText("%s", row.name)
		for _, s := range []*Summary{&r.Measured, &r.Simulated, &r.Large} {
			if value := row.getValue(s); value == 0 {
				addText("\t-")
			} else {
				addText("\t"+row.format, value)
			}
		}
		addText("\n")
	}
	p := &r.Projected
	addText("\nProjected, not measured: %d servers, %d clients and %.0f records, at %.2f times the simulated bytes\n", serverCount, clientCount, recordCount, p.ByteFactor)
	addText("per client, B/s\t%.0f\n", p.PerClient)
	addText("sent by coordinators, kB/s\t%.0f\n", p.Coordinators/1000)
	addText("per server: upkeep, B/s\t%.0f\n", p.Upkeep)
	addText("per server: calls of clients, B/s\t%.0f\n", p.ClientCalls)
	addText("per server: writes, B/s\t%.0f in bulk, to %.0f one by one\n", p.BulkWrites, p.SparseWrites)
	addText("per server: copies after churn, B/s\t%.0f\n", p.ChurnCopies)
	_ = table.Flush()
	return text.String()
}
