package roster

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/view"
)

// leasePeriodsExtension is the codec.Extension of snapshots that has the leasePeriods.
const leasePeriodsExtension = 52

// leasePeriod is the epochs before a revision raised the lease. Their grants were shorter.
type leasePeriod struct {
	lastEpoch  view.Epoch
	leaseBound time.Duration
}

func (p *leasePeriod) Code(c *codec.Codec) {
	codec.Uint(c, &p.lastEpoch)
	codec.Uint(c, &p.leaseBound)
}

// leasePeriods is in ascending order of epoch.
type leasePeriods []leasePeriod

func (list *leasePeriods) Code(c *codec.Codec) { codec.Slice(c, (*[]leasePeriod)(list), unbounded) }

func (r *Roster) codeLeasePeriods(c *codec.Codec) {
	var present *leasePeriods
	if len(r.leasePeriods) > 0 {
		present = &r.leasePeriods
	}
	if codec.Extension(c, leasePeriodsExtension, &present); present != nil && c.IsDecoding() {
		r.leasePeriods = *present
	}
}

// recordLeaseChange follows a revision before which the lease bound was previous.
func (r *Roster) recordLeaseChange(previous time.Duration) {
	r.leasePeriods = slices.DeleteFunc(r.leasePeriods, func(p leasePeriod) bool { return r.epoch.Since(p.lastEpoch) >= previous })
	if previous < r.parameters.GetLeaseBound() {
		r.leasePeriods = append(r.leasePeriods, leasePeriod{r.epoch, previous})
	}
}

// getLeaseBound returns that of the grants before epoch.
func (r *Roster) getLeaseBound(epoch view.Epoch) time.Duration {
	for _, period := range r.leasePeriods {
		if epoch <= period.lastEpoch {
			return period.leaseBound
		}
	}
	return r.parameters.GetLeaseBound()
}
