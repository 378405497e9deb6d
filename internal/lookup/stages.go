package lookup

import (
	"math/bits"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/routing"
)

// A lookup's first stage finds the claims that its nearest replicas have, and settles them. Its second stage asks all
// replicas, in order to complete the list or to prove absence. Overload delays and sheds the second stage, whole, before it
// refuses any first read. The reader decides that, since a server's refusal would cost as much as its answer.

// stageState is that of a lookup's second stage.
type stageState uint8

const (
	stagePending stageState = iota
	// stageDelayed means that the servers' thresholds have refused it so far.
	stageDelayed
	// stageShed means that the lookup ends with its first stage.
	stageShed
	// stageRunning is final.
	stageRunning
)

const (
	// minMissCount is the answers with authority and without a record that end a first stage.
	minMissCount = routing.RaceWidth
	// maxHedgeCount is the overdue reads of a first stage that others replace. More are overdue because of a queue.
	maxHedgeCount = 3
	// minSevereSampleCount keeps a few slow servers, which a lookup meets first by chance, from ending it without a wait.
	minSevereSampleCount = 6
	// sheddingMemory is how long a peer goes on shedding lists after a lasting threshold has refused any second stage, and
	// proofs without a wait after it has shed one. Few lookups meet the slowest servers, but those get the reads of all.
	sheddingMemory = 5 * time.Second
)

// hasStages reports whether the lookup can end with its first stage. One that needs bridges cannot, and neither can a bridge's.
func (l *lookup) hasStages() bool {
	return !l.isBridged && !l.isRefused() && l.getPolicy().GetReadKeyspaces(l.getVersion()).Max() <= l.getVersion()
}

// isRestricted reports whether overload keeps the lookup from asking all replicas.
func (l *lookup) isRestricted() bool {
	return (l.secondStage == stageDelayed || l.secondStage == stageShed) && l.hasStages()
}

// judgeServerLoad returns the state of the second stage that the servers' recent thresholds call for.
func (l *lookup) judgeServerLoad() stageState {
	load, band := l.Router.ServerLoad.GetEstimate(l.Router.Uptime()), flow.ProofBand
	if len(l.collector.records) > 0 {
		band = flow.ListBand
	}
	isRefused, hasSamples := load.Threshold.Refuses(band.GetPriority(l.priority)), load.SampleCount >= flow.MinLoadSampleCount
	isLasting := isRefused && hasSamples && load.Threshold.IsLasting()
	if isLasting {
		l.listSheddingEnd = l.Router.Uptime() + sheddingMemory
	}
	switch {
	case l.hasLongTimeout && l.getAge() >= DefaultTimeout/2: // it is never shed, so it must not starve either
		return stageRunning
	case l.hasLongTimeout:
	case band == flow.ListBand && l.isSheddingLists(load), isLasting && !l.canProofWait(load), l.isSheddingPreviews(load),
		l.secondStage == stageDelayed && l.getAge() >= l.getStartDeadline():
		return stageShed
	}
	if isRefused || !hasSamples && l.secondStage == stageDelayed && l.servedCount > 0 || load.SampleCount == 0 && l.Router.IsSilent() {
		return stageDelayed
	}
	return stageRunning
}

// isSheddingLists reports whether the servers or this peer's own limiter are short of capacity for proofs.
func (l *lookup) isSheddingLists(load flow.LoadEstimate) bool {
	limiter := &l.Router.Limiter
	return l.Router.Uptime() < l.listSheddingEnd || limiter.IsOverloaded() && (load.Threshold > 0 || limiter.HasWaiters())
}

// isSheddingPreviews reports whether this peer refuses first stages, for a cause that persists.
func (l *lookup) isSheddingPreviews(load flow.LoadEstimate) bool {
	limiter := &l.Router.PreviewLimiter
	return limiter.IsOverloaded() && (load.Threshold > flow.Saturated || limiter.HasWaiters())
}

// canProofWait reports whether a proof that load refuses can expect its turn.
func (l *lookup) canProofWait(load flow.LoadEstimate) bool {
	hasWaited := l.getAge() >= flow.OverloadDelay || l.Router.Uptime() < l.proofSheddingEnd
	isSevere := load.RefusesMostFirstReads() && load.SampleCount >= minSevereSampleCount
	return !isSevere && (!hasWaited || !load.Threshold.Refuses(flow.ProofBand.GetMedian()))
}

// checkServerLoad sheds the second stage in a lasting overload, even while it waits for a slot.
func (l *lookup) checkServerLoad() {
	if (l.secondStage == stagePending || l.secondStage == stageDelayed) && l.servedCount > 0 && l.hasStages() && l.judgeServerLoad() == stageShed {
		l.shedSecondStage(networkOverloadReason)
	}
}

