package routing

import (
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
)

const (
	// serverPaceFactor is how much faster a server's upkeep runs under congestion. Servers
	// are few, and clients copy their tables.
	serverPaceFactor = 8
	// lateTimeoutDivisor gives the share of a request timeout from which any reply is
	// late. A first contact has no lowest round trip to compare with.
	lateTimeoutDivisor = 4
	// A client's upkeep resumes from minUpkeepPause after a confirmed overload on, at a random time within upkeepPauseSpread.
	minUpkeepPause    = 10 * time.Second
	upkeepPauseSpread = time.Minute
)

// upkeepQueue holds the queries of probes, fills and refreshes while replies are late.
// Each of those bounds its own queries, so the queue needs no limit.
type upkeepQueue struct {
	pacer flow.Pacer
	// tasks send one query each. The last runs first, since it rests on the newest information.
	tasks    []func()
	sendTime time.Duration
	// resumeTime ends the pause of postponeUpkeep.
	resumeTime time.Duration
	timer      *host.Timer
}

// submitUpkeep runs send, which sends one query, once the pacer allows it. That may be before it returns.
func (r *Router) submitUpkeep(send func()) {
	r.upkeep.tasks = append(r.upkeep.tasks, send)
	r.runUpkeep()
}

func (r *Router) runUpkeep() {
	q, maxInterval := &r.upkeep, r.Network.RequestTimeout
	if r.isServer() {
		maxInterval /= serverPaceFactor
	}
	for len(q.tasks) > 0 {
		if delay := max(q.sendTime+q.pacer.GetInterval(maxInterval), q.resumeTime) - r.Uptime(); delay > 0 {
			q.timer.Schedule(delay)
			return
		}
		last := len(q.tasks) - 1
		send := q.tasks[last]
		q.tasks[last], q.tasks, q.sendTime = nil, q.tasks[:last], r.Uptime()
		send()
	}
}

// postponeUpkeep follows a refusal in a confirmed overload. That has cost all clients some contacts,
// and if they replaced those as soon as it ended, they would prolong it.
func (r *Router) postponeUpkeep() {
	if !r.isServer() && r.IsReady() {
		r.upkeep.resumeTime = r.Uptime() + minUpkeepPause + time.Duration(r.Random().Int64N(int64(upkeepPauseSpread)))
	}
}

// paceUpkeep records another server's reply to a query.
func (r *Router) paceUpkeep(reply *Reply) {
	if reply.Threshold > 0 {
		r.upkeep.pacer.AddRefusal(r.Uptime())
	} else {
		r.upkeep.pacer.AddReply(r.isLateForUpkeep(reply), r.Uptime())
	}
	if len(r.upkeep.tasks) > 0 {
		r.upkeep.timer.Schedule(0)
	}
}

func (r *Router) isLateForUpkeep(reply *Reply) bool {
	return reply.QueueDelay >= flow.LateDelay || reply.RoundTrip > r.Network.RequestTimeout/lateTimeoutDivisor
}

// RecordInboundDelay notes how long a request has waited in this server's queues.
func (r *Router) RecordInboundDelay(delay time.Duration) {
	if delay >= flow.LateDelay {
		r.upkeep.pacer.AddReply(true, r.Uptime())
	}
}

// IsCongested reports whether most recent requests were late or unanswered. The limiter
// has samples only on a peer that makes lookups.
func (r *Router) IsCongested() bool {
	return r.Limiter.IsCongested() || r.Limiter.IsInUse() && r.IsSilent() || r.upkeep.pacer.IsCongested(r.getOldestSampleTime())
}

// isUnderLoad reports whether upkeep that only makes later walks faster should be skipped. The pacer
// would only delay it, and its longest interval is still far below that of routine upkeep.
func (r *Router) isUnderLoad() bool {
	return r.HasLateReplies() || r.HasOverloadSigns() || r.Limiter.HasSaturatedServers()
}

// HasLateReplies implements relay.Topology.
func (r *Router) HasLateReplies() bool {
	return r.Limiter.IsCongested() || r.upkeep.pacer.HasLateReplies(r.getOldestSampleTime())
}

func (r *Router) getOldestSampleTime() time.Duration { return r.Uptime() - 2*r.Network.RequestTimeout }
