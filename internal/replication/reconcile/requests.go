package reconcile

import (
	"errors"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxBusyCount bounds the consecutive refusals after which a copy or a handoff
	// repeats a request. The delay doubles from an eighth of a request timeout to two.
	maxBusyCount = 8
	// maxTimeoutCount bounds the consecutive timeouts after which a copy repeats a request.
	maxTimeoutCount = 2
	// scansPerRecord is the scanned entries that extend a timeout as much as one moved record.
	scansPerRecord = 1000
)

func (s *Session) sendRound(r *round) {
	isFirst := s.RoundCount == 0
	request := &wire.Reconcile{
		Context:        s.Router.Directory.NewContext(s.Version, s.View, s.Received),
		Keys:           s.Local.Keys,
		Cutoff:         r.cutoff,
		NeedsRecords:   s.CanPull,
		NeedsSource:    s.NeedsSource,
		IsUrgent:       s.IsUrgent,
		IsStream:       r.form == formStream,
		InvalidEntries: s.invalid.takeUnnamed(),
		Salt:           r.salt,
		Parts:          r.parts,
		Purpose:        s.purpose,
		Departure:      s.DepartureNotice,
	}
	if s.Received == nil {
		request.ViewDelta = s.ViewDelta
	} else if !isFirst {
		request.Context.View = nil // a server of another region never names its epoch
	}
	if isFirst {
		request.Awaited = s.Awaited
	}
	if s.needsCredential {
		request.Credential = s.credential
	}
	if r.form == formSelection {
		request.Selection = &wire.Selection{ReferenceSalt: r.newReferenceSalt()}
		for _, local := range r.locals {
			for _, symbol := range local.selected {
				request.Selection.Selectors = append(request.Selection.Selectors, uint32(symbol))
			}
		}
	}
	recordCount := min(max(r.deficit, r.selectedCount, r.cellCount/cellsPerRecord), pageSize) + len(request.InvalidEntries) + r.localCount/scansPerRecord
	callServer(s, request, r, recordCount, func(reply *wire.ReconcileReply, _ error) {
		if !s.proceed(checkReplySets(request.Keys, reply)) {
			return
		}
		// A server needs the view to be fenced by it, to acknowledge under it, or to
		// know that it will copy keys.
		isRefused := s.NeedsSource && (reply.Source == nil || !s.CanPull && !reply.Receipt.IsAcknowledged)
		mayBePending := s.CanPush && len(reply.Differences) > 0
		if s.Received == nil && (isRefused || mayBePending) && s.View != nil && reply.Context.ViewEpoch < s.View.Epoch {
			s.offerView(&reply.Context)
			s.sendRound(r)
			return
		}
		if s.RoundCount++; isFirst {
			s.Outcome.Source = reply.Source
		} else if first := s.Outcome.Source; first != nil && (reply.Source == nil || reply.Source.Generation != first.Generation) {
			s.Outcome.Source = nil
		}
		s.absorb(&reply.Context, reply.Receipt)
		if r.handleReply != nil {
			r.handleReply(reply)
		} else {
			s.handleReply(r, reply)
		}
	})
}

// offerView makes the next request carry the view, which is newer than that of
// received: as a delta, or whole if the server has ignored one or cannot apply it.
func (s *Session) offerView(received *wire.Context) {
	if previous, _ := s.Member.GetPreviousView(); s.ViewDelta == nil && received.ViewEpoch == s.View.PreviousEpoch {
		if s.ViewDelta = view.NewDelta(previous, s.View); s.ViewDelta != nil {
			return
		}
	}
	s.Received = received
}

