// Package virtual is a network of hosts in virtual time. It runs on the calling
// goroutine, and a seed determines every run. Tests may call the methods of the
// network and its hosts from callbacks and between runs.
package virtual

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/wayfern/wayfern/internal/callstats"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// startTime is the wall clock of a new network.
var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Removals of obsolete events are far enough apart to cost a fraction of a step for each event.
const (
	removalIntervalFactor = 4
	minRemovalInterval    = 1024
)

// Network owns the clock and the events of its hosts. Its hooks may be replaced
// at any time.
type Network struct {
	// Link decides the delay or loss of one message. It is asked separately for
	// a request and its reply. If nil, every message takes 1 to 5 ms.
	Link func(from, to identity.Endpoint) (delay time.Duration, isDelivered bool)
	// Observe, if not nil, sees every message when it is sent, even if it is lost.
	Observe func(from, to identity.Endpoint, message wire.Message, encoded []byte)
	// ObserveCall, if not nil, sees the options of every call or sealed request, before Observe.
	ObserveCall func(request wire.Message, options host.CallOptions)
	// DiskDelay returns the time from an Offload call to its done callback. The
	// work runs at a random moment in between. If nil, it is up to 2 ms.
	DiskDelay func() time.Duration
	// Calls counts the calls of all hosts.
	Calls callstats.Table

	random   *rand.Rand
	elapsed  time.Duration
	sequence uint64
	queue    eventQueue
	hosts    map[netip.AddrPort]*Host
	// removalSequence is the sequence at which the queue next drops its obsolete events.
	removalSequence uint64
}

// NewNetwork returns a network without hosts.
func NewNetwork(seed uint64) *Network {
	return &Network{random: newRandom(seed), hosts: map[netip.AddrPort]*Host{}}
}

func newRandom(seed uint64) *rand.Rand {
	return rand.New(rand.NewPCG(seed, 0x9e3779b97f4a7c15))
}

// AddHost starts a host whose Uptime is 0 and whose clock is right. It crashes
// the host that had the address, if there is one.
func (n *Network) AddHost(endpoint identity.Endpoint) *Host {
	if previous := n.hosts[endpoint.Address]; previous != nil {
		previous.Crash()
	}
	h := &Host{
		network:  n,
		endpoint: endpoint,
		random:   newRandom(n.random.Uint64()),
		clock:    clock{baseElapsed: n.elapsed, rate: 1, startTime: n.Now()},
	}
	n.hosts[endpoint.Address] = h
	return h
}

// Now returns the true wall clock.
func (n *Network) Now() time.Time { return startTime.Add(n.elapsed) }

// Elapsed returns the true time since the network was created.
func (n *Network) Elapsed() time.Duration { return n.elapsed }

// Random returns the seeded random source of the network and its hooks.
func (n *Network) Random() *rand.Rand { return n.random }

// AfterFunc runs callback after delay in true time, on no host.
func (n *Network) AfterFunc(delay time.Duration, callback func()) (cancel func()) {
	return n.schedule(nil, delay, callback).cancel
}

// Run advances time by duration and runs the events that are due.
func (n *Network) Run(duration time.Duration) {
	n.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until condition holds or timeout has passed, and reports
// whether it holds. It evaluates condition at the start and after every event.
func (n *Network) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := n.elapsed + max(timeout, 0)
	for !condition() {
		if !n.runNextEvent(deadline) {
			n.elapsed = deadline
			return condition()
		}
	}
	return true
}

// runNextEvent reports whether it ran a callback that was due by deadline.
func (n *Network) runNextEvent(deadline time.Duration) bool {
	for len(n.queue) > 0 && n.queue[0].deadline <= deadline {
		next := n.queue.pop()
		switch owner := next.event.owner; {
		case next.event.isObsolete():
		case owner != nil && owner.isPaused:
			owner.backlog = append(owner.backlog, next)
		default:
			n.elapsed = max(n.elapsed, next.deadline) // a resumed event is overdue
			next.event.callback()
			return true
		}
	}
	return false
}

func (n *Network) schedule(owner *Host, delay time.Duration, callback func()) *event {
	e := &event{owner: owner, callback: callback}
	n.enqueue(e, delay)
	return e
}

func (n *Network) enqueue(e *event, delay time.Duration) {
	if n.sequence++; n.sequence >= n.removalSequence {
		n.queue.removeObsolete()
		n.removalSequence = n.sequence + removalIntervalFactor*uint64(len(n.queue)) + minRemovalInterval
	}
	n.queue.push(slot{deadline: n.elapsed + max(delay, 0), sequence: n.sequence, event: e})
}

// drawDuration returns a uniformly random duration from 0 to limit, inclusive.
func (n *Network) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(n.random.Int64N(int64(max(limit, 0)) + 1))
}

func (n *Network) drawDiskDelay() time.Duration {
	if n.DiskDelay != nil {
		return n.DiskDelay()
	}
	return n.drawDuration(2 * time.Millisecond)
}

// transmit returns the receiver's copy of message, its encoded size and the link's decision.
func (n *Network) transmit(from, to identity.Endpoint, message wire.Message) (received wire.Message, size int, delay time.Duration, isDelivered bool) {
	encoded := wire.Encode(message)
	received, err := wire.Decode(encoded)
	if err != nil {
		panic(fmt.Sprintf("%T from %s does not decode: %v", message, from, err))
	}
	if n.Observe != nil {
		n.Observe(from, to, message, encoded)
	}
	if n.Link == nil {
		return received, len(encoded), time.Millisecond + n.drawDuration(4*time.Millisecond), true
	}
	delay, isDelivered = n.Link(from, to)
	return received, len(encoded), delay, isDelivered
}

func (n *Network) observeCall(request wire.Message, options host.CallOptions) {
	if n.ObserveCall != nil {
		n.ObserveCall(request, options)
	}
}
