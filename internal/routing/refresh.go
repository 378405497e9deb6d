package routing

import (
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// refreshGrowthFactor multiplies the interval after each refresh.
	refreshGrowthFactor = 3
	// maxWalkedServerCount is the size up to which a walk meets most servers, and so fills a table.
	maxWalkedServerCount = 2 * keyspace.ReplicaCount
)

// refresh is the state of building and renewing one table.
type refresh struct {
	timer *host.Timer
	// interval grows up to RefreshInterval, so that a table built while the
	// network was starting is soon completed.
	interval         time.Duration
	isRunning        bool
	isWaitingForSeed bool
	hasJoined        bool
	// hasFinished means that a refresh has ended since the join.
	hasFinished bool
	// activeUntil is the uptime at which the last Activate ends.
	activeUntil time.Duration
	// needsSeeds makes the next refresh seed and walk, however complete the table seems.
	needsSeeds bool
	// isOutgrown makes a client's next refresh build its table again.
	isOutgrown bool
	// joinServerCount is the highest size of the base keyspace at any join.
	joinServerCount int
	// seedRequestTime is when the coordinators were last asked for seeds.
	seedRequestTime time.Duration
	// switchCount is the requests for seeds that went to another coordinator than the last.
	switchCount int
	// hasSeededBuckets means that a listed server has once had no empty bucket.
	hasSeededBuckets bool
	// hasSilentReferral means that one has failed as a source since the start of the refresh. One
	// faulty server can have invented all of them, so the sources must have answered.
	hasSilentReferral bool
	// isDeferred means that load has kept the running refresh from filling a bucket, so the next one is due soon.
	isDeferred bool
	// segments is unused on a server.
	segments [segmentCount]segment
	// settledCounts has, for each bucket of a server whose last fill gained nothing,
	// the number of servers then. It is cleared once per RefreshInterval.
	settledCounts map[int]int
}

// Reseed starts a refresh soon, because a walk found nobody.
func (r *Router) Reseed(version keyspace.Version) {
	s := r.getSpace(version)
	s.refresh.needsSeeds = s.refresh.needsSeeds || !s.refresh.isWaitingForSeed
	s.refresh.timer.Schedule(r.Network.ProbeInterval / 4)
}

// startRefresh seeds and joins if the table needs it, and then fills the table.
func (r *Router) startRefresh(s *space) {
	if s.refresh.isRunning {
		return
	}
	if !r.getActiveVersions().Contains(s.version) || r.isWaitingForBase(s) {
		s.refresh.interval, s.refresh.isWaitingForSeed = 0, false
		return
	}
	needsJoin := r.needsJoin(s)
	r.seed(s, r.selectSeedCount(s), func() {
		if r.hasNeighbors(s) && !needsJoin { // without coordinators the view may be stale
			r.StartWalk(WalkOptions{Version: s.version, Target: r.position, IsUpkeep: true})
		}
	})
	if s.refresh.settledCounts == nil || needsJoin || s.refresh.interval == r.Network.RefreshInterval {
		s.refresh.settledCounts = map[int]int{}
	}
	s.refresh.isRunning, s.refresh.needsSeeds, s.refresh.isOutgrown, s.refresh.hasSilentReferral = true, false, false, false
	switch finish := func() { r.finishRefresh(s) }; {
	case !needsJoin:
		s.refresh.hasJoined = true
		r.fill(s, maxFillPassCount, finish)
	case r.joinsByWalk(s):
		r.joinByWalk(s, finish)
	default:
		r.joinByReferrals(s, finish)
	}
}

// isWaitingForBase reports whether s is of another keyspace while the first table of the base keyspace is
// being built. That yields contacts and referrals for s too, so s mostly needs no seeds of its own. A waiting lookup may.
func (r *Router) isWaitingForBase(s *space) bool {
	return s.version != keyspace.BaseVersion && !s.refresh.needsSeeds && !r.hasRacedCoordinators && !r.getSpace(keyspace.BaseVersion).refresh.hasFinished
}

// startDueRefreshes starts that of each active table which has had none, or has lost its last live contact.
func (r *Router) startDueRefreshes() {
	for _, version := range r.getActiveVersions().List() {
		if s := r.getSpace(version); s.refresh.interval == 0 || s.table.getLiveCount() == 0 && !s.refresh.isWaitingForSeed {
			s.refresh.interval = r.Network.ProbeInterval
			r.startRefresh(s)
		}
	}
}

