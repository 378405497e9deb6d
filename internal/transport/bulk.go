package transport

import (
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/sync/semaphore"

	"github.com/wayfern/wayfern/internal/identity"
)

const (
	// quicIdleTimeout closes an unused connection, which holds goroutines and buffers.
	quicIdleTimeout = 10 * time.Second
	// maxStreamCount bounds the concurrent transfers of one connection.
	maxStreamCount = 32
	// maxTransferBytes bounds the payload bytes in transfer, as client and as server.
	maxTransferBytes = 128 << 20
)

// bulkTransport moves payloads over QUIC. It starts quic-go on first use,
// because most peers never need its goroutines and queues.
type bulkTransport struct {
	key     identity.Key
	network identity.NetworkID
	socket  *socket
	bootID  uint64
	// findTransfer returns the transfer that a ticket authorizes, or nil.
	findTransfer func(ticket) *inboundTransfer
	// hasIssuedTicket reports that inbound connections are expected.
	hasIssuedTicket atomic.Bool
	listenOnce      sync.Once
	// inboundCount counts inbound connections, including those in a handshake.
	inboundCount atomic.Int64

	inbound, outbound           connectionPool
	inboundBytes, outboundBytes *semaphore.Weighted
	uploads                     uploadDeadlines

	mutex      sync.Mutex
	conn       *quicPacketConn
	quic       *quic.Transport
	goroutines sync.WaitGroup
	isClosed   bool
}

func newBulkTransport(config Config, socket *socket) *bulkTransport {
	var bootID [8]byte
	_, _ = rand.Read(bootID[:]) // never fails
	return &bulkTransport{
		key:           config.Key,
		network:       config.Network,
		socket:        socket,
		bootID:        binary.BigEndian.Uint64(bootID[:]),
		inboundBytes:  semaphore.NewWeighted(maxTransferBytes),
		outboundBytes: semaphore.NewWeighted(maxTransferBytes),
		uploads:       uploadDeadlines{readUptime: config.readUptime, deadlines: map[netip.AddrPort][]time.Duration{}},
	}
}

func newQUICConfig() *quic.Config {
	return &quic.Config{
		Versions:                []quic.Version{quic.Version1},
		MaxIdleTimeout:          quicIdleTimeout,
		MaxIncomingStreams:      maxStreamCount,
		MaxIncomingUniStreams:   -1,
		InitialPacketSize:       maxPacketSize,
		DisablePathMTUDiscovery: true,
	}
}

// startQUIC returns the QUIC transport, which it creates on the first call.
func (b *bulkTransport) startQUIC() (*quic.Transport, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		return nil, ErrClosed
	}
	if b.quic == nil {
		// A stateless reset tells a client at once that its connection was evicted.
		var resetKey quic.StatelessResetKey
		_, _ = rand.Read(resetKey[:]) // never fails
		b.conn = newQUICPacketConn(b.socket, &b.uploads)
		b.quic = &quic.Transport{
			Conn:                             b.conn,
			StatelessResetKey:                &resetKey,
			DisableVersionNegotiationPackets: true,
			VerifySourceAddress:              b.needsAddressValidation,
			ConnContext:                      b.admitConnection,
		}
	}
	return b.quic, nil
}

// handlePacket passes a QUIC packet to quic-go and reports whether QUIC is in use.
func (b *bulkTransport) handlePacket(packet []byte, from netip.AddrPort) bool {
	if b.hasIssuedTicket.Load() {
		b.listenOnce.Do(b.startListener)
	}
	b.mutex.Lock()
	conn := b.conn
	b.mutex.Unlock()
	if conn != nil {
		conn.enqueuePacket(packet, from)
	}
	return conn != nil
}

// startGoroutine runs task on a goroutine that close waits for. After close it does nothing.
func (b *bulkTransport) startGoroutine(task func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isClosed {
		b.goroutines.Go(task)
	}
}

func resetStream(stream *quic.Stream) {
	stream.CancelRead(0)
	stream.CancelWrite(0)
}

func (b *bulkTransport) close() {
	b.mutex.Lock()
	b.isClosed = true
	b.mutex.Unlock()
	if b.quic != nil {
		_ = b.conn.Close() // never fails
		_ = b.quic.Close() // fails only for a socket that quic-go opened
	}
	b.goroutines.Wait()
}
