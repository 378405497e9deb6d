package completeness

import (
	"time"

	"github.com/wayfern/wayfern/internal/config"
)

const (
	// periodsPerMargin is the paced passes that fit into the margin.
	periodsPerMargin = 3
	// deadlinesPerMargin bounds the duration of a pass that is on schedule. The rest of the margin is left for an outage.
	deadlinesPerMargin = 2
	// timeoutFactor is the request timeouts that a server has for one page.
	timeoutFactor = 20
	// hedgeFactor times the mean duration of a reply passes before a second server gets the same page.
	hedgeFactor = 3
	// lateRangeDivisor gives the share of the ranges that may be late in a sample. Some always wait for slow servers.
	lateRangeDivisor = 4
	// minSampleRangeCount is the ranges of 64 servers. In a smaller network they all share their replicas.
	minSampleRangeCount = 16
)

// GetPageTimeout returns the time that a server has for one page.
func GetPageTimeout(parameters *config.Parameters) time.Duration {
	return timeoutFactor * parameters.RequestTimeout
}

// getMargin returns the least time for which the leases of a provider that renews on time still last.
func (r *Runner) getMargin() time.Duration {
	return r.parameters.RecordLifetime - r.parameters.ReannounceInterval
}

// isAhead reports whether a range with progress, at its mean rate so far, will end in less than duration.
func (r *Runner) isAhead(progress uint32, duration time.Duration) bool {
	return r.epoch.Since(r.current.startEpoch) < duration/finishedProgress*time.Duration(progress)
}

// isPageDue reports whether the range with index needs a request. Only a mark awaits the end of
// its pass, so the others are spread evenly over their period.
func (r *Runner) isPageDue(index int) bool {
	p, t, now := r.current, r.current.tasks[index], r.host.Uptime()
	switch {
	case t == nil || now < t.dueTime:
		return false
	case t.runningCount == 0:
		return p.Goal.Purpose == PurposeMark || !r.isAhead(p.progress[index]-t.lead, r.getMargin()/periodsPerMargin)
	case 2*p.replyCount < len(p.tasks): // the first replies are those of the smallest pages
		return false
	}
	hedgeDelay := max(r.parameters.RequestTimeout, hedgeFactor*p.replyDuration/time.Duration(p.replyCount))
	return now-t.requestTime >= hedgeDelay<<(t.runningCount-1)
}

// IsOnSchedule reports whether no range of the pass for the goal of the last Advance is late: at a miss, or
// too slow to end within half of the margin. While most ranges have further pages, their first ones are only
// a sample of the rate, and three quarters of them suffice.
func (r *Runner) IsOnSchedule() bool {
	p := r.current
	if p == nil {
		return false
	}
	lateCount, finishedCount := 0, 0
	for index, t := range p.tasks {
		if t == nil {
			finishedCount++
		} else if len(t.misses) > 0 || !r.isAhead(p.progress[index], r.getMargin()/deadlinesPerMargin) {
			lateCount++
		}
	}
	isSample := len(p.tasks) >= minSampleRangeCount && 2*finishedCount < len(p.tasks)
	return lateCount == 0 || isSample && lateCount <= len(p.tasks)/lateRangeDivisor
}
