package replication

import (
	"errors"
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// pageSize keeps the signature checks of one request under 100 ms, and records
	// with the largest leases within the transport's payload limit of 4 MiB.
	pageSize = 512
	// timePerRecord extends a timeout for a server that is busy verifying.
	timePerRecord = 10 * time.Millisecond
	// maxRoundCount, enough for the default quota, ends a session with a server
	// that makes up records.
	maxRoundCount = 1 << 16
	// maxBusyCount bounds the refused requests that a copy or a handoff repeats.
	maxBusyCount = 8
	// maxHandoverCount bounds the restarts that hand a server a newer view.
	maxHandoverCount = 1
)

// errServerCopying postpones a repair or a handoff that would duplicate the server's catch-up.
var errServerCopying = errors.New("the server is catching up")

// GetTimeout returns the timeout of a request that moves recordCount records.
func GetTimeout(requestTimeout time.Duration, recordCount int) time.Duration {
	return requestTimeout + time.Duration(recordCount)*timePerRecord
}

// Session transfers records between this peer and one server. Announcing,
// renewal, repair, catch-up and handoff are all sessions.
type Session struct {
	Router *routing.Router
	Server identity.Endpoint
	// View, which may be nil, is the view whose epoch the requests name.
	View       *view.View
	Keyspace   keyspace.Version
	Credential *view.View
	// Local is this peer's records within Bounds.
	Local  Selection
	Bounds record.Range
	// Keys, Cutoff and Leases select the server's records, as in wire.Reconcile.
	Keys   keyspace.Set
	Cutoff int64
	Leases []*record.Lease
	// Pull, if not nil, gets the records that Local lacks.
	Pull *Destination
	// CanPush sends the server the records that it lacks.
	CanPush bool
	// NeedsSource fences the server at View and asks for its coverage.
	NeedsSource bool
	// IsProbe asks only for the receipt and the coverage, and compares nothing.
	IsProbe bool
	// IsSkippedIfEmpty ends the session at once, unacknowledged, if Local is empty.
	IsSkippedIfEmpty bool
	// Traffic, if not nil, counts what the session moves.
	Traffic *Traffic
	// OnReply, if not nil, runs after each reply.
	OnReply func()

	done    func(Outcome)
	outcome Outcome
	// received is the context of the last reply.
	received *wire.Context
	// pending is the ranges that differ, in ascending order.
	pending       []difference
	busyCount     int
	roundCount    int
	handoverCount int
	isStopped     bool
	// needsCredential means that the server may not have this peer in its routing table.
	needsCredential bool
}

// Outcome is the end of a session.
type Outcome struct {
	// Err is nil if the transfer is complete and durable.
	Err error
	// Receipt holds for every request of the session.
	Receipt wire.Receipt
	// Source is the server's coverage from before the transfer, or nil.
	Source *wire.Source
	// PushedCount and PulledCount are numbers of records.
	PushedCount, PulledCount int
}

// Stop ends the session without running its callback.
func (s *Session) Stop() { s.isStopped = true }

// Push sends all local records without comparing first.
func (s *Session) Push(done func(Outcome)) {
	s.start(done, func() { s.pushRanges([]record.Range{s.Bounds}, func() { s.finish(nil) }) })
}

// Reconcile transfers only the differences. This side chooses every range, so
// the number of rounds is bounded whatever the server answers, and each range
// is compared once, so writes that arrive meanwhile cannot prolong the session.
func (s *Session) Reconcile(done func(Outcome)) {
	s.start(done, func() {
		s.pending, s.roundCount = nil, 0
		first := &round{}
		s.offload(func() error {
			digest, err := s.Local.computeDigest(s.Bounds)
			first.addDigest(s.Bounds, digest)
			return err
		}, func() {
			switch {
			case s.IsSkippedIfEmpty && first.localCount == 0:
				s.finish(nil)
			case s.IsProbe:
				s.sendRound(&round{})
			default:
				s.sendRound(first)
			}
		})
	})
}

// start runs transfer, and once more if the server's view was too old to acknowledge it.
func (s *Session) start(done func(Outcome), transfer func()) {
	s.outcome.Receipt = wire.Receipt{IsAcknowledged: true, IsSettled: true}
	s.done = func(outcome Outcome) {
		needsReceipt := s.Pull == nil && s.View != nil
		if needsReceipt && outcome.Err == nil && !outcome.Receipt.IsAcknowledged && s.received != nil && s.received.ViewEpoch < s.View.Epoch && s.handoverCount < maxHandoverCount {
			s.handoverCount++
			s.start(done, transfer)
			return
		}
		done(outcome)
	}
	transfer()
}

func (s *Session) finish(err error) {
	s.releaseDownload()
	if s.outcome.Err = err; err != nil || s.received == nil {
		s.outcome.Receipt, s.outcome.Source = wire.Receipt{}, nil
	}
	s.done(s.outcome)
}

// offload runs work, then next unless the session has failed or stopped.
func (s *Session) offload(work func() error, next func()) {
	var err error
	s.Router.Offload(func() { err = work() }, func() {
		if s.proceed(err) {
			next()
		}
	})
}

func (s *Session) proceed(err error) bool {
	if !s.isStopped && err != nil {
		s.finish(err)
	}
	return !s.isStopped && err == nil
}

