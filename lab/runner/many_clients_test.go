package runner_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

// The machines serve about 30 lookups/s. Each client makes one every 5 s, and then one every 1.6 s.
func TestOccasionalClientsKeepTheGoodputOfAnOverload(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`{"name": "test", "duration": "70s", "join_duration": "60s", "ready_timeout": "2m", "coordinators": 1,
		"defaults": "production", "machines": {"peers": 265, "speed": 0.1},
		"cohorts": [{"name": "servers", "role": "server", "count": 30}, {"name": "clients", "role": "client", "count": 500}],
		"records": [{"name": "catalog", "count": 100, "over": "2s", "cohort": "servers", "providers": 5, "batch_size": 50}],
		"lookups": [
			{"rate": 15, "from": "5s", "cohort": "clients", "absent_share": 0.5},
			{"rate": 85, "from": "10s", "until": "55s", "cohort": "clients", "absent_share": 0.5},
			{"rate": 200, "from": "35s", "until": "55s", "cohort": "clients", "absent_share": 0.5}],
		"targets": [{"metric": "found", "min_share": 1, "from": "62s"}, {"metric": "not_found", "min_share": 1, "from": "62s"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	result, events := runScenario(t, s)
	if len(result.MissedTargets) > 0 || result.Check.ViolationCount > 0 {
		t.Errorf("expected recovery and no violation:\n%v", result)
	}
	for _, window := range []struct {
		start, end time.Duration
		minRate    float64
	}{{20 * time.Second, 35 * time.Second, 20}, {40 * time.Second, 55 * time.Second, 14}} {
		counts := countDefinite(result, events, window.start, window.end)
		rate := (counts[history.Found] + counts[history.NotFound]) / (window.end - window.start).Seconds()
		if t.Logf("%.1f answers/s from %v", rate, window.start); rate < window.minRate {
			t.Errorf("%.1f lookups/s were answered from %v to %v, expected at least %g", rate, window.start, window.end, window.minRate)
		}
	}
}
