package httpapi

import (
	"net"
	"net/http"
	"testing"
)

const localIP, remoteIP = "127.0.0.1", "192.0.2.1"

// mockConn has only addresses, and records Close.
type mockConn struct {
	net.Conn
	remoteIP string
	isClosed bool
}

func (c *mockConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.remoteIP), Port: 1} }
func (*mockConn) LocalAddr() net.Addr    { return &net.TCPAddr{IP: net.ParseIP("192.0.2.7"), Port: 4180} }

func (c *mockConn) Close() error {
	c.isClosed = true
	return nil
}

func openConnection(table *connectionTable, ip string, states ...http.ConnState) *mockConn {
	conn := &mockConn{remoteIP: ip}
	for _, state := range append([]http.ConnState{http.StateNew}, states...) {
		table.recordState(conn, state)
	}
	return conn
}

func TestOtherHostsLeaveConnectionsForLocalCallers(t *testing.T) {
	table := newConnectionTable(4)
	connect := func(ip string) *mockConn { return openConnection(table, ip, http.StateActive, http.StateIdle) }
	first, second, local := connect(remoteIP), connect(remoteIP), connect(localIP)
	if first.isClosed || !second.isClosed || local.isClosed {
		t.Errorf("got %+v, %+v and %+v, expected only the second to be closed", first, second, local)
	}
	table.recordState(second, http.StateClosed)
	table.recordState(first, http.StateClosed)
	if connect(remoteIP).isClosed {
		t.Error("a connection was refused although none from another host is open")
	}
}

func TestFullTableClosesTheLongestIdleConnection(t *testing.T) {
	table := newConnectionTable(6)
	running, reused, unused := openConnection(table, localIP, http.StateActive), openConnection(table, localIP), openConnection(table, localIP)
	table.recordState(reused, http.StateActive)
	table.recordState(reused, http.StateIdle)
	if added := openConnection(table, localIP, http.StateActive); running.isClosed || reused.isClosed || !unused.isClosed || added.isClosed {
		t.Fatalf("got %+v, %+v, %+v and %+v, expected only the third to be closed", running, reused, unused, added)
	}
	table.recordState(unused, http.StateClosed)
	table.recordState(reused, http.StateActive)
	if !openConnection(table, localIP).isClosed || running.isClosed || reused.isClosed {
		t.Error("with a request on every connection, expected only the new connection to be closed")
	}
}
