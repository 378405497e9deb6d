package transport

import (
	"context"
	"fmt"
	"io"
	"net"

	"github.com/quic-go/quic-go"

	"github.com/wayfern/wayfern/internal/identity"
)

// runTransfer writes the offer's ticket, its binding and upload to a new stream, and reads
// downloadSize bytes and the end of the stream.
func (b *bulkTransport) runTransfer(ctx context.Context, to identity.Endpoint, session *sessionSecrets, offer transferOffer, upload []byte, downloadSize int) ([]byte, error) {
	entry, isNew, err := b.outbound.acquireEntry(connectionKey{to, offer.bootID})
	if err != nil {
		return nil, err
	}
	defer b.outbound.addUsers(entry, -1)
	if isNew {
		// Other calls share the connection, so the dial does not end with ctx.
		b.startGoroutine(func() {
			conn, err := b.dialPeer(to)
			b.outbound.completeEntry(entry, conn, err)
		})
	}
	select {
	case <-entry.ready:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if entry.err != nil {
		return nil, fmt.Errorf("dial QUIC: %w", entry.err)
	}
	binding, err := session.computeTicketBinding(entry.conn, offer.ticket)
	if err != nil {
		return nil, fmt.Errorf("bind the ticket to the QUIC connection: %w", err)
	}
	size := int64(len(upload) + downloadSize)
	if err := b.outboundBytes.Acquire(ctx, size); err != nil {
		return nil, err
	}
	defer b.outboundBytes.Release(size)
	stream, err := entry.conn.OpenStreamSync(ctx)
	if err != nil {
		return nil, fmt.Errorf("open QUIC stream: %w", err)
	}
	defer resetStream(stream)
	defer context.AfterFunc(ctx, func() { resetStream(stream) })()
	if err := writeStream(stream, offer.ticket[:], binding, upload); err != nil {
		return nil, err
	}
	return readStream(stream, downloadSize)
}

func (b *bulkTransport) dialPeer(to identity.Endpoint) (*quic.Conn, error) {
	transport, err := b.startQUIC()
	if err != nil {
		return nil, err
	}
	config := newQUICConfig()
	config.MaxIncomingStreams = -1
	return transport.Dial(context.Background(), net.UDPAddrFromAddrPort(to.Address), newClientTLSConfig(b.network, to.ID), config)
}

// writeStream writes parts and the end of the stream.
func writeStream(stream *quic.Stream, parts ...[]byte) error {
	for _, part := range parts {
		if _, err := stream.Write(part); err != nil {
			return fmt.Errorf("write QUIC stream: %w", err)
		}
	}
	return stream.Close()
}

// readStream reads exactly size bytes and the end of the stream.
func readStream(stream *quic.Stream, size int) ([]byte, error) {
	data := make([]byte, size)
	if _, err := io.ReadFull(stream, data); err != nil {
		return nil, fmt.Errorf("read %d bytes from QUIC stream: %w", size, err)
	}
	switch excess, err := io.Copy(io.Discard, io.LimitReader(stream, 1)); {
	case err != nil:
		return nil, fmt.Errorf("read end of QUIC stream: %w", err)
	case excess > 0:
		return nil, fmt.Errorf("QUIC stream is longer than %d bytes", size)
	}
	return data, nil
}
