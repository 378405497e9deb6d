package replication

import (
	"errors"
	"slices"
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
	// pushPageSize keeps the signature checks of one Store under 50 ms.
	pushPageSize = 512
	// timePerRecord extends a timeout for a server that is busy verifying.
	timePerRecord = 10 * time.Millisecond
	// maxRoundCount, enough for the default quota, ends a session with a faulty server.
	maxRoundCount = 1 << 16
	// maxPendingCount is 32 levels of full replies. A bisection of 2^32 records has 8.
	maxPendingCount = 32 * wire.MaxRangeCount * wire.MaxSplitCount
	// maxRemoteCount bounds how far the count that a server reports extends a timeout.
	maxRemoteCount = 1 << 20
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
	// IsSkippedIfEmpty ends the session at once, unacknowledged, if Local is empty.
	IsSkippedIfEmpty bool
	// OnReply, if not nil, runs after each reply.
	OnReply func()

	done    func(Outcome)
	outcome Outcome
	// received is the context of the last reply.
	received      *wire.Context
	pending       []wire.Part
	roundCount    int
	handoverCount int
	isStopped     bool
}

// Outcome is the end of a session.
type Outcome struct {
	// Err is nil if the transfer is complete and durable.
	Err error
	// Receipt holds for every request of the session.
	Receipt wire.Receipt
	// Source is the server's coverage from before the transfer, or nil.
	Source *wire.Source
	// TransferCount is the number of records pushed or pulled.
	TransferCount int
}

// Stop ends the session without running its callback.
func (s *Session) Stop() { s.isStopped = true }

// Push sends all local records without comparing first.
func (s *Session) Push(done func(Outcome)) {
	s.start(done, func() { s.push([]record.Range{s.Bounds}, nil, func() { s.finish(nil) }) })
}

// Reconcile bisects by digests and transfers only the differences.
func (s *Session) Reconcile(done func(Outcome)) {
	s.start(done, func() {
		s.pending, s.roundCount = []wire.Part{{Range: s.Bounds}}, 0
		s.startRound()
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

// startRound sends the digests of the next pending ranges that still differ.
func (s *Session) startRound() {
	if len(s.pending) == 0 {
		s.finish(nil)
		return
	}
	if s.roundCount >= maxRoundCount || len(s.pending) > maxPendingCount {
		s.finish(errors.New("the server keeps splitting ranges"))
		return
	}
	count, remoteCount := 0, 0
	for count < min(len(s.pending), wire.MaxRangeCount) && remoteCount < record.MaxBatchSize {
		remoteCount += min(s.pending[count].Digest.Count, maxRemoteCount)
		count++
	}
	theirs, isFirst := slices.Clone(s.pending[:count]), s.roundCount == 0
	s.pending = s.pending[count:]
	s.roundCount++
	var parts []wire.Part
	localCount := 0
	s.offload(func() error {
		for _, part := range theirs {
			ours, err := s.Local.describe(part.Range)
			if err != nil {
				return err
			}
			if isFirst && s.IsSkippedIfEmpty && ours.Digest.Count == 0 {
				break
			}
			if isFirst || ours.Digest != part.Digest && (ours.Digest.Count > 0 || s.Pull != nil) {
				parts = append(parts, ours)
				localCount += ours.Digest.Count
			}
		}
		return nil
	}, func() {
		if len(parts) == 0 {
			s.startRound()
			return
		}
		// Digesting a record costs about a hundredth of verifying it.
		s.sendRound(parts, isFirst, min(remoteCount, record.MaxBatchSize)+max(localCount, remoteCount)/100)
	})
}

func (s *Session) sendRound(parts []wire.Part, isFirst bool, recordCount int) {
	request := &wire.Reconcile{
		Context:      s.Router.Directory.NewContext(s.Keyspace, s.View, s.received),
		Credential:   s.Credential,
		Keys:         s.Keys,
		Cutoff:       s.Cutoff,
		Leases:       s.Leases,
		NeedsRecords: s.Pull != nil,
		NeedsSource:  s.NeedsSource,
		Parts:        parts,
	}
	if s.NeedsSource && s.Pull != nil && isFirst { // a copier's sources rarely have its view yet
		request.Context.View = s.View
	}
	timeout := GetTimeout(s.Router.Network.RequestTimeout, recordCount+len(s.Leases))
	host.Call(s.Router, s.Server, request, timeout, func(reply *wire.ReconcileReply, err error) {
		if !s.proceed(err) {
			return
		}
		if isFirst {
			s.outcome.Source = reply.Source
		} else if first := s.outcome.Source; first != nil && (reply.Source == nil || reply.Source.Generation != first.Generation) {
			s.outcome.Source = nil
		}
		if s.absorb(&reply.Context, reply.Receipt); !s.isStopped {
			s.handleParts(reply)
		}
	})
}

func (s *Session) handleParts(reply *wire.ReconcileReply) {
	var leaves []record.Range
	var inner []wire.Part
	for _, part := range reply.Parts {
		if part.IsLeaf {
			leaves = append(leaves, part.Range)
		} else {
			inner = append(inner, part)
		}
	}
	s.pending = append(inner, s.pending...) // depth first, so that few ranges are pending
	if s.CanPush && len(s.Leases) == 0 && reply.IsCopying && len(reply.Parts) > 0 {
		s.finish(errServerCopying)
		return
	}
	var remote expiries
	pushLeaves := func() {
		if s.CanPush {
			s.push(leaves, remote, s.startRound)
		} else {
			s.startRound()
		}
	}
	if s.Pull == nil || len(reply.Batch.Entries) == 0 {
		pushLeaves()
		return
	}
	pulledCount, validator := 0, NewValidator(s.Router, s.Pull.Scheme)
	s.offload(func() (err error) {
		remote = newExpiries(reply.Batch)
		pulledCount, err = s.pull(leaves, reply.Batch, validator)
		return err
	}, func() {
		s.outcome.TransferCount += pulledCount
		pushLeaves()
	})
}
