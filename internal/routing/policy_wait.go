package routing

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
)

// standInDelayDivisor gives the share of a request timeout for which policy checks must
// fail. A near server that has just restarted answers before distant ones with leases.
const standInDelayDivisor = 3

// policyWait is the readers that wait to know the policy.
type policyWait struct {
	waiters   []*host.Timer
	isRunning bool
	// replyTime is that of the last countable reply, and standInEnd the time until which
	// such replies stand in for a policy check that has failed.
	replyTime, standInEnd time.Duration
	// sendTime is the latest of a query with a countable reply.
	sendTime time.Duration
	// failureTime is the start of the first such check since the last successful one.
	failureTime time.Duration
}

// IsPolicyKnown reports whether a reader may choose its keyspaces by the known policy.
// Records must stay findable however long the coordinators are down, so this also holds
// after a check in which servers answered, but none could confirm the policy.
func (r *Router) IsPolicyKnown() bool {
	return r.IsPolicyChecked() || r.Uptime() < r.policyWait.standInEnd
}

// IsPolicyRecent reports whether a reader may go on in the keyspaces that it has chosen:
// the policy is known, or servers still answer and name no newer one.
func (r *Router) IsPolicyRecent() bool {
	return r.IsPolicyKnown() || r.policyWait.sendTime > 0 && r.Uptime()-r.policyWait.sendTime <= r.Network.GetMaxPolicyAge()
}

// AwaitPolicy schedules timer once IsPolicyKnown holds, unless cancel is called first.
// The caller must repeat the call now and then, since that repeats a failed check.
func (r *Router) AwaitPolicy(timer *host.Timer) (cancel func()) {
	w := &r.policyWait
	if w.waiters = append(w.waiters, timer); !w.isRunning && r.hasContact() {
		r.checkPolicyForReaders()
	}
	return func() {
		if index := slices.Index(w.waiters, timer); index >= 0 {
			w.waiters = slices.Delete(w.waiters, index, index+1)
		}
	}
}

func (r *Router) hasContact() bool { return r.replyTime > 0 || r.isServer() }

func (r *Router) checkPolicyForReaders() {
	w, startTime := &r.policyWait, r.Uptime()
	w.isRunning = true
	r.CheckPolicy(r.position, func(isChecked bool) {
		if w.isRunning = false; isChecked || w.replyTime <= startTime {
			return
		}
		if w.failureTime <= r.policyCheckTime {
			w.failureTime = startTime
		}
		if delay := w.failureTime + r.Network.RequestTimeout/standInDelayDivisor - r.Uptime(); delay > 0 {
			w.isRunning = true
			r.AfterFunc(delay, r.checkPolicyForReaders)
			return
		}
		w.standInEnd = r.Uptime() + r.Network.GetMaxPolicyAge()
		r.wakePolicyWaiters()
	})
}

func (r *Router) wakePolicyWaiters() {
	if w := &r.policyWait; len(w.waiters) > 0 && r.IsPolicyKnown() {
		for _, timer := range w.waiters {
			timer.Schedule(0)
		}
		w.waiters = nil
	}
}
