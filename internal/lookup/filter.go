package lookup

import (
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup/proof"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/routing"
)

// getReadPrefixLength returns that of the prefix under which the server has answered reply.
func getReadPrefixLength(reply *routing.Reply) int {
	if len(reply.Query.Read.Multihash) > 0 {
		return keyspace.BitCount
	}
	return reply.Query.Prefix.Len()
}

// needsFilters reports whether reads ask for the answers of key filters. A replica without
// authority sends one unasked, so a lookup in a calm range pays nothing for them.
func (s *directSearch) needsFilters() bool {
	return (s.tracker.HasClearFilter() || s.tracker.Rules.HasSmallFilterQuorum) && !s.lookup.hasProvider()
}

// isBlocked reports whether so many leased replicas of the view lack authority, as in a hold, that no absence quorum can follow.
func (s *directSearch) isBlocked() bool {
	blockerCount := 0
	for _, state := range s.replicas {
		if state.lastReply.isBlocker && state.lastReply.isLeased && state.received != nil && state.received.ViewEpoch == s.view.Epoch {
			blockerCount++
		}
	}
	return blockerCount >= quorum.MinHolderCount
}

// isBlocked reports whether no search with an Adequate proof would reach an absence quorum, or read a further source or page, by waiting.
func (l *lookup) isBlocked() bool {
	return !l.isPaging() && !slices.ContainsFunc(l.searches[:], func(s search) bool {
		direct, isDirect := s.(*directSearch)
		return isDirect && direct.canProve() && direct.getProof() == proof.Adequate && (!direct.isBlocked() || direct.isAwaitingSources())
	})
}

// mayGetReply reports whether a read is in flight or waits for a prekey.
func (s *directSearch) mayGetReply() bool {
	return s.prekeyFetch == prekeysAwaited || slices.ContainsFunc(s.servers, func(state *server) bool { return state.isWaiting() })
}

// askFilters reads the replicas again whose replies lack a current answer of their filters, while those can
// still prove absence. Each is asked once for each view and policy when no other proof can follow, and again at a retry if the budgets pay.
func (s *directSearch) askFilters(isRetry bool) {
	if !s.hasAskedAll || !s.needsFilters() || !isRetry && !s.isBlocked() && s.mayGetReply() || s.getProof() == proof.Exhaustive {
		return
	}
	var unknown []*server
	possibleCount := 0
	for _, state := range s.replicas {
		switch verdict, isLeased := s.tracker.JudgeFilter(&state.Server); {
		case verdict == proof.FilterUnknown && !state.isWaiting() && state.received != nil && !state.lastReply.lacksFilter:
			unknown = append(unknown, state)
		case verdict == proof.FilterUnknown && state.isWaiting(), isLeased:
			possibleCount++
		}
	}
	if possibleCount+len(unknown) < s.tracker.Rules.GetFilterAbsenceQuorum(len(s.replicas)) {
		return
	}
	round := sourceRound{s.view.Epoch, s.router.Directory.GetPolicy().Sequence}
	for _, state := range unknown {
		if state.filterRound != round || isRetry && s.lookup.tryRetry() {
			state.filterRound = round
			s.read(state.Endpoint, nil, true)
		}
	}
}

// askSmallQuorum reads only the nearest replicas, one more than a small filter quorum, and reports whether
// those may still prove absence. Otherwise, and from the first retry on, the search needs all replicas.
func (s *directSearch) askSmallQuorum() bool {
	rules := s.tracker.Rules
	count := rules.GetFilterAbsenceQuorum(len(s.replicas)) + 1
	if !rules.HasSmallFilterQuorum || !s.needsFilters() || s.lookup.attempt > 0 || count >= len(s.replicas) {
		return false
	}
	isWaiting := false
	for _, state := range s.replicas[:count] {
		if _, isLeased := s.tracker.JudgeFilter(&state.Server); state.readState == readEnded && !isLeased {
			return false
		}
		if state.readState == readUnsent {
			s.read(state.Endpoint, nil, true)
		}
		isWaiting = isWaiting || state.isWaiting()
	}
	return isWaiting || s.getProof() == proof.Exhaustive
}
