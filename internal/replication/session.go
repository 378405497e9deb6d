package replication

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// pageSize keeps the signature checks of one request under 100 ms, and records
	// with the largest leases within the transport's payload limit of 4 MiB.
	pageSize = 512
	// maxRoundCount, enough for the default quota, ends a session with a server
	// that makes up records.
	maxRoundCount = 1 << 16
)

// errObsolete ends a session whose isObsolete has returned true.
var errObsolete = errors.New("the membership has changed since the session started")

// session reconciles the records in some keys with one server. Repair, catch-up
// and handoff are all sessions.
type session struct {
	*Holder
	purpose wire.Purpose
	server  identity.Endpoint
	// view, which may be nil, is the view whose epoch the requests name.
	view       *view.View
	credential *view.View
	// viewDelta, if not nil, describes view in the first round.
	viewDelta *view.Delta
	local     selection
	// canPull and canPush allow the records that one side lacks to move to it. With
	// canPush, the session leaves out the keys that the server will copy itself.
	canPull, canPush bool
	// needsSource fences the server at view and asks for its coverage.
	needsSource bool
	// isUrgent asks the server to copy the keys now, if it has not.
	isUrgent bool
	// hasPriority puts the session first in the download queue, because other servers' copies wait for its end.
	hasPriority bool
	// isProbe asks only for the receipt and the coverage, and compares nothing.
	isProbe bool
	// isSkippedIfEmpty ends the session at once, unacknowledged, if local is empty.
	isSkippedIfEmpty bool
	// skipsLaggard ends the session after its first reply if the server lacks many records.
	skipsLaggard bool
	// toleratedCount is the records that any server may lack without being a laggard. 0 means pageSize.
	toleratedCount int
	// isObsolete, if not nil, ends the session before its next step once it returns true.
	isObsolete func() bool
	// onSplit, if not nil, takes over the keys that the server has never copied, for
	// the reason given at separateSparseKeys.
	onSplit func(sparseKeys keyspace.Set)
	// getNeededKeys, if not nil, restricts local before each round.
	getNeededKeys func() keyspace.Set
	// departureNotice, if not nil, is sent with each round.
	departureNotice *wire.Departure
	// awaited, if not nil, is sent with the first round.
	awaited *wire.AwaitedReplicas
	// needsCredential sends credential at once, and not only after a refusal.
	needsCredential bool

	// shortIDSalt keeps providers from constructing records whose short IDs collide. It
	// is 0 until a request needs it.
	shortIDSalt uint64

	startTime time.Duration
	ticket    downloadTicket
	done      func(outcome)
	outcome   outcome
	hasEnded  bool
	// defect describes a record that one side has refused. The session moves the others, and then fails.
	defect error
	// received is the context of the last reply, or nil before the first.
	received *wire.Context
	// bounds encloses the keys with which the comparison began.
	bounds record.Range
	// pending is the ranges that differ, in ascending order.
	pending    []difference
	roundCount int
	// replyTime is the uptime of the last reply.
	replyTime time.Duration
	// lastLoad is the load of the latest round in the download queue.
	lastLoad int
	// busyCount and timeoutCount are the failures since the last reply.
	busyCount, timeoutCount int
}

// outcome is the end of a session.
type outcome struct {
	// err is nil if the transfer is complete and durable.
	err error
	// isAcknowledged means that the server acknowledged every request in the epoch of view.
	isAcknowledged bool
	// source is the server's coverage from before the transfer, or nil.
	source                   *wire.Source
	pushedCount, pulledCount int
	// suspects and departed are those of the server's first reply.
	departed wire.PossibleHolders
	suspects wire.SuspectList
	// comparedKeys is the keys for which the transfer is complete.
	comparedKeys keyspace.Set
	// missingShare is the share of the local records that a skipped laggard lacks, or 0.
	missingShare float64
}

func (o outcome) hasMovedRecords() bool { return o.pushedCount+o.pulledCount > 0 }

