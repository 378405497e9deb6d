package runner

import (
	"cmp"
	"time"

	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// withdrawalPollInterval is the time between the polls of a provider with pending withdrawals.
const withdrawalPollInterval = 500 * time.Millisecond

// withdrawalPollState is the polling of one provider's pending withdrawals.
type withdrawalPollState struct {
	isActive bool
	// requestTime is that of the last call of startWithdrawalPolling.
	requestTime history.Time
}

// runSteps runs steps in order, until the load ends or the provider is replaced.
func (r *runner) runSteps(provider *node, g *group, batch []*content, steps []scenario.Step) {
	if len(steps) > 0 {
		r.runWhenAvailable(provider, steps[0].After.Get(), func() {
			r.runStep(provider, g, batch, &steps[0], func() { r.runSteps(provider, g, batch, steps[1:]) })
		})
	}
}

// runWhenAvailable runs callback after delay, and not before n can take a call. It never does if n is replaced or the load ends.
func (r *runner) runWhenAvailable(n *node, delay time.Duration, callback func()) {
	r.runAfter(delay, func() {
		if n.isAvailable() {
			callback()
		} else if n.slot.node == n {
			r.runWhenAvailable(n, r.getPollInterval(), callback)
		}
	})
}

func (r *runner) runStep(provider *node, g *group, batch []*content, step *scenario.Step, done func()) {
	switch step.Action {
	case scenario.ActionProvide:
		r.announce(provider, g, batch, cmp.Or(step.Timeout, g.Timeout).Get(), done)
	case scenario.ActionWithdraw:
		r.withdraw(provider, batch, true, func() {
			r.startWithdrawalPolling(provider)
			done()
		})
	case scenario.ActionWithdrawAtExpiry:
		r.withdraw(provider, batch, false, done)
	case scenario.ActionSnapshot:
		r.saveSnapshot(provider)
		done()
	case scenario.ActionCrash:
		r.stop(provider, world.StopCrash, func(wasRunning bool) {
			if wasRunning {
				r.world.AfterFunc(step.Duration.Get(), func() { r.bringBack(provider, step.Return, false, func() {}) })
			}
			done()
		})
	case scenario.ActionPartition:
		r.startPartition(&scenario.Event{Duration: step.Duration}, [][]*node{{provider}})
		done()
	case scenario.ActionUpgrade:
		r.changeVersion(provider.slot, world.NewVersion, done)
	case scenario.ActionDowngrade:
		r.changeVersion(provider.slot, world.OldVersion, done)
	}
}

// startWithdrawalPolling records the provider's pending withdrawals until it reports none.
func (r *runner) startWithdrawalPolling(provider *node) {
	state := &provider.withdrawalPoll
	if state.requestTime = r.getTime(); !state.isActive {
		state.isActive = true
		r.scheduleWithdrawalPoll(provider)
	}
}

func (r *runner) scheduleWithdrawalPoll(provider *node) {
	r.runWhenAvailable(provider, withdrawalPollInterval, func() {
		start, state := r.getTime(), &provider.withdrawalPoll
		r.world.GetPeerStatus(provider.id, func(status peer.Status, err error) {
			pendingCount := status.Provider.PendingWithdrawalCount
			if r.failOnCallError("read a provider's status", err); err == nil {
				r.record(history.Event{WithdrawalStatus: &history.WithdrawalStatus{Provider: provider.getPeer(), Start: start, PendingCount: pendingCount}})
			}
			if state.isActive = err != nil || pendingCount > 0 || state.requestTime >= start; state.isActive {
				r.scheduleWithdrawalPoll(provider)
			}
		})
	})
}
