package recovery

import (
	"slices"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// pastView is a view that was in force through lastEpoch.
type pastView struct {
	*view.View
	lastEpoch view.Epoch
	// memberKeys has the keys of each member, once a read has needed them.
	memberKeys []keyspace.Set
	removals   removals
}

func (p *pastView) containsEpoch(epoch view.Epoch) bool {
	return p.Epoch <= epoch && epoch <= p.lastEpoch
}

// history has the view in which each gap of the server's coverage ends, so that
// its replies can name the gap's sources. It also fills the gaps that need no copy.
// Lookups wait for it, so it never waits for a copy.
type history struct {
	views []*pastView
	// previous is the latest result of Member.GetPreviousView.
	previous *view.View
	// skipped is epochs whose views the server never saw, and which may list it.
	skipped    []coverage.Interval
	timer      *host.Timer
	retryCount int
	isFetching bool
	// removalTimer runs refreshRemovals, and isRefreshing means that its call is in flight.
	removalTimer *host.Timer
	isRefreshing bool
}

// RecordPreviousView runs after a view change. It spares a promoted server the
// call to a coordinator.
func (rv *Recoverer) RecordPreviousView() {
	if previous, lastEpoch := rv.Member.GetPreviousView(); previous != nil && previous != rv.history.previous {
		rv.history.previous = previous
		rv.recordRecentRemovals(previous)
		if epoch := rv.Member.GetView().Epoch; lastEpoch+1 < epoch && previous.FindMember(rv.Self) != nil {
			rv.history.skipped = append(rv.history.skipped, coverage.Interval{First: lastEpoch + 1, Last: epoch - 1})
		}
		rv.addPastView(&pastView{View: previous, lastEpoch: lastEpoch})
	}
	for _, past := range rv.history.views { // a waiver may be new
		rv.Member.CoverPastView(past.View, past.lastEpoch)
	}
	rv.notePastSuspects()
	rv.history.retryCount = 0
	rv.updateHistory()
}

func (rv *Recoverer) addPastView(past *pastView) {
	rv.history.views = append(rv.history.views, past)
	rv.Member.CoverPastView(past.View, past.lastEpoch)
}

// IsFetchingHistory reports whether a past view is about to arrive, which may close a gap without a copy.
func (rv *Recoverer) IsFetchingHistory() bool {
	return rv.history.isFetching || rv.history.retryCount == 1
}

// subtractDescribed returns the keys of gap whose view is unknown.
func (s *history) subtractDescribed(gap coverage.Gap) keyspace.Set {
	for _, past := range s.views {
		if past.containsEpoch(gap.Epoch) {
			gap.Keys = gap.Keys.Subtract(past.Prefix.Set())
		}
	}
	return gap.Keys
}

// updateHistory fetches the views that are missing, one at a time, and forgets those
// that no gap needs.
func (rv *Recoverer) updateHistory() {
	s, gaps := &rv.history, rv.Member.ListGaps()
	s.views = slices.DeleteFunc(s.views, func(past *pastView) bool {
		return !slices.ContainsFunc(gaps, func(gap coverage.Gap) bool {
			hasAny, _ := gap.Keys.Classify(past.Prefix)
			return hasAny && past.containsEpoch(gap.Epoch)
		})
	})
	if rv.refreshRemovals(); s.isFetching {
		return
	}
	for _, gap := range gaps {
		if keys := s.subtractDescribed(gap); !keys.IsEmpty() {
			rv.fetchPastView(keys.First(), gap.Epoch, func(*pastView) {})
			return
		}
	}
	// A server that was cut off stayed a replica until its removal, and a successor's gap ends there.
	s.skipped = slices.DeleteFunc(s.skipped, func(epochs coverage.Interval) bool {
		return epochs.First > epochs.Last || epochs.First <= rv.Member.GetHorizon()
	})
	if len(s.skipped) > 0 {
		rv.fetchPastView(rv.Self.Position(), s.skipped[0].First, func(past *pastView) {
			if s.skipped[0].First = past.lastEpoch + 1; past.FindMember(rv.Self) == nil {
				s.skipped = s.skipped[1:]
			}
		})
	}
}

func (rv *Recoverer) fetchPastView(position keyspace.Position, epoch view.Epoch, onSuccess func(*pastView)) {
	s, request := &rv.history, &wire.GetHistory{Keyspace: rv.Version, Position: position, Epoch: epoch}
	s.isFetching = true
	membership.CallCoordinator(rv.Client, request, rv.Router.Network.RenewInterval, func(reply *wire.History, err error) {
		if s.isFetching = false; err != nil {
			s.timer.Schedule(flow.GetBackoff(rv.Router.GetHedgeDelay(), rv.Router.Network.RenewInterval, s.retryCount))
			s.retryCount++
			return
		}
		past := &pastView{View: &reply.View, lastEpoch: reply.LastEpoch}
		rv.recordRemovals(past, reply)
		s.retryCount = 0
		onSuccess(past)
		rv.addPastView(past)
		rv.updateVerification()
		rv.updateHistory()
		rv.catchUp.timer.Schedule(0)
	})
}
