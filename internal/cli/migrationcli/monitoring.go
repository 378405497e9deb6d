package migrationcli

import (
	_ "embed" // for statusPanel
	"encoding/json"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayfern/wayfern/internal/migration"
)

// statusPanel is the script that draws the migration on the status page.
//
//go:embed panel.js
var statusPanel []byte

var (
	phase          = prometheus.NewDesc("wayfern_migration_phase", "Installed phase: 0 is serve-both, 1 prefer-new and 2 new-only.", nil, nil)
	adoption       = prometheus.NewDesc("wayfern_migration_adoption_ratio", "Adoption that decides forward steps.", nil, nil)
	held           = prometheus.NewDesc("wayfern_migration_held", "1 if automatic steps are stopped.", nil, nil)
	readingValid   = prometheus.NewDesc("wayfern_migration_reading_valid", "1 if the adoption counts toward the gates.", nil, nil)
	oldStopped     = prometheus.NewDesc("wayfern_migration_v1_writes_stopped", "1 if providers skip v1.", nil, nil)
	resumeNeeded   = prometheus.NewDesc("wayfern_migration_v1_resume_needed", "1 if v2 is losing its servers while providers skip v1.", nil, nil)
	missingShare   = prometheus.NewDesc("wayfern_migration_v2_missing_ratio", "Share of the scanned v1 records that holders could not convert into v2.", nil, nil)
	scannedCount   = prometheus.NewDesc("wayfern_migration_sampled_records", "v1 records that the current pass has scanned.", nil, nil)
	blockingCount  = prometheus.NewDesc("wayfern_migration_blocking_providers", "Providers whose unconverted records or pending fills of v1 block a pass.", nil, nil)
	awaitingPass   = prometheus.NewDesc("wayfern_migration_awaiting_sample", "1 if only a pass without a miss keeps a keyspace from being complete.", nil, nil)
	stepBackMargin = prometheus.NewDesc("wayfern_migration_step_back_margin_ratio", "Adoption above the gate of the current phase; below 0, a step back is coming.", nil, nil)
)

// collector implements node.GovernorCollector.
type collector struct{}

// Describe implements node.GovernorCollector.
func (collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{phase, adoption, held, readingValid, oldStopped, resumeNeeded, missingShare, scannedCount, blockingCount, awaitingPass, stepBackMargin} {
		descriptions <- description
	}
}

// CollectState implements node.GovernorCollector.
func (collector) CollectState(description []byte, metrics chan<- prometheus.Metric) {
	var status migration.Status
	if json.Unmarshal(description, &status) != nil {
		return // the leader has just changed to a coordinator without a governor
	}
	values := map[*prometheus.Desc]float64{phase: float64(status.Phase), adoption: status.Adoption}
	for description, isSet := range map[*prometheus.Desc]bool{
		held: status.Held, readingValid: status.IsReadingValid, awaitingPass: slices.ContainsFunc(status.Keyspaces, migration.KeyspaceStatus.IsAwaitingPass),
		oldStopped: status.OldWrites != nil, resumeNeeded: status.OldWrites != nil && status.OldWrites.IsResumeNeeded,
	} {
		if values[description] = 0; isSet {
			values[description] = 1
		}
	}
	if pass := status.Conversion; pass != nil {
		values[missingShare], values[scannedCount], values[blockingCount] = pass.MissingShare, float64(pass.CheckedCount), float64(pass.BlockingProviderCount)
	}
	if pass := status.FillCheck; pass != nil {
		values[blockingCount] += float64(pass.BlockingProviderCount)
	}
	if gate := status.StepBackGate; gate != nil {
		values[stepBackMargin] = status.StepBackAdoption - gate.Threshold
	}
	for description, value := range values {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value)
	}
}
