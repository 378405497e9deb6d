package seeds

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/lab/world"
)

// Failure is a seed whose run broke a promise, had an unfit history, or did not end.
type Failure struct {
	Seed uint64 `json:"seed"`
	// Reasons has one example for each violated rule, or the error.
	Reasons []string `json:"reasons"`
}

// Summary is the outcome of a batch.
type Summary struct {
	// Passed means that Failures is empty.
	Passed    bool      `json:"passed"`
	SeedCount int       `json:"seed_count"`
	Failures  []Failure `json:"failures"`
	// LowAvailabilitySeeds had a call without a definite answer outside faults, or
	// after an overload, a lookup without one in the last seconds.
	// That breaks no promise: a schedule may leave too few servers for a quorum.
	LowAvailabilitySeeds []uint64 `json:"low_availability_seeds"`
	// FaultFreeCallCount counts the calls that LowAvailabilitySeeds judges, and FailedFaultFreeCallCount those that failed.
	FaultFreeCallCount       int `json:"fault_free_call_count"`
	FailedFaultFreeCallCount int `json:"failed_fault_free_call_count"`
	// DiskLoss is the part of those two counts in the seeds that destroy most disks of some key's replicas.
	DiskLoss CallCounts `json:"disk_loss"`
	// UnexplainedSeeds is the other LowAvailabilitySeeds.
	UnexplainedSeeds []uint64 `json:"unexplained_seeds"`

	ViolationCount       int `json:"violation_count"`
	LookupCount          int `json:"lookup_count"`
	StatedExceptionCount int `json:"stated_exception_count"`
	StalePolicyCount     int `json:"stale_policy_count"`
	LongSplitStepCount   int `json:"long_split_step_count"`
	UncoveredLossCount   int `json:"uncovered_loss_count"`
	// CheckCounts has, by promise, the observations that could have violated it.
	CheckCounts map[string]int `json:"check_counts"`
	// Coverage has the number of seeds that reached each kind of fault and state.
	Coverage map[string]int `json:"coverage"`
}

// CallCounts describes the calls outside faults of some seeds.
type CallCounts struct {
	SeedCount   int `json:"seed_count"`
	CallCount   int `json:"call_count"`
	FailedCount int `json:"failed_count"`
}

// Run simulates the scenario of seed.
func Run(ctx context.Context, seed uint64) (*runner.Result, []history.Event, error) {
	s := Generate(seed)
	if err := s.Validate(); err != nil {
		return nil, nil, err
	}
	return runner.Run(ctx, s, runner.Options{NewWorld: func(c world.Config) (world.World, error) { return simulation.NewWorld(c, nil), nil }})
}

