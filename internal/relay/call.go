package relay

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxRelayCount is the relays that one call tries. With 15% of the links
	// broken, each fails in 15% to 28% of the cases.
	maxRelayCount = 4
	// maxRefusalCount relays that do not reach a target show that it is slow or dead, unless links are known to be broken.
	maxRefusalCount = 2
	// maxTurnCount is the attempts through other coordinators that a call to a coordinator makes in addition.
	maxTurnCount = 2
	// handlingDivisor gives the share of a timeout that a handler may take before its route is tested.
	handlingDivisor = 6
	// stallDivisor gives the share of a timeout after which no queue explains the silence of an admitted read.
	stallDivisor = 3
)

// call is one request, on one or more paths. A request that is small and answered
// at once is itself sent on new paths. Any other waits for such a call, a Ping, to
// find a path, so that a slow or dead server is not sent a large request again.
type call struct {
	*Host
	// inner has the call's priority.
	inner               host.Host
	to                  identity.Endpoint
	request             wire.Message
	options             host.CallOptions
	startTime, deadline time.Duration
	// done is nil once the call has ended.
	done func(wire.Message, error)
	// paths has the relays on which the request was sent, and direct.
	paths       []identity.Endpoint
	cancels     []func()
	cancelTimer func()
	// newRelayCount counts the paths that the budget has paid for.
	newRelayCount int
	// refusalCount is the relays that have not reached the target either.
	refusalCount int

	firstPath   [1]identity.Endpoint
	firstCancel [1]func()
}

// isAnswer reports whether the result err of a call came from its target.
func isAnswer(err error) bool {
	_, isFailure := errors.AsType[*wire.Failure](err)
	return err == nil || isFailure
}

func (c *call) isPrompt() bool {
	_, isPing := c.request.(*wire.Ping)
	return isPing || c.isQuery() && !c.options.HasLargeReply
}

// getOptions returns those of one path of the call.
func (c *call) getOptions(timeout time.Duration) host.CallOptions {
	options := c.options
	options.Timeout = timeout
	return options
}

// Call implements host.Host. A request that is sent on two paths may reach the handler twice.
func (h *Host) Call(to identity.Endpoint, request wire.Message, options host.CallOptions, done func(wire.Message, error)) (cancel func()) {
	if to.ID == h.self {
		return h.Host.Call(to, request, options, done)
	}
	return h.startCall(h.selectHost(request), to, request, options, done).cancel
}

func (h *Host) startCall(inner host.Host, to identity.Endpoint, request wire.Message, options host.CallOptions, done func(wire.Message, error)) *call {
	now, timeout := h.Uptime(), options.Timeout
	c := &call{Host: h, inner: inner, to: to, request: request, options: options, startTime: now, deadline: now + timeout, done: done, cancelTimer: func() {}}
	c.paths, c.cancels = c.firstPath[:0], c.firstCancel[:0]
	relay := h.getRelay(to)
	if relay != direct { // a direct call reports its own timeout
		h.recheckLink(to)
		c.cancels = append(c.cancels, inner.AfterFunc(timeout, func() {
			c.handleTimeout(fmt.Errorf("%w: %s has not answered through the relay %s within %s", host.ErrTimeout, to.Address, relay.Address, timeout))
		}))
	}
	c.send(relay, timeout, false)
	return c
}

func (c *call) cancel() {
	c.done = nil
	c.cancelTimer()
	for _, cancel := range c.cancels {
		cancel()
	}
}

func (c *call) finish(reply wire.Message, err error) {
	if done := c.done; done != nil {
		c.cancel()
		done(reply, err)
	}
}

func (c *call) handleTimeout(err error) {
	if c.isPrompt() && c.paths[0] != direct { // a dead relay reports no failure
		c.forgetRelay(c.to, c.paths[0])
	}
	if c.newRelayCount > 0 {
		c.recordSilence(c.to)
	}
	c.finish(nil, err)
}

func (c *call) getRemaining() time.Duration { return c.deadline - c.Uptime() }

func (c *call) getQueryAge() time.Duration { return c.Uptime() - c.startTime }

func (c *call) scheduleCheck(delay time.Duration) {
	if c.cancelTimer(); delay < c.getRemaining() {
		c.cancelTimer = c.inner.AfterFunc(delay, c.handleSilence)
	}
}

// getReplyDelay returns the wait after which the reply through relay is overdue.
func (c *call) getReplyDelay(relay identity.Endpoint) time.Duration {
	if c.isPrompt() {
		return c.getPathDelay(c.to, relay)
	}
	return c.getPathDelay(c.to, relay) + min(c.getRemaining(), c.network.RenewInterval)/handlingDivisor
}

