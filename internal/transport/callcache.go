package transport

import (
	"container/list"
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
	key             callKey
	isAuthenticated bool
	payloadSize     int

	address     netip.AddrPort
	isValidated bool
	// credit is the number of bytes that may be sent while address is not validated.
	credit int
	// timestamp is that of the latest last fragment, which arrived at arrivalTime.
	timestamp   uint64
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

// cacheEntry records how a call is indexed. element is nil if it is not cached.
type cacheEntry struct {
	element *list.Element
	state   callState
	size    int
	ticket  ticket
	expiry  time.Time
}

// callCache holds inbound calls in one byte-bounded LRU list per state. The
// zero value is empty.
type callCache struct {
	byKey    map[callKey]*inboundCall
	byTicket map[ticket]*inboundCall
	lists    [stateCount]list.List
	sizes    [stateCount]int
}

// putCall inserts call, or refreshes it after a change.
func (c *callCache) putCall(call *inboundCall, now time.Time) {
	c.removeCall(call)
	if c.byKey == nil {
		c.byKey, c.byTicket = map[callKey]*inboundCall{}, map[ticket]*inboundCall{}
	}
	state, size := call.state, callOverhead+call.request.size+cap(call.reply)
	for c.sizes[state]+size > cacheCapacities[state] && c.lists[state].Len() > 0 {
		c.removeCall(c.getOldest(state))
	}
	call.cached = cacheEntry{c.lists[state].PushBack(call), state, size, call.ticket, now.Add(callRetention)}
	c.sizes[state] += size
	c.byKey[call.key] = call
	if call.ticket != (ticket{}) {
		c.byTicket[call.ticket] = call
	}
}

// removeCall does nothing if call is nil or not cached.
func (c *callCache) removeCall(call *inboundCall) {
	if call == nil || call.cached.element == nil {
		return
	}
	c.lists[call.cached.state].Remove(call.cached.element)
	c.sizes[call.cached.state] -= call.cached.size
	delete(c.byKey, call.key)
	delete(c.byTicket, call.cached.ticket)
	call.cached = cacheEntry{}
}

func (c *callCache) getOldest(state callState) *inboundCall {
	call, _ := c.lists[state].Front().Value.(*inboundCall)
	return call
}

// removeExpired reports whether any call remains.
func (c *callCache) removeExpired(now time.Time) bool {
	for state := range stateCount {
		for c.lists[state].Len() > 0 && !now.Before(c.getOldest(state).cached.expiry) {
			c.removeCall(c.getOldest(state))
		}
	}
	if len(c.byKey) == 0 {
		c.byKey, c.byTicket = nil, nil // a map never shrinks
	}
	return c.byKey != nil
}
