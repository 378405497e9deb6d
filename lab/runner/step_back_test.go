package runner_test

import (
	"fmt"
	"testing"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

func TestStepsBackFromNewOnlyWithAndWithoutResumingV1Writes(t *testing.T) {
	const resume = `, {"at": "14s", "action": "resume_v1_writes"}`
	for _, startsNewOnly := range []bool{false, true} {
		for _, command := range []string{"", resume} {
			t.Run(fmt.Sprintf("start_new_only=%t,resume=%t", startsNewOnly, command != ""), func(t *testing.T) {
				t.Parallel()
				s, err := scenario.Parse(fmt.Appendf(nil, `{"name": "test", "duration": "50s", "coordinators": 1, "start_phase": "new-only",
					"parameters": {"start_held": true, "start_new_only": %t, "new_only_gate": 0.75, "record_lifetime": "12s", "write_grace": "2s"},
					"cohorts": [
						{"name": "servers", "role": "server", "count": 12, "upgraded": [{"at": "0s", "share": 1}]},
						{"name": "new", "role": "client", "count": 4, "upgraded": [{"at": "0s", "share": 1}]},
						{"name": "old", "role": "client", "count": 1}],
					"records": [
						{"name": "hidden", "count": 20, "at": "8s", "over": "30s", "cohort": "new", "tracked": 20},
						{"name": "bridged", "count": 5, "over": "30s", "cohort": "old", "tracked": 5}],
					"lookups": [{"rate": 2, "cohort": "new", "absent_share": 0.3}, {"rate": 2, "cohort": "old", "absent_share": 0.3}],
					"timeline": [{"at": "10s", "action": "step_back"}, {"at": "25s", "action": "step_back"}%s],
					"expected_phases": ["new-only", "prefer-new", "serve-both"]}`, startsNewOnly, command))
				if err != nil {
					t.Fatal(err)
				}
				result, events := runScenario(t, s)
				leakCount := countEvents(events, func(e history.Event) bool {
					return e.PrivacyProbe != nil && e.PrivacyProbe.Site == history.SiteNewPeerMessage
				})
				reportCount := countEvents(events, func(e history.Event) bool { return e.NewOnlyReported != nil })
				if !result.Passed || reportCount != 1 || (leakCount > 0) != (command != "") {
					t.Errorf("got %d reports of new-only and %d messages of new clients with a multihash:\n%v", reportCount, leakCount, result)
				}
			})
		}
	}
}
