package writer

import (
	"cmp"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// MaxUnthrottledSize lets a single announce pass a bulk transfer, in one round trip.
	MaxUnthrottledSize = 2000
	// overdueMargin is added to two round trips for a reply that waits in queues.
	overdueMargin = 100 * time.Millisecond
	// blockingCheckInterval is how often a request that waits for a busy server checks whether it holds up a quorum.
	blockingCheckInterval = time.Second
)

var (
	errKeyspaceDropped = errors.New("the policy no longer has this provider write the keyspace")
	errPolicyUnchecked = errors.New("the provider withholds its multihashes until servers confirm its policy with a timestamp that the coordinators have signed within write_grace. Check this peer's connection, its network file, the coordinators, and the clocks of both")
)

// sender sends the requests of one operation in one keyspace. A large one waits for
// the server's admission, and then for the throttle.
type sender struct {
	router   *routing.Router
	throttle *Throttle
	keyspace keyspace.Version
	// isEnabled reports whether the newest policy still has the provider write keyspace.
	isEnabled func() bool
	// onRefusal, if not nil, gets each wire.Failure and errPolicyUnchecked.
	onRefusal func(error)
	// operationTime is when the operation began, which is its rank at busy servers.
	operationTime time.Duration
	// busyTimeout ends the wait for busy servers once no request has succeeded for this long.
	busyTimeout, progressTime time.Duration
	// hasManyRecords means that the operation is not urgent, although its requests may be small.
	hasManyRecords bool
	// hasBusyTimedOut means that busyTimeout has ended a request.
	hasBusyTimedOut bool
	// unsentCount is the large requests that wait for the throttle or for a server.
	unsentCount int
	isStopped   bool
}

// outboundRequest is a request and its attempts.
type outboundRequest struct {
	server identity.Endpoint
	// size estimates the encoding, and recordCount the server's work.
	size, recordCount int
	build             func() wire.Message
	// hasOnlyLeases means that the request reveals no multihash.
	hasOnlyLeases bool
	// hasPrefixes means that it has key prefixes, which build leaves out unless the policy is checked.
	hasPrefixes bool
	// isPolicyExempt means that its server may know its keys under any policy.
	isPolicyExempt bool
	// extraTimeout is added to the timeout that follows from recordCount.
	extraTimeout time.Duration
	// minRetransmissionDelay is for a request whose loss would delay nothing.
	minRetransmissionDelay time.Duration
	// isThrottled makes a small request wait like a large one.
	isThrottled bool
	// getUnadmittedCount, if not nil, returns the entries of this request and later ones that need a wire.Reserve.
	getUnadmittedCount func() int
	// fill, if not nil, may raise size and recordCount each time that the request is the next to be sent.
	fill func()
	// onBusy, if not nil, runs each time that the server is busy.
	onBusy func()
	// isBlocking, if not nil, reports whether a quorum has waited for little else than the request.
	isBlocking func() bool
	// onGrant runs when the server has admitted the entries of getUnadmittedCount.
	onGrant func()
	// onResult does not run once the sender has stopped.
	onResult func(wire.Message, error)

	// asksForAdmission means that the latest attempt was a Store with a wire.Admission.
	asksForAdmission bool

	reservationID uint64
	busyCount     int
	// wasBlocking means that the latest attempt was sent as one that blocks a quorum.
	wasBlocking bool
}

func (r *outboundRequest) getFinalSize() int {
	if r.fill != nil {
		r.fill()
	}
	return r.size
}

func (r *outboundRequest) countUnadmitted() int {
	if r.getUnadmittedCount == nil {
		return 0
	}
	return r.getUnadmittedCount()
}

// getRetryDelay returns the wait after failureCount earlier failures.
func getRetryDelay(router *routing.Router, failureCount int) time.Duration {
	return flow.GetBackoff(router.GetHedgeDelay(), router.Network.RenewInterval, failureCount)
}

func (s *sender) send(r *outboundRequest) {
	switch entryCount := r.countUnadmitted(); {
	case s.isStopped:
	case r.size <= MaxUnthrottledSize && !r.isThrottled || !s.isEnabled():
		s.call(r, func() {})
	case entryCount > 0:
		s.reserve(r, entryCount)
	default:
		s.sendThrottled(r)
	}
}

func (s *sender) isRequired() bool {
	return s.router.Directory.GetPolicy().Required.Contains(s.keyspace)
}

