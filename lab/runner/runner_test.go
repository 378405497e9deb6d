package runner_test

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/lab/world"
)

// newScenario returns 12 servers and 4 clients under load for 12 s, with more members.
func newScenario(t *testing.T, members string) *scenario.Scenario {
	t.Helper()
	t.Parallel()
	s, err := scenario.Parse([]byte(`{"name": "test", "duration": "12s", "coordinators": 1,
		"cohorts": [{"name": "servers", "role": "server", "count": 12}, {"name": "clients", "role": "client", "count": 4}],
		"records": [{"name": "catalog", "count": 4, "cohort": "clients", "tracked": 1}],
		"lookups": [{"rate": 5, "from": "1s", "cohort": "clients", "absent_share": 0.5, "timeout": "1s"}]` + members + `}`))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func newSimulation(c world.Config) (world.World, error) { return simulation.NewWorld(c, nil), nil }

func runScenario(t *testing.T, s *scenario.Scenario) (*runner.Result, []history.Event) {
	t.Helper()
	result, events, err := runner.Run(t.Context(), s, runner.Options{NewWorld: newSimulation})
	if err != nil {
		t.Fatal(err)
	}
	return result, events
}

func countEvents(events []history.Event, isMatch func(history.Event) bool) int {
	return len(slices.DeleteFunc(slices.Clone(events), func(event history.Event) bool { return !isMatch(event) }))
}

func TestEachFaultTakesEffectAndIsUndone(t *testing.T) {
	const servers = `"select": [{"role": "server"}]`
	for name, members := range map[string]string{
		"crash":       `"action": "crash", ` + servers,
		"pause":       `"action": "pause", ` + servers,
		"mute":        `"action": "mute", ` + servers,
		"ping only":   `"action": "ping_only", ` + servers,
		"bad replies": `"action": "bad_replies", "behavior": "truncated_pages", ` + servers,
		"slow link":   `"action": "slow_link", "link": {"loss": 1}, ` + servers,
		"clock skew":  `"action": "clock_skew", "offset": "1h", "select": [{"role": "client"}]`,
		"partition":   `"action": "partition", "sides": [[{"role": "client"}]]`,
		"outbound":    `"action": "partition", "sides": [[{"role": "client"}]], "drop": "outbound"`,
		"inbound":     `"action": "partition", "sides": [[{"role": "client"}]], "drop": "inbound"`,
	} {
		t.Run(name, func(t *testing.T) {
			result, _ := runScenario(t, newScenario(t, `, "timeline": [{"at": "2s", "duration": "3s", `+members+`}],
				"checks": {"recovery_allowance": "3s"},
				"targets": [{"metric": "found", "min_share": 1, "from": "2s", "until": "4s"}, {"metric": "found", "min_share": 1, "from": "8s"}]`))
			during, after := result.Targets[0], result.Targets[1]
			if during.Measured.Total == 0 || during.Measured.Succeeded > 0 || !after.IsMet || result.Passed || result.Check.ViolationCount > 0 {
				t.Errorf("expected no success during the fault, no failure after it, and a missed target:\n%v", result)
			}
		})
	}
}

func TestCutLinksExcuseNoFailure(t *testing.T) {
	for name, members := range map[string]string{"both ways": ``, "one way": `, "one_way": true`} {
		t.Run(name, func(t *testing.T) {
			result, events := runScenario(t, newScenario(t, `, "timeline": [{"at": "2s", "duration": "2s", "action": "cut_links", "share": 1`+members+`}],
				"targets": [{"metric": "found", "min_share": 1, "from": "2s", "until": "3s"}, {"metric": "found", "min_share": 1, "from": "8s"}]`))
			during, after := result.Targets[0], result.Targets[1]
			if during.Measured.Total == 0 || during.Measured.Succeeded > 0 || !after.IsMet || countEvents(events, func(event history.Event) bool { return event.FaultStart != nil }) > 0 {
				t.Errorf("expected no success during the cut, no failure after it, and no recorded fault:\n%v", result)
			}
		})
	}
}

func TestFullDisksConfirmNothing(t *testing.T) {
	result, _ := runScenario(t, newScenario(t, `, "timeline": [{"at": "0s", "action": "full_disk", "select": [{"role": "server"}]}],
		"targets": [{"metric": "stored", "min_share": 1, "from": "0s"}]`))
	if measured := result.Targets[0].Measured; measured.Total != 4 || measured.Succeeded != 0 {
		t.Errorf("%v announces were STORED, expected 0 of 4", measured)
	}
}

func TestReturnModeDecidesWhatTheDiskHolds(t *testing.T) {
	for mode, expectedCount := range map[string]int{`"kept"`: 12, `"wiped"`: 0, `"new_id"`: 0, `"stale", "snapshot_age": "1s"`: 12, `"stale", "snapshot_age": "4s"`: 0} {
		t.Run(mode, func(t *testing.T) {
			s := newScenario(t, `, "timeline": [{"at": "4s", "action": "crash", "select": [{"role": "server"}], "duration": "1s", "return": `+mode+`}]`)
			s.Records[0].At, s.Records[0].Then = scenario.Duration(time.Second), scenario.EndingLeave
			_, events := runScenario(t, s)
			holderCount := -1
			for _, event := range events {
				if event.Holders != nil && event.Holders.Keyspace == history.V1 {
					holderCount = len(event.Holders.Holders)
				}
			}
			if holderCount != expectedCount {
				t.Errorf("the last sample has %d holders, expected %d", holderCount, expectedCount)
			}
		})
	}
}

func TestLossIsRepairedByRetransmission(t *testing.T) {
	s := newScenario(t, `, "network": {"loss": 0.15}, "targets": [{"metric": "not_found", "min_share": 1}, {"metric": "stored", "min_share": 1}]`)
	if result, _ := runScenario(t, s); !result.Passed {
		t.Error(result)
	}
}

func TestLoadIsOpenLoop(t *testing.T) {
	s := newScenario(t, `, "timeline": [{"at": "0s", "action": "mute", "select": [{"role": "server"}]}]`)
	s.Lookups[0].Rate, s.Lookups[0].Timeout = 20, scenario.Duration(5*time.Second)
	if result, _ := runScenario(t, s); result.Check.LookupCount < 180 || result.Check.LookupCount > 260 {
		t.Errorf("%d lookups ran while each took 5 s, expected about 220", result.Check.LookupCount)
	}
}

func TestStartPhaseAndStepBackAreRecorded(t *testing.T) {
	s := newScenario(t, `, "parameters": {"start_held": true}, "timeline": [{"at": "1s", "action": "step_back"}], "expected_phases": ["prefer-new", "serve-both"]`)
	s.StartPhase = history.PreferNew
	for i := range s.Cohorts {
		s.Cohorts[i].Upgraded = scenario.Curve{{Share: 0.8}}
	}
	if result, _ := runScenario(t, s); !result.Passed || len(result.Check.PhaseChanges) != 2 {
		t.Error(result)
	}
}

func TestFlapsJoinsAndColdClientsAreRecorded(t *testing.T) {
	s := newScenario(t, `, "timeline": [{"at": "1s", "action": "join", "cohort": "servers", "count": 3},
		{"at": "2s", "action": "partition", "sides": [[{"closest_to": "catalog", "count": 2}]], "duration": "5s", "flap_interval": "1s"}]`)
	s.Lookups[0].IsCold, s.Lookups[0].Rate = true, 1
	result, events := runScenario(t, s)
	flapCount := countEvents(events, func(e history.Event) bool {
		return e.FaultStart != nil && len(e.FaultStart.Sides) == 2 && len(e.FaultStart.Sides[0]) == 2
	})
	startCount := countEvents(events, func(e history.Event) bool { return e.PeerStart != nil })
	if expected := 1 + 16 + 3 + result.Check.LookupCount; flapCount != 3 || startCount != expected || result.Check.LookupCount == 0 {
		t.Errorf("got %d flaps and %d starts, expected 3 and %d", flapCount, startCount, expected)
	}
}

func TestShardedRunIsReproducible(t *testing.T) {
	s := newScenario(t, `, "network": {"regions": [{"name": "a", "weight": 1, "rtt_ms": [40]}], "loss": 0.01}, "timeline": [
		{"at": "1s", "action": "stop", "select": [{"role": "server", "count": 2}], "duration": "1s", "new_address": true},
		{"at": "2s", "action": "pause", "select": [{"count": 2}], "duration": "1s"}]`)
	options := runner.Options{NewWorld: func(c world.Config) (world.World, error) {
		c.PeerCount = 1 << 20 // selects parallel shards
		return newSimulation(c)
	}}
	result, expectedEvents, err := runner.Run(t.Context(), s, options)
	if err != nil || !result.Passed {
		t.Fatalf("error %v\n%v", err, result)
	}
	if _, events, err := runner.Run(t.Context(), s, options); err != nil || !reflect.DeepEqual(events, expectedEvents) {
		t.Errorf("two runs differ, error %v", err)
	}
}

// notFoundWorld reports every content as missing.
type notFoundWorld struct{ world.World }

func (w notFoundWorld) Find(node world.NodeID, content world.Content, options world.FindOptions, done func(world.FindResult, error)) {
	w.World.Find(node, content, options, func(result world.FindResult, err error) {
		done(world.FindResult{Result: lookup.Result{Outcome: lookup.NotFound}, EndTime: result.EndTime}, err)
	})
}

func TestWrongAnswersFailTheRun(t *testing.T) {
	result, _, err := runner.Run(t.Context(), newScenario(t, ""), runner.Options{NewWorld: func(c world.Config) (world.World, error) {
		return notFoundWorld{simulation.NewWorld(c, nil)}, nil
	}})
	if err != nil || result.Passed || result.Check.WrongAnswerCount == 0 {
		t.Errorf("expected wrong answers, got error %v and\n%v", err, result)
	}
}

func TestRunFailsIfTheNetworkIsNeverReady(t *testing.T) {
	s := newScenario(t, `, "network": {"max_packet_size": 60}, "ready_timeout": "5s"`)
	if _, _, err := runner.Run(t.Context(), s, runner.Options{NewWorld: newSimulation}); err == nil || !strings.Contains(err.Error(), "16 peers are not ready") {
		t.Errorf("got error %v", err)
	}
}

func TestRunEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, _, err := runner.Run(ctx, newScenario(t, ""), runner.Options{NewWorld: newSimulation, OnProgress: func(string) { cancel() }}); !errors.Is(err, context.Canceled) {
		t.Errorf("got error %v, expected cancellation", err)
	}
}
