package httpapi

import (
	"container/list"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxRemoteConnectionCount applies to the connections from other hosts together.
	maxRemoteConnectionCount = 16384
	maxConnectionCount       = 2 * maxRemoteConnectionCount
)

// connectionTable limits the open connections of one server.
type connectionTable struct {
	maxCount, maxRemoteCount int

	mutex       sync.Mutex
	connections map[net.Conn]*connectionEntry
	remoteCount int
	// idle has each net.Conn without a running request, longest idle first.
	idle list.List
	// lastIdleTime is when a connection last opened or ended a request.
	lastIdleTime time.Time
}

type connectionEntry struct {
	isRemote bool
	// idleElement is nil during a request.
	idleElement *list.Element
}

// newConnectionTable takes half of descriptorLimit, which is 0 if unknown. The stores
// cache a quarter. Other hosts leave a quarter of the connections to local callers.
func newConnectionTable(descriptorLimit uint64) *connectionTable {
	maxCount := maxConnectionCount
	if descriptorLimit > 0 {
		maxCount = int(min(descriptorLimit/2, maxConnectionCount))
	}
	return &connectionTable{maxCount: maxCount, maxRemoteCount: min(maxCount*3/4, maxRemoteConnectionCount), connections: map[net.Conn]*connectionEntry{}}
}

// recordState is an http.Server.ConnState hook.
func (t *connectionTable) recordState(conn net.Conn, state http.ConnState) {
	excess := t.updateEntry(conn, state)
	if lingering, isLingering := excess.(*lingeringConn); isLingering {
		excess = lingering.TCPConn // its Close never blocks
	}
	if excess != nil {
		_ = excess.Close() // the server's next read fails, and it reports StateClosed
	}
}

// updateEntry returns the connection to close, or nil. At maxCount that is the longest
// idle one, so that idle connections exclude no caller, and otherwise the new one.
func (t *connectionTable) updateEntry(conn net.Conn, state http.ConnState) (excess net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.removeEntry(conn)
	if state == http.StateNew {
		entry = &connectionEntry{isRemote: !isSameHost(conn.RemoteAddr(), conn.LocalAddr())}
		isFull := len(t.connections) >= t.maxCount
		if entry.isRemote && t.remoteCount >= t.maxRemoteCount || isFull && t.idle.Len() == 0 {
			return conn
		}
		if isFull {
			excess, _ = t.idle.Front().Value.(net.Conn)
			t.removeEntry(excess)
		}
	}
	if entry == nil || state == http.StateClosed || state == http.StateHijacked {
		return nil
	}
	if t.connections[conn] = entry; entry.isRemote {
		t.remoteCount++
	}
	if state != http.StateActive {
		entry.idleElement, t.lastIdleTime = t.idle.PushBack(conn), time.Now()
	}
	return excess
}

// removeEntry returns nil for a connection that is not in the table.
func (t *connectionTable) removeEntry(conn net.Conn) *connectionEntry {
	entry := t.connections[conn]
	if entry == nil {
		return nil
	}
	if delete(t.connections, conn); entry.isRemote {
		t.remoteCount--
	}
	if entry.idleElement != nil {
		t.idle.Remove(entry.idleElement)
		entry.idleElement = nil
	}
	return entry
}

// hasRecentIdleConnection reports whether a connection may have been idle for less than maxAge.
func (t *connectionTable) hasRecentIdleConnection(maxAge time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.idle.Len() > 0 && time.Since(t.lastIdleTime) < maxAge
}

// isSameHost includes a connection from the address that it arrived at, which is
// how a local program reaches an API that is not bound to loopback.
func isSameHost(remote, local net.Addr) bool {
	remoteIP := getIP(remote)
	return remoteIP.IsLoopback() || remoteIP == getIP(local)
}

func getIP(address net.Addr) netip.Addr {
	tcpAddress, _ := address.(*net.TCPAddr) // AddrPort accepts nil
	return tcpAddress.AddrPort().Addr().Unmap()
}
