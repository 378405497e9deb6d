package reconcile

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
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/sketch"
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
	// maxPassCount bounds how often a session compares all its keys.
	maxPassCount = 3
)

// errObsolete ends a session whose isObsolete has returned true.
var errObsolete = errors.New("the membership has changed since the session started")

// Session reconciles the records in some keys with one server. Repair, catch-up
// and handoff are all sessions.
type Session struct {
	*Reconciler
	purpose wire.Purpose
	Server  identity.Endpoint
	// View, which may be nil, is the view whose epoch the requests name.
	View       *view.View
	credential *view.View
	// ViewDelta, if not nil, describes view in the first round.
	ViewDelta *view.Delta
	Local     Selection
	// CanPull and CanPush allow the records that one side lacks to move to it. With
	// CanPush, the session leaves out the keys that the server will copy itself.
	CanPull, CanPush bool
	// NeedsSource fences the server at view and asks for its coverage.
	NeedsSource bool
	// IsUrgent asks the server to copy the keys now, if it has not.
	IsUrgent bool
	// HasPriority puts the session first in the download queue, because other servers' copies wait for its end.
	HasPriority bool
	// IsProbe asks only for the receipt and the coverage, and compares nothing.
	IsProbe bool
	// IsSkippedIfEmpty ends the session at once, unacknowledged, if local is empty.
	IsSkippedIfEmpty bool
	// SkipsLaggard ends the session after its first reply if the server lacks many records.
	SkipsLaggard bool
	// ToleratedCount is the records that any server may lack without being a laggard. 0 means pageSize.
	ToleratedCount int
	// IsObsolete, if not nil, ends the session before its next step once it returns true.
	IsObsolete func() bool
	// OnSplit, if not nil, takes over the keys that the server has never copied, for
	// the reason given at separateSparseKeys.
	OnSplit func(sparseKeys keyspace.Set)
	// GetNeededKeys, if not nil, restricts local before each round.
	GetNeededKeys func() keyspace.Set
	// DepartureNotice, if not nil, is sent with each round.
	DepartureNotice *wire.Departure
	// Awaited, if not nil, is sent with the first round.
	Awaited *wire.AwaitedReplicas
	// needsCredential sends credential at once, and not only after a refusal.
	needsCredential bool

	// salt keeps providers and other sources from constructing entries whose symbols collide.
	salt uint64
	// movedLeases has the symbols of the leases that have moved either way. Many ranges use each.
	movedLeases sketch.Set
	invalid     invalidEntries
	// needsPass means that a record may have been left out, so all keys are compared again. passCount counts that.
	needsPass bool
	passCount int
	// isStoreFull means that a quota has refused a page of this repair, which then takes only leases, and fails at its end.
	isStoreFull bool
	// storing is the streamed page that is not durable yet, or nil.
	storing *storingPage
	// repeatCount is the replies after which ranges were asked for again because a lease had changed.
	repeatCount int

	StartTime time.Duration
	downloads *downloads
	ticket    downloadTicket
	done      func(Outcome)
	Outcome   Outcome
	HasEnded  bool
	// defect describes a record that one side has refused. The session moves the others, and then fails.
	defect error
	// Received is the context of the last reply, or nil before the first.
	Received *wire.Context
	// bounds encloses the keys with which the comparison began.
	bounds record.Range
	// pending is the ranges that differ, in ascending order.
	pending    []difference
	RoundCount int
	// replyTime is the uptime of the last reply, and requestTime that of the request in flight, or 0.
	replyTime, requestTime time.Duration
	// countTime is the uptime of the latest recountPending.
	countTime time.Duration
	// resumeTime is the end of the pause that the last reply has named, or 0.
	resumeTime time.Duration
	// hasLargeDeficit means that a reply has shown over a page more records than this server has.
	hasLargeDeficit bool
	// leadEndTime is 0 until the session's first ticket, and then bounds isLeading.
	leadEndTime time.Duration
	// lastLoad is the load of the latest round in the download queue.
	lastLoad int
	// busyCount and timeoutCount are the failures since the last reply.
	busyCount, timeoutCount int
}

