package lookup

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// maxFanOutInterval is the mean time between lookups up to which a reader has recent evidence
	// of the servers' load. Readers with fewer lookups are many, and could sustain an overload.
	maxFanOutInterval = 250 * time.Millisecond
	// minMissShare is the share of lookups without a provider from which a reader expects to
	// need every replica. Asking them at once then at most doubles the requests.
	minMissShare = 0.4
	// missSampleCount is the lookups over which Finder.missShare is smoothed.
	missSampleCount = 64
)

// shouldFanOut reports whether the lookup asks all replicas of a known view at once, instead
// of the nearest first. That saves a round trip whenever the nearest cannot end the lookup.
func (l *lookup) shouldFanOut() bool {
	router := l.Router
	return (l.options.Limit > 1 || l.missShare >= minMissShare) && l.interval < maxFanOutInterval &&
		router.HasPromptReplySince(l.startTime-4*maxFanOutInterval) && !router.Limiter.HasSaturatedServers() && !router.Limiter.IsCongested()
}

// recordOutcome updates missShare, which is the plain mean until it has missSampleCount samples.
func (f *Finder) recordOutcome(outcome Outcome) {
	sample := 0.0
	if outcome == NotFound {
		sample = 1
	}
	f.outcomeCount = min(f.outcomeCount+1, missSampleCount)
	f.missShare += (sample - f.missShare) / float64(f.outcomeCount)
}

// readsAlongside reports whether the lookup reads version together with the preferred keyspace.
// It must read version whatever the first page has, so that discloses no more than waiting would.
func (l *lookup) readsAlongside(version keyspace.Version) bool {
	return l.fansOut && l.options.Limit > record.MaxPageSize && version < l.getVersion() && l.isPreferring() && l.getPolicy().Complete == keyspace.NewVersions(version)
}

// awaitsFirstPage reports whether a page that the digests of other replicas may name is still on its way.
func (l *lookup) awaitsFirstPage() bool {
	return l.fansOut && len(l.pages) == 0 && slices.ContainsFunc(l.searches[:], func(s search) bool {
		direct, isDirect := s.(*directSearch)
		if !isDirect {
			return false
		}
		_, isInFlight := direct.reads.GetNextOverdueDelay(l.Router)
		return isInFlight
	})
}

// handleTimer runs when a request is overdue, or a delay has passed.
func (s *directSearch) handleTimer() {
	if s.lookup.fansOut && !s.isStopped {
		s.lookup.resumeDeferredReplies()
		s.lookup.evaluate()
	}
	s.advance()
}