// newSession returns a session with server about the stored records in keys.
func (h *Holder) newSession(purpose wire.Purpose, server identity.Endpoint, v *view.View, keys keyspace.Set) *session {
	s := &session{Holder: h, purpose: purpose, server: server, view: v, local: h.newSelection(keys, h.Router.GetRetentionCutoff())}
	if v == nil || v.FindMember(server.ID) == nil {
		v = nil // the server may have another view, which does not list this one
	}
	s.credential, s.needsCredential = h.GetCredential(v), !h.Router.HasContact(h.version, server.ID)
	return s
}

// newPullSession is newSession that also stores what the server has.
func (h *Holder) newPullSession(purpose wire.Purpose, server identity.Endpoint, keys keyspace.Set) *session {
	h.revealKeys(keys)
	s := h.newSession(purpose, server, h.Member.GetView(), keys)
	s.canPull = true
	return s
}

// start transfers only the differences. This side chooses every range, so the
// number of rounds is bounded whatever the server answers, and each range is
// compared once, so writes that arrive meanwhile cannot prolong the session.
func (s *session) start(done func(outcome)) {
	s.done, s.outcome.isAcknowledged, s.startTime = done, true, s.Router.Uptime()
	s.bounds = record.NewPrefixRange(s.local.keys.GetEnclosingPrefix())
	first := &round{acceptsPoints: !s.canPush}
	s.readSummaries(func() error {
		if s.isProbe && !s.isSkippedIfEmpty {
			return nil
		}
		digest, err := computeDigest(s.local.newSummaryReader(), s.bounds)
		first.addDigest(s.bounds, digest, false)
		return err
	}, func(err error) {
		switch {
		case !s.proceed(err):
		case s.isSkippedIfEmpty && first.localCount == 0:
			s.finish(nil)
		case s.isProbe:
			s.sendRound(&round{})
		default:
			s.sendRound(first)
		}
	})
}

func (s *session) finish(err error) {
	s.hasEnded, err = true, cmp.Or(err, s.defect)
	s.releaseDownload()
	if s.outcome.err = err; err != nil || s.received == nil {
		s.outcome.isAcknowledged, s.outcome.source = false, nil
	}
	if err == nil {
		s.outcome.comparedKeys = s.local.keys
	} else if errors.Is(err, store.ErrQuota) {
		s.noteFailedWrite(err)
	}
	s.done(s.outcome)
}

// offload runs work, and then next unless work has failed.
func (s *session) offload(work func() error, next func()) {
	var err error
	s.Router.Offload(func() { err = work() }, func() {
		if s.proceed(err) {
			next()
		}
	})
}

func (s *session) proceed(err error) bool {
	if err == nil && s.isObsolete != nil && s.isObsolete() {
		err = errObsolete
	}
	if err != nil {
		s.finish(err)
	}
	return err == nil
}

func (s *session) absorb(context *wire.Context, receipt wire.Receipt) {
	s.replyTime = s.Router.Uptime()
	isCountable := s.Router.Directory.Absorb(context) && context.Keyspace == s.version
	s.received, s.outcome.isAcknowledged = context, s.outcome.isAcknowledged && receipt.IsAcknowledged && isCountable
}

func (s *session) isAnswered() bool {
	return s.received != nil && s.timeoutCount == 0 && !s.isServerGone()
}

// isServerGone reports whether the server has been silent for a request timeout, and the view
// has removed or moved it. The timeout of a page can be many times longer.
func (s *session) isServerGone() bool {
	v := s.Member.GetView()
	if s.Router.Uptime()-s.replyTime < s.Router.Network.RequestTimeout || v == nil || !v.Prefix.Contains(s.server.ID.Position()) {
		return false
	}
	member := v.FindMember(s.server.ID)
	return member == nil || member.Endpoint != s.server
}

// startRound compares the next pending ranges that still differ.
func (s *session) startRound() {
	s.unlockRanges()
	if s.getNeededKeys != nil && len(s.pending) > 0 {
		s.dropUnneededKeys()
	}
	switch {
	case len(s.pending) == 0 || s.local.keys.IsEmpty():
		s.finish(nil)
		return
	case s.roundCount >= maxRoundCount:
		s.finish(fmt.Errorf("the server still has more records after %d requests", maxRoundCount))
		return
	}
	if unlocked, _ := s.selectUnlocked(s.downloads.locks.held); len(unlocked) == 0 {
		s.downloads.locks.waiters = append(s.downloads.locks.waiters, s)
		s.releaseDownload()
	} else if s.renewDownload() {
		s.requestPlan()
	}
}

