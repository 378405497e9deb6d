package policycheck

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
)

// failureDelayDivisor gives the share of a request timeout for which checks must fail before
// readers go on. A near server that has just restarted answers before distant ones with a timestamp.
const failureDelayDivisor = 3

// readers is the lookups that wait to know the policy.
type readers struct {
	timers    []*host.Timer
	isRunning bool
	// uncheckedEnd is the time until which they go on after checks that have failed although servers answered.
	uncheckedEnd time.Duration
	// failureTime is the start of the first such check since IsChecked last held, if isFailing is set.
	failureTime time.Duration
	isFailing   bool
}

// IsKnown reports whether a reader has learned all that it can about the policy: IsChecked
// holds, or checks have just failed although servers answer. The latter is no permit, but
// stored records must stay findable however long the coordinators are down.
func (c *Checker) IsKnown() bool {
	return c.config.Host.Uptime() < c.readers.uncheckedEnd || c.IsChecked()
}

// IsRecent reports whether a reader may go on in the keyspaces that it has chosen:
// the policy is known, or servers still answer and name no newer one.
func (c *Checker) IsRecent() bool { return c.hasRecentReplies(1) || c.IsKnown() }

// Await schedules timer once IsKnown holds, unless cancel is called first. With canQuery it starts
// a check. The caller must repeat the call now and then, since that repeats a failed check.
func (c *Checker) Await(timer *host.Timer, canQuery bool) (cancel func()) {
	r := &c.readers
	if r.timers = append(r.timers, timer); !r.isRunning && canQuery {
		c.checkForReaders()
	}
	return func() {
		if index := slices.Index(r.timers, timer); index >= 0 {
			r.timers = slices.Delete(r.timers, index, index+1)
		}
	}
}

func (c *Checker) checkForReaders() {
	r, h := &c.readers, c.config.Host
	startTime := h.Uptime()
	r.isRunning = true
	c.Check(func(isChecked bool) {
		if r.isRunning, r.isFailing = false, r.isFailing && !isChecked; isChecked || c.replyTime <= startTime {
			return
		}
		if !r.isFailing {
			r.failureTime, r.isFailing = startTime, true
		}
		if delay := r.failureTime + c.config.Network.RequestTimeout/failureDelayDivisor - h.Uptime(); delay > 0 {
			r.isRunning = true
			h.AfterFunc(delay, c.checkForReaders)
			return
		}
		r.uncheckedEnd = h.Uptime() + c.config.Network.GetMaxPolicyAge()
		c.wakeReaders()
	})
}

func (c *Checker) wakeReaders() {
	r := &c.readers
	if r.isFailing && c.IsChecked() {
		r.isFailing = false
	}
	if len(r.timers) > 0 && c.IsKnown() {
		for _, timer := range r.timers {
			timer.Schedule(0)
		}
		r.timers = nil
	}
}
