package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/wayfern/wayfern/internal/identity"
)

// usesQUICReads sends every anonymous call on a QUIC stream of its own. It exists
// to measure that design against datagrams in whole networks (journal/transport.md),
// and every peer of a network must have the same value.
var usesQUICReads = os.Getenv("WAYFERN_QUIC_READS") != ""

// startQUICRead sends a zero ticket and payload, and reads the reply to the end of the stream.
func (b *bulkTransport) startQUICRead(to identity.Endpoint, payload []byte, timeout time.Duration, done func([]byte, error)) (cancel func()) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	b.startGoroutine(func() {
		defer cancel()
		reply, err := b.runTransfer(ctx, to, transferOffer{}, payload, -1)
		if err != nil && ctx.Err() == nil { // the server may have closed the connection
			reply, err = b.runTransfer(ctx, to, transferOffer{}, payload, -1)
		}
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrTimeout, err)
		}
		if !errors.Is(ctx.Err(), context.Canceled) {
			done(reply, err)
		}
	})
	return cancel
}

func (s *server) serveQUICRead(stream *quic.Stream, conn *quic.Conn) bool {
	payload, err := io.ReadAll(io.LimitReader(stream, MaxPayloadSize))
	handler, replies := s.getHandler(), make(chan []byte, 1)
	if err != nil || handler == nil {
		return false
	}
	handler(Request{
		From: identity.Endpoint{Address: convertAddress(conn.RemoteAddr())}, IsAddressValidated: true, Timeout: DefaultTimeout,
		Payload: payload, replier: replierFunc(func(reply []byte) { replies <- reply }),
	})
	select {
	case reply := <-replies:
		return writeStream(stream, reply) == nil
	case <-stream.Context().Done():
		return false
	}
}
