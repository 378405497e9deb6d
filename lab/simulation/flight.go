package simulation

import (
	"time"

	"github.com/wayfern/wayfern/lab/world"
)

// The real transport, as docs/transport.md describes it.
const (
	maxDatagramSize = 1200
	// datagramOverhead is about the header and the authentication tag.
	datagramOverhead = 50
	// minFlightLength is the datagrams of a call per round trip, and about QUIC's first window.
	minFlightLength = 32
)

const (
	// minDelay and delaySpread model the time in the hosts, so that messages
	// take time and overtake each other on perfect links too.
	minDelay    = 200 * time.Microsecond
	delaySpread = 800 * time.Microsecond
	// mappingLifetime is how long a NAT admits packets from a destination.
	mappingLifetime = 30 * time.Second
)

// flightKind tells the datagrams of a call from those that manage its session. It is 0 for the former.
type flightKind uint8

const (
	// kindHandshake is an initiation, or as a response an acceptance.
	kindHandshake flightKind = iota + 1
	kindReset
)

// flight is the datagrams of a call that one side sends at once.
type flight struct {
	*call
	kind flightKind
	// session is that of the call when the flight was sent, and sessionServer the run that has its keys.
	session       *session
	sessionServer *linkedHost
	sender        *linkedHost
	receiver      *worldNode
	isResponse    bool
	// lacksToken marks a prekey request without an address token, and a response that asks for one.
	isPrekeyRequest, lacksToken bool
	// payload is the whole message, or nil in a flight without fragments.
	payload []byte
	// offset is the fragments that the receiver had, and arrivedCount those of sentCount that were not dropped.
	offset, sentCount, arrivedCount int
	// packet stands for each datagram.
	packet world.Packet
	// acknowledged is what the sender has of the other side's message.
	acknowledged progress
	// timestamp is when the caller sent this flight, or the one that it answers.
	timestamp time.Duration
	// timeout is how much longer the caller waits, and serverDelay how long the server had the poll.
	timeout, serverDelay time.Duration
	// queueDelay is how long the flight waited in the receiver's socket.
	queueDelay time.Duration
}

// progress is the fragments of a message that have arrived, and how many the next flight may have.
type progress struct{ count, window int }

// reassembly is the receiver's side of a message.
type reassembly struct{ progress }

// addFlight reports whether f had a new fragment. Like a congestion window, the
// next flight doubles after one without loss and halves otherwise.
func (r *reassembly) addFlight(f *flight) bool {
	if f.payload == nil || min(f.offset, r.count)+f.arrivedCount <= r.count {
		return false
	}
	if r.count, r.window = min(f.offset, r.count)+f.arrivedCount, f.sentCount/2; f.arrivedCount == f.sentCount {
		r.window = 2 * f.sentCount
	}
	return true
}

func countFragments(payload []byte) int { return len(payload)/(maxDatagramSize-datagramOverhead) + 1 }

// addFragments sends the fragments of payload that received lacks. Only a
// machine has queues that a long flight could fill.
func (f *flight) addFragments(payload []byte, received progress) {
	f.payload, f.offset = payload, received.count
	if f.sentCount = countFragments(payload) - received.count; f.sender.node.machine != nil {
		f.sentCount = min(f.sentCount, max(received.window, minFlightLength))
	}
}

func (f *flight) getPacketSize() int {
	switch f.kind {
	case kindHandshake:
		return handshakePacketSize
	case kindReset:
		return resetPacketSize
	default:
	}
	size := len(f.payload)/countFragments(f.payload) + datagramOverhead
	if f.isPrekeyRequest {
		size += prekeyHeaderSize
	}
	return size
}

// send runs on the sender's shard.
func (f *flight) send() {
	from := f.sender.node
	links, s := f.sender.world.links, from.shard
	// The receiver's shard decides whether a request is solicited.
	f.packet = world.Packet{From: from.id, To: f.receiver.id, Size: f.getPacketSize(), IsSolicited: true}
	f.sentCount = max(f.sentCount, 1)
	s.countPackets(f)
	count, queueing := f.sentCount, time.Duration(f.sentCount-1)*links.GetSerializationTime(f.packet)
	if m := from.machine; m != nil {
		m.charge(m.getPacketTime(count))
		if queueing += m.jobTime; m != f.receiver.machine {
			var delay time.Duration
			count, delay = m.egress.admit(m.readClock(), count, f.packet.Size)
			queueing += delay
		}
	}
	var slowest time.Duration
	for range count {
		if delay, isDelivered := links.Evaluate(f.packet, s.Random()); isDelivered {
			slowest = max(slowest, delay)
			f.arrivedCount++
		}
	}
	if f.arrivedCount > 0 {
		s.post(f.receiver.shard, slowest+queueing+minDelay+time.Duration(s.Random().Int64N(int64(delaySpread))), f.arrive)
	}
}

// arrive runs on the receiver's shard.
func (f *flight) arrive() {
	var delay time.Duration
	if m := f.receiver.machine; m != nil && m != f.sender.node.machine {
		if f.arrivedCount, delay = m.ingress.admit(m.readClock(), f.arrivedCount, f.packet.Size); f.arrivedCount == 0 {
			return
		}
	}
	if delay > 0 {
		f.receiver.shard.AfterFunc(delay, f.deliver)
	} else {
		f.deliver()
	}
}

// deliver passes a request to whichever run of the server has the address now.
func (f *flight) deliver() {
	switch h := f.receiver.linked; {
	case h == nil:
	case f.isResponse && h == f.caller, !f.isResponse && h.Endpoint() == f.to && h.admits(f.packet.From):
		h.receive(f)
	}
}

// handle runs once the receiver has read the flight from its socket.
func (f *flight) handle() {
	switch h := f.receiver.linked; {
	case f.kind == kindHandshake && f.isResponse:
		h.handleAcceptance(f)
	case f.kind == kindHandshake:
		h.handleInitiation(f)
	case f.kind == kindReset:
		f.handleReset(f)
	case f.isResponse:
		f.handleResponse(f)
	case f.isPrekeyRequest:
		h.handlePrekeyRequest(f)
	case f.sessionServer != h:
		h.sendSessionResponse(f, kindReset)
	default:
		h.handleRequest(f)
	}
}

func (h *linkedHost) admits(from world.NodeID) bool {
	if from == h.node.id || !h.world.isOutboundOnly(h.node.id) {
		return true
	}
	sendTime, hasSent := h.sendTimes[from]
	return hasSent && h.node.shard.Elapsed()-sendTime < mappingLifetime
}
