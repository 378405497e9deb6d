package host

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// CallOptions is what only the sender's side knows about a call. Its estimates may be 0.
type CallOptions struct {
	Timeout time.Duration
	// Demand, which may be nil, is how much the sender needs the reply at present.
	Demand *flow.Demand
	// HasLargeReply means that the reply to a query may be late because of its size.
	HasLargeReply bool
	// RetransmissionDelay is added to the retransmission timeout.
	RetransmissionDelay time.Duration
	// ExpectedRoundTrip includes RetransmissionDelay.
	ExpectedRoundTrip time.Duration
	// ExpectedGroupsSize is the bytes of the groups in the reply to a read.
	ExpectedGroupsSize int
	// Prekey, if not zero, is the server's. It saves an anonymous call the handshake.
	Prekey identity.Prekey
	// SetupTime, if not nil, gets the nanoseconds that the call has spent on round trips
	// for a session or an address token.
	SetupTime *atomic.Int64
}

// IsAwaited reports whether the sender still waits for the reply.
func (o *CallOptions) IsAwaited() bool { return o.Demand.IsAwaited() }

// Call is Host.Call for a request whose reply must have type R.
func Call[R wire.Message](h Host, to identity.Endpoint, request wire.Message, timeout time.Duration, done func(R, error)) (cancel func()) {
	return CallWithOptions(h, to, request, CallOptions{Timeout: timeout}, done)
}

// CallWithOptions is Call with more options than a timeout.
func CallWithOptions[R wire.Message](h Host, to identity.Endpoint, request wire.Message, options CallOptions, done func(R, error)) (cancel func()) {
	return h.Call(to, request, options, func(message wire.Message, err error) {
		reply, hasType := message.(R)
		if err == nil && !hasType {
			err = fmt.Errorf("peer %s answered %T with %T, expected %T", to.ID, request, message, reply)
		}
		done(reply, err)
	})
}

// ForEach runs start for each index below count, with at most concurrency of
// them unfinished at a time, and then runs done. start must call finish once.
func ForEach(count, concurrency int, start func(index int, finish func()), done func()) {
	var window flow.Window
	window.SetLimit(concurrency)
	startedCount, finishedCount := 0, 0
	// Each task submits the next, so that a large count takes no memory.
	var run func(release func())
	run = func(release func()) {
		index := startedCount
		if startedCount++; startedCount < count {
			window.Submit(1, run)
		}
		start(index, func() {
			if finishedCount++; finishedCount == count {
				done()
			}
			release()
		})
	}
	if count == 0 {
		done()
	} else {
		window.Submit(1, run)
	}
}