// RunBatch runs count seeds from first on parallelism goroutines, until ctx ends.
// onSeed gets each seed's failure, or nil, one call at a time.
func RunBatch(ctx context.Context, first uint64, count, parallelism int, onSeed func(*Failure)) (*Summary, error) {
	summary := &Summary{Failures: []Failure{}, LowAvailabilitySeeds: []uint64{}, UnexplainedSeeds: []uint64{}, CheckCounts: map[string]int{}, Coverage: map[string]int{}}
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(parallelism)
	for offset := 0; offset < count && ctx.Err() == nil; offset++ {
		workers.Go(func() error {
			seed := first + uint64(offset)
			result, events, err := Run(ctx, seed)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			mutex.Lock()
			defer mutex.Unlock()
			onSeed(summary.addRun(seed, result, events, err))
			return nil
		})
	}
	if err := cmp.Or(workers.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	slices.SortFunc(summary.Failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	slices.Sort(summary.LowAvailabilitySeeds)
	slices.Sort(summary.UnexplainedSeeds)
	summary.Passed = len(summary.Failures) == 0
	return summary, nil
}

func (s *Summary) addRun(seed uint64, result *runner.Result, events []history.Event, err error) *Failure {
	s.SeedCount++
	failure := Failure{Seed: seed}
	if err != nil {
		failure.Reasons = []string{err.Error()}
	} else {
		failure.Reasons = listReasons(&result.Check)
		s.addReport(&result.Check)
		callCount, failedCount := countFaultFreeCalls(result)
		if s.FaultFreeCallCount += callCount; failedCount > 0 {
			s.FailedFaultFreeCallCount += failedCount
			s.LowAvailabilitySeeds = append(s.LowAvailabilitySeeds, seed)
		}
		if destroysMajority(events) {
			s.DiskLoss = CallCounts{s.DiskLoss.SeedCount + 1, s.DiskLoss.CallCount + callCount, s.DiskLoss.FailedCount + failedCount}
		} else if failedCount > 0 {
			s.UnexplainedSeeds = append(s.UnexplainedSeeds, seed)
		}
		for feature := range listFeatures(events, &result.Check) {
			s.Coverage[feature]++
		}
	}
	if len(failure.Reasons) == 0 {
		return nil
	}
	s.Failures = append(s.Failures, failure)
	return &failure
}

func (s *Summary) addReport(report *checker.Report) {
	s.ViolationCount += report.ViolationCount
	s.LookupCount += report.LookupCount
	s.StatedExceptionCount += report.StatedExceptions.Count
	s.StalePolicyCount += report.StalePolicyCases.Count
	s.LongSplitStepCount += report.LongSplitSteps.Count
	s.UncoveredLossCount += report.UncoveredLosses.Count
	for _, promise := range report.Promises {
		s.CheckCounts[promise.Name] += promise.CheckCount
	}
}

// countFaultFreeCalls judges an overloaded seed, the only kind with targets, by its recovery.
func countFaultFreeCalls(result *runner.Result) (callCount, failedCount int) {
	var rates []checker.Rate
	for _, target := range result.Targets {
		rates = append(rates, target.Measured)
	}
	if len(rates) == 0 {
		rates = []checker.Rate{result.Check.OutsideFaults.AllLookups, result.Check.OutsideFaults.Announces}
	}
	for _, rate := range rates {
		callCount, failedCount = callCount+rate.Total, failedCount+rate.Total-rate.Succeeded
	}
	return callCount, failedCount
}

func listReasons(report *checker.Report) (reasons []string) {
	for _, promise := range report.Promises {
		for _, rule := range slices.Sorted(maps.Keys(promise.Violations)) {
			reasons = append(reasons, fmt.Sprintf("%s (%d): %s", rule, promise.Violations[rule].Count, promise.Violations[rule].Examples[0]))
		}
	}
	for _, problem := range report.HistoryProblems.Examples {
		reasons = append(reasons, "history problem: "+problem)
	}
	return reasons
}

// listFeatures returns the kinds of fault and state that a run reached.
func listFeatures(events []history.Event, report *checker.Report) map[string]bool {
	features := map[string]bool{}
	for _, change := range report.PhaseChanges {
		features[fmt.Sprintf("%s to %s", change.From, change.To)] = true
	}
	isV1Stopped := false
	for _, event := range events {
		if issued := event.PolicyIssued; issued != nil {
			if issued.V1Stopped && issued.Phase != history.NewOnly {
				features["step back with v1 writes stopped"] = true
			} else if isV1Stopped && !issued.V1Stopped {
				features["v1 writes resumed"] = true
			}
			isV1Stopped = issued.V1Stopped
		}
		switch {
		case event.FaultStart != nil:
			features[string(event.FaultStart.Kind)] = true
		case event.Usage != nil && event.Usage.CPUTime > 0:
			features["overload"] = true
		case event.WithdrawalStatus != nil && event.WithdrawalStatus.PendingCount == 0:
			features["confirmed withdrawal"] = true
		case event.HoldStart != nil:
			features["suspected split"] = true
		case event.PolicyIssued != nil && event.PolicyIssued.V2Complete:
			features["v2 complete"] = true
		case event.PeerStart != nil && event.PeerStart.Disk == history.DiskStale:
			features["stale disk"] = true
		case event.Holders != nil && event.Holders.Planted:
			features["planted record"] = true
		case event.Lookup != nil && event.Lookup.Outcome == history.VersionRefused:
			features["refusal"] = true
		}
	}
	return features
}
