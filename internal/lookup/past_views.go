package lookup

import (
	"slices"

	"github.com/wayfern/wayfern/internal/view"
)

// maxPastViewCount bounds the superseded views that a search remembers.
const maxPastViewCount = 16

// pastView is a view that a search has used before its present one.
type pastView struct {
	epoch    view.Epoch
	replicas []*server
}

// viewAnswer is an answer with authority and without a gap, or zero.
type viewAnswer struct {
	answer
	viewEpoch view.Epoch
}

// savePastView precedes a change of the view.
func (s *directSearch) savePastView() {
	if s.view != nil {
		s.pastViews = append(s.pastViews[max(len(s.pastViews)+1-maxPastViewCount, 0):], pastView{s.view.Epoch, s.replicas})
	}
}

// recordViewAnswer notes e, which isAuthoritative.
func (s *directSearch) recordViewAnswer(state *server, e *evidence) {
	state.lastAnswer = viewAnswer{e.answer, e.viewEpoch}
	if state.firstAnswer.viewEpoch == 0 || !s.lookup.isCurrent(state.firstAnswer.answer) {
		state.firstAnswer = state.lastAnswer
	}
}

// hasPastQuorum reports whether a past view has an absence quorum. While views change faster
// than a round trip, the newest one never has. The first may be from the cache, and is omitted.
func (s *directSearch) hasPastQuorum() bool {
	return len(s.pastViews) > 1 && slices.ContainsFunc(s.pastViews[1:], func(past pastView) bool {
		return past.countAnswers(s.servers, s.lookup.isCurrent) >= s.router.Network.GetQuorums().GetAbsenceQuorum(len(past.replicas))
	})
}

// countAnswers returns the answers towards the absence quorum of v. A quorum under one view
// shows two things, which different answers may also show: that so many leased servers knew
// no later view when the lookup began, and that so many of its replicas have no other record.
// A replica with authority under a later view has kept or copied all that it had under v.
func (v pastView) countAnswers(servers []*server, isCurrent func(answer) bool) int {
	earlierCount, laterCount := 0, 0
	for _, state := range servers {
		if first := state.firstAnswer; state.wasReplica && first.viewEpoch != 0 && first.viewEpoch <= v.epoch && isCurrent(first.answer) {
			earlierCount++
		}
	}
	for _, state := range v.replicas {
		if last := state.lastAnswer; last.viewEpoch >= v.epoch && isCurrent(last.answer) {
			laterCount++
		}
	}
	return min(earlierCount, laterCount)
}