// newAdmission returns the operation's rank at busy servers, where writes to a keyspace that is not required go last.
func (s *sender) newAdmission() *wire.Admission {
	if !s.isRequired() {
		return &wire.Admission{}
	}
	return &wire.Admission{AgeMilliseconds: uint32((s.router.Uptime() - s.operationTime).Milliseconds())}
}

// reserve sends r once its server has admitted entryCount entries.
func (s *sender) reserve(r *outboundRequest, entryCount int) {
	r.reservationID = cmp.Or(r.reservationID, uint64(s.router.Random().Uint32()))
	r.wasBlocking = r.isBlocking()
	request := wire.Reserve{ID: r.reservationID, EntryCount: uint16(min(entryCount, math.MaxUint16)), AgeMilliseconds: s.newAdmission().AgeMilliseconds, IsBlocking: r.wasBlocking}
	s.unsentCount++
	s.callReserve(r.server, request, 0, func(reply *wire.ReserveReply, err error) {
		switch s.unsentCount--; {
		case err != nil:
			s.finish(r, nil, err)
		case reply.RetryMilliseconds > 0:
			s.retryLater(r, time.Duration(reply.RetryMilliseconds)*time.Millisecond, wire.NewFailure(wire.FailureBusy, "the server has no room"))
		default:
			r.onGrant()
			s.sendThrottled(r)
		}
	})
}

// callReserve gives the throttle a sample that stands for size bytes.
func (s *sender) callReserve(server identity.Endpoint, request wire.Reserve, size int, done func(*wire.ReserveReply, error)) {
	sendTime := s.router.Uptime()
	request.Context = s.router.Directory.NewContext(s.keyspace, nil, nil)
	options := host.CallOptions{Timeout: s.router.Network.RequestTimeout, SetupTime: new(atomic.Int64)}
	host.CallWithOptions(s.router, server, &request, options, func(reply *wire.ReserveReply, err error) {
		if err == nil {
			s.router.Directory.Absorb(&reply.Context)
			s.throttle.addSample(server, skipSetup(sendTime, options), reply.HoldMilliseconds, size)
		}
		done(reply, err)
	})
}

// skipSetup returns the uptime at which the last round trip of an answered call began. That of a handshake is no queue.
func skipSetup(sendTime time.Duration, options host.CallOptions) time.Duration {
	return sendTime + time.Duration(options.SetupTime.Load())
}

// sendThrottled sends a probe ahead of some requests. The reply to either shows that r has crossed the links.
func (s *sender) sendThrottled(r *outboundRequest) {
	s.unsentCount++
	getSize := func() int {
		if !s.isEnabled() { // it fails unsent, so it must not use the rate of another keyspace's requests
			return 0
		}
		return r.getFinalSize()
	}
	s.throttle.submit(r.server, r.hasOnlyLeases, getSize, &s.isStopped, func(release func()) {
		if size := s.throttle.takeProbedSize(r.size); size > 0 {
			s.callReserve(r.server, wire.Reserve{}, size, func(*wire.ReserveReply, error) { release() })
		}
		s.unsentCount--
		s.call(r, release)
	})
}

// needsPolicyCheck reports whether r reveals multihashes, or their fingerprints, that a newer policy may hide.
func (s *sender) needsPolicyCheck(r *outboundRequest) bool {
	return s.keyspace == keyspace.BaseVersion && !r.hasOnlyLeases && !r.isPolicyExempt
}

// call repeats the policy check of the operation if that has lapsed while r waited.
func (s *sender) call(r *outboundRequest, release func()) {
	prefersCheck := r.hasPrefixes && s.keyspace == keyspace.BaseVersion && s.isRequired()
	if !s.needsPolicyCheck(r) && !prefersCheck || !s.isEnabled() || s.router.Policy.IsChecked() {
		s.callIfEnabled(r, release)
		return
	}
	s.router.Policy.Check(func(isChecked bool) {
		if (isChecked || prefersCheck) && !s.isStopped {
			s.callIfEnabled(r, release)
		} else {
			s.failUnsent(r, release, errPolicyUnchecked)
		}
	})
}

func (s *sender) failUnsent(r *outboundRequest, release func(), err error) {
	release()
	s.router.AfterFunc(0, func() { s.finish(r, nil, err) })
}

