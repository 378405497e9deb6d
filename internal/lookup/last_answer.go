package lookup

import (
	"slices"

	"github.com/wayfern/wayfern/internal/flow"
)

// isMissing reports whether a replica is silent or has no lease, as during a restart.
func (state *server) isMissing() bool { return state.received == nil || !state.lastReply.isLeased }

// lacksOneAnswer reports whether a leased reply of any missing replica would give the search as many
// as an absence quorum. The others have replied, so no overload explains the silence.
func (s *directSearch) lacksOneAnswer() bool {
	l := s.lookup
	if l.attempt == 0 || !s.hasAskedAll || s.isStopped || l.isBridged || l.hasProvider() || !s.canProve() {
		return false
	}
	leasedCount := 0
	for _, state := range s.replicas {
		if !state.isMissing() {
			leasedCount++
		}
	}
	return leasedCount+1 == s.tracker.Rules.GetAbsenceQuorum(len(s.replicas)) &&
		!l.hasThreshold && !s.router.Limiter.IsCongested() && !s.router.HasOverloadSigns() && !s.isFetching()
}

// pursueLastAnswer sends each missing replica a packet in every flow.CriticalInterval while the search
// lacksOneAnswer. With backoffs, a restart of 2 s would cost a lookup up to 10 s. Only the peer's budget pays.
func (s *directSearch) pursueLastAnswer() {
	l := s.lookup
	l.demand.SetCritical(l.attempt > 0 && slices.ContainsFunc(l.searches[:], func(other search) bool {
		direct, isDirect := other.(*directSearch)
		return isDirect && direct.lacksOneAnswer()
	}))
	if !l.demand.IsCritical() || !s.lacksOneAnswer() {
		return
	}
	for _, state := range s.replicas {
		switch remaining := state.readTime + flow.CriticalInterval - s.router.Uptime(); {
		case !state.isMissing() || state.readState != readEnded:
		case remaining > 0:
			s.timer.Schedule(remaining)
		case l.tryPeerRetry():
			s.read(state.Endpoint, nil, true)
		}
	}
}