// Outcome is the end of a session.
type Outcome struct {
	// Err is nil if the transfer is complete and durable.
	Err error
	// IsAcknowledged means that the server acknowledged every request in the epoch of view.
	IsAcknowledged bool
	// Source is the server's coverage from before the transfer, or nil.
	Source                   *wire.Source
	PushedCount, PulledCount int
	// Suspects and departed are those of the server's first reply.
	Departed wire.PossibleHolders
	Suspects wire.SuspectList
	// ComparedKeys is the keys for which the transfer is complete.
	ComparedKeys keyspace.Set
	// MissingShare is the share of the local records that a skipped laggard lacks, or 0.
	MissingShare float64
}

// HasMovedRecords reports whether the session has pushed or pulled a record.
func (o Outcome) HasMovedRecords() bool { return o.PushedCount+o.PulledCount > 0 }

// NewSession returns a session with server about the stored records in keys.
func (rc *Reconciler) NewSession(purpose wire.Purpose, server identity.Endpoint, v *view.View, keys keyspace.Set) *Session {
	s := &Session{Reconciler: rc, purpose: purpose, Server: server, View: v, Local: rc.NewSelection(keys, rc.Router.GetRetentionCutoff())}
	if v == nil || v.FindMember(server.ID) == nil {
		v = nil // the server may have another view, which does not list this one
	}
	s.credential, s.needsCredential = rc.GetCredential(v), !rc.Router.HasContact(rc.Version, server.ID) || v != nil && !v.Prefix.Contains(rc.Self.Position())
	return s
}

// NewPullSession is NewSession that also stores what the server has.
func (rc *Reconciler) NewPullSession(purpose wire.Purpose, server identity.Endpoint, keys keyspace.Set) *Session {
	rc.RevealKeys(keys)
	s := rc.NewSession(purpose, server, rc.Member.GetView(), keys)
	s.CanPull = true
	return s
}

// Start transfers only the differences. This side chooses every range, so the
// number of rounds is bounded whatever the server answers, and each range is
// compared once, so writes that arrive meanwhile cannot prolong the session.
func (s *Session) Start(done func(Outcome)) {
	s.done, s.Outcome.IsAcknowledged, s.StartTime = done, true, s.Router.Uptime()
	s.bounds, s.salt = record.NewPrefixRange(s.Local.Keys.GetEnclosingPrefix()), s.Router.Random().Uint64()
	if s.downloads = &s.recoveryDownloads; s.getClass() == replica.ClassUpkeep {
		s.downloads = &s.upkeepDownloads
	}
	first := s.newRound()
	if s.IsProbe && !s.IsSkippedIfEmpty { // it scans nothing, so it does not wait for the budget
		s.sendRound(first)
		return
	}
	var err error
	s.Budget.OffloadFirst(s.getClass(), func() {
		err = first.addStale(s, difference{bounds: s.bounds})
	}, func() {
		switch {
		case !s.proceed(err):
		case s.IsSkippedIfEmpty && first.localCount == 0:
			s.finish(nil)
		case s.IsProbe:
			s.sendRound(s.newRound())
		default:
			s.sendRound(first)
		}
	})
}

func (s *Session) getClass() replica.Class {
	switch {
	case s.HasPriority:
		return replica.ClassVerification
	case s.purpose == wire.PurposeCatchUp || s.Member.HasLeft(): // a departure has a timeout
		return replica.ClassCopy
	}
	return replica.ClassUpkeep
}

func (s *Session) finish(err error) {
	s.HasEnded, err = true, cmp.Or(err, s.defect)
	s.releaseDownload()
	s.unlockPage()
	s.releaseBulkPull()
	if s.Outcome.Err = err; err != nil || s.Received == nil {
		s.Outcome.IsAcknowledged, s.Outcome.Source = false, nil
	}
	if err == nil {
		s.Outcome.ComparedKeys = s.Local.Keys
	} else if errors.Is(err, store.ErrQuota) {
		s.NoteFailedWrite(err)
	}
	s.done(s.Outcome)
}

