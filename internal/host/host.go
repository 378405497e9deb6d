// Package host is the boundary between the protocol's state machines and the
// world. State machines own no socket, goroutine, clock or random source, so
// the same code runs on an event loop and in virtual time.
package host

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// ErrTimeout ends a call that got no reply.
var ErrTimeout = errors.New("no reply before the timeout")

// Host runs the callbacks of one peer, one at a time. Its methods may be called
// only from those callbacks, and never run a callback before they return.
type Host interface {
	// Now returns the wall clock, which may jump.
	Now() time.Time
	// Uptime returns a monotonic clock that keeps counting during suspension.
	Uptime() time.Duration
	// Random returns the peer's seeded, non-cryptographic random source.
	Random() *rand.Rand
	// AfterFunc runs callback after delay, unless cancel is called before it runs.
	AfterFunc(delay time.Duration, callback func()) (cancel func())
	// Call sends request and runs done exactly once, unless cancel is called
	// first. A *wire.Failure reply arrives as the error. The request must not
	// change afterwards. It reaches the handler once, or again if the server
	// restarts during the call or it is also relayed, so every request is idempotent.
	Call(to identity.Endpoint, request wire.Message, options CallOptions, done func(wire.Message, error)) (cancel func())
	// Offload runs work, which may block and must not touch the state machines,
	// concurrently with callbacks and with other work. Then it runs done.
	Offload(work func(), done func())
	// OffloadMetered is Offload for work whose concurrency and CPU time the caller limits itself. The
	// work waits behind no other kind, and done gets the CPU time that it has used.
	OffloadMetered(work func(), done func(cpuTime time.Duration))
	// SetPriority sets whether AfterFunc, Call and Offload behave as Prioritize
	// describes. A callback must restore the previous value.
	SetPriority(hasPriority bool) (previous bool)
	// GetPrekey returns the current key under which this peer accepts calls without a handshake.
	GetPrekey() identity.Prekey
	Sealer
}

// Caller is the origin of a request.
type Caller struct {
	// ID is proven if wire.IsAuthenticated(request), and zero otherwise.
	ID      identity.PeerID
	Address netip.AddrPort
	// IsRelayed means that a relay carried the request, and attests Address.
	IsRelayed bool
	// QueueDelay is how long the request has waited for the handler.
	QueueDelay time.Duration
	// Timeout is how long the caller will still wait, or 0 if that is unknown.
	Timeout time.Duration
}

// Handler serves requests as a callback of the host.
type Handler interface {
	// HandleRequest must call reply exactly once, now or in a later callback.
	HandleRequest(caller Caller, request wire.Message, reply func(wire.Message))
}

// Jitter returns a uniformly random duration within a quarter of mean.
func Jitter(h Host, mean time.Duration) time.Duration {
	return time.Duration(float64(mean) * (0.75 + h.Random().Float64()/2))
}

// Timer runs a callback at the earliest of the times requested since its last run.
type Timer struct {
	host     Host
	callback func()
	deadline time.Duration
	cancel   func()
}

// NewTimer returns a timer that is not scheduled.
func NewTimer(h Host, callback func()) *Timer { return &Timer{host: h, callback: callback} }

// Schedule makes the callback run after delay at the latest.
func (t *Timer) Schedule(delay time.Duration) {
	deadline := t.host.Uptime() + delay
	if t.cancel != nil && t.deadline <= deadline {
		return
	}
	t.Stop()
	t.deadline = deadline
	t.cancel = t.host.AfterFunc(delay, func() {
		t.cancel = nil
		t.callback()
	})
}

// Expedite moves the scheduled run, if any, to now.
func (t *Timer) Expedite() { t.LimitDelay(0) }

// LimitDelay makes the scheduled run, if any, happen after delay at the latest.
func (t *Timer) LimitDelay(delay time.Duration) {
	if t.cancel != nil {
		t.Schedule(delay)
	}
}

// Stop cancels the scheduled run, if any.
func (t *Timer) Stop() {
	if t.cancel != nil {
		t.cancel()
		t.cancel = nil
	}
}
