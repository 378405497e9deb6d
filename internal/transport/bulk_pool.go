package transport

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/wayfern/wayfern/internal/identity"
)

// maxConnectionCount bounds the QUIC connections in each direction.
const maxConnectionCount = 256

var errTooManyConnections = errors.New("too many QUIC connections")

type connectionKey struct {
	// server is zero for an inbound connection.
	server identity.Endpoint
	// instance is the server's boot id, or the serial number of an inbound connection.
	instance uint64
}

// poolEntry is a connection. conn and err may be read once ready is closed.
type poolEntry struct {
	key   connectionKey
	ready chan struct{}
	conn  *quic.Conn
	err   error

	userCount int
	lastUse   time.Time
}

// connectionPool bounds a set of QUIC connections. The zero value is empty.
type connectionPool struct {
	mutex   sync.Mutex
	entries map[connectionKey]*poolEntry
}

// acquireEntry adds a user to the entry for key. The caller must complete an
// entry that is new. A full pool evicts an unused connection, or fails.
func (p *connectionPool) acquireEntry(key connectionKey) (entry *poolEntry, isNew bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if entry = p.entries[key]; entry != nil {
		entry.userCount++
		return entry, false, nil
	}
	if len(p.entries) >= maxConnectionCount && !p.evictUnusedEntry() {
		return nil, false, errTooManyConnections
	}
	if p.entries == nil {
		p.entries = map[connectionKey]*poolEntry{}
	}
	entry = &poolEntry{key: key, ready: make(chan struct{}), userCount: 1}
	p.entries[key] = entry
	return entry, true, nil
}

func (p *connectionPool) evictUnusedEntry() bool {
	var oldest *poolEntry
	for _, entry := range p.entries {
		if entry.userCount == 0 && entry.conn != nil && (oldest == nil || entry.lastUse.Before(oldest.lastUse)) {
			oldest = entry
		}
	}
	if oldest == nil {
		return false
	}
	delete(p.entries, oldest.key)
	go closeConnection(oldest.conn)
	return true
}

// completeEntry records the result of a handshake. The entry leaves the pool
// if that failed, or when the connection closes.
func (p *connectionPool) completeEntry(entry *poolEntry, conn *quic.Conn, err error) {
	p.mutex.Lock()
	entry.conn, entry.err = conn, err
	p.mutex.Unlock()
	if err != nil {
		p.removeEntry(entry)
	} else {
		context.AfterFunc(conn.Context(), func() { p.removeEntry(entry) })
	}
	close(entry.ready)
}

func (p *connectionPool) removeEntry(entry *poolEntry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.entries[entry.key] == entry {
		delete(p.entries, entry.key)
	}
}

func (p *connectionPool) addUsers(entry *poolEntry, delta int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	entry.userCount += delta
	entry.lastUse = time.Now()
}

func closeConnection(conn *quic.Conn) {
	_ = conn.CloseWithError(0, errTooManyConnections.Error()) // never fails
}
