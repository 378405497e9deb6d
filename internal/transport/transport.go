// Package transport implements encrypted request/reply calls on one UDP socket.
//
// Datagrams control every call and carry small payloads. QUIC streams on the
// same socket carry large payloads. docs/transport.md specifies the protocol.
package transport

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/udp"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

const (
	// MaxPayloadSize is the largest request or reply in bytes.
	MaxPayloadSize = 4 << 20
	// DefaultTimeout applies to a call whose Timeout is zero.
	DefaultTimeout = 10 * time.Second
)

var (
	// ErrClosed reports that the transport was closed.
	ErrClosed = errors.New("transport is closed")
	// ErrTimeout reports that no reply arrived in time. The handler may have run.
	ErrTimeout = errors.New("call timed out")
	// ErrReplyEvicted reports that the handler ran, but the server evicted the
	// call before its reply was delivered.
	ErrReplyEvicted = errors.New("server evicted the reply before delivery")
	// ErrPayloadTooLarge reports a payload above MaxPayloadSize.
	ErrPayloadTooLarge = errors.New("payload is too large")
	// ErrTooManyCalls reports that the limit of outstanding calls is reached.
	ErrTooManyCalls = errors.New("too many outstanding calls")
)

// Config configures a Transport.
type Config struct {
	Key     identity.Key
	Network identity.NetworkID
	// Listen is the UDP address to bind. Port 0 selects a free port.
	Listen netip.AddrPort
	// Conn, if set, replaces Listen. Its addresses must be *net.UDPAddr. The
	// transport closes it.
	Conn net.PacketConn
	// MaxInboundSessionCount replaces the default of 32,768 unless it is 0.
	MaxInboundSessionCount int
	// OnVersionRefusal, if not nil, gets the reason for each initiation of another packet
	// format. from is not authenticated. It runs on the socket's goroutine, and must not block.
	OnVersionRefusal func(from netip.AddrPort, err error)
	// NeedsValidatedAddress, if not nil, tells the anonymous requests whose callers set CallOptions.ValidatesAddress.
	// One with the token of an earlier address then runs only with a new token. It must not block.
	NeedsValidatedAddress func(payload []byte) bool
	// ReadUptime, if not nil, is a clock that also runs while the system is suspended,
	// unlike Go's timers. It runs on any goroutine.
	ReadUptime func() time.Duration
}

// CallOptions are the options of one call.
type CallOptions struct {
	// Timeout bounds the whole call. Zero means DefaultTimeout.
	Timeout time.Duration
	// StartUptime, if not zero, is an earlier Config.ReadUptime from which Timeout counts.
	StartUptime time.Duration
	// Authenticated proves the caller's id and address to the handler and
	// prevents replay.
	Authenticated bool
	// Replayable lets an idempotent authenticated call run without an address token. The
	// handler may then get a spoofed address.
	Replayable bool
	// ValidatesAddress makes an anonymous call obtain an address token first.
	ValidatesAddress bool
	// Prekey, if not zero, lets an anonymous call without a session skip the handshake. If
	// the server lacks it, the call takes as long as without one.
	Prekey identity.Prekey
	// PreparesSession starts a handshake beside a call that uses Prekey, for the authenticated calls that follow it.
	PreparesSession bool
	// SetupTime, if not nil, is set to the nanoseconds from the start of the call until the
	// end of its last round trip for a handshake or an address token, if it needs any.
	SetupTime *atomic.Int64
	// ExpectedRoundTrip, if not zero, times the first retransmission to a
	// server that has not been measured.
	ExpectedRoundTrip time.Duration
	// ExpectedHandlingTime is added to the retransmission timeouts of a proven session, or after the handshake if the call is Replayable.
	ExpectedHandlingTime time.Duration
	// ExpectedReplySize sizes the padding of a first flight without a token, so that a
	// reply of up to this many bytes needs no second round trip.
	ExpectedReplySize int
	// Kind groups the calls whose replies take about equally long. They share a flow.Margin.
	Kind uint8
	// IsUrgent exempts the call from that margin, and from the budget for retransmissions.
	IsUrgent bool
	// IsForwarded means that the handler waits for a third peer, so a late reply is no sign of overload.
	IsForwarded bool
	// Demand, which may be nil, ends the retransmissions or their backoff.
	Demand *flow.Demand
	// Retransmissions, if not nil, counts the flights sent after a retransmission timeout.
	Retransmissions *atomic.Int64
	// ResentSize, if not nil, counts the bytes of request fragments that are sent again after a response.
	ResentSize *atomic.Int64
	// Batch, if not nil, may hold the first flight until the caller flushes it.
	Batch *SendBatch
	// MayBundle lets a short first flight wait for others to the same server, for up to 4 ms and only under load; see GetBundleLoad.
	MayBundle bool
}

// Request is an inbound call.
type Request struct {
	// From is the caller. Unless Authenticated is set, its ID is zero.
	From          identity.Endpoint
	Authenticated bool
	// IsAddressValidated reports that the caller receives packets at From.Address.
	IsAddressValidated bool
	// IsRelayed marks a request from ServeSealed.
	IsRelayed bool
	// IsLocal marks a result of NewLocalRequest.
	IsLocal bool
	// Timeout is how much longer the caller waited when it sent the request.
	Timeout time.Duration
	// QueueDelay is how long requests now wait in the kernel and for a key agreement.
	QueueDelay time.Duration
	// Payload must not be modified.
	Payload []byte

	replier replier
}