// shedSecondStage ends any wait for a slot. The first stage goes on in the slot of the preview.
func (l *lookup) shedSecondStage(reason string) {
	if len(l.collector.records) == 0 && reason == networkOverloadReason {
		l.proofSheddingEnd = l.Router.Uptime() + sheddingMemory
	}
	if l.secondStage, l.stageReason = stageShed, reason; l.isAdmitted {
		l.advanceSearches()
	} else if l.cancelWait(); l.hasPreview {
		l.admit(nil)
	}
}

// tryStartSecondStage reports whether the lookup may ask all replicas.
func (l *lookup) tryStartSecondStage() bool {
	if !l.isAdmitted || l.secondStage == stageRunning {
		return l.isAdmitted
	}
	if l.hasStages() && (l.secondStage == stageShed || l.judgeServerLoad() != stageRunning) {
		l.secondStage = max(l.secondStage, stageDelayed)
		return false
	}
	if l.secondStage == stageDelayed {
		l.restartClock()
		l.advanceSearches()
	}
	l.secondStage = stageRunning
	return true
}

// advanceFirstStage reads as few replicas as that stage needs, and as a delayed lookup needs for recent thresholds.
func (s *directSearch) advanceFirstStage() {
	l := s.lookup
	if !l.hasStages() || l.secondStage == stageRunning {
		return
	}
	count := s.countMissingReplies()
	if count == 0 && l.secondStage != stageShed {
		l.endPreview()
	}
	if l.secondStage == stageDelayed {
		count = max(count, flow.MinLoadSampleCount-s.router.ServerLoad.GetEstimate(s.router.Uptime()).SampleCount)
		s.timer.Schedule(firstPause)
	}
	if l.servedCount == 0 || s.isFetching() {
		return
	}
	count -= s.reads.CountRivals(s.router, s.router.Network.RequestTimeout) + max(s.reads.CountOverdue(s.router)-maxHedgeCount, 0)
	for _, state := range s.replicas {
		if count > 0 && state.readState == readUnsent {
			count, l.progressTime = count-1, s.router.Uptime()
			s.read(state.Endpoint, nil, true)
		}
	}
	if count > 0 && l.secondStage == stageDelayed { // it has asked all replicas, a few at a time
		l.secondStage = stageRunning
		l.advanceSearches()
	}
}

// countMissingReplies returns how many more replicas must reply before the first stage is complete.
func (s *directSearch) countMissingReplies() (count int) {
	l := s.lookup
	if len(l.collector.records) == 0 {
		repliedCount, answerCount := s.tracker.CountReplicas()
		return max(min(minMissCount-answerCount, s.tracker.Rules.GetSourceQuorum()-repliedCount), 0)
	}
	tally := l.settleBy(s.listWitnesses())
	for _, claim := range l.listUnsettledClaims() {
		count = max(count, l.getSettlementQuorum(len(s.replicas))-bits.OnesCount32(uint32(tally[claim])))
	}
	return count
}

// listProvingSearches returns the direct searches that read a keyspace whose quorum counts.
func (l *lookup) listProvingSearches() (searches []*directSearch) {
	for _, s := range l.searches {
		if direct, isDirect := s.(*directSearch); isDirect && direct.isReading && direct.canProve() {
			searches = append(searches, direct)
		}
	}
	return searches
}

// canEndWithFirstStage reports whether the second stage is shed, and the first has settled its claims or has found none.
func (l *lookup) canEndWithFirstStage() bool {
	if l.secondStage != stageShed || !l.hasStages() || l.isPaging() {
		return false
	}
	searches := l.listProvingSearches()
	return len(searches) > 0 && !slices.ContainsFunc(searches, func(s *directSearch) bool {
		return len(s.replicas) == 0 || s.isFetching() || s.countMissingReplies() > 0
	})
}

// hasPostponedReads reports whether overload has kept the lookup from asking some replica. Its silence is then no reason to end.
func (l *lookup) hasPostponedReads() bool {
	return l.isRestricted() && slices.ContainsFunc(l.listProvingSearches(), func(s *directSearch) bool {
		return slices.ContainsFunc(s.replicas, func(state *server) bool { return state.readState == readUnsent })
	})
}

// limitKeyspacesToStage returns those of versions that the lookup may read so far. A preview reads one, and bridges belong to the second stage.
func (l *lookup) limitKeyspacesToStage(versions keyspace.Versions) keyspace.Versions {
	own := keyspace.NewVersions(l.getVersion())
	switch complete := l.getPolicy().Complete.Max(); {
	case !l.isAdmitted && l.readsCompleteKeyspaceFirst() && versions.Contains(complete):
		return keyspace.NewVersions(complete)
	case !l.isAdmitted:
		return own
	case l.isRestricted():
		return versions & (own | (own - 1))
	}
	return versions
}
