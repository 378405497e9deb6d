package lookup

import (
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
)

// sourceRound is a view and a policy. A change of either can void a source's answer,
// so the first read of a source in each round is no retry, and needs no budget.
type sourceRound struct {
	viewEpoch      view.Epoch
	policySequence uint64
}

// askSources reads the sources of open gaps that are no replicas, once in each round.
// It does not wait until the quorum is known to need them, which would add a round trip
// to the slowest replica's. Removed servers are mostly dead, so it asks them late, and
// leaves the retries to the listed ones.
func (s *directSearch) askSources() {
	gaps := s.tracker.JudgeGaps()
	if gaps == nil || !s.hasAskedAll {
		return
	}
	round := sourceRound{s.view.Epoch, s.router.Directory.GetPolicy().Sequence}
	for _, shortfall := range gaps.Shortfalls {
		needsRemoved := shortfall.SourceCount-shortfall.RemovedCount < gaps.GetSourceQuorum()
		for _, source := range shortfall.Unanswered {
			isNeeded := source.IsListed || needsRemoved
			if !isNeeded && s.lookup.attempt < wideAttempt || slices.Contains(gaps.Replicas, source.Witness) {
				continue
			}
			state := s.servers[slices.IndexFunc(s.servers, func(state *server) bool { return state.HasWitness(source.Witness) })]
			if state.isWaiting() && state.isSourceDue && source.IsListed {
				s.locateSource(state)
			}
			if !state.isWaiting() && (state.sourceRound != round || isNeeded && state.isSourceDue && s.lookup.tryRetry()) {
				state.sourceRound, state.isSourceDue = round, false
				s.read(state.Endpoint, nil, true)
			}
		}
	}
}

// locateSource fetches the view of a silent source in another region, since only the
// members of a view that lists it can relay to it.
func (s *directSearch) locateSource(state *server) {
	if _, isListed := s.router.FindListed(state.Endpoint.ID); isListed || state.isLocated || s.isLocating || !s.lookup.canWalk(false) {
		return
	}
	state.isLocated, s.isLocating = true, true
	s.lookup.chargeWalk()
	s.router.Revalidate(s.scheme.Version(), state.Endpoint.ID.Position(), func(*view.View, []identity.Endpoint) { s.isLocating = false })
}

func (s *directSearch) isAwaitingSources() bool {
	return slices.ContainsFunc(s.servers, func(state *server) bool { return state.isWaiting() && state.sourceRound.viewEpoch != 0 })
}

// retrySources asks the missing sources again, the replicas that named no sources,
// and a few others whose gaps are open, which may have caught up.
func (s *directSearch) retrySources() {
	if s.tracker.JudgeGaps() == nil {
		return
	}
	for _, state := range s.servers {
		state.isSourceDue = true
	}
	s.askSources()
	pollCount := 0
	if s.lookup.attempt >= wideAttempt {
		pollCount = quorum.MinHolderCount
	}
	for _, state := range s.listUncounted() {
		if (!state.HasDescribedGap() || pollCount > 0) && s.lookup.tryRetry() {
			pollCount--
			s.read(state.Endpoint, nil, true)
		}
	}
}