type replier interface{ sendReply(payload []byte) }

type replierFunc func(payload []byte)

func (f replierFunc) sendReply(payload []byte) { f(payload) }

// NewLocalRequest returns a peer's authenticated request to itself.
func NewLocalRequest(self identity.Endpoint, payload []byte, timeout time.Duration, sendReply func(payload []byte)) Request {
	return Request{From: self, Authenticated: true, IsAddressValidated: true, IsLocal: true, Timeout: timeout, Payload: payload, replier: replierFunc(sendReply)}
}

// Reply answers the request, from any goroutine and at any later time. Only the
// first successful call has an effect. payload must not be modified afterwards.
func (r Request) Reply(payload []byte) error {
	if err := checkPayloadSize(payload); err != nil {
		return err
	}
	r.replier.sendReply(payload)
	return nil
}

// Handler receives inbound calls. It runs concurrently on the transport's
// goroutines, so it must not block or call Close.
type Handler func(Request)

// Transport is a client and a server on one socket. It is safe for concurrent use.
type Transport struct {
	socket *socket
	bulk   *bulkTransport
	client *client
	server *server
	timers *workqueue.TimerQueue

	reader    sync.WaitGroup
	closeOnce sync.Once
	closeErr  error
}

// Open binds the socket and starts to read it.
func Open(config Config) (*Transport, error) {
	if config.Key.Private() == nil {
		return nil, errors.New("transport configuration has no Key")
	}
	var err error
	t := &Transport{}
	if t.socket, err = openSocket(config.Listen, config.Conn); err != nil {
		return nil, err
	}
	t.bulk = newBulkTransport(config, t.socket)
	t.timers = workqueue.NewTimerQueue()
	t.server = newServer(config, t.socket, t.bulk, t.timers)
	t.client = newClient(config, t.socket, t.bulk, t.timers)
	t.reader.Go(func() { t.socket.readPackets(t.handlePacket) })
	return t, nil
}

// Address returns the bound UDP address.
func (t *Transport) Address() netip.AddrPort { return t.socket.address }

// SetHandler sets the handler. While there is none, request packets are
// dropped, and callers retransmit them.
func (t *Transport) SetHandler(handler Handler) { t.server.handler.Store(handler) }

// SetPreferredSources gives sources, which must not change, their own queue for public-key work.
func (t *Transport) SetPreferredSources(sources []netip.Addr) {
	t.server.preferredSources.Store(&sources)
}

// GetStatistics returns the counters of the socket.
func (t *Transport) GetStatistics() Statistics { return t.socket.getStatistics() }

// Call starts a call without blocking. It does public-key work itself only
// within a workqueue.InlineBudget. payload must not be modified afterwards.
//
// Unless Call returns an error or cancel is called first, done runs exactly
// once, on another goroutine. It must not block or call Close.
func (t *Transport) Call(to identity.Endpoint, payload []byte, options CallOptions, done func(reply []byte, err error)) (cancel func(), err error) {
	if err := checkPayloadSize(payload); err != nil {
		return nil, err
	}
	if !to.Address.IsValid() {
		return nil, fmt.Errorf("peer %s has no valid address", to.ID)
	}
	to.Address = udp.UnmapAddress(to.Address)
	if options.Timeout == 0 {
		options.Timeout = DefaultTimeout
	}
	return t.client.startCall(to, payload, options, done)
}

// Close fails outstanding calls with ErrClosed, closes the socket and waits for
// the transport's goroutines.
func (t *Transport) Close() error {
	t.closeOnce.Do(func() {
		t.client.close()
		t.closeErr = t.socket.close()
		t.reader.Wait()
		t.client.acceptances.workers.Close()
		t.bulk.close()
		t.server.close()
		t.timers.Close()
	})
	return t.closeErr
}

// handlePacket demultiplexes one UDP payload, which it modifies but does not retain.
func (t *Transport) handlePacket(packet []byte, from netip.AddrPort) {
	isWellFormed := false
	switch {
	case len(packet) == 0 || len(packet) > maxPacketSize:
	case packet[0]&quicHeaderBits != 0:
		isWellFormed = t.bulk.handlePacket(packet, from)
	case packet[0] == versionRefusalType:
		isWellFormed = t.client.handleVersionRefusal(packet, from)
	case isAcceptance(packet):
		isWellFormed = true
		t.client.handleAcceptance(packet, from)
	case packet[0] == resetType:
		isWellFormed = t.client.handleReset(packet)
	case isForeignRequest(packet):
		t.server.handleForeignRequest(packet, from)
	case packet[0] == bundleType:
		isWellFormed = t.handleBundle(packet, from)
	default:
		isWellFormed = t.handleCallPacket(packet, from)
	}
	if !isWellFormed {
		t.socket.malformedPackets.Add(1)
	}
}

// handleCallPacket handles a request or a response.
func (t *Transport) handleCallPacket(packet []byte, from netip.AddrPort) (isWellFormed bool) {
	header, isValid := parseHeader(packet)
	if isValid && header.isRequest() {
		return t.server.handlePacket(&header, packet, from)
	}
	return isValid && t.client.handlePacket(&header, packet)
}

func checkPayloadSize(payload []byte) error {
	if len(payload) > MaxPayloadSize {
		return fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrPayloadTooLarge, len(payload), MaxPayloadSize)
	}
	return nil
}
