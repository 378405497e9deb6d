package runner_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/lab/world"
)

func TestProviderRunsItsStepsInOrder(t *testing.T) {
	s := newScenario(t, "")
	s.Records[0].Count, s.Records[0].Steps = 1, []scenario.Step{
		{Action: scenario.ActionSnapshot}, {Action: scenario.ActionWithdrawAtExpiry}, {Action: scenario.ActionWithdraw}, {Action: scenario.ActionProvide},
		{Action: scenario.ActionCrash, Return: scenario.ReturnStale}, {Action: scenario.ActionUpgrade},
		{Action: scenario.ActionPartition, Duration: s.Duration / 12}, {Action: scenario.ActionWithdraw},
	}
	result, events := runScenario(t, s)
	var actions []string
	for _, event := range events[slices.IndexFunc(events, func(e history.Event) bool { return e.AnnounceStart != nil }):] {
		switch {
		case event.AnnounceStart != nil:
			actions = append(actions, "announce")
		case event.Withdrawal != nil:
			actions = append(actions, fmt.Sprintf("withdraw(immediate %t, unprovided %t)", event.Withdrawal.IsImmediate, event.Withdrawal.HasUnprovided))
		case event.PeerStart != nil:
			actions = append(actions, fmt.Sprintf("start(v%d, %s)", event.PeerStart.Version, event.PeerStart.Disk))
		case event.FaultStart != nil:
			actions = append(actions, string(event.FaultStart.Kind))
		case event.WithdrawalStatus != nil:
			actions = append(actions, fmt.Sprintf("status(pending %t)", event.WithdrawalStatus.PendingCount > 0))
		}
	}
	const expected = "announce withdraw(immediate false, unprovided false) withdraw(immediate true, unprovided true) announce start(v1, stale) start(v2, kept) " +
		"partition withdraw(immediate true, unprovided false) status(pending true) status(pending false)"
	if actual := strings.Join(slices.Compact(actions), " "); actual != expected || result.Check.ViolationCount > 0 {
		t.Errorf("the history has\n%s\nexpected\n%s\nand no violation:\n%v", actual, expected, result)
	}
}

func TestServersRefuseIDsBeyondTheQuotaOfTheirCohort(t *testing.T) {
	s := newScenario(t, "")
	s.Cohorts[0].MaxEntriesPerWriter, s.Records[0].ProviderCount, s.Records[0].Timeout = 3, 1, s.Duration/4
	s.Records[0].Over = s.Duration / 2
	if result, _ := runScenario(t, s); result.Check.WholeRun.Announces.Succeeded != 3 {
		t.Errorf("%v of the ids are STORED, expected 3", result.Check.WholeRun.Announces)
	}
}

func TestCrashesExerciseRestartsWithAndWithoutVerification(t *testing.T) {
	s := newScenario(t, `, "timeline": [{"at": "2s", "action": "crash", "select": [{"role": "server"}], "over": "8s", "duration": "10ms"}]`)
	countVerifications := func(share *float64) int {
		s.PowerLossShare = share
		var log strings.Builder
		if _, _, err := runner.Run(t.Context(), s, runner.Options{NewWorld: func(c world.Config) (world.World, error) {
			return simulation.NewWorld(c, slog.New(slog.NewTextHandler(&log, nil))), nil
		}}); err != nil {
			t.Fatal(err)
		}
		return strings.Count(log.String(), "verifying it against the other replicas")
	}
	if none, some, all := countVerifications(new(0.0)), countVerifications(nil), countVerifications(new(1.0)); none != 0 || some == 0 || some == all || all != 12 {
		t.Errorf("%d, %d and %d of 12 servers verify with a power_loss_share of 0, the default and 1, expected none, some and all", none, some, all)
	}
}
