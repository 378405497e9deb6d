package runner_test

import (
	"fmt"
	"testing"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

// Single announces arrive faster than the provider's disk commits them, for several record lifetimes.
func TestRecordsOutlastSlowDisksUnderAnnounces(t *testing.T) {
	for name, upgradedShare := range map[string]int{"old provider": 0, "new provider": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse(fmt.Appendf(nil, `{"name": "test", "duration": "8m", "coordinators": 1, "start_phase": "new-only", "defaults": "production",
				"parameters": {"start_held": true, "start_new_only": true, "prefer_new_gate": 0.3, "new_only_gate": 0.4,
					"record_lifetime": "2m", "reannounce_interval": "54s", "clock_tolerance": "2s"},
				"cohorts": [
					{"name": "servers", "role": "server", "count": 10, "upgraded": [{"at": "0s", "share": 1}]},
					{"name": "readers", "role": "client", "count": 2, "upgraded": [{"at": "0s", "share": 1}]},
					{"name": "provider", "role": "client", "count": 1, "upgraded": [{"at": "0s", "share": %d}]}],
				"records": [
					{"name": "renewed", "count": 100, "cohort": "provider", "batch_size": 100},
					{"name": "steady", "count": 480, "at": "5s", "over": "475s", "cohort": "provider"}],
				"lookups": [{"rate": 1, "from": "5s", "cohort": "readers", "group": "renewed"}],
				"timeline": [{"at": "5s", "action": "slow_disk", "fsync_delay": "1200ms", "select": [{"role": "server"}, {"cohort": "provider"}]}]}`, upgradedShare))
			if err != nil {
				t.Fatal(err)
			}
			_, events := runScenario(t, s)
			counts := map[history.Outcome]int{}
			for _, e := range events {
				if e.Lookup != nil {
					counts[e.Lookup.Outcome]++
				}
			}
			if len(counts) != 1 || counts[history.Found] == 0 {
				t.Errorf("the lookups of a running provider's records had the outcomes %v, expected only FOUND", counts)
			}
		})
	}
}
