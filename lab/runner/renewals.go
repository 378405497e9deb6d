package runner

import (
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/openloop"
	"github.com/wayfern/wayfern/lab/world"
)

// renewalPollCount is the polls of a provider's status per re-announce interval.
const renewalPollCount = 4

// renewalState is what the runner knows about the renewals of one provider.
type renewalState struct {
	hasTrackedContent bool
	// confirmedExpiry is that of the last LeaseConfirmed event.
	confirmedExpiry history.Time
}

// getEarliestSigningTime returns when the clock of provider can first have shown expiry minus the record lifetime.
func (r *runner) getEarliestSigningTime(provider *node, expiry history.Time) history.Time {
	maxLead := provider.maxClockOffset + openloop.ScaleDuration(world.ClockStepInterval, max(provider.baseConditions.ClockDrift, 0))
	return expiry - r.parameters.RecordLifetime - maxLead
}

// startRenewalPolling records the renewals that the providers of tracked content report as confirmed.
func (r *runner) startRenewalPolling() {
	r.repeatDuringLoad(r.parameters.ReannounceInterval/renewalPollCount, func() {
		for _, n := range r.population.nodes {
			if n.renewals.hasTrackedContent && n.isAvailable() && r.isLocal(n) {
				r.pollRenewals(n)
			}
		}
	})
}

func (r *runner) pollRenewals(provider *node) {
	start, state := r.getTime(), &provider.renewals
	r.world.GetPeerStatus(provider.id, func(status peer.Status, err error) {
		r.failOnCallError("read a provider's status", err)
		if status.Provider.EarliestExpiry.IsZero() {
			return
		}
		if expiry := r.convertTime(status.Provider.EarliestExpiry); expiry != state.confirmedExpiry {
			state.confirmedExpiry = expiry
			r.record(history.Event{LeaseConfirmed: &history.LeaseConfirmed{
				Provider: provider.getPeer(), Start: min(start, r.getEarliestSigningTime(provider, expiry)), Expiry: expiry,
			}})
		}
	})
}
