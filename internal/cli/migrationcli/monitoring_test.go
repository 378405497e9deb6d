package migrationcli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/migration/completeness"
)

func TestBlockedPassesAreInTheMetricsAndTheWaiverPreview(t *testing.T) {
	first, second := identity.GenerateKey().ID(), identity.GenerateKey().ID()
	newPass := func(provider identity.PeerID) *completeness.Status {
		return &completeness.Status{
			CheckedCount: 400, MissingCount: 100, MissingShare: 0.25, BlockingProviderCount: 1, BlockingProviders: []completeness.ProviderStatus{{ID: provider, MissingCount: 100}},
		}
	}
	status := migration.Status{Conversion: newPass(first), FillCheck: newPass(second)}
	description, err := json.Marshal(status)
	if err != nil {
		t.Fatal(err)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) { collector{}.CollectState(description, metrics) }))
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
	}
	for name, expected := range map[string]float64{"wayfern_migration_v2_missing_ratio": 0.25, "wayfern_migration_blocking_providers": 2} {
		if values[name] != expected {
			t.Errorf("%s is %v, expected %v", name, values[name], expected)
		}
	}
	for provider, expected := range map[identity.PeerID]string{first: "v2 may lack 100 or more", second: "v1 may lack 100 or more"} {
		if preview := status.FormatWaiver(provider); !strings.Contains(preview, expected) {
			t.Errorf("the preview is %q, expected %q in it", preview, expected)
		}
	}
}