// offload runs work, and then next unless work has failed.
func (s *Session) offload(work func() error, next func()) { s.addStep(s.Budget.Offload, work, next) }

// offloadWrite is offload for work that waits for an fsync.
func (s *Session) offloadWrite(work func() error, next func()) {
	s.addStep(s.Budget.OffloadWrite, work, next)
}

func (s *Session) addStep(offload func(class replica.Class, work, done func()), work func() error, next func()) {
	var err error
	offload(s.getClass(), func() { err = work() }, func() {
		if s.proceed(err) {
			next()
		}
	})
}

// proceed ends the session after an error, and reports whether it goes on. The storing of
// a streamed page overlaps the next round, and either may have ended it.
func (s *Session) proceed(err error) bool {
	if s.HasEnded {
		return false
	}
	if err == nil && s.IsObsolete != nil && s.IsObsolete() {
		err = errObsolete
	}
	if err != nil {
		s.finish(err)
	}
	return err == nil
}

func (s *Session) absorb(context *wire.Context, receipt wire.Receipt) {
	s.replyTime = s.Router.Uptime()
	isCountable := s.Router.Directory.Absorb(context) && context.Keyspace == s.Version
	s.Received, s.Outcome.IsAcknowledged = context, s.Outcome.IsAcknowledged && receipt.IsAcknowledged && isCountable
}

// IsAnswered reports whether the server has replied, and has neither timed out nor gone since.
func (s *Session) IsAnswered() bool {
	return s.Received != nil && s.timeoutCount == 0 && !s.isServerGone()
}

// isServerGone reports whether the server has been silent for a request timeout, and the view
// has removed or moved it. The timeout of a page can be many times longer.
func (s *Session) isServerGone() bool {
	v := s.Member.GetView()
	if s.Router.Uptime()-s.replyTime < s.Router.Network.RequestTimeout || v == nil || !v.Prefix.Contains(s.Server.ID.Position()) {
		return false
	}
	member := v.FindMember(s.Server.ID)
	return member == nil || member.Endpoint != s.Server
}

// startRound compares the next pending ranges that still differ.
func (s *Session) startRound() {
	if s.HasEnded {
		s.releaseDownload()
		return
	}
	if s.GetNeededKeys != nil && len(s.pending) > 0 {
		s.dropUnneededKeys()
	}
	s.pending = slices.DeleteFunc(s.pending, func(d difference) bool {
		return d.stage == stageLeasesMoved && !d.needsRecheck(s.Router.Now().UnixMilli()) || d.stage == stageCompared && !s.CanPush && d.remote.Entries.Count == 0
	})
	switch isCompared := len(s.pending) == 0 || s.Local.Keys.IsEmpty(); {
	case isCompared && s.storing != nil:
		s.storing.next = s.startRound
		s.releaseDownload()
		return
	case isCompared && len(s.invalid.unnamed) > 0:
		s.sendRound(s.newRound())
		return
	case isCompared && s.needsPass:
		s.startNextPass()
		return
	case isCompared:
		s.finish(nil)
		return
	case s.RoundCount >= maxRoundCount:
		s.finish(fmt.Errorf("the server still has more records after %d requests", maxRoundCount))
		return
	case s.isPausing():
		s.waitForPause()
		return
	}
	if unlocked, _ := s.selectUnlocked(s.downloads.locks.held); len(unlocked) == 0 {
		s.waitForUnlock()
	} else if s.acquireBulkPull() && s.renewDownload() {
		s.requestPlan()
	}
}

func (s *Session) startNextPass() {
	if s.passCount++; s.passCount == maxPassCount {
		s.finish(fmt.Errorf("invalid claims or replaced leases have interrupted each of %d passes", maxPassCount))
		return
	}
	s.needsPass, s.movedLeases, s.pending = false, sketch.Set{}, []difference{{bounds: s.bounds}}
	s.startRound()
}

