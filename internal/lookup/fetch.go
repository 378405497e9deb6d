package lookup

import (
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/routing"
)

// Replicas mostly have the same pages, and a copy from each would time out on a slow
// link. So a lookup starts a fetch only while it has fewer than these in flight.
const (
	maxFirstPageFetchCount = 3
	// maxLaterPageFetchCount leaves one in reserve for a replica that falls silent.
	maxLaterPageFetchCount = 2
)

// deferredReply has the digest of an unknown page. It is handled again, as if it had
// arrived later, whenever another read ends.
type deferredReply struct {
	from     identity.Endpoint
	reply    *routing.Reply
	previous *continuation
	traced   *TracedRequest
}

// canFetch reports whether the lookup may start to fetch the page that follows previous.
func (l *lookup) canFetch(previous *continuation) bool {
	fetchCount := 0
	for _, s := range l.searches {
		if direct, isDirect := s.(*directSearch); isDirect {
			fetchCount += direct.fetchCount
		}
	}
	if l.isLinkSlow() {
		return fetchCount == 0
	}
	return fetchCount < maxLaterPageFetchCount || previous == nil && fetchCount < maxFirstPageFetchCount
}

// isFetching reports whether some server has named a first page that the lookup still
// lacks. Later pages do not count, since a faulty server can invent them without end.
func (s *directSearch) isFetching() bool {
	return s.fetchCount > 0 && slices.ContainsFunc(s.servers, func(state *server) bool { return state.isFetching && !state.isPaging }) ||
		slices.ContainsFunc(s.deferredReplies, func(deferred deferredReply) bool { return deferred.previous == nil })
}

// fetchPage reads the page of from that follows previous, or its first if that is nil.
func (s *directSearch) fetchPage(from identity.Endpoint, previous *continuation) {
	if state := s.getServer(from); !state.isFetching {
		state.isFetching = true
		s.fetchCount++
	}
	if s.lookup.pageReads.hasFetched = true; s.lookup.isLinkSlow() && s.view != nil {
		s.stopWalk() // its replies would delay the page
	}
	s.read(from, previous, false)
}

// handleMissingPage fetches the page that missing names, or defers it behind other fetches.
func (s *directSearch) handleMissingPage(missing deferredReply) {
	state := s.getServer(missing.from)
	state.received, state.isPaging = nil, missing.previous != nil
	if s.lookup.canFetch(missing.previous) && !s.lookup.awaitsFirstPage() {
		state.needsPages = true
		s.fetchPage(missing.from, missing.previous)
		return
	}
	state.readState = readPending
	s.deferredReplies = append(s.deferredReplies, missing)
}

// resumeDeferredReplies covers every keyspace, since they have the same pages.
func (l *lookup) resumeDeferredReplies() {
	for _, s := range l.searches {
		if direct, isDirect := s.(*directSearch); isDirect && len(direct.deferredReplies) > 0 && !l.awaitsFirstPage() {
			replies := direct.deferredReplies
			direct.deferredReplies = nil
			for _, deferred := range replies {
				state := direct.getServer(deferred.from)
				state.readState, state.isPaging = readEnded, false
				direct.handleRead(deferred.from, deferred.reply, deferred.previous, deferred.traced)
			}
		}
	}
}
