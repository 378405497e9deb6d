package main

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// requestTimeout is above the default timeout of a lookup.
const requestTimeout = 30 * time.Second

// directTransport is an HTTP/1.1 client for one server that does its I/O on the
// caller's goroutine. http.Transport passes each request through two others, and
// a wakeup can take as long as the server's work.
type directTransport struct {
	mutex sync.Mutex
	idle  []*directConn
}

type directConn struct {
	net.Conn
	reader *bufio.Reader
}

// directBody returns its connection to the transport at Close.
type directBody struct {
	io.ReadCloser
	transport *directTransport
	conn      *directConn
}

// RoundTrip implements http.RoundTripper.
func (t *directTransport) RoundTrip(request *http.Request) (response *http.Response, err error) {
	conn, err := t.acquireConn(request.URL.Host)
	if err != nil {
		return nil, err
	}
	if err = errors.Join(conn.SetDeadline(time.Now().Add(requestTimeout)), request.Write(conn)); err == nil {
		response, err = http.ReadResponse(conn.reader, request)
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	response.Body = &directBody{response.Body, t, conn}
	return response, nil
}

func (t *directTransport) acquireConn(address string) (*directConn, error) {
	t.mutex.Lock()
	if last := len(t.idle) - 1; last >= 0 {
		defer t.mutex.Unlock()
		conn := t.idle[last]
		t.idle = t.idle[:last]
		return conn, nil
	}
	t.mutex.Unlock()
	conn, err := net.DialTimeout("tcp", address, requestTimeout)
	if err != nil {
		return nil, err
	}
	return &directConn{conn, bufio.NewReader(conn)}, nil
}

// Close implements io.Closer. It first reads the rest of the body.
func (b *directBody) Close() error {
	if _, err := io.Copy(io.Discard, b.ReadCloser); err != nil {
		return errors.Join(err, b.conn.Close())
	}
	b.transport.mutex.Lock()
	defer b.transport.mutex.Unlock()
	b.transport.idle = append(b.transport.idle, b.conn)
	return nil
}
