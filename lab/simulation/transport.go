package simulation

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/callstats"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/world"
)

// The real transport, as docs/transport.md describes it.
const (
	maxDatagramSize = 1200
	// datagramOverhead is about the header and the authentication tag.
	datagramOverhead     = 50
	minRetransmitMargin  = 50 * time.Millisecond
	maxRetransmitTimeout = 2 * time.Second
)

const (
	// minDelay and delaySpread model the time in the hosts, so that messages
	// take time and overtake each other on perfect links too.
	minDelay    = 200 * time.Microsecond
	delaySpread = 800 * time.Microsecond
	// mappingLifetime is how long a NAT admits packets from a destination.
	mappingLifetime = 30 * time.Second
)

// linkedHost is one run of a node whose calls cross world.Links and shards, and
// are retransmitted until their timeout. Only its own shard may use it.
type linkedHost struct {
	*virtual.Host
	world   *World
	node    *worldNode
	handler host.Handler
	// sendTimes has, if the node is outbound-only, when it last called each node.
	sendTimes map[world.NodeID]time.Duration
}

// call is a request and its reply. After it is sent, only the caller's shard
// uses cancelTimeout and done.
type call struct {
	caller *linkedHost
	to     identity.Endpoint
	server *worldNode
	class  wire.Class
	// deadline is the true time of the timeout.
	deadline      time.Duration
	cancelTimeout func()
	counters      *callstats.Row
	// done is nil once the call has ended.
	done func(wire.Message, error)
}

// transfer is a request or a reply on its way.
type transfer struct {
	*call
	sender  *linkedHost
	isReply bool
	encoded []byte
	// packet stands for each datagram, of which missingCount have not arrived.
	packet       world.Packet
	missingCount int
	timeoutCount int
}

// Call implements host.Host.
func (h *linkedHost) Call(to identity.Endpoint, request wire.Message, timeout time.Duration, done func(wire.Message, error)) (cancel func()) {
	c := &call{caller: h, to: to, server: h.world.addresses[to.Address], class: wire.GetClass(request), deadline: h.node.shard.Elapsed() + timeout, done: done}
	c.cancelTimeout = h.AfterFunc(timeout, func() { c.finish(nil, 0, host.ErrTimeout) })
	encoded := wire.Encode(request)
	c.counters = h.node.shard.Calls.CountCall(request, len(encoded))
	if c.server != nil && h.node.linked == h {
		if h.world.isOutboundOnly(h.node.id) {
			h.sendTimes[c.server.id] = h.node.shard.Elapsed()
		}
		h.send(c, c.server, request, encoded, false)
	}
	return c.cancel
}

func (c *call) cancel() {
	if c.done != nil {
		c.cancelTimeout()
		c.done = nil
		c.counters.CountCancellation()
	}
}

func (c *call) finish(reply wire.Message, replySize int, err error) {
	if done := c.done; done != nil {
		c.cancelTimeout()
		c.done = nil
		c.counters.CountResult(replySize, err)
		done(reply, err)
	}
}

func (h *linkedHost) send(c *call, to *worldNode, message wire.Message, encoded []byte, isReply bool) {
	s := h.node.shard
	s.probe.Observe(world.Observation{Time: s.Now(), From: h.node.id, To: to.id, Sender: h.Endpoint().ID, Message: message, Encoded: encoded})
	count := len(encoded)/(maxDatagramSize-datagramOverhead) + 1
	// The receiver's shard decides whether a request is solicited.
	packet := world.Packet{From: h.node.id, To: to.id, Size: len(encoded)/count + datagramOverhead, IsSolicited: true}
	(&transfer{call: c, sender: h, isReply: isReply, encoded: encoded, packet: packet, missingCount: count}).transmit()
}

// transmit sends the missing datagrams. It runs on the sender's shard.
func (t *transfer) transmit() {
	links, s := t.sender.world.links, t.sender.node.shard
	s.countPackets(t)
	var slowest time.Duration
	queueing := time.Duration(t.missingCount-1) * links.GetSerializationTime(t.packet)
	for range t.missingCount {
		if delay, isDelivered := links.Evaluate(t.packet, s.Random()); isDelivered {
			slowest = max(slowest, delay)
			t.missingCount--
		}
	}
	if t.missingCount > 0 {
		if timeout, isInTime := t.getNextTimeout(s); isInTime {
			t.sender.AfterFunc(timeout, func() {
				if t.isReply || t.done != nil {
					t.counters.Retransmissions.Add(1)
					t.transmit()
				}
			})
		}
		return
	}
	delay := slowest + queueing + minDelay + time.Duration(s.Random().Int64N(int64(delaySpread)))
	if t.isReply {
		s.post(t.caller.node.shard, delay, func() { t.caller.runWhenAwake(t.deliverReply) })
	} else {
		s.post(t.server.shard, delay, t.deliverRequest)
	}
}

// getNextTimeout returns the time until the next retransmission, and whether
// the call lasts that long.
func (t *transfer) getNextTimeout(s *shard) (time.Duration, bool) {
	links := t.sender.world.links
	timeout := min((2*links.GetBaseDelay(t.packet)+max(8*links.Jitter, minRetransmitMargin))<<min(t.timeoutCount, 8), maxRetransmitTimeout)
	t.timeoutCount++
	return timeout, s.Elapsed()+timeout < t.deadline
}

// runWhenAwake runs callback unless the host has crashed, after any pause.
func (h *linkedHost) runWhenAwake(callback func()) {
	if h.node.linked == h && !h.node.conditions.IsPaused {
		callback()
	} else {
		h.AfterFunc(0, callback)
	}
}

func (t *transfer) decode() wire.Message {
	message, err := wire.Decode(t.encoded)
	if err != nil {
		panic(fmt.Sprintf("a message from node %d does not decode: %v", t.packet.From, err))
	}
	return message
}

// deliverRequest runs on the server's shard. A retransmission reaches a server
// that starts at the address before the timeout.
func (t *transfer) deliverRequest() {
	server, s := t.server.linked, t.server.shard
	if server != nil && server.Endpoint() == t.to && server.admits(t.packet.From) {
		server.runWhenAwake(func() { server.serve(t.call, t.decode()) })
	} else if timeout, isInTime := t.getNextTimeout(s); isInTime {
		s.AfterFunc(timeout, func() {
			if t.counters.Retransmissions.Add(1); !t.sender.world.links.IsBlocked(t.packet) {
				t.deliverRequest()
			}
		})
	}
}

func (h *linkedHost) admits(from world.NodeID) bool {
	if from == h.node.id || !h.world.isOutboundOnly(h.node.id) {
		return true
	}
	sendTime, hasSent := h.sendTimes[from]
	return hasSent && h.node.shard.Elapsed()-sendTime < mappingLifetime
}

func (h *linkedHost) serve(c *call, request wire.Message) {
	origin := c.caller.Endpoint()
	caller, hasReplied := host.Caller{Address: origin.Address}, false
	if wire.IsAuthenticated(request) {
		caller.ID = origin.ID
	}
	h.handler.HandleRequest(caller, request, func(reply wire.Message) {
		if hasReplied {
			panic(fmt.Sprintf("%s replied twice to %T", h.node.Name, request))
		}
		if hasReplied = true; h.node.linked == h {
			h.send(c, c.caller.node, reply, wire.Encode(reply), true)
		}
	})
}

func (t *transfer) deliverReply() {
	reply := t.decode()
	if failure, isFailure := reply.(*wire.Failure); isFailure {
		t.finish(nil, len(t.encoded), failure)
	} else {
		t.finish(reply, len(t.encoded), nil)
	}
}
