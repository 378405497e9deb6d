package transport

import (
	"context"
	"crypto/hmac"
	"io"
	"net"
	"time"

	"github.com/quic-go/quic-go"
)

const (
	// maxInboundCount leaves room for handshakes beside a full connectionPool.
	maxInboundCount = 2 * maxConnectionCount
	// transferTimeout admits MaxPayloadSize at 300 kbit/s.
	transferTimeout = 2 * time.Minute
)

// inboundTransfer is a download, or an upload of uploadSize bytes.
type inboundTransfer struct {
	session      *sessionSecrets
	download     []byte
	uploadSize   int
	acceptUpload func(payload []byte)
}

// needsAddressValidation keeps spoofed handshakes from reaching maxInboundCount.
func (b *bulkTransport) needsAddressValidation(net.Addr) bool {
	return b.inboundCount.Load() >= maxConnectionCount/2
}

func (b *bulkTransport) admitConnection(ctx context.Context, _ *quic.ClientInfo) (context.Context, error) {
	if b.inboundCount.Add(1) > maxInboundCount {
		b.inboundCount.Add(-1)
		return nil, errTooManyConnections
	}
	context.AfterFunc(ctx, func() { b.inboundCount.Add(-1) })
	return ctx, nil
}

// startListener fails only after close.
func (b *bulkTransport) startListener() {
	transport, err := b.startQUIC()
	if err != nil {
		return
	}
	listener, err := transport.Listen(newServerTLSConfig(b.network, b.key), newQUICConfig())
	if err != nil {
		return
	}
	b.startGoroutine(func() {
		for serial := uint64(0); ; serial++ {
			conn, err := listener.Accept(context.Background())
			if err != nil {
				return
			}
			b.startGoroutine(func() { b.serveConnection(conn, connectionKey{instance: serial}) })
		}
	})
}

func (b *bulkTransport) serveConnection(conn *quic.Conn, key connectionKey) {
	entry, _, err := b.inbound.acquireEntry(key)
	if err != nil {
		closeConnection(conn)
		return
	}
	b.inbound.completeEntry(entry, conn, nil)
	b.inbound.addUsers(entry, -1)
	for {
		stream, err := conn.AcceptStream(context.Background())
		if err != nil {
			return
		}
		b.startGoroutine(func() {
			if !b.serveStream(entry, stream) {
				resetStream(stream)
			}
		})
	}
}

// serveStream reports whether it completed a transfer. After a failure the
// client polls for the offer and tries again.
func (b *bulkTransport) serveStream(entry *poolEntry, stream *quic.Stream) bool {
	var t ticket
	_ = stream.SetDeadline(time.Now().Add(quicIdleTimeout)) // never fails
	if _, err := io.ReadFull(stream, t[:]); err != nil {
		return false
	}
	transfer := b.findTransfer(t)
	if transfer == nil || !verifyTicketBinding(entry.conn, stream, transfer.session, t) {
		return false
	}
	// Waiting for capacity would deadlock: this stream's unread bytes occupy the
	// flow-control window that running transfers need.
	size := int64(transfer.uploadSize + len(transfer.download))
	if !b.inboundBytes.TryAcquire(size) {
		return false
	}
	defer b.inboundBytes.Release(size)
	b.inbound.addUsers(entry, 1)
	defer b.inbound.addUsers(entry, -1)
	_ = stream.SetDeadline(time.Now().Add(transferTimeout)) // never fails
	upload, err := readStream(stream, transfer.uploadSize)
	if err != nil {
		return false
	}
	if transfer.acceptUpload != nil {
		transfer.acceptUpload(upload)
	}
	return writeStream(stream, transfer.download) == nil
}

// verifyTicketBinding reads the binding of t from stream.
func verifyTicketBinding(conn *quic.Conn, stream *quic.Stream, session *sessionSecrets, t ticket) bool {
	expected, err := session.computeTicketBinding(conn, t)
	if err != nil {
		return false
	}
	binding := make([]byte, len(expected))
	_, err = io.ReadFull(stream, binding)
	return err == nil && hmac.Equal(binding, expected)
}
