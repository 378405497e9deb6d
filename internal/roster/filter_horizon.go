package roster

import (
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/view"
)

// filterHorizonExtension is the codec.Extension of snapshots that has the filterSuspension.
const filterHorizonExtension = 64

// filterSuspension is the epoch until which the age of an epoch does not show that its deadlines have passed.
type filterSuspension struct{ end view.Epoch }

func (s *filterSuspension) Code(c *codec.Codec) { codec.Uint(c, &s.end) }

// getFilterHorizonAge returns how long after an epoch its deadlines can last. Its replicas grant them for up
// to H, after which their holds are prolonged. Each lasts K, rounded up to a second, and involves four clocks.
func getFilterHorizonAge(parameters *config.Parameters) time.Duration {
	return parameters.GetHorizon() + parameters.GetRetention() + 4*parameters.ClockTolerance + 2*GetExpiryWindow(parameters) + time.Second
}

// suspendFilterHorizon waits out the deadlines that can be granted now with parameters, under whichever view.
func (r *Roster) suspendFilterHorizon(parameters *config.Parameters) {
	r.filterSuspension = &filterSuspension{max(r.GetFilterSuspensionEnd(), r.epoch+view.Epoch(getFilterHorizonAge(parameters).Milliseconds()))}
}

// GetFilterSuspensionEnd returns the epoch until which GetFilterHorizon returns 0.
func (r *Roster) GetFilterSuspensionEnd() view.Epoch {
	if r.filterSuspension == nil {
		return 0
	}
	return r.filterSuspension.end
}

// GetFilterHorizon returns an epoch such that every deadline granted up to it has passed, or 0.
//
// A majority of a view grants deadlines for as long as it is cut off, and its servers stay suspects for
// as long. So the horizon is suspended by each hold that outlasts H, and by a revision that shortens K.
func (r *Roster) GetFilterHorizon() view.Epoch {
	if r.epoch < r.GetFilterSuspensionEnd() {
		return 0
	}
	return r.epoch.Subtract(getFilterHorizonAge(r.parameters))
}
