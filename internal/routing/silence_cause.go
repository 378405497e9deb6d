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
	// promptTime is the send time of the last query that met no queue.
	promptTime time.Duration
	// silentTimes has the start of each silence that awaits the running probes.
	silentTimes []time.Duration
	// failedProbeCount is the rounds of probes in a row that had no prompt reply. The next
	// one starts at nextProbeTime at the earliest.
	failedProbeCount int
	nextProbeTime    time.Duration
}

// recordPromptReply follows recordQueueDelay.
func (r *Router) recordPromptReply(reply *Reply) {
	if reply.QueueDelay < flow.PromptDelay && reply.Threshold == 0 {
		c := &r.silenceCause
		c.promptTime, c.failedProbeCount, c.nextProbeTime = max(c.promptTime, reply.SendTime), 0, 0
	}
}

// HasPromptReplySince reports whether a query sent after the uptime startTime has met no queue.
// Servers that have been silent since then are probably unreachable, and not overloaded.
func (r *Router) HasPromptReplySince(startTime time.Duration) bool {
	return r.silenceCause.promptTime > startTime
}

// ReportSilence notes that the servers of an operation have not answered since the uptime
// startTime. That lowers the limit of all operations only if no other server is prompt.
// Probes test that if there are other operations to protect.
func (r *Router) ReportSilence(startTime time.Duration) {
	c := &r.silenceCause
	switch {
	case r.HasPromptReplySince(startTime):
	case r.Uptime() < c.nextProbeTime || r.Limiter.IsAtMinimum() && !r.Limiter.HasWaiters():
		r.Limiter.AddRefusal()
	default:
		if c.silentTimes = append(c.silentTimes, startTime); len(c.silentTimes) == 1 {
			r.probeKeyspace()
		}
	}
}

// ProbeSilence is ReportSilence for a caller that polls. It does nothing unless a round of probes is due.
func (r *Router) ProbeSilence(startTime time.Duration) {
	if c := &r.silenceCause; !r.HasPromptReplySince(startTime) && len(c.silentTimes) == 0 && r.Uptime() >= c.nextProbeTime {
		r.ReportSilence(startTime)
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
		if c.promptTime < sendTime {
			c.nextProbeTime = r.Uptime() + flow.GetBackoff(flow.PromptDelay, r.Network.RequestTimeout, c.failedProbeCount)
			c.failedProbeCount++
		}
		for _, startTime := range c.silentTimes {
			// A prompt probe also explains a silence that began after it was sent.
			if c.promptTime <= startTime && c.promptTime < sendTime {
				r.Limiter.AddRefusal()
			}
		}
		c.silentTimes = nil
	})
}