// setPending keeps the ranges in ascending order. The session then goes depth first, so that few are pending.
func (s *Session) setPending(lists ...[]difference) {
	s.pending = slices.Concat(lists...)
	slices.SortFunc(s.pending, func(a, b difference) int { return bytes.Compare(a.bounds.Lower, b.bounds.Lower) })
}

// dropUnneededKeys saves a transfer that a view change has made needless, as when the
// far side of a split returns. That starts the pending comparisons again, so decoded differences are pulled first.
func (s *Session) dropUnneededKeys() {
	keys := s.Local.Keys.Intersect(s.GetNeededKeys())
	if !keys.IsEmpty() && !s.CanPush && slices.ContainsFunc(s.pending, func(d difference) bool { return d.stage == stageDecoded }) {
		return
	}
	for i := 0; keys != s.Local.Keys && i < len(s.pending); i++ {
		s.pending[i] = s.pending[i].newStale(s.pending[i].bounds)
	}
	s.Local.Keys = keys
}

// selectKeys returns the keys with which the session goes on after reply.
func (s *Session) selectKeys(reply *wire.ReconcileReply) keyspace.Set {
	if s.CanPush && !s.IsProbe {
		return s.Local.Keys.Subtract(reply.PendingKeys)
	}
	if s.OnSplit != nil && s.RoundCount == 1 && reply.Source != nil && len(reply.Differences) > 0 {
		keys := s.Local.Keys.Intersect(reply.Source.Coverage.GetKeys(s.Member.GetOldestEpochs()))
		if !keys.IsEmpty() && keys != s.Local.Keys {
			s.OnSplit(s.Local.Keys.Subtract(keys))
			return keys
		}
	}
	return s.Local.Keys
}

func (s *Session) handleReply(r *round, reply *wire.ReconcileReply) {
	if s.RoundCount == 1 && s.NeedsSource && reply.Suspects != nil {
		if s.Outcome.Suspects = *reply.Suspects; !s.IsProbe && !s.proceed(s.recovery.InheritSuspects(*reply.Suspects)) {
			return
		}
	}
	if s.RoundCount == 1 && s.NeedsSource && s.CanPull {
		if s.Outcome.Departed = reply.Departed.GetList(); !s.proceed(s.recovery.InheritDependencies(reply.Dependencies.GetList())) {
			return
		}
	}
	if s.SkipsLaggard && s.RoundCount == 1 && len(reply.Differences) == 1 {
		if s.Outcome.MissingShare = getLaggardShare(r.localCount, reply.Differences[0].Digest.Entries.Count, cmp.Or(s.ToleratedCount, pageSize)); s.Outcome.MissingShare > 0 {
			s.finish(errLaggard)
			return
		}
	}
	if s.CanPull && s.RoundCount == 1 && len(reply.Differences) == 1 && reply.Differences[0].Digest.Entries.Count >= minConfirmedCount {
		s.addWitness(reply.Source)
	}
	if keys := s.selectKeys(reply); keys != s.Local.Keys {
		s.Local.Keys, s.bounds = keys, record.NewPrefixRange(keys.GetEnclosingPrefix())
		s.pending = []difference{{bounds: s.bounds}}
		s.startRound()
		return
	}
	s.resumeTime = s.Budget.GetResumeTime(reply.Pause)
	s.pull(r, reply, func(pulled *pulledPage) {
		differences, err := s.findDifferences(r, reply, pulled)
		if !s.proceed(err) {
			return
		}
		s.decodeSketches(r, differences, func() {
			if s.CanPull && s.RoundCount == 1 && len(differences) == 1 { // the session waits for its turn before it scans again
				s.lastLoad = differences[0].estimateLoad()
			}
			s.hasLargeDeficit = s.hasLargeDeficit || s.CanPull && len(differences) == 1 && differences[0].estimateLoad() == maxRoundLoad
			s.setPending(differences, s.pending)
			s.pushMissing(r, reply.Missing, s.startRound)
		})
	})
}