func (s *sender) callIfEnabled(r *outboundRequest, release func()) {
	if !s.isEnabled() { // the policy may have changed during a wait for the throttle or the server
		s.failUnsent(r, release, errKeyspaceDropped)
		return
	}
	request, timeout := r.build(), wire.GetTimeout(s.router.Network.RequestTimeout, r.recordCount)+r.extraTimeout
	if store, isStore := request.(*wire.Store); isStore && r.size > MaxUnthrottledSize {
		store.ResentSize = &s.throttle.loss.resentSize
	}
	if r.asksForAdmission {
		timeout += flow.MaxQueueTime
	}
	if s.needsPolicyCheck(r) {
		timeout = min(timeout, s.router.Policy.GetDisclosureTimeout())
	}
	sendTime := s.router.Uptime()
	// A write waits in its server for its turn and a sync, which the transport would take for a loss.
	options := host.CallOptions{Timeout: timeout, RetransmissionDelay: r.minRetransmissionDelay + wire.GetGroupDelay(request), SetupTime: new(atomic.Int64)}
	if r.isThrottled || s.hasManyRecords {
		options.RetransmissionDelay = max(options.RetransmissionDelay, 2*s.throttle.holdTime)
	}
	s.router.Call(r.server, request, options, func(reply wire.Message, err error) {
		if stored, isStored := reply.(*wire.StoreReply); isStored {
			if s.throttle.addHoldTime(sendTime, stored.HoldMilliseconds); r.size > MaxUnthrottledSize {
				s.throttle.addDelivery(r.server, skipSetup(sendTime, options), stored.HoldMilliseconds, r.size)
			}
		}
		release()
		s.finish(r, reply, err)
	})
}

func (s *sender) finish(r *outboundRequest, reply wire.Message, err error) {
	if _, isRefusal := errors.AsType[*wire.Failure](err); (isRefusal || errors.Is(err, errPolicyUnchecked) && !s.isStopped) && s.onRefusal != nil {
		s.onRefusal(err)
	}
	if r.asksForAdmission && isFailure(err, wire.FailureBusy) {
		s.throttle.denials.addReply(true, s.router.Uptime())
	}
	if isFailure(err, wire.FailureBusy) && r.onBusy == nil { // a transfer counts its own
		s.throttle.busy.addReply(true, s.router.Uptime())
	}
	switch {
	case s.isStopped:
	case isFailure(err, wire.FailureBusy) && r.asksForAdmission: // the Reserve that follows names the wait
		r.asksForAdmission = false
		s.retryLater(r, 0, err)
	case isFailure(err, wire.FailureBusy):
		r.busyCount++
		maxDelay := max(s.router.Network.RenewInterval, s.router.Network.ProbeInterval)
		s.retryLater(r, host.Jitter(s.router, flow.GetBackoff(s.router.GetHedgeDelay(), maxDelay, r.busyCount)), err)
	default:
		if err == nil {
			s.progressTime = s.router.Uptime()
		}
		r.onResult(reply, err)
	}
}

// retryLater ends r with busyErr instead if busyTimeout has passed.
func (s *sender) retryLater(r *outboundRequest, delay time.Duration, busyErr error) {
	now := s.router.Uptime()
	s.progressTime = cmp.Or(s.progressTime, now)
	switch remaining := s.progressTime + s.busyTimeout - now; {
	case s.isStopped:
	case remaining <= 0:
		s.hasBusyTimedOut = true
		r.onResult(nil, busyErr)
	default:
		s.unsentCount++
		s.waitUnlessBlocking(r, now+min(delay, remaining), func() {
			s.unsentCount--
			s.send(r)
		})
		if r.onBusy != nil {
			r.onBusy()
		}
	}
}

// waitUnlessBlocking runs done at the uptime endTime, or once r begins to block a quorum. Most waiters of a slow
// server are needed by none and leave before their turn, so the time that it has named is far too long for the others.
func (s *sender) waitUnlessBlocking(r *outboundRequest, endTime time.Duration, done func()) {
	delay := endTime - s.router.Uptime()
	if r.isBlocking == nil || r.wasBlocking || delay <= blockingCheckInterval {
		s.router.AfterFunc(delay, done)
		return
	}
	s.router.AfterFunc(blockingCheckInterval, func() {
		if s.isStopped || r.isBlocking() {
			r.wasBlocking = true
			done()
		} else {
			s.waitUnlessBlocking(r, endTime, done)
		}
	})
}
