package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

func (r *replay) measure() (result *Result, err error) {
	result, startTime := &Result{}, time.Now()
	hasJoined := func() bool { return float64(r.countLeased()) >= minLeasedShare*float64(r.ServerCount) }
	if result.Join, err = r.measureStage(r.JoinDuration+joinLeaseCount*r.Parameters.MembershipLease, hasJoined); err != nil {
		return nil, err
	}
	if result.JoinSeconds = time.Since(startTime).Seconds(); !hasJoined() {
		return nil, fmt.Errorf("only %d of %d servers have their leases after %.0f s: %v", r.countLeased(), r.ServerCount, result.JoinSeconds, result.Join)
	}
	stageDuration, isNeverDone := stageLeaseCount*r.Parameters.MembershipLease, func() bool { return false }
	if result.Steady, err = r.measureStage(stageDuration, isNeverDone); err != nil {
		return nil, err
	}
	index := slices.IndexFunc(r.coordinators, func(w *worker) bool { return w.last.IsLeader })
	if index < 0 {
		return nil, errors.New("the coordinators have no leader under the steady load")
	}
	r.coordinators[index].isKilled = true
	if err := r.coordinators[index].command.Process.Kill(); err != nil {
		return nil, err
	}
	result.LeaderCrash, err = r.measureStage(stageDuration, isNeverDone)
	result.Passed = result.Join.LapseCount+result.Steady.LapseCount+result.LeaderCrash.LapseCount == 0 && hasJoined()
	return result, err
}

func (r *replay) countLeased() (count int) {
	for _, w := range r.servers {
		count += w.last.LeasedCount
	}
	return count
}

// measureStage measures for maxDuration, or until isDone returns true.
func (r *replay) measureStage(maxDuration time.Duration, isDone func() bool) (stage Stage, err error) {
	var total counts
	cpuTimes := map[*worker]time.Duration{}
	for _, w := range slices.Concat(r.coordinators, r.servers) {
		cpuTimes[w] = w.last.CPUTime
	}
	startTime := time.Now()
	for time.Since(startTime) < maxDuration && !isDone() {
		collected, err := r.collectCounts(reportInterval)
		if err != nil {
			return stage, err
		}
		total.add(collected)
	}
	seconds := time.Since(startTime).Seconds()
	stage = Stage{
		GrantsPerSecond: float64(total.GrantCount) / seconds, LapseCount: total.LapseCount,
		MeanDelayMilliseconds: 1000 * total.TotalDelay.Seconds() / float64(max(total.GrantCount, 1)), MaxLeaseAgeSeconds: total.MaxLeaseAge.Seconds(),
	}
	for _, w := range r.coordinators {
		stage.CoreCounts = append(stage.CoreCounts, (w.last.CPUTime-cpuTimes[w]).Seconds()/seconds)
	}
	for _, w := range r.servers {
		stage.ServerCoreCount += (w.last.CPUTime - cpuTimes[w]).Seconds() / seconds
	}
	slices.Sort(stage.CoreCounts)
	slices.Reverse(stage.CoreCounts)
	return stage, nil
}

// collectCounts sums the workers' reports for duration.
func (r *replay) collectCounts(duration time.Duration) (total counts, err error) {
	for end := time.After(duration); ; {
		select {
		case next := <-r.events:
			if next.err == nil {
				next.worker.last = next.report
				total.add(next.report.Counts)
			} else if !next.worker.isKilled {
				return total, fmt.Errorf("a worker ended; see its standard error: %w", next.err)
			}
		case <-r.ctx.Done():
			return total, context.Cause(r.ctx)
		case <-end:
			if r.OnProgress != nil {
				r.OnProgress(fmt.Sprintf("%d servers are leased; %d grants, the oldest lease %v; %d timeouts; %d lapses", r.countLeased(), total.GrantCount, total.MaxLeaseAge.Round(time.Millisecond), total.TimeoutCount, total.LapseCount))
			}
			return total, nil
		}
	}
}