// finishRefresh schedules the next refresh.
func (r *Router) finishRefresh(s *space) {
	s.refresh.isRunning, s.refresh.isWaitingForSeed, s.refresh.hasSilentReferral = false, s.table.getLiveCount() == 0, false
	maxInterval := r.Network.RefreshInterval
	if s.refresh.isWaitingForSeed && r.getSpace(keyspace.BaseVersion).table.getLiveCount() == 0 {
		maxInterval = r.Network.ProbeInterval // cut off, as opposed to an unpopulated keyspace
	}
	if s.refresh.isDeferred {
		s.refresh.interval, s.refresh.isDeferred = 0, false
	}
	s.refresh.interval = min(refreshGrowthFactor*max(s.refresh.interval, r.Network.ProbeInterval), maxInterval)
	s.refresh.timer.Schedule(host.Jitter(r, s.refresh.interval))
	if r.OnRefresh(); s.refresh.hasJoined && !s.refresh.hasFinished {
		s.refresh.hasFinished = true
		r.seedEmptyBuckets(s)
		r.startDueRefreshes()
	}
}

// hasNeighbors reports whether this peer is a server of the keyspace.
func (r *Router) hasNeighbors(s *space) bool {
	return r.isServer() && r.config.Self.Versions.Contains(s.version)
}

// needsJoin reports whether the table must be built anew. A view that names a server's
// neighbors spares it the walk to its own position.
func (r *Router) needsJoin(s *space) bool {
	if s.refresh.needsSeeds || s.refresh.isOutgrown || r.isSmall(s) {
		return true
	}
	if r.hasNeighbors(s) {
		return r.findOwnView(s.version) == nil || !r.getSpace(keyspace.BaseVersion).refresh.hasJoined
	}
	return !s.refresh.hasJoined
}

func (r *Router) joinsByWalk(s *space) bool {
	return r.isServer() || r.getServerCount(s) <= maxWalkedServerCount
}

func (r *Router) isSmall(s *space) bool {
	return len(s.table.findClosest(r.position, keyspace.ReplicaCount, (*entry).isResponsive)) < keyspace.ReplicaCount || s.table.getLiveCount() == 0
}

// needsNearServer reports whether measuring random servers may find a first near one.
// Under congestion every server seems far.
// A peer that has resumed has searched before, so it searches again only after its join.
func (r *Router) needsNearServer() bool {
	return r.latencies.minimum > hopCost && !r.IsCongested() && (!r.isResuming || r.getSpace(keyspace.BaseVersion).refresh.hasFinished)
}

func (r *Router) recordJoin(s *space, hasSucceeded bool) {
	s.refresh.joinServerCount = max(s.refresh.joinServerCount, r.getServerCount(r.getSpace(keyspace.BaseVersion)))
	s.refresh.hasJoined = s.refresh.hasJoined || hasSucceeded
}

// joinByReferrals builds the table of a client, which has no use for its own neighbors.
// It spares the key agreements of a walk, unless the table stays small or no seed is near.
func (r *Router) joinByReferrals(s *space, done func()) {
	fill := func() {
		r.fill(s, 1, func() {
			if r.isSmall(s) && !r.isFilledByBase(s) {
				r.joinByWalk(s, done)
				return
			}
			r.recordJoin(s, true)
			r.fill(s, maxFillPassCount-1, done)
		})
	}
	r.fetchSources(s, func(reply *Reply) {
		if s.version != keyspace.BaseVersion || !r.needsNearServer() {
			fill()
			return
		}
		// The referrals of a far source are far too, and the seeds of this refresh are being probed.
		r.recordJoin(s, reply != nil)
		r.AfterFunc(r.Network.RequestTimeout/2, func() {
			if r.needsNearServer() {
				r.joinByWalk(s, done)
			} else {
				r.fetchSources(s, func(*Reply) { fill() })
			}
		})
	})
}

func (r *Router) joinByWalk(s *space, done func()) {
	r.StartWalk(WalkOptions{Version: s.version, Target: r.position, IsUpkeep: true, OnDone: func(result WalkResult) {
		if len(result.Closest) == 0 && s.table.getLiveCount() > 0 {
			s.refresh.timer.Schedule(r.GetHedgeDelay()) // a seed answered during the walk
		}
		if r.recordJoin(s, len(result.Closest) > 0); len(result.Closest) < keyspace.ReplicaCount {
			done() // the walk has asked everyone
			return
		}
		r.fill(s, maxFillPassCount, done)
	}})
}
