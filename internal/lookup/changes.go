package lookup

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/routing"
)

// pollPeriod is the attempts from one pollReplica to the next, unless one answer is missing.
const pollPeriod = 2

// catchUpReadCount is the reads that one answer with authority earns.
const catchUpReadCount = 2

// pollReplica asks a replica that has answered what has changed, which servers that have crashed
// cannot report: their own removal, or that a copy or a waiver has closed a gap. The poll
// takes its budget from the retries, on credit, since those of silent servers can use all of it.
func (s *directSearch) pollReplica() {
	isStalled := s.lookup.canWiden() || s.lookup.getAge() >= s.router.Network.RequestTimeout
	if s.lookup.attempt%pollPeriod != 0 && !s.lookup.demand.IsCritical() || !s.canProve() || !isStalled {
		return
	}
	if uncounted := s.listUncounted(); len(uncounted) > 0 {
		s.lookup.budget.Spend(1)
		s.read(uncounted[0].Endpoint, nil, true) // its reply names a newer view too
		return
	}
	answered := slices.DeleteFunc(slices.Clone(s.replicas), func(state *server) bool { return !s.hasAnswered(state) })
	if len(answered) > 0 {
		s.lookup.budget.Spend(1)
		s.requestView(answered[s.router.Random().IntN(len(answered))].Endpoint)
	}
}

// listUncounted returns the replicas whose answers do not count yet and that have no read in
// flight, in the order of their last reads.
func (s *directSearch) listUncounted() (uncounted []*server) {
	gaps := s.tracker.JudgeGaps()
	for _, state := range s.replicas {
		if !state.isWaiting() && s.hasAnswered(state) && !s.tracker.IsCounted(&state.Server, gaps) {
			uncounted = append(uncounted, state)
		}
	}
	slices.SortStableFunc(uncounted, func(a, b *server) int { return cmp.Compare(a.readTime, b.readTime) })
	return uncounted
}

// followCatchUp runs when a replica that had a gap has answered with authority. Others may have
// caught up too, so that answer pays for reads of them before a retry can spend it on silent servers.
func (s *directSearch) followCatchUp() {
	uncounted := s.listUncounted()
	for _, state := range uncounted[:min(len(uncounted), catchUpReadCount)] {
		s.read(state.Endpoint, nil, true)
		s.lookup.budget.Spend(1)
	}
}

// needsHandover reports whether a replica or a source has replied under an older view or
// policy, and its request did not already carry the present ones.
func (s *directSearch) needsHandover(state *server, reply *routing.Reply) bool {
	received, sent, sequence := &reply.Context, &reply.Query.Context, s.router.Directory.GetPolicy().Sequence
	if s.view == nil || received.ViewEpoch == 0 && state.sourceRound.viewEpoch == 0 {
		return false
	}
	isBehind := received.ViewEpoch != 0 && received.ViewEpoch < s.view.Epoch || received.PolicySequence < sequence
	isRepeat := (sent.View != nil || sent.Policy != nil) && sent.ViewEpoch == s.view.Epoch && sent.PolicySequence == sequence
	return isBehind && !isRepeat
}

// isFollowingChange reports whether a replica's reply is about to be replaced: it names a
// view that is still being fetched, or the replica is being read again.
func (s *directSearch) isFollowingChange() bool {
	return slices.ContainsFunc(s.replicas, func(state *server) bool {
		return state.received != nil && (state.isWaiting() || state.received.ViewEpoch > s.view.Epoch)
	})
}
