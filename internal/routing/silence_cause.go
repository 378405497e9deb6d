package routing

import (
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// spreadProbeBitCount divides the keyspace into the parts that each get one probe.
const spreadProbeBitCount = 2

// silenceCause tells an overloaded network from one of which a part is unreachable.
type silenceCause struct {
	// promptTime is the send time of the last query that met no queue, while no server was saturated.
	promptTime time.Duration
	// silentTimes has the start of each silence that awaits the running probes.
	silentTimes []time.Duration
	// nextProbeTime follows probes that had no prompt reply.
	nextProbeTime time.Duration
}

// ReportSilence notes that the servers of an operation have not answered since the uptime
// startTime. That lowers the limit of all operations only if no other server is prompt.
// Probes test that if there are other operations to protect.
func (r *Router) ReportSilence(startTime time.Duration) {
	c := &r.silenceCause
	switch {
	case c.promptTime > startTime:
	case r.Limiter.HasSaturatedServers() || r.Uptime() < c.nextProbeTime || r.Limiter.IsAtMinimum() && !r.Limiter.HasWaiters():
		r.Limiter.AddRefusal()
	default:
		if c.silentTimes = append(c.silentTimes, startTime); len(c.silentTimes) == 1 {
			r.probeKeyspace()
		}
	}
}

func (r *Router) probeKeyspace() {
	sendTime := r.Uptime()
	for part := range 1 << spreadProbeBitCount {
		prefix := keyspace.NewPrefix(keyspace.Position{byte(part << (8 - spreadProbeBitCount))}, spreadProbeBitCount)
		for _, e := range r.getSpace(keyspace.BaseVersion).table.findClosest(keyspace.NewRandomPosition(r.Random(), prefix), 1, (*entry).isResponsive) {
			r.callQuery(e.contact.Endpoint, r.newProbeQuery(), func(*Reply, error) {})
		}
	}
	r.AfterFunc(r.Limiter.RoundTrip+flow.PromptDelay, func() {
		c := &r.silenceCause
		for _, startTime := range c.silentTimes {
			// A prompt probe also explains a silence that began after it was sent.
			if c.promptTime <= startTime && c.promptTime < sendTime {
				c.nextProbeTime = r.Uptime() + r.Network.RequestTimeout
				r.Limiter.AddRefusal()
			}
		}
		c.silentTimes = nil
	})
}