// usesMargin reports whether the call is a prompt query that has started on the direct path.
func (c *call) usesMargin() bool {
	return c.isQuery() && c.isPrompt() && c.paths[0] == direct && !c.isCoordinator(c.to.ID)
}

// getMargin returns what the latest path adds to getReplyDelay. A known broken link makes another likely.
func (c *call) getMargin() time.Duration {
	if len(c.paths) > 1 || !c.usesMargin() || c.Uptime() < c.brokenLinkEnd {
		return 0
	}
	return min(c.queryMargin.Get(), c.network.RequestTimeout/stallDivisor)
}

// send adds a path, and waits for as long as its reply should take.
func (c *call) send(relay identity.Endpoint, timeout time.Duration, isPaid bool) {
	c.paths = append(c.paths, relay)
	replyDelay := c.getReplyDelay(relay)
	if c.scheduleCheck(replyDelay + c.getMargin()); relay != direct {
		c.sendSealed(relay, timeout, isPaid, maxSealRepeatCount)
		return
	}
	c.cancels = append(c.cancels, c.inner.Call(c.to, c.request, c.getOptions(timeout), func(reply wire.Message, err error) {
		if errors.Is(err, host.ErrTimeout) {
			c.handleTimeout(err)
			return
		}
		if isAnswer(err) {
			if c.recordReply(c.to, direct); c.usesMargin() {
				c.queryMargin.AddReply(c.getQueryAge()-replyDelay, c.Uptime())
			}
			c.getBudget(c.to).recordOvertaken(c.isQuery(), c.newRelayCount)
		}
		c.finish(reply, err)
	}))
}

// maxSealRepeatCount allows for a lost session, a handshake and a missing token.
const maxSealRepeatCount = 3

func (c *call) sendSealed(relay identity.Endpoint, timeout time.Duration, isPaid bool, repeatCount int) {
	if c.getRemaining() <= 0 { // as after a pause; the call's timeout is due
		return
	}
	sealed, open, err := c.inner.Seal(c.to, c.request, c.getOptions(c.getRemaining()))
	if err != nil {
		c.handleRelayFailure(relay)
		return
	}
	request := &wire.Relay{Target: c.to, Timeout: uint32(timeout.Milliseconds()), Sealed: sealed, ExpectedDelay: c.getReplyDelay(direct)}
	c.cancels = append(c.cancels, host.Call(c.inner, relay, request, timeout+c.getSilenceDelay(relay), func(carried *wire.RelayReply, err error) {
		if err != nil {
			switch failure, isFailure := errors.AsType[*wire.Failure](err); {
			case !isPaid || !isFailure:
			case failure.Reason == wire.FailureForbidden && c.isQuery(): // stale views list removed servers, which must not use up the attempts of live ones
				c.getBudget(c.to).recordUnforwarded()
			case failure.Reason == wire.FailureRefused && !c.isCoordinator(c.to.ID) && c.Uptime() >= c.brokenLinkEnd:
				c.refusalCount++
			}
			c.handleRelayFailure(relay)
			return
		}
		switch reply, err := open(carried.Sealed); {
		case errors.Is(err, host.ErrSealAgain) && repeatCount > 0:
			if relay == c.paths[len(c.paths)-1] { // the path works, so the reply is not overdue
				c.scheduleCheck(c.getReplyDelay(relay))
			}
			c.sendSealed(relay, min(timeout, c.getRemaining()), isPaid, repeatCount-1)
		case errors.Is(err, host.ErrSealAgain) || errors.Is(err, host.ErrNotAuthentic):
			c.handleRelayFailure(relay)
		default:
			if c.recordReply(c.to, relay); isPaid {
				c.getBudget(c.to).recordSuccess()
				c.queryMargin.AddLoss()
			}
			c.finish(reply, err)
		}
	}))
}

// handleRelayFailure moves on at once, unless a later path is being awaited.
func (c *call) handleRelayFailure(relay identity.Endpoint) {
	if c.forgetRelay(c.to, relay); relay == c.paths[len(c.paths)-1] {
		c.scheduleCheck(0)
	}
}

// handleSilence runs when the reply on the latest path is overdue, or will not come.
func (c *call) handleSilence() {
	switch relay := c.getRelay(c.to); {
	case !slices.Contains(c.paths, relay): // another call has found it, or the remembered relay has failed
		c.send(relay, c.getRemaining(), false)
	case c.isPrompt():
		c.tryNewPath()
	case (c.isCongested() || !c.canSearch()) && slices.Contains(c.paths, direct): // a Ping would only add to the load
		c.scheduleCheck(c.network.RequestTimeout / 4)
	case c.canRelay(c.to):
		c.awaitSearch()
	case !slices.Contains(c.paths, direct):
		c.send(direct, c.getRemaining(), false)
	}
}

