package lookup

import (
	"errors"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/lookup/proof"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// prefixExtension is the bits added after a truncated reply.
	prefixExtension = 2
	// maxPrefixLength keeps most of the position secret from a server that
	// reports truncation falsely.
	maxPrefixLength = 64
)

// continuation is where a server's previous page ended.
type continuation struct {
	after record.ClaimID
	// evidence is that of all earlier pages.
	evidence proof.Evidence
}

func (s *directSearch) handleReply(from identity.Endpoint, query *routing.Query, reply *routing.Reply, err error, previous *continuation) {
	state, l := s.getServer(from), s.lookup
	if s.isStopped {
		return
	}
	if query.NeedsView {
		s.viewRequests.Remove(from)
	}
	if query.Read != nil {
		state.readState, state.isPaging = readEnded, false
		state.hasKey = state.hasKey || err == nil
		failure, isAnswered := errors.AsType[*wire.Failure](err)
		state.hasReportedError = isAnswered && failure.Reason != wire.FailureBusy
		l.recordPageRead(query, err)
		if s.reads.Remove(from); state.isFetching {
			state.isFetching = false
			s.fetchCount--
		}
	}
	if err != nil {
		l.recordFailure(from, err)
		l.traceReply(&query.Query, err)
		l.resumeDeferredReplies()
		l.evaluate()
		s.advance()
		return
	}
	if query.Read != nil && reply.Context.ViewEpoch != 0 {
		l.recordService(reply)
	}
	traced := l.traceReply(&query.Query, nil)
	if l.hasReply = true; traced != nil {
		traced.ContactCount, traced.HasView, traced.Reason = len(reply.Contacts), reply.Context.View != nil, "the request was for the route or the view only"
	}
	if reply.Context.View != nil && s.prekeyFetch == prekeysUnchecked {
		s.prekeyFetch = prekeysDone
	}
	if s.view == nil {
		s.viewHopCount = state.hopCount
	}
	if s.updateView(); !query.NeedsView && reply.Context.ViewEpoch != 0 && (s.view == nil || reply.Context.ViewEpoch > s.view.Epoch) {
		s.viewSources = append(s.viewSources, viewSource{from, reply.Context.ViewEpoch})
	}
	if s.walk == nil && reply.Context.ViewEpoch == 0 && !s.hasAuthority {
		s.startWalk(true) // the region of the cached view has split
	}
	if query.Read != nil {
		s.handleRead(from, reply, previous, traced)
		l.resumeDeferredReplies()
	}
	l.evaluate()
	s.followRecovery(state)
	s.advance()
}

// isUnneededOutsider reports whether reply is from a leased server that is no replica of the key, and so gets
// none of its withdrawals. Its claims are needed only as a source's, or once the replicas have failed.
func (s *directSearch) isUnneededOutsider(state *server, reply *routing.Reply) bool {
	isReplica := reply.Authoritative.Contains(s.position) || reply.Standing != nil && reply.Standing.Conditional.Contains(s.position) ||
		slices.Contains(s.replicas, state) && reply.Context.ViewEpoch <= s.view.Epoch
	hasLostReplicas := s.lookup.attempt >= walkAttempt && !s.hasAuthority || s.hasWidened
	return reply.IsLeased && !isReplica && state.sourceRound.viewEpoch == 0 && !hasLostReplicas
}

func (s *directSearch) handleRead(from identity.Endpoint, reply *routing.Reply, previous *continuation, traced *TracedRequest) {
	state, l := s.getServer(from), s.lookup
	if reply.IsRefused && reply.IsLeased && reply.IsCountable {
		l.refusers[from.ID] = true
	}
	l.freshness.RecordReply(s.scheme.Version())
	page, isMissing := s.findPage(reply)
	if page != nil && len(page.Claims) > 0 && s.isUnneededOutsider(state, reply) {
		s.tracker.AddUnusableRead(&state.Server)
		if state.received = nil; traced != nil {
			traced.Reason = "the server is not a replica of the key, so its claims may have been withdrawn"
		}
		return
	}
	previousCount := len(l.collector.records)
	isUsable := page == nil || l.addPage(page, state.hopCount, traced)
	if previousCount == 0 && len(l.collector.records) > 0 && s.isFallback() {
		l.fallbackCount = fallbackMemoryCount
	}
	if traced != nil {
		traced.Reason = s.describeReply(from, reply, page, isMissing, isUsable)
		traced.IsAuthoritative = traced.Reason == ""
	}
	if isMissing || !isUsable {
		s.tracker.AddUnusableRead(&state.Server)
	}
	if isMissing {
		s.handleMissingPage(deferredReply{from, reply, previous, traced})
		return
	}
	if !isUsable {
		state.received, state.needsPages = nil, true
		return
	}
	state.received, state.receiveTime, state.lastReply.isLeased = &reply.Context, s.router.Uptime(), reply.IsLeased
	state.witness.addPage(page)
	l.hasLastPage = l.hasLastPage || page != nil && !page.HasMore && len(page.Claims) > 0
	read := proof.Read{QueryReply: reply.QueryReply, SendTime: reply.SendTime, IsCountable: reply.IsCountable && !l.isRefused(), ReadPrefixLength: getReadPrefixLength(reply), Page: page}
	if previous != nil {
		read.Previous = &previous.evidence
	}
	hadGap := state.GetEvidence().IsReplica() && state.GetEvidence().HasStanding()
	judged := s.tracker.AddRead(&state.Server, read)
	if state.lastReply.isBlocker && judged.IsReplica() {
		s.hasAskedAll = false // it has recovered, so the other blockers may have too
	}
	state.lastReply.isBlocker = !reply.Authoritative.Contains(s.position) && (reply.Standing == nil || !reply.Standing.Conditional.Contains(s.position))
	state.lastReply.lacksFilter = reply.Filter == nil && reply.Query.Read.NeedsFilter
	switch {
	case read.IsTruncatedBeforeKey(), read.IsFilterTruncated() && reply.Query.Prefix.Len() < keyfilter.BitCount && !l.hasProvider():
		state.minPrefixLength = reply.Query.Prefix.Len() + prefixExtension
		if state.minPrefixLength <= maxPrefixLength {
			s.read(from, previous, reply.Query.Read.NeedsDigests)
		} else {
			state.minPrefixLength = 0
		}
	case read.HasNextPage():
		if len(l.collector.records) < l.options.Limit {
			// A first page has the claims of highest rank. All follow in order of id.
			next := &continuation{evidence: judged}
			if previous != nil {
				next.after = page.Claims[len(page.Claims)-1].ClaimID
			}
			isNew := !slices.Contains(l.continuedPages, page)
			if isNew && len(l.continuedPages) < maxKnownPageCount {
				l.continuedPages = append(l.continuedPages, page)
			}
			if state.isPaging = true; isNew && s.fetchCount == 0 && l.canFetch(next) {
				s.fetchPage(from, next)
			} else {
				s.read(from, next, true)
			}
		}
	case judged.IsAuthoritative():
		s.hasAuthority = true
		if l.answerHopCount = max(l.answerHopCount, state.hopCount); s.walk != nil && s.walk.IsApproaching() {
			s.walk.Stop() // this server has the view
		}
		if hadGap && s.view != nil && s.getProof() != proof.Exhaustive {
			s.followCatchUp()
		}
	}
	if s.needsHandover(state, reply) && !state.isWaiting() && len(l.collector.records) < l.options.Limit {
		s.read(from, nil, true)
	}
}