func (s *Session) absorb(context *wire.Context, receipt wire.Receipt) {
	isCountable := s.Router.Directory.Absorb(context) && context.Keyspace == s.Keyspace
	s.received = context
	total := &s.outcome.Receipt
	total.IsAcknowledged = total.IsAcknowledged && receipt.IsAcknowledged && isCountable
	total.IsSettled = total.IsSettled && receipt.IsSettled && total.IsAcknowledged
	if s.OnReply != nil {
		s.OnReply()
	}
}

func (s *Session) releaseDownload() {
	if s.Pull != nil {
		s.Pull.queue.release(s)
	}
}

// startRound compares the next pending ranges that still differ.
func (s *Session) startRound() {
	switch {
	case len(s.pending) == 0:
		s.finish(nil)
		return
	case s.roundCount >= maxRoundCount:
		s.finish(fmt.Errorf("the server still has more records after %d requests", maxRoundCount))
		return
	}
	next := &round{salt: s.Router.Random().Uint64()}
	s.offload(func() error { return next.plan(s) }, func() {
		// The plan is out of date after a wait, since another session pulled meanwhile.
		if next.deficit == 0 {
			s.releaseDownload()
		} else if !s.Pull.queue.acquire(s, s.startRound) {
			return
		}
		s.pending = s.pending[next.consumedCount:]
		s.pushRanges(next.absentRanges, func() {
			if len(next.parts) == 0 {
				s.startRound()
			} else {
				s.sendRound(next)
			}
		})
	})
}

func (s *Session) sendRound(r *round) {
	isFirst := s.roundCount == 0
	request := &wire.Reconcile{
		Context:      s.Router.Directory.NewContext(s.Keyspace, s.View, s.received),
		Keys:         s.Keys,
		Cutoff:       s.Cutoff,
		Leases:       s.Leases,
		NeedsRecords: s.Pull != nil,
		NeedsSource:  s.NeedsSource,
		Salt:         r.salt,
		Parts:        r.parts,
	}
	if s.needsCredential || len(s.Leases) > 0 {
		request.Credential = s.Credential
	}
	// Digesting a record costs about a hundredth of verifying it.
	recordCount := min(r.deficit, pageSize) + r.localCount/100 + len(s.Leases)
	callServer(s, request, recordCount, func(reply *wire.ReconcileReply) {
		if isFirst && s.NeedsSource && s.View != nil && reply.Source == nil && s.received == nil && reply.Context.ViewEpoch < s.View.Epoch {
			s.received = &reply.Context // so that the request has the view that fences the server
			s.sendRound(r)
			return
		}
		if s.roundCount++; isFirst {
			s.outcome.Source = reply.Source
		} else if first := s.outcome.Source; first != nil && (reply.Source == nil || reply.Source.Generation != first.Generation) {
			s.outcome.Source = nil
		}
		if s.absorb(&reply.Context, reply.Receipt); !s.isStopped {
			s.handleReply(r, reply)
		}
	})
}

// callServer sends a request that moves recordCount records, and runs next
// unless the session has failed or stopped.
func callServer[R wire.Message](s *Session, request wire.Message, recordCount int, next func(R)) {
	cancelRelease := func() {}
	if s.Pull != nil && s.Pull.queue.holder == s { // a slow server must not hold up the others
		cancelRelease = s.Router.AfterFunc(s.Router.Network.RequestTimeout/2, s.releaseDownload)
	}
	s.Traffic.addMessage(request)
	host.Call(s.Router, s.Server, request, GetTimeout(s.Router.Network.RequestTimeout, recordCount), func(reply R, err error) {
		cancelRelease()
		failure, isFailure := errors.AsType[*wire.Failure](err)
		reconcile, isReconcile := request.(*wire.Reconcile)
		switch {
		case isFailure && failure.Reason == wire.FailureForbidden && isReconcile && reconcile.Credential == nil && s.Credential != nil:
			repeated := *reconcile
			repeated.Credential, s.needsCredential = s.Credential, true
			callServer(s, &repeated, recordCount, next)
		case isFailure && failure.Reason == wire.FailureBusy && s.NeedsSource && s.busyCount < maxBusyCount:
			s.busyCount++
			s.Router.AfterFunc(host.Jitter(s.Router, s.Router.Network.RequestTimeout/8), func() { callServer(s, request, recordCount, next) })
		case s.proceed(err):
			s.Traffic.addMessage(reply)
			next(reply)
		}
	})
}

func (s *Session) handleReply(r *round, reply *wire.ReconcileReply) {
	if s.CanPush && len(s.Leases) == 0 && reply.IsCopying && len(reply.Differences)+len(reply.Missing) > 0 {
		s.finish(errServerCopying)
		return
	}
	advance := func(last *record.ID) {
		differences, err := r.findDifferences(reply, last)
		if s.proceed(err) {
			s.pending = append(differences, s.pending...) // depth first, so that few ranges are pending
			s.pushMissing(r, reply.Missing, last, s.startRound)
		}
	}
	if s.Pull == nil || len(reply.Batch.Entries) == 0 {
		advance(nil)
		return
	}
	var pulled pulledPage
	validator := NewValidator(s.Router, s.Pull.Scheme)
	s.offload(func() (err error) {
		pulled, err = s.pull(r, reply.Batch, validator)
		return err
	}, func() {
		s.outcome.PulledCount += pulled.storedCount
		s.Traffic.addRecords(len(reply.Batch.Entries))
		if reply.IsTruncated {
			advance(&pulled.last)
		} else {
			advance(nil)
		}
	})
}