// isCongested reports whether the silence of the target says nothing about its link.
// Queries go to many servers at once. Any other request may be repeated only on
// broken links, whose timeouts must not prevent their own relaying.
func (c *call) isCongested() bool {
	if c.isCoordinator(c.to.ID) || c.Topology == nil {
		return false
	}
	if query, isQuery := c.request.(*wire.Query); isQuery {
		// A lookup's slowest replies come last, and none follows to end the congestion that they indicate.
		isStalled := query.Read != nil && query.Priority == 0 && c.getQueryAge() >= c.network.RequestTimeout/stallDivisor
		return c.Topology.HasOverloadSigns() || !isStalled && c.Topology.IsCongested()
	}
	return c.Topology.HasLateReplies()
}

// getPostponement returns how much longer query tries no new relay. Its server may be
// merely slow, and nothing waits for an abandoned query, while other replicas race
// with one that no server has admitted yet.
func (c *call) getPostponement(query *wire.Query) time.Duration {
	timeout := c.network.RequestTimeout
	switch {
	case !c.options.IsAwaited():
		return timeout
	case query.Priority != 0:
		return timeout/16 - c.getQueryAge()
	}
	return 0
}

func (c *call) isQuery() bool {
	_, isQuery := c.request.(*wire.Query)
	return isQuery
}

// getRepeatPeriodCount returns the periodCount of budget.canAttempt, which is 0 for a
// target's first attempt in that time.
func (c *call) getRepeatPeriodCount() int {
	switch r, hasRoute := c.routes.Peek(c.to); {
	case !hasRoute || c.isQuery() && c.Uptime()-r.attemptTime >= queryPeriodCount*c.budget.period:
		return 0
	case c.isQuery():
		return queryPeriodCount
	}
	return 1
}

func (c *call) tryNewPath() {
	c.recordFailedHost(c.paths[len(c.paths)-1])
	if !slices.Contains(c.paths, direct) {
		c.send(direct, c.getRemaining(), false)
	}
	r, hasRoute := c.routes.Peek(c.to)
	if hasRoute && c.Uptime() < r.retryTime || c.newRelayCount >= maxRelayCount+c.countTurns(c.paths) || c.refusalCount >= maxRefusalCount {
		return
	}
	if query, isQuery := c.request.(*wire.Query); isQuery && !c.isListed(c.to) {
		if query.Read != nil && c.options.IsAwaited() { // its lookup may be fetching a view that lists the target
			c.scheduleCheck(c.network.RequestTimeout / 16)
		}
		return // a walk has other next hops
	} else if isQuery && c.getPostponement(query) > 0 {
		c.scheduleCheck(c.getPostponement(query))
		return
	}
	if c.isCongested() || !c.getBudget(c.to).canAttempt(c.isQuery(), c.Uptime(), c.getRepeatPeriodCount()) { // other attempts may succeed meanwhile
		c.scheduleCheck(max(c.getSilenceDelay(c.to), c.network.RequestTimeout/16))
	} else if relay, isFound := c.selectRelay(c.to, c.paths); isFound {
		c.getBudget(c.to).recordAttempt(c.isQuery(), c.Uptime())
		r = c.getRoute(c.to) // marks the target as a poor relay until it answers
		r.recordAttempt(relay.Endpoint.ID)
		r.attemptTime, c.newRelayCount = c.Uptime(), c.newRelayCount+1
		c.send(relay.Endpoint, min(c.getAttemptTimeout(c.to, relay.Endpoint), c.getRemaining()), true)
	}
}

// canSearch is false while this peer's overdue calls have lately been to slow servers, and not over broken links.
func (c *call) canSearch() bool {
	return c.isCoordinator(c.to.ID) || c.searchBudget.CanSpend(1, c.Uptime())
}

// awaitSearch sends the request on the path on which a Ping is answered, if that is
// new. The calls to one target share the Ping, which outlasts those with a short timeout.
func (c *call) awaitSearch() {
	h, to := c.Host, c.to
	waiting, isRunning := h.searches[to]
	if h.searches[to] = append(waiting, c); isRunning {
		return
	}
	h.startCall(c.inner, to, &wire.Ping{}, host.CallOptions{Timeout: h.network.RequestTimeout}, func(_ wire.Message, err error) {
		waiting := h.searches[to]
		delete(h.searches, to)
		switch {
		case !isAnswer(err) || h.isCoordinator(to.ID):
		case h.IsRelayed(to):
			h.searchBudget.Refund(1)
		default:
			h.searchBudget.Spend(1)
		}
		for _, c := range waiting {
			switch relay := h.getRelay(to); {
			case c.done == nil || c.getRemaining() <= 0:
			case !slices.Contains(c.paths, relay):
				c.send(relay, c.getRemaining(), false)
			case !isAnswer(err):
				c.scheduleCheck(h.network.RequestTimeout)
			}
		}
	})
}
