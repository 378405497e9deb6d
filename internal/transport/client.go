package transport

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

const (
	// maxOutboundCallCount bounds the memory of outstanding calls.
	maxOutboundCallCount = 1 << 16
	// outboundWorkerCount lets the first contacts of one lookup proceed in parallel.
	outboundWorkerCount = 4
)

// outboundCall is a call in progress. client.mutex guards its mutable fields.
type outboundCall struct {
	to       identity.Endpoint
	payload  []byte
	options  CallOptions
	done     func(reply []byte, err error)
	deadline time.Time
	// session is nil for a call to the local peer.
	session  *outboundSession
	sequence uint16
	// message is what request fragments carry: the payload and padding.
	message []byte

	// timer fires at the next retransmission or the deadline.
	timer        *time.Timer
	timeoutCount int
	// retryCount counts the transmissions since the last timeout that did not wait for the timer.
	retryCount int
	// isQueued reports that the call is in client.workers.
	isQueued bool
	// startTime is the time of the first transmission, or zero.
	startTime time.Time
	// timestamp is that of the latest transmission.
	timestamp uint64
	// minRetryTimestamp excludes kindRetry responses that were acted on already.
	minRetryTimestamp uint64
	// lastErr is the latest failure of a socket write or a transfer.
	lastErr error

	// reply holds fragments from the session instance that issued replyToken.
	reply      reassembly
	replyToken addressToken
	// ticket is that of the running or completed transfer, or zero.
	ticket         ticket
	isDownloading  bool
	cancelTransfer context.CancelFunc

	isFinished bool
}

// client runs outbound calls.
type client struct {
	key     identity.Key
	network identity.NetworkID
	socket  *socket
	bulk    *bulkTransport
	// workers does public-key work and local calls. It holds each call at most once.
	workers *workqueue.Queue

	mutex    sync.Mutex
	sessions sessionCache[identity.Endpoint, outboundSession]
	calls    map[*outboundCall]struct{}
	// sentCalls indexes the calls that can receive a response.
	sentCalls map[callID]*outboundCall
	isClosed  bool
}

func newClient(config Config, socket *socket, bulk *bulkTransport) *client {
	return &client{
		key:       config.Key,
		network:   config.Network,
		socket:    socket,
		bulk:      bulk,
		workers:   workqueue.New(outboundWorkerCount, maxOutboundCallCount),
		sessions:  newSessionCache[identity.Endpoint, outboundSession](outboundSessionLifetime),
		calls:     map[*outboundCall]struct{}{},
		sentCalls: map[callID]*outboundCall{},
	}
}

func (c *client) startCall(to identity.Endpoint, payload []byte, options CallOptions, done func([]byte, error)) (cancel func(), err error) {
	now := time.Now()
	call := &outboundCall{to: to, payload: payload, options: options, done: done, deadline: now.Add(options.Timeout)}
	if err := c.addCall(call, now); err != nil {
		return nil, err
	}
	c.transmit(call, 0)
	return func() { c.removeCall(call) }, nil
}

func (c *client) addCall(call *outboundCall, now time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return ErrClosed
	}
	if len(c.calls) >= maxOutboundCallCount {
		return fmt.Errorf("%w: the limit is %d", ErrTooManyCalls, maxOutboundCallCount)
	}
	call.session = c.selectSession(call.to, now)
	call.sequence = call.session.callCount
	call.session.callCount++
	call.message = buildMessage(call)
	c.calls[call] = struct{}{}
	call.timer = time.AfterFunc(math.MaxInt64, func() { c.handleTimeout(call) })
	return nil
}

// selectSession returns the session for to, and rotates one that is expired or
// has no sequence number left.
func (c *client) selectSession(to identity.Endpoint, now time.Time) *outboundSession {
	previous := c.sessions.getSession(to, now)
	if previous != nil && previous.callCount < maxSessionCallCount {
		return previous
	}
	session := &outboundSession{}
	if previous != nil {
		session.rtt = previous.rtt
	}
	c.sessions.addSession(to, session, now)
	return session
}

// removeCall releases the call's resources and reports whether it was outstanding.
func (c *client) removeCall(call *outboundCall) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if call.isFinished {
		return false
	}
	call.isFinished = true
	call.timer.Stop()
	call.stopTransfer()
	delete(c.calls, call)
	if call.session != nil && !call.startTime.IsZero() {
		delete(c.sentCalls, call.getID())
		call.session.addFinishedCall(call.sequence)
	}
	return true
}

func (c *client) finishCall(call *outboundCall, reply []byte, err error) {
	if c.removeCall(call) {
		call.done(reply, err)
	}
}

func (call *outboundCall) getID() callID { return newCallID(call.session.getID(), call.sequence) }

func (call *outboundCall) stopTransfer() {
	if call.cancelTransfer != nil {
		call.cancelTransfer()
	}
	call.ticket, call.isDownloading, call.cancelTransfer = ticket{}, false, nil
}

func (c *client) close() {
	c.mutex.Lock()
	calls := c.calls
	c.calls, c.isClosed = nil, true
	c.mutex.Unlock()
	for call := range calls {
		c.finishCall(call, nil, ErrClosed)
	}
	c.workers.Close()
}
