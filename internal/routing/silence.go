package routing

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// silenceHedgeCount is the hedge delays without any reply after which a peer is silent.
	silenceHedgeCount = 2
	// heldQueryInterval is how often held queries are checked.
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
	// sendTime is that of the last query, and probeTime the earliest for the next probeOtherServer.
	sendTime, probeTime time.Duration
	// lastServer has sent the last reply. It is zero once it has been probed.
	lastServer identity.Endpoint
	// listedServers are the unprobed ones that a coordinator has named during the silence.
	listedServers []identity.Endpoint
	// wasListed means that the last probe went to one. The next does not, since they may be across a split.
	wasListed bool
	// lastHalf is that of the keyspace which the last query with a prefix was about.
	lastHalf keyspace.Prefix
	// drawCount counts the servers that probeOtherServer has drawn since the last reply.
	drawCount int
	timer     *host.Timer
}

type heldQuery struct {
	to       identity.Endpoint
	query    *Query
	done     func(*Reply, error)
	deadline time.Duration
}

// SendQuery sends query, learns from the reply, and passes it or the error on.
func (r *Router) SendQuery(to identity.Endpoint, query *Query, done func(*Reply, error)) {
	if to == r.config.Self.Endpoint || r.trySend(query) {
		r.callQuery(to, query, done)
		return
	}
	r.silence.held = append(r.silence.held, heldQuery{to, query, done, r.Uptime() + r.Network.RequestTimeout})
	r.silence.timer.Schedule(heldQueryInterval)
}

// trySend reports whether query may be sent now. A silent peer doubles the time between
// its queries, since the budgets of many peers together would sustain an overload. Only
// the reads of a lookup that a replica has served may draw on the budget.
func (r *Router) trySend(query *Query) bool {
	if query.Priority != 0 && r.IsBackingOff() {
		return false
	}
	s, now := &r.silence, r.Uptime()
	if !s.hasStarted {
		s.startTime, s.hasStarted = now, true
	}
	if r.IsSilent() { // a caller that backs off by itself never has a query held
		s.timer.Schedule(heldQueryInterval)
	}
	if query.Prefix.Len() > 0 {
		s.lastHalf = keyspace.NewPrefix(query.Prefix.First(), 1)
	}
	if r.IsSilent() && now < r.getBackoffEnd(s.sendTime) {
		return query.Read != nil && query.Priority == 0 && r.RetryBudget.TrySpend(1, now)
	}
	if s.sendTime = now; query.Priority != 0 {
		r.admissions.addQuery(now)
	}
	return true
}

func (r *Router) getBackoffEnd(sendTime time.Duration) time.Duration {
	return sendTime + min(sendTime-r.silence.startTime, r.Network.RequestTimeout)
}

// IsSilent reports whether no server has replied for several hedge delays of querying.
func (r *Router) IsSilent() bool {
	return r.silence.hasStarted && r.Uptime()-r.silence.startTime > min(silenceHedgeCount*r.GetHedgeDelay(), r.Network.RequestTimeout/3)
}

// HasReplySince reports whether some server has answered a query after the uptime startTime.
func (r *Router) HasReplySince(startTime time.Duration) bool { return r.replyTime > startTime }

// ProbeIfSilent makes a silent peer test other servers, at the pace of its queries.
func (r *Router) ProbeIfSilent() { r.silence.timer.Schedule(0) }

// probeOtherServer tests whether only the servers asked so far are silent, as in a split or
// when a whole replica set is down. It tries the last server that replied, then random ones.
// Every other one is from the half of the keyspace that the last query is not about. None has an unanswered query.
func (r *Router) probeOtherServer() {
	s := &r.silence
	if s.wasListed = !s.wasListed && r.probeListedServer(); s.wasListed {
		return
	}
	server := s.lastServer
	if s.lastServer = (identity.Endpoint{}); !server.Address.IsValid() || r.unanswered.hasQuery(server) {
		var prefix keyspace.Prefix
		if s.drawCount++; s.drawCount%2 == 1 {
			prefix = keyspace.NewPrefix(s.lastHalf.First().FlipBit(0), s.lastHalf.Len())
		}
		target := keyspace.NewRandomPosition(r.Random(), prefix)
		entries := r.getSpace(keyspace.BaseVersion).table.findClosest(target, 1, func(e *entry) bool { return e.isResponsive() && !r.unanswered.hasQuery(e.contact.Endpoint) })
		if len(entries) == 0 {
			return
		}
		server = entries[0].contact.Endpoint
	}
	r.callQuery(server, r.newProbeQuery(), func(*Reply, error) {})
}

// probeListedServer reports whether it has probed a server that a coordinator has just named. Most of the
// table may have left, so it also asks for a newer view of that server's region, which reveals no key.
func (r *Router) probeListedServer() bool {
	s := &r.silence
	if s.listedServers = slices.DeleteFunc(s.listedServers, r.unanswered.hasQuery); len(s.listedServers) == 0 {
		return false
	}
	index := r.Random().IntN(len(s.listedServers))
	server, query := s.listedServers[index], r.newProbeQuery()
	s.listedServers = slices.Delete(s.listedServers, index, index+1)
	if v := r.Directory.FindView(keyspace.BaseVersion, server.ID.Position()); v != nil {
		query.Context, query.NeedsView = r.Directory.NewContext(keyspace.BaseVersion, v, nil), true
	}
	r.callQuery(server, query, func(*Reply, error) {})
	return true
}

// endSilence follows a reply or a refusal of server, which is not this peer.
func (r *Router) endSilence(server identity.Endpoint) {
	r.silence.listedServers = nil
	if r.silence.hasStarted, r.silence.lastServer, r.silence.drawCount = false, server, 0; len(r.silence.held) > 0 {
		r.silence.timer.Schedule(0)
	}
}

// sendHeld tries the newest query first, since the older ones led nowhere. Saturated
// servers get the refusable ones singly.
func (r *Router) sendHeld() {
	if now := r.Uptime(); r.IsSilent() && now >= r.silence.probeTime && !r.HasOverloadSigns() {
		r.silence.probeTime = r.getBackoffEnd(now)
		r.probeOtherServer()
	}
	held, isFull := r.silence.held, false
	r.silence.held = nil
	for _, h := range slices.Backward(held) {
		switch now := r.Uptime(); {
		case now >= h.deadline || !h.query.IsAwaited():
			h.done(nil, errHeld)
		case (!isFull || h.query.Priority == 0) && r.trySend(h.query):
			isFull = r.Limiter.HasSaturatedServers()
			r.callQuery(h.to, h.query, h.done)
		default:
			r.silence.held = append(r.silence.held, h)
		}
	}
	if slices.SortStableFunc(r.silence.held, func(a, b heldQuery) int { return cmp.Compare(a.deadline, b.deadline) }); len(r.silence.held) > 0 {
		r.silence.timer.Schedule(heldQueryInterval)
	}
}
