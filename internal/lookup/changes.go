package lookup

import (
	"slices"

	"github.com/wayfern/wayfern/internal/routing"
)

// viewPollPeriod is the attempts from one pollView to the next.
const viewPollPeriod = 2

// pollView asks a replica that has answered whether its view has changed. Only the others
// are read again, and if those have crashed they cannot report their own removal.
// The poll takes its budget from those reads.
func (s *directSearch) pollView() {
	isStalled := s.lookup.canWiden() || s.lookup.getAge() >= s.router.Network.RequestTimeout
	if s.lookup.attempt%viewPollPeriod != 0 || !s.canProve() || !isStalled {
		return
	}
	answered := slices.DeleteFunc(slices.Clone(s.replicas), func(state *server) bool { return !s.hasAnswered(state) })
	if len(answered) > 0 {
		s.lookup.budget.Spend(1)
		s.requestView(answered[s.router.Random().IntN(len(answered))].Endpoint)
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
		return state.received != nil && (state.isWaiting || state.received.ViewEpoch > s.view.Epoch)
	})
}
