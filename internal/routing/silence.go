package routing

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// silenceHedgeCount is the hedge delays without any reply after which a peer is silent.
	silenceHedgeCount = 2
	// heldQueryInterval is how often held queries are checked against the budget.
	heldQueryInterval = 250 * time.Millisecond
)

var errHeld = errors.New("the query was not sent, because servers answer late or not at all")

// silence holds back the queries of a peer that gets no replies. A network that is too
// overloaded to answer cannot refuse anything, so its callers must stop by themselves.
type silence struct {
	// startTime is that of the first query since the last reply, if hasStarted.
	startTime  time.Duration
	hasStarted bool
	held       []heldQuery
	// probeTime is the earliest for the next probeRandomServer.
	probeTime time.Duration
	timer     *host.Timer
}

type heldQuery struct {
	to       identity.Endpoint
	query    *wire.Query
	done     func(*Reply, error)
	deadline time.Duration
}

// SendQuery sends query, learns from the reply, and passes it or the error on.
func (r *Router) SendQuery(to identity.Endpoint, query *wire.Query, done func(*Reply, error)) {
	if to == r.config.Self.Endpoint || r.trySend() {
		r.callQuery(to, query, done)
		return
	}
	r.silence.held = append(r.silence.held, heldQuery{to, query, done, r.Uptime() + r.Network.RequestTimeout})
	r.silence.timer.Schedule(heldQueryInterval)
}

// trySend reports whether a query may be sent now. The retry budget pays for those of a silent peer.
func (r *Router) trySend() bool {
	s, now := &r.silence, r.Uptime()
	if !s.hasStarted {
		s.startTime, s.hasStarted = now, true
	}
	return !r.isSilent() || r.RetryBudget.TrySpend(1, now)
}

func (r *Router) isSilent() bool {
	return r.silence.hasStarted && r.Uptime()-r.silence.startTime > min(silenceHedgeCount*r.GetHedgeDelay(), r.Network.RequestTimeout/3)
}

// probeRandomServer tests whether only the servers asked so far are silent, as when a
// whole replica set is down.
func (r *Router) probeRandomServer() {
	target := keyspace.NewRandomPosition(r.Random(), keyspace.Prefix{})
	for _, e := range r.getSpace(keyspace.BaseVersion).table.findClosest(target, 1, (*entry).isResponsive) {
		r.callQuery(e.contact.Endpoint, r.newProbeQuery(), func(*Reply, error) {})
	}
}

// endSilence follows a reply or a refusal of another server.
func (r *Router) endSilence() {
	if r.silence.hasStarted = false; len(r.silence.held) > 0 {
		r.silence.timer.Schedule(0)
	}
}

// sendHeld tries the newest query first, since the older ones led nowhere.
func (r *Router) sendHeld() {
	if now := r.Uptime(); r.isSilent() && now >= r.silence.probeTime {
		r.silence.probeTime = now + flow.GetBackoff(heldQueryInterval, r.Network.RequestTimeout, int((now-r.silence.startTime)/r.Network.RequestTimeout)+1)
		r.probeRandomServer()
	}
	held := r.silence.held
	r.silence.held = nil
	for _, h := range slices.Backward(held) {
		switch now := r.Uptime(); {
		case now >= h.deadline || !wire.IsAwaited(h.query):
			h.done(nil, errHeld)
		case r.trySend():
			r.callQuery(h.to, h.query, h.done)
		default:
			r.silence.held = append(r.silence.held, h)
		}
	}
	if slices.SortStableFunc(r.silence.held, func(a, b heldQuery) int { return cmp.Compare(a.deadline, b.deadline) }); len(r.silence.held) > 0 {
		r.silence.timer.Schedule(heldQueryInterval)
	}
}
