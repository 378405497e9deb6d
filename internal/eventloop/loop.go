// Package eventloop implements host.Host with goroutines, UDP transports and
// the system clocks. It divides its time between kinds of work and sheds load.
package eventloop

import (
	"cmp"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/callstats"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxCoordinatorSessionCount holds 60,000 servers during a key rotation, and clients.
const maxCoordinatorSessionCount = 1 << 18

// ErrClosed reports that the loop was closed.
var ErrClosed = errors.New("event loop is closed")

// Config configures a Loop.
type Config struct {
	Key     identity.Key
	Network identity.NetworkID
	// Listen is the UDP address to bind. Port 0 selects a free port. Outbound
	// calls use a second, free port of the same IP address.
	Listen netip.AddrPort
	// Conn, if set, replaces the socket of Listen, and also that of outbound calls
	// unless OutboundConn is set. The loop closes both.
	Conn, OutboundConn net.PacketConn
	RateLimits         RateLimits
	// IsCoordinator raises the number of sessions to that of a large network's servers.
	IsCoordinator bool
	// Owner, if not nil, is the loop of the peer for which this one runs lookups. Calls to it
	// are that peer's calls to itself, so it cannot mistake them for another host's.
	Owner *Loop
	// Calls, if not nil, counts the outbound calls. Loops may share it.
	Calls *callstats.Table
	// Logger may be nil.
	Logger *slog.Logger
}

// Loop runs the callbacks of one peer, one at a time. The methods of host.Host
// may be called only from those callbacks; all others are safe for concurrent use.
type Loop struct {
	id identity.PeerID
	// owner is Config.Owner.
	owner *Loop
	// inbound serves requests. outbound has its own socket, unless Config.Conn
	// alone is set, so that replies never queue behind requests in the kernel. No
	// outbound call then opens a NAT for inbound's port, so a dial-back to that
	// port tests whether any peer can reach it.
	inbound, outbound *transport.Transport
	otherFamily       otherFamilyTransport
	timers            *workqueue.TimerQueue
	driver            Driver
	// sharedWorkers replace those of the lanes that yield to slow reads.
	sharedWorkers Workers
	// meteredWorkers run the work of OffloadMetered.
	meteredWorkers Workers
	// wakeOwner replaces the runner of a Stepped loop.
	wakeOwner func()
	logger    *slog.Logger
	calls     *callstats.Table

	// Only the runner uses these fields.
	random      *rand.Rand
	currentLane laneID
	// callbackUptime is when the running callback began, or 0.
	callbackUptime time.Duration
	hasPriority    bool
	// sendBatch is flushed after each callback.
	sendBatch transport.SendBatch

	mutex   sync.Mutex
	handler host.Handler
	lanes   [laneCount]lane
	// virtualTime is that of the lane that ran last.
	virtualTime  time.Duration
	busyTime     time.Duration
	inlineBudget workqueue.InlineBudget
	rates        rateLimiter
	shedder      flow.Shedder
	readShares   readShares
	readDelay    readDelay
	shed         ShedCounts
	// incompatibleCaller is kept apart, because anyone can send a request.
	incompatibleServer, incompatibleCaller incompatibility
	// hasRunner reports that a goroutine runs callbacks, or wakeup has a value.
	hasRunner bool
	isClosed  bool
	wakeup    chan struct{}
	done      chan struct{}
}

var _ host.Host = (*Loop)(nil)

// newRandom returns a source that other peers cannot predict from the salts that they have seen.
func newRandom() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // never fails
	return rand.New(rand.NewChaCha8(seed))
}

// Open binds the sockets and starts the loop goroutine.
func Open(config Config) (_ *Loop, err error) {
	l := &Loop{
		id:     config.Key.ID(),
		owner:  config.Owner,
		logger: config.Logger,
		calls:  cmp.Or(config.Calls, &callstats.Table{}),
		random: newRandom(),
		rates:  rateLimiter{limits: config.RateLimits},
		wakeup: make(chan struct{}, 1),
		done:   make(chan struct{}),
	}
	if l.logger == nil {
		l.logger = slog.New(slog.DiscardHandler)
	}
	transportConfig := transport.Config{Key: config.Key, Network: config.Network, Listen: config.Listen, Conn: config.Conn, ReadUptime: readUptime}
	transportConfig.OnVersionRefusal = func(from netip.AddrPort, err error) { l.recordIncompatibility(&l.incompatibleCaller, from, err) }
	transportConfig.NeedsValidatedAddress = func(payload []byte) bool {
		_, isRelay := wire.PeekType(payload).(*wire.Relay)
		return isRelay
	}
	if config.IsCoordinator {
		transportConfig.MaxInboundSessionCount = maxCoordinatorSessionCount
	}
	if l.inbound, err = transport.Open(transportConfig); err != nil {
		return nil, err
	}
	if l.outbound = l.inbound; config.Conn == nil || config.OutboundConn != nil {
		transportConfig.Listen, transportConfig.Conn = netip.AddrPortFrom(config.Listen.Addr(), 0), config.OutboundConn
		if l.outbound, err = transport.Open(transportConfig); err != nil {
			return nil, errors.Join(err, l.inbound.Close())
		}
		l.otherFamily.configure(transportConfig)
	}
	l.timers = workqueue.NewTimerQueue()
	l.setDriver(systemDriver{l, l.timers})
	go l.runGoroutine()
	return l, nil
}