// callServer sends a request that moves recordCount records, and runs next
// unless the session has ended. If the server refuses a record of a Store, next gets that refusal.
// r is the round of a Reconcile, and nil for a Store.
func callServer[R wire.Message](s *Session, request wire.Message, r *round, recordCount int, next func(reply R, refusal error)) {
	if s.HasEnded {
		return
	}
	cancelRelease := func() {}
	if s.RoundCount > 0 { // a slow server must not hold up the others
		cancelRelease = s.Router.AfterFunc(s.getReleaseDelay(), s.releaseDownload)
	}
	request, expectedCount := s.limitPage(request, r)
	sendTime := s.Router.Uptime()
	s.requestTime = sendTime
	s.traffic.addMessage(request)
	host.Call(s.Router, s.Server, request, wire.GetTimeout(s.Router.Network.RequestTimeout, recordCount), func(reply R, err error) {
		s.requestTime = 0
		if cancelRelease(); expectedCount > 0 && errors.Is(err, host.ErrTimeout) {
			s.noteTimeout(expectedCount)
		}
		failure, isFailure := errors.AsType[*wire.Failure](err)
		_, isReconcile := request.(*wire.Reconcile)
		switch {
		case isFailure && failure.Reason == wire.FailureForbidden && getCredential(request) == nil && s.Member.GetCredential() != nil:
			// The server may not have the view that lists both yet.
			s.credential, s.needsCredential = s.Member.GetCredential(), true
			callServer(s, addCredential(request, s.credential), r, recordCount, next)
		case isFailure && failure.Reason == wire.FailureBusy && s.NeedsSource && s.busyCount < maxBusyCount:
			delay := flow.GetBackoff(s.Router.Network.RequestTimeout/8, 2*s.Router.Network.RequestTimeout, s.busyCount)
			s.busyCount++
			s.releaseDownload()
			s.Router.AfterFunc(host.Jitter(s.Router, delay), func() { callServer(s, request, r, recordCount, next) })
		case isFailure && failure.Reason == wire.FailureInvalid && !isReconcile:
			if s.proceed(nil) {
				next(reply, err)
			}
		case errors.Is(err, host.ErrTimeout) && s.NeedsSource && s.CanPull && s.Received != nil && s.timeoutCount < maxTimeoutCount:
			// A new session would compare all ranges again, and add to the server's load.
			s.timeoutCount++
			callServer(s, request, r, recordCount+pageSize, next)
		case s.proceed(err):
			s.busyCount, s.timeoutCount = 0, 0
			s.traffic.addMessage(reply)
			if pulled, isPull := any(reply).(*wire.ReconcileReply); isPull {
				expectedCount = max(len(pulled.Batch.Entries), len(pulled.Batch.Leases), r.surplusCellCount/cellsPerRecord)
			}
			s.notePage(expectedCount, s.Router.Uptime()-sendTime)
			next(reply, nil)
		}
	})
}

// getCredential returns that of a Reconcile or a Store.
func getCredential(request wire.Message) *view.View {
	if store, isStore := request.(*wire.Store); isStore {
		return store.Credential
	}
	reconcile, _ := request.(*wire.Reconcile)
	return reconcile.Credential
}

// addCredential returns a copy of a Reconcile or a Store with credential.
func addCredential(request wire.Message, credential *view.View) wire.Message {
	if store, isStore := request.(*wire.Store); isStore {
		store = new(*store)
		store.Credential = credential
		return store
	}
	reconcile, _ := request.(*wire.Reconcile)
	reconcile = new(*reconcile)
	reconcile.Credential = credential
	return reconcile
}

// limitPage returns request with the server's present page size, and the records that it may move.
func (s *Session) limitPage(request wire.Message, r *round) (limited wire.Message, recordCount int) {
	if store, isStore := request.(*wire.Store); isStore {
		return store, len(store.Batch.Entries)
	}
	reconcile, _ := request.(*wire.Reconcile)
	r.pageSize, reconcile = s.pageLimits.getPageSize(s.Server.ID, r.form == formStream), new(*reconcile)
	if !reconcile.NeedsRecords || !r.hasListedPart() {
		if r.cellCount <= maxSplitCount*sketch.MinCellCount {
			return reconcile, 0
		}
		return reconcile, r.cellCount / cellsPerRecord
	}
	if reconcile.PageLimit = nil; r.pageSize != pageSize {
		reconcile.PageLimit = &wire.PageLimit{RecordCount: r.pageSize}
	}
	return reconcile, r.pageSize
}
