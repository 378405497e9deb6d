package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

func (r *replay) measure() (*Result, error) {
	result, startTime := &Result{}, time.Now()
	for float64(r.countLeased()) < minLeasedShare*float64(r.ServerCount) {
		if _, err := r.collectCounts(reportInterval); err != nil {
			return nil, err
		}
		if elapsed := time.Since(startTime); elapsed > r.JoinDuration+joinLeaseCount*r.Parameters.MembershipLease {
			return nil, fmt.Errorf("only %d of %d servers have their leases after %v", r.countLeased(), r.ServerCount, elapsed.Round(time.Second))
		}
	}
	result.JoinSeconds = time.Since(startTime).Seconds()
	var err error
	if result.Steady, err = r.measureStage(); err != nil {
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
	result.LeaderCrash, err = r.measureStage()
	result.Passed = result.Steady.LapseCount+result.LeaderCrash.LapseCount == 0
	return result, err
}

func (r *replay) countLeased() (count int) {
	for _, w := range r.servers {
		count += w.last.LeasedCount
	}
	return count
}

func (r *replay) measureStage() (stage Stage, err error) {
	var total counts
	var cpuTimes []time.Duration
	for _, w := range r.coordinators {
		cpuTimes = append(cpuTimes, w.last.CPUTime)
	}
	startTime := time.Now()
	for time.Since(startTime) < 3*r.Parameters.MembershipLease {
		collected, err := r.collectCounts(reportInterval)
		if err != nil {
			return stage, err
		}
		total.add(collected)
	}
	seconds := time.Since(startTime).Seconds()
	stage = Stage{
		GrantsPerSecond: float64(total.GrantCount) / seconds, LapseCount: total.LapseCount,
		MeanDelayMilliseconds: 1000 * total.TotalDelay.Seconds() / float64(max(total.GrantCount, 1)), MaxDelayMilliseconds: 1000 * total.MaxDelay.Seconds(),
	}
	for index, w := range r.coordinators {
		stage.CoreCounts = append(stage.CoreCounts, (w.last.CPUTime-cpuTimes[index]).Seconds()/seconds)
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
				r.OnProgress(fmt.Sprintf("%d servers are leased; %d grants, the slowest in %v; %d lapses", r.countLeased(), total.GrantCount, total.MaxDelay.Round(time.Millisecond), total.LapseCount))
			}
			return total, nil
		}
	}
}
