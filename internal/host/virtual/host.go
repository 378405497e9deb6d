package virtual

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wayfern/wayfern/internal/callstats"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// Host is one run of one peer's process. It implements host.Host.
type Host struct {
	network  *Network
	endpoint identity.Endpoint
	handler  host.Handler
	random   *rand.Rand
	clock    clock
	prekeys  []identity.Prekey

	isCrashed, isPaused bool
	// backlog is the events that became due during a pause.
	backlog []slot
}

var _ host.Host = (*Host)(nil)

// Endpoint returns the identity and address of the host.
func (h *Host) Endpoint() identity.Endpoint { return h.endpoint }

// SetHandler sets what serves requests. Without one they fail as unsupported.
func (h *Host) SetHandler(handler host.Handler) { h.handler = handler }

// Crash ends the host: no callback or pending offloaded work runs again, and it
// sends nothing more. Messages that it has sent still arrive.
func (h *Host) Crash() {
	if !h.isCrashed {
		h.isCrashed, h.handler, h.backlog = true, nil, nil
		delete(h.network.hosts, h.endpoint.Address)
	}
}

// Pause queues callbacks, requests and offloaded work. The clocks keep counting.
func (h *Host) Pause() { h.isPaused = true }

// Resume makes the queued events run next, in the order in which they were due.
func (h *Host) Resume() {
	for _, queued := range h.backlog {
		h.network.queue.push(queued)
	}
	h.isPaused, h.backlog = false, nil
}

// Random implements host.Host.
func (h *Host) Random() *rand.Rand { return h.random }

// AfterFunc implements host.Host.
func (h *Host) AfterFunc(delay time.Duration, callback func()) (cancel func()) {
	return h.startTimer(delay, callback).cancel
}

func (h *Host) startTimer(delay time.Duration, callback func()) *event {
	deadline, timer := h.Uptime()+delay, &event{owner: h}
	timer.callback = func() {
		if remaining := deadline - h.Uptime(); remaining > 0 { // the clock rate has fallen
			h.network.enqueue(timer, h.clock.getTrueDuration(remaining))
			return
		}
		callback()
	}
	h.network.enqueue(timer, h.clock.getTrueDuration(delay))
	return timer
}

// Offload implements host.Host.
func (h *Host) Offload(work, done func()) { h.offload(h.network.drawDiskDelay(), work, done) }

// OffloadMetered implements host.Host. The whole delay counts as CPU time.
func (h *Host) OffloadMetered(work func(), done func(cpuTime time.Duration)) {
	totalDelay := h.network.drawDiskDelay()
	h.offload(totalDelay, work, func() { done(totalDelay) })
}

func (h *Host) offload(totalDelay time.Duration, work, done func()) {
	workDelay := h.network.drawDuration(totalDelay)
	h.network.schedule(h, workDelay, func() {
		work()
		h.network.schedule(h, totalDelay-workDelay, done)
	})
}

// SetPriority implements host.Host. Nothing queues in virtual time.
func (*Host) SetPriority(bool) bool { return false }

// call is a request in flight. It is pending while its timeout is.
type call struct {
	caller   *Host
	to       identity.Endpoint
	timeout  *event
	counters *callstats.Row
	done     func(wire.Message, error)
}

// Call implements host.Host. A request that is lost, or for which no host has
// both the id and the address when it arrives, ends with host.ErrTimeout.
func (h *Host) Call(to identity.Endpoint, request wire.Message, options host.CallOptions, done func(wire.Message, error)) (cancel func()) {
	h.network.observeCall(request, options)
	c := &call{caller: h, to: to, done: done}
	c.timeout = h.startTimer(options.Timeout, func() { c.finish(nil, 0, host.ErrTimeout) })
	if h.isCrashed {
		return c.timeout.cancel
	}
	if options.Timeout <= 0 { // the transport sends nothing after a deadline
		c.counters = h.network.Calls.CountCall(request, 0)
		return c.cancel
	}
	received, size, delay, isDelivered := h.network.transmit(h.endpoint, to, request)
	if c.counters = h.network.Calls.CountCall(request, size); isDelivered {
		h.network.schedule(nil, delay, func() { c.deliverRequest(received) })
	}
	return c.cancel
}

func (c *call) cancel() {
	if c.timeout.callback != nil {
		c.timeout.cancel()
		c.counters.CountCancellation()
	}
}

func (c *call) deliverRequest(request wire.Message) {
	network := c.caller.network
	switch server := network.hosts[c.to.Address]; {
	case server == nil || server.endpoint.ID != c.to.ID:
	case server.isPaused:
		network.schedule(server, 0, func() { c.serveRequest(server, request) })
	default:
		c.serveRequest(server, request)
	}
}

func (c *call) serveRequest(server *Host, request wire.Message) {
	hasReplied := false
	reply := func(message wire.Message) {
		if hasReplied {
			panic(fmt.Sprintf("%s replied twice to %T", c.to, request))
		}
		hasReplied = true
		if !server.isCrashed {
			c.sendReply(message)
		}
	}
	if server.handler == nil {
		reply(wire.NewFailure(wire.FailureUnsupported, "the host has no handler"))
		return
	}
	caller := host.Caller{Address: c.caller.endpoint.Address}
	if wire.IsAuthenticated(request) {
		caller.ID = c.caller.endpoint.ID
	}
	server.handler.HandleRequest(caller, request, reply)
}

func (c *call) sendReply(message wire.Message) {
	received, size, delay, isDelivered := c.caller.network.transmit(c.to, c.caller.endpoint, message)
	if !isDelivered {
		return
	}
	c.caller.network.schedule(c.caller, delay, func() {
		if failure, isFailure := received.(*wire.Failure); isFailure {
			c.finish(nil, size, failure)
		} else {
			c.finish(received, size, nil)
		}
	})
}

func (c *call) finish(reply wire.Message, replySize int, err error) {
	if c.timeout.callback != nil {
		c.timeout.cancel()
		c.counters.CountResult(replySize, err)
		c.done(reply, err)
	}
}
