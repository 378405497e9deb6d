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
)

// GetPageTimeout returns the time that a server has for one page.
func GetPageTimeout(parameters *config.Parameters) time.Duration {
	return timeoutFactor * parameters.RequestTimeout
}

// getMargin returns the least time for which the leases of a provider that renews on time still last.
func (r *Runner) getMargin() time.Duration {
	return r.parameters.RecordLifetime - r.parameters.ReannounceInterval
}

// isAhead reports whether the range with index, at its mean rate so far, will end in less than duration.
func (r *Runner) isAhead(index int, duration time.Duration) bool {
	return r.epoch.Since(r.current.startEpoch) < duration/finishedProgress*time.Duration(r.current.progress[index])
}

// isPageDue reports whether the range with index needs a request. Only a mark awaits the end of
// its pass, so the others are spread evenly over their period.
func (r *Runner) isPageDue(index int) bool {
	p, t, now := r.current, r.current.tasks[index], r.host.Uptime()
	switch {
	case t == nil || now < t.dueTime:
		return false
	case t.runningCount == 0:
		return p.Goal.Purpose == PurposeMark || !r.isAhead(index, r.getMargin()/periodsPerMargin)
	case 2*p.replyCount < len(p.tasks): // the first replies are those of the smallest pages
		return false
	}
	hedgeDelay := max(r.parameters.RequestTimeout, hedgeFactor*p.replyDuration/time.Duration(p.replyCount))
	return now-t.requestTime >= hedgeDelay<<(t.runningCount-1)
}

// IsOnSchedule reports whether the pass for the goal of the last Advance has no miss, and each
// range has ended or has advanced at a rate that ends it within half of the margin.
func (r *Runner) IsOnSchedule() bool {
	if r.current == nil {
		return false
	}
	for index, t := range r.current.tasks {
		if t != nil && (len(t.misses) > 0 || !r.isAhead(index, r.getMargin()/deadlinesPerMargin)) {
			return false
		}
	}
	return true
}
