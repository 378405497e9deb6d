package projection_test

import (
	"math"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/lab/projection"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/lab/world"
)

func TestSummaryDescribesTheEndOfARun(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"name": "test", "duration": "50s", "coordinators": 1, "defaults": "production",
		"cohorts": [{"name": "servers", "role": "server", "count": 9}, {"name": "clients", "role": "client", "count": 3}],
		"records": [{"name": "catalog", "count": 4, "cohort": "clients"}],
		"lookups": [{"rate": 10, "cohort": "clients", "absent_share": 0.5}]}`))
	if err != nil {
		t.Fatal(err)
	}
	_, events, err := runner.Run(t.Context(), s, runner.Options{NewWorld: func(c world.Config) (world.World, error) { return simulation.NewWorld(c, nil), nil }})
	if err != nil {
		t.Fatal(err)
	}
	summary, err := projection.Summarize(events)
	switch {
	case err != nil:
		t.Fatal(err)
	case summary.ServerCount != 9 || summary.ClientCount != 3 || summary.SuccessShare != 1 || math.Abs(summary.LookupRate-10) > 2:
		t.Errorf("got %+v, expected the scenario's peers and lookups", summary)
	case summary.CoordinatorByteRate <= 0 || summary.ClientCallByteRate <= 0 || summary.CoordinatorByteRate+summary.ClientCallByteRate >= summary.ByteRate:
		t.Errorf("got %+v, expected coordinators and clients to cause a part of the bytes", summary)
	case summary.BytesPerRecord < 9*100:
		t.Errorf("a record took %.0f B, expected at least 100 B for each of 9 servers", summary.BytesPerRecord)
	}
	if _, err := projection.NewReport(summary, summary, summary); err == nil {
		t.Error("a simulated history was accepted as the measured one")
	}
	if _, err := projection.Summarize(events[:len(events)/10]); err == nil {
		t.Error("a history without lookups at its end was accepted")
	}
}

func TestProjectionScalesEachCause(t *testing.T) {
	measured := projection.Summary{ByteRate: 200, CoordinatorByteRate: 30, CoordinatorCoreCount: 1}
	simulated := projection.Summary{ByteRate: 100, CoordinatorByteRate: 10, ClientCallByteRate: 50, BytesPerRecord: 5400}
	large := projection.Summary{ServerCount: 30_000, ClientCount: 1000, ByteRate: 3_060_000, CoordinatorByteRate: 1000, WriteByteRate: 10_000, ClientCallByteRate: 50_000, BytesPerRecord: 20_000}
	report, err := projection.NewReport(measured, simulated, large)
	if err != nil {
		t.Fatal(err)
	}
	p := report.Projected
	for name, pair := range map[string][2]float64{
		"PerClient": {p.PerClient, 100}, "Coordinators": {p.Coordinators, 6000}, "Upkeep": {p.Upkeep, 200}, "ClientCalls": {p.ClientCalls, 1000},
		"BulkWrites": {p.BulkWrites, 2083}, "SparseWrites": {p.SparseWrites, 24_551}, "ChurnCopies": {p.ChurnCopies, 30_000},
	} {
		if math.Round(pair[0]) != pair[1] {
			t.Errorf("%s is %.1f, expected %.0f", name, pair[0], pair[1])
		}
	}
	if !strings.Contains(report.String(), "Projected, not measured") {
		t.Errorf("the report does not label its projection:\n%s", report)
	}
}
