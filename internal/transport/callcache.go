package transport

import (
	"net/netip"
	"time"
)

const (
	// callRetention is how long a call stays cached after its last packet:
	// five polls at the longest interval.
	callRetention = 5 * maxRetransmitTimeout
	// callOverhead approximates the memory of a cached call without its payload.
	callOverhead = 512
)

type callState uint8

const (
	// stateReceiving waits for request fragments or an upload.
	stateReceiving callState = iota
	// stateHandling waits for the handler.
	stateHandling
	// stateReplied holds a reply that fits datagrams.
	stateReplied
	// stateDownloadable holds a reply that needs QUIC.
	stateDownloadable
	stateCount
)

// cacheCapacities are in bytes. Each state has its own, so that incomplete
// requests or large replies cannot evict other calls.
var cacheCapacities = [stateCount]int{
	stateReceiving:    16 << 20,
	stateHandling:     32 << 20,
	stateReplied:      32 << 20,
	stateDownloadable: 128 << 20,
}

type callKey struct {
	session  *inboundSession
	sequence uint16
}

// inboundCall is the server's state for one call. server.mutex guards its mutable fields.
type inboundCall struct {
	server          *server
	key             callKey
	isAuthenticated bool
	payloadSize     int

	address     netip.AddrPort
	isValidated bool
	// token is that of address. isTokenKnown reports that the latest poll had it.
	token        addressToken
	isTokenKnown bool
	// credit is the number of bytes that may be sent while address is not validated.
	credit int
	// timestamp is that of the latest poll, or else of the first packet, which
	// arrived at arrivalTime.
	hasPoll     bool
	timestamp   uint32
	arrivalTime time.Time
	// deadline is when the caller stops waiting, plus the one-way delay.
	deadline time.Time

	state   callState
	request reassembly
	reply   []byte
	// ticket authorizes the upload or download that state allows, or is zero.
	ticket ticket

	cached cacheEntry
}

// cacheEntry records how a call is indexed. It is zero if the call is not cached.
type cacheEntry struct {
	older, newer *inboundCall
	state        callState
	size         int
	ticket       ticket
	expiry       time.Time
}

// callList is a doubly linked list of the calls in one state.
type callList struct{ oldest, newest *inboundCall }

// callCache holds inbound calls in one byte-bounded LRU list per state. The
// zero value is empty.
type callCache struct {
	byKey    map[callKey]*inboundCall
	byTicket map[ticket]*inboundCall
	lists    [stateCount]callList
	sizes    [stateCount]int
}

// putCall inserts call, or refreshes it after a change.
func (c *callCache) putCall(call *inboundCall, now time.Time) {
	if c.byKey == nil {
		c.byKey, c.byTicket = map[callKey]*inboundCall{}, map[ticket]*inboundCall{}
	}
	if !c.unlinkCall(call) {
		c.byKey[call.key] = call
	}
	list, size := &c.lists[call.state], callOverhead+call.request.size+cap(call.reply)
	for c.sizes[call.state]+size > cacheCapacities[call.state] && list.oldest != nil {
		c.removeCall(list.oldest)
	}
	call.cached = cacheEntry{list.newest, nil, call.state, size, call.ticket, now.Add(callRetention)}
	if list.newest == nil {
		list.oldest = call
	} else {
		list.newest.cached.newer = call
	}
	list.newest = call
	c.sizes[call.state] += size
	if call.ticket != (ticket{}) {
		c.byTicket[call.ticket] = call
	}
}

// removeCall does nothing if call is nil or not cached.
func (c *callCache) removeCall(call *inboundCall) {
	if call != nil && c.unlinkCall(call) {
		delete(c.byKey, call.key)
	}
}

// unlinkCall removes call from all but byKey, and reports whether it was cached.
func (c *callCache) unlinkCall(call *inboundCall) bool {
	entry := &call.cached
	if entry.size == 0 {
		return false
	}
	list := &c.lists[entry.state]
	if entry.older == nil {
		list.oldest = entry.newer
	} else {
		entry.older.cached.newer = entry.newer
	}
	if entry.newer == nil {
		list.newest = entry.older
	} else {
		entry.newer.cached.older = entry.older
	}
	c.sizes[entry.state] -= entry.size
	if entry.ticket != (ticket{}) {
		delete(c.byTicket, entry.ticket)
	}
	*entry = cacheEntry{}
	return true
}

// removeExpired reports whether any call remains.
func (c *callCache) removeExpired(now time.Time) bool {
	for state := range stateCount {
		for list := &c.lists[state]; list.oldest != nil && !now.Before(list.oldest.cached.expiry); {
			c.removeCall(list.oldest)
		}
	}
	if len(c.byKey) == 0 {
		c.byKey, c.byTicket = nil, nil // a map never shrinks
	}
	return c.byKey != nil
}