// setPending keeps the ranges in ascending order. The session then goes depth first, so that few are pending.
func (s *session) setPending(lists ...[]difference) {
	s.pending = slices.Concat(lists...)
	slices.SortFunc(s.pending, func(a, b difference) int { return bytes.Compare(a.bounds.Lower, b.bounds.Lower) })
}

// dropUnneededKeys saves a transfer that a view change has made needless, as when the
// far side of a split returns.
func (s *session) dropUnneededKeys() {
	keys := s.local.keys.Intersect(s.getNeededKeys())
	for i := 0; keys != s.local.keys && i < len(s.pending); i++ {
		s.pending[i].isStale = true
	}
	s.local.keys = keys
}

// selectKeys returns the keys with which the session goes on after reply.
func (s *session) selectKeys(reply *wire.ReconcileReply) keyspace.Set {
	if s.canPush && !s.isProbe {
		return s.local.keys.Subtract(reply.PendingKeys)
	}
	if s.onSplit != nil && s.roundCount == 1 && reply.Source != nil && len(reply.Differences) > 0 {
		keys := s.local.keys.Intersect(reply.Source.Coverage.GetKeys(s.Member.GetOldestEpochs()))
		if !keys.IsEmpty() && keys != s.local.keys {
			s.onSplit(s.local.keys.Subtract(keys))
			return keys
		}
	}
	return s.local.keys
}

func (s *session) handleReply(r *round, reply *wire.ReconcileReply, sendTime time.Duration) {
	if s.roundCount == 1 && s.needsSource && reply.Suspects != nil {
		if s.outcome.suspects = *reply.Suspects; !s.isProbe && !s.proceed(s.inheritSuspects(*reply.Suspects)) {
			return
		}
	}
	if s.roundCount == 1 && s.needsSource && s.canPull {
		if s.outcome.departed = reply.Departed.GetList(); !s.proceed(s.inheritDependencies(reply.Dependencies.GetList())) {
			return
		}
	}
	if s.skipsLaggard && s.roundCount == 1 && len(reply.Differences) == 1 {
		if s.outcome.missingShare = getLaggardShare(r.localCount, reply.Differences[0].Digest.Count, cmp.Or(s.toleratedCount, pageSize)); s.outcome.missingShare > 0 {
			s.finish(errLaggard)
			return
		}
	}
	if keys := s.selectKeys(reply); keys != s.local.keys {
		s.local.keys, s.bounds = keys, record.NewPrefixRange(keys.GetEnclosingPrefix())
		s.pending = []difference{{bounds: s.bounds, isStale: true}}
		s.startRound()
		return
	}
	advance := func(last *record.ID) {
		differences, err := r.findDifferences(reply, last)
		if s.proceed(err) {
			s.setPending(differences, s.pending)
			s.pushMissing(r, reply.Missing, last, s.startRound)
		}
	}
	if !s.canPull || len(reply.Batch.Entries) == 0 {
		advance(nil)
		return
	}
	var pulled pulledPage
	validator := s.newCopyValidator()
	s.offload(func() (err error) {
		pulled, err = s.pull(r, reply.Batch, validator)
		return err
	}, func() {
		s.unlockRanges()
		s.outcome.pulledCount, s.defect = s.outcome.pulledCount+pulled.storedCount, cmp.Or(s.defect, pulled.lateDefect)
		s.traffic.RecordCount += int64(len(reply.Batch.Entries))
		var last *record.ID
		if reply.IsTruncated {
			last = &pulled.last
		}
		if reply.IsTruncated || pulled.storedCount >= pageSize/2 {
			s.paceDownload(s.Router.Uptime()-sendTime, reply.IsBusy, func() { advance(last) })
		} else {
			advance(nil)
		}
	})
}
