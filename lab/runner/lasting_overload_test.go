package runner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

// Lookups of about three times the capacity last for three record lifetimes. In new-only,
// no record in v1 can hide a lapse.
func TestRecordsOutlastALongOverload(t *testing.T) {
	for _, cohort := range []string{"new", "old"} {
		t.Run(cohort, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse(fmt.Appendf(nil, `{"name": "test", "duration": "140s", "coordinators": 1, "start_phase": "new-only",
				"defaults": "production", "machines": {"peers": 4, "speed": 0.04},
				"parameters": {"start_held": true, "start_new_only": true, "prefer_new_gate": 0.3, "new_only_gate": 0.4,
					"record_lifetime": "40s", "reannounce_interval": "18s", "clock_tolerance": "2s"},
				"cohorts": [
					{"name": "servers", "role": "server", "count": 12, "upgraded": [{"at": "0s", "share": 1}]},
					{"name": "new", "role": "client", "count": 2, "upgraded": [{"at": "0s", "share": 1}]},
					{"name": "old", "role": "client", "count": 2}],
				"records": [{"name": "renewed", "count": 400, "cohort": %q, "batch_size": 200, "tracked": 400}],
				"lookups": [{"rate": 5, "from": "5s", "cohort": "new"}, {"rate": 450, "from": "10s", "until": "130s", "cohort": "servers"}]}`, cohort))
			if err != nil {
				t.Fatal(err)
			}
			result, events := runScenario(t, s)
			counts := map[history.Outcome]int{}
			for _, e := range events {
				if e.Lookup != nil {
					counts[e.Lookup.Outcome]++
				}
			}
			if t.Logf("outcomes: %v", counts); counts[history.Found] == 0 || counts[history.Unavailable] < counts[history.Found] {
				t.Fatal("expected an overload that refuses most lookups, but not all")
			}
			if counts[history.NotFound] > 0 {
				t.Errorf("%d lookups of a running provider's records were NOT_FOUND:\n%v", counts[history.NotFound], result)
			}
		})
	}
}

// As in scale-overload.json, upgrades and a split fall into a bulk announce that nearly
// saturates the machines.
func TestBulkCallsEndWithinTwoTimeoutsAfterASplit(t *testing.T) {
	const idCount, timeout = 16000, time.Minute
	t.Parallel()
	s, err := scenario.Parse(fmt.Appendf(nil, `{"name": "test", "duration": "150s", "coordinators": 1,
		"defaults": "production", "machines": {"peers": 4, "speed": 0.02},
		"parameters": {"write_grace": "40s", "dwell": "20s", "reading_interval": "5s", "heartbeat_interval": "15s"},
		"cohorts": [
			{"name": "servers", "role": "server", "count": 30, "upgraded": [{"at": "0s", "share": 0.4}, {"at": "60s", "share": 0.8}]},
			{"name": "clients", "role": "client", "count": 10, "upgraded": [{"at": "0s", "share": 0.8}]}],
		"records": [{"name": "bulk", "background": true, "count": %d, "over": "80s", "cohort": "clients", "batch_size": 800, "timeout": %q}],
		"lookups": [{"rate": 1, "cohort": "clients", "absent_share": 1}],
		"timeline": [{"at": "30s", "action": "partition", "sides": [[{"machine_share": 0.3}]], "duration": "25s"}]}`, idCount, timeout))
	if err != nil {
		t.Fatal(err)
	}
	_, events := runScenario(t, s)
	endedCount := 0
	for _, e := range events {
		if call := e.BulkAnnounce; call != nil && e.Time-call.Start <= 2*timeout {
			endedCount += call.StoredCount + call.UnconfirmedCount
		}
	}
	if endedCount == 0 {
		t.Fatal("no call has ended in time, even before the split")
	}
	// A third of the seeds fail, so any change of the timing can reverse the result.
	knownbug.AllowFailure(t, 9, func(t testing.TB) {
		if endedCount != idCount {
			t.Errorf("the calls of %d of %d ids ended within %v", endedCount, idCount, 2*timeout)
		}
	})
}
