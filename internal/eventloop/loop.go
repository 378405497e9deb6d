// Package eventloop implements host.Host with a goroutine, a UDP transport and
// the system clocks.
package eventloop

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

// offloadWorkerCount exceeds the core count because most work waits for the
// disk, and concurrent writes share one fsync.
const offloadWorkerCount = 64

// ErrClosed reports that the loop was closed.
var ErrClosed = errors.New("event loop is closed")

// Config configures a Loop.
type Config struct {
	Key     identity.Key
	Network identity.NetworkID
	// Listen is the UDP address to bind. Port 0 selects a free port.
	Listen netip.AddrPort
	// Conn, if set, replaces Listen. The loop closes it.
	Conn net.PacketConn
	// Logger may be nil.
	Logger *slog.Logger
}

// Loop runs the callbacks of one peer on one goroutine. The methods of
// host.Host may be called only from those callbacks; all others are safe for
// concurrent use.
type Loop struct {
	transport *transport.Transport
	logger    *slog.Logger
	random    *rand.Rand
	offloads  *workqueue.Queue
	admission admission

	mutex     sync.Mutex
	callbacks []func()
	isClosed  atomic.Bool
	// wakeup holds a value whenever the loop may have missed a change of the fields above.
	wakeup chan struct{}
	done   chan struct{}
}

var _ host.Host = (*Loop)(nil)

// Open binds the socket and starts the loop goroutine.
func Open(config Config) (*Loop, error) {
	t, err := transport.Open(transport.Config{Key: config.Key, Network: config.Network, Listen: config.Listen, Conn: config.Conn})
	if err != nil {
		return nil, err
	}
	l := &Loop{
		transport: t,
		logger:    config.Logger,
		random:    rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		offloads:  workqueue.New(offloadWorkerCount, math.MaxInt),
		wakeup:    make(chan struct{}, 1),
		done:      make(chan struct{}),
	}
	if l.logger == nil {
		l.logger = slog.New(slog.DiscardHandler)
	}
	go l.runCallbacks()
	return l, nil
}

func (l *Loop) runCallbacks() {
	defer close(l.done)
	for !l.isClosed.Load() {
		<-l.wakeup
		l.mutex.Lock()
		callbacks := l.callbacks
		l.callbacks = nil
		l.mutex.Unlock()
		for _, callback := range callbacks {
			if l.isClosed.Load() {
				return
			}
			callback()
		}
	}
}

func (l *Loop) wakeLoop() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

// Post queues callback without blocking. Callbacks run in the order of posting,
// until Close. Post returns false once the loop is closed.
func (l *Loop) Post(callback func()) bool {
	if l.isClosed.Load() {
		return false
	}
	l.mutex.Lock()
	l.callbacks = append(l.callbacks, callback)
	l.mutex.Unlock()
	l.wakeLoop()
	return true
}

// Address returns the bound UDP address.
func (l *Loop) Address() netip.AddrPort { return l.transport.Address() }

// GetStatistics returns the counters of the socket.
func (l *Loop) GetStatistics() transport.Statistics { return l.transport.GetStatistics() }

// Done returns a channel that is closed after the last callback has returned.
func (l *Loop) Done() <-chan struct{} { return l.done }

// Close waits for the running callback and for running Offload work, discards
// what has not started, and closes the socket. A callback must not call it.
func (l *Loop) Close() error {
	l.isClosed.Store(true)
	l.wakeLoop()
	<-l.done
	err := l.transport.Close()
	l.offloads.Close()
	return err
}

// Now implements host.Host.
func (*Loop) Now() time.Time { return time.Now().Round(0) } // without the monotonic reading

// Uptime implements host.Host. Its origin is arbitrary.
func (*Loop) Uptime() time.Duration { return readUptime() }

// Random implements host.Host.
func (l *Loop) Random() *rand.Rand { return l.random }

// AfterFunc implements host.Host.
func (l *Loop) AfterFunc(delay time.Duration, callback func()) (cancel func()) {
	runUnlessCanceled := func() {
		if callback != nil {
			callback()
		}
	}
	if delay <= 0 { // Post keeps immediate callbacks in order
		l.Post(runUnlessCanceled)
		return func() { callback = nil }
	}
	timer := time.AfterFunc(delay, func() { l.Post(runUnlessCanceled) })
	return func() {
		timer.Stop()
		callback = nil
	}
}

// Offload implements host.Host.
func (l *Loop) Offload(work func(), done func()) {
	l.offloads.Submit(func() {
		work()
		l.Post(done)
	})
}