// Post queues callback without blocking. Posted callbacks run in order, until
// Close. Post returns false once the loop is closed.
func (l *Loop) Post(callback func()) bool { return l.enqueueCallback(laneLocal, callback, false) }

// Address returns the UDP address that serves requests.
func (l *Loop) Address() netip.AddrPort { return l.inbound.Address() }

// GetStatistics returns the sum of the sockets' counters.
func (l *Loop) GetStatistics() transport.Statistics {
	if l.outbound == l.inbound {
		return l.inbound.GetStatistics()
	}
	statistics := l.inbound.GetStatistics().Add(l.outbound.GetStatistics())
	if other := l.otherFamily.getOpened(); other != nil {
		return statistics.Add(other.GetStatistics())
	}
	return statistics
}

// GetBundleLoad is that of the outbound transport.
func (l *Loop) GetBundleLoad() float64 { return l.outbound.GetBundleLoad() }

// GetBusyTime returns the total duration of the callbacks that have ended.
func (l *Loop) GetBusyTime() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.busyTime
}

// Done returns a channel that is closed after the last callback has returned.
func (l *Loop) Done() <-chan struct{} { return l.done }

// Close waits for the running callback and for running Offload work, discards
// what has not started, and closes the sockets. A callback must not call it.
func (l *Loop) Close() error {
	l.mutex.Lock()
	if l.isClosed = true; !l.hasRunner {
		l.hasRunner = true
		l.wakeup <- struct{}{}
	}
	l.mutex.Unlock()
	<-l.done
	l.timers.Close()
	err := errors.Join(l.inbound.Close(), l.outbound.Close())
	if other := l.otherFamily.getOpened(); other != nil {
		err = errors.Join(err, other.Close())
	}
	for index := range l.lanes {
		l.lanes[index].workers.Close()
	}
	l.sharedWorkers.Close()
	l.meteredWorkers.Close()
	return err
}

// Now implements host.Host.
func (*Loop) Now() time.Time { return time.Now().Round(0) } // without the monotonic reading

// Uptime implements host.Host. Its origin is arbitrary.
func (*Loop) Uptime() time.Duration { return readUptime() }

// Random implements host.Host.
func (l *Loop) Random() *rand.Rand { return l.random }

// SetPriority implements host.Host.
func (l *Loop) SetPriority(hasPriority bool) (previous bool) {
	previous, l.hasPriority = l.hasPriority, hasPriority
	return previous
}

// applyPriority returns id, or laneControl during host.Prioritize's methods.
func (l *Loop) applyPriority(id laneID) laneID {
	if l.hasPriority {
		return laneControl
	}
	return id
}

// timer is a call of AfterFunc.
type timer struct {
	loop *Loop
	lane laneID
	// callback is nil after cancel.
	callback   func()
	stopDriver func()
}

// AfterFunc implements host.Host.
func (l *Loop) AfterFunc(delay time.Duration, callback func()) (cancel func()) {
	t := &timer{loop: l, lane: l.applyPriority(laneLocal), callback: callback}
	if delay <= 0 { // the queue keeps immediate callbacks in order
		l.enqueueCallback(t.lane, t.runUnlessCanceled, false)
	} else {
		t.stopDriver = l.driver.StartTimer(delay, t.enqueue)
	}
	return t.cancel
}

func (t *timer) enqueue() { t.loop.enqueueCallback(t.lane, t.runUnlessCanceled, true) }

func (t *timer) runUnlessCanceled() {
	if t.callback != nil {
		t.callback()
	}
}

func (t *timer) cancel() {
	if t.callback = nil; t.stopDriver != nil {
		t.stopDriver()
	}
}

// PreferCoordinators keeps the handshakes of coordinators from waiting behind those of
// servers, and exempts their authenticated requests from the rate limits.
func (l *Loop) PreferCoordinators(coordinators identity.Committee) {
	var sources []netip.Addr
	var ids []identity.PeerID
	for _, coordinator := range coordinators {
		sources, ids = append(sources, coordinator.Address.Addr().Unmap()), append(ids, coordinator.ID)
	}
	l.mutex.Lock()
	l.rates.coordinators = ids
	l.mutex.Unlock()
	l.inbound.SetPreferredSources(sources)
	l.outbound.SetPreferredSources(sources)
}
