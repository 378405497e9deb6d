package announce

import (
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
)

// timing turns expiries into renewal deadlines, across changes of the record
// lifetime and the re-announce interval. Its values are in milliseconds.
type timing struct {
	lifetime, interval int64
	// Leases that expire by the Unix time priorExpiry were signed for an outage of priorOutage.
	priorExpiry, priorOutage int64
}

func (t *timing) Code(c *codec.Codec) {
	for _, value := range []*int64{&t.lifetime, &t.interval, &t.priorExpiry, &t.priorOutage} {
		codec.Uint(c, value)
	}
}

// getSafeOutage returns how long before expiry a lease must be renewed. A lease from
// before a rise keeps its shorter time, or all of them would be overdue at once.
func (t *timing) getSafeOutage(expiry int64) int64 {
	if expiry <= t.priorExpiry {
		return min(t.priorOutage, t.lifetime-t.interval)
	}
	return t.lifetime - t.interval
}

// getMargin returns how long before expiry a record that is still not renewed is at risk.
func (t *timing) getMargin(expiry int64) int64 { return t.getSafeOutage(expiry) / 2 }

// update adopts the parameters of network at the time now.
func (t *timing) update(network *config.Network, now time.Time) {
	lifetime, interval := network.RecordLifetime.Milliseconds(), network.ReannounceInterval.Milliseconds()
	if t.lifetime != 0 && lifetime-interval > t.lifetime-t.interval {
		t.priorOutage = t.getSafeOutage(now.UnixMilli())
		t.priorExpiry = max(t.priorExpiry, now.UnixMilli()+min(t.lifetime, lifetime))
	}
	t.lifetime, t.interval = lifetime, interval
}

// maxClockSampleCount is the servers whose median the router keeps.
const maxClockSampleCount = 9

// getNow returns the time from which expiries are computed: the local clock, but at most
// the clock tolerance before the servers' median. A slower clock would sign leases that
// expire before their renewal.
func (p *Provider) getNow() time.Time {
	now, network := p.Router.Now(), p.Router.Network
	networkTime, serverCount := p.Router.GetNetworkTime()
	if earliest := networkTime.Add(-network.ClockTolerance); serverCount >= min(network.FaultCount+1, maxClockSampleCount) && now.Before(earliest) {
		return earliest
	}
	return now
}
