package httpapi

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// lingerTimeout bounds the wait for a caller to close its connection after the last response.
const lingerTimeout = readTimeout

// NewLingeringListener wraps the TCP listener of a server of this package. Closing
// a socket with unread input resets it, and a caller that is still sending then
// loses the response. So after its last response, a connection discards input until
// the caller closes, for at most lingerTimeout, or drainTimeout after the listener's Close.
func NewLingeringListener(listener net.Listener, drainTimeout time.Duration) net.Listener {
	ctx, cancel := context.WithCancel(context.Background()) //nolint:gosec // Close calls cancel
	return &lingeringListener{Listener: listener, drainTimeout: drainTimeout, lingerContext: ctx, cancelLinger: cancel}
}

type lingeringListener struct {
	net.Listener
	drainTimeout  time.Duration
	lingerContext context.Context
	cancelLinger  context.CancelFunc
}

// Accept implements net.Listener.
func (l *lingeringListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		return &lingeringConn{TCPConn: tcpConn, lingerContext: l.lingerContext}, nil
	}
	return conn, err
}

// Close implements net.Listener.
func (l *lingeringListener) Close() error {
	time.AfterFunc(l.drainTimeout, l.cancelLinger)
	return l.Listener.Close()
}

type lingeringConn struct {
	*net.TCPConn
	lingerContext context.Context
	// isActive is whether the connection is in http.StateActive. In other states it has no response to deliver.
	isActive atomic.Bool
}

// Close blocks while it lingers, so that the connection limit and
// http.Server.Shutdown still count the connection. A second call ends that wait.
func (c *lingeringConn) Close() error {
	if c.isActive.Swap(false) && c.CloseWrite() == nil && c.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		defer context.AfterFunc(c.lingerContext, func() { _ = c.TCPConn.Close() })()
		_, _ = io.Copy(io.Discard, c.TCPConn) // any error ends the wait
	}
	return c.TCPConn.Close()
}

// trackActiveState is the http.Server.ConnState hook that NewLingeringListener needs.
func trackActiveState(conn net.Conn, state http.ConnState) {
	if lingering, isLingering := conn.(*lingeringConn); isLingering {
		lingering.isActive.Store(state == http.StateActive)
	}
}
