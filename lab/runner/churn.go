package runner

import (
	"time"

	"github.com/wayfern/wayfern/lab/openloop"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

func (r *runner) startChurn() {
	for _, s := range r.population.slots {
		r.scheduleSessionEnd(s, true)
	}
}

// scheduleSessionEnd ends the present session of s, and repeats for the next.
func (r *runner) scheduleSessionEnd(s *slot, isResidual bool) {
	churn := s.cohort.Churn
	if churn == nil {
		return
	}
	length := drawSession(r.random, openloop.ScaleDuration(time.Hour, 1/churn.RatePerHour), churn.SessionShape, isResidual)
	if r.getElapsed()+length >= r.scenario.Duration.Get() {
		return
	}
	modes := scenario.ListReturnModes()
	returnMode := modes[drawWeighted(r.random, len(modes), func(index int) float64 { return churn.ReturnWeights[modes[index]] })]
	if returnMode == scenario.ReturnStale {
		r.runAfter(openloop.ScaleDuration(length, r.random.Float64()), func() { r.saveSnapshot(s.node) })
	}
	r.runAfter(length, func() {
		n, stopMode, startSession := s.node, world.StopCrash, func() { r.scheduleSessionEnd(s, false) }
		if r.random.Float64() < churn.GracefulShare {
			stopMode = world.StopGraceful
		}
		r.stop(n, stopMode, func(wasRunning bool) {
			if !wasRunning {
				startSession()
				return
			}
			r.runAfter(openloop.ScaleDuration(churn.Downtime.Get(), r.random.ExpFloat64()), func() {
				r.bringBack(n, returnMode, r.random.Float64() < churn.NewAddressShare, startSession)
			})
		})
	})
}
