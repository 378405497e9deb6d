package routing

import (
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxSeedCount bounds the configured and saved servers asked at once.
	maxSeedCount = 8
	// routineSeedCount is enough to notice the other side of a healed partition.
	routineSeedCount = 2
	// resumeTimeoutDivisor gives the share of a request timeout for which resume waits.
	resumeTimeoutDivisor = 4
	// maxRacedCoordinatorCount and maxRacedSeedCount bound the handshakes of ExpediteJoin.
	maxRacedCoordinatorCount = 5
	maxRacedSeedCount        = 3 * maxSeedCount
)

// selectSeedCount returns how many seeds of each source a refresh probes. It seeds at least
// once per RefreshInterval, which joins the sides of a long partition.
func (r *Router) selectSeedCount(s *space) int {
	switch {
	case len(r.upkeep.tasks) >= maxSeedCount: // congestion has delayed earlier probes
	case r.isResuming && s.version == keyspace.BaseVersion && !s.refresh.hasJoined && (r.replyTime == 0 || s.refresh.isWaitingForSeed):
	case s.refresh.isWaitingForSeed && s.table.getLiveCount() > 0 && !r.joinsByWalk(s) && (r.hasRacedCoordinators || !r.needsNearServer()): // enough seeds have been probed
	case r.isSmall(s) || s.refresh.needsSeeds || r.needsNearServer() && s.version == keyspace.BaseVersion:
		return maxSeedCount
	case s.refresh.interval == r.Network.RefreshInterval:
		return routineSeedCount
	}
	return 0
}

// resume probes a few of the fastest saved contacts, each of which is a near source for
// the table. The peer seeds as at its first start only if they do not answer soon.
func (r *Router) resume() {
	saved := r.config.SavedContacts
	r.offerSample(saved[:min(len(saved), maxSeedCount)], keyspace.BaseVersion, routineSeedCount)
	r.AfterFunc(r.Network.RequestTimeout/resumeTimeoutDivisor, func() {
		if r.replyTime == 0 {
			r.isResuming = false
			r.startRefresh(r.getSpace(keyspace.BaseVersion))
		}
	})
}

// seed probes up to count each of configured servers, saved ones, and those that a coordinator names.
func (r *Router) seed(s *space, count int, onNoCoordinator func()) {
	if count == 0 {
		return
	}
	r.offerSample(r.Network.Bootstrap, keyspace.BaseVersion, count)
	if s.version == keyspace.BaseVersion && s.table.getLiveCount() == 0 {
		r.offerSample(r.config.SavedContacts, keyspace.BaseVersion, count)
	}
	isStartingClient := !r.isServer() && !s.refresh.hasJoined
	r.requestSeeds(&wire.GetSeeds{Keyspace: s.version}, func(seeds []identity.Endpoint, err error) {
		// A client needs one near source of referrals, and each probe costs a handshake. Only a
		// reply shows that the servers are not overloaded, which a waiting lookup cannot await.
		awaitsFirstReply := r.replyTime == 0 && !r.hasRacedCoordinators
		if isStartingClient && (awaitsFirstReply || s.table.getLiveCount() > 0 && !r.needsNearServer()) {
			count = min(count, routineSeedCount)
		}
		if r.offerSample(seeds, s.version, count); err != nil {
			onNoCoordinator()
		}
	})
}

// ExpediteJoin asks several coordinators for seeds, once, if a client knows no server yet,
// and probes them until one replies. It is for a lookup that waits: the two round trips
// to one random coordinator would be most of its time.
func (r *Router) ExpediteJoin() {
	if r.HasJoined() || r.hasRacedCoordinators || len(r.Network.Bootstrap)+len(r.config.SavedContacts) > 0 {
		return
	}
	r.hasRacedCoordinators = true
	r.startDueRefreshes()
	coordinators := r.Network.Coordinators
	for _, index := range r.Random().Perm(len(coordinators))[:min(len(coordinators), maxRacedCoordinatorCount)] {
		host.Call(r.Host, coordinators[index], &wire.GetSeeds{Keyspace: keyspace.BaseVersion}, r.Network.RequestTimeout, func(seeds *wire.Seeds, err error) {
			if err == nil && r.replyTime == 0 && len(r.probing) < maxRacedSeedCount {
				r.offerSample(seeds.Servers, keyspace.BaseVersion, maxSeedCount)
			}
		})
	}
}

// listEmptyBuckets returns the prefixes of a listed server's buckets outside its region
// that have no live contact. The view proves that each of them has members.
func (r *Router) listEmptyBuckets(s *space) (prefixes []keyspace.Prefix) {
	v := r.findOwnView(s.version)
	if v == nil {
		return nil
	}
	for index := range v.Prefix.Len() {
		if countLive(s.table.getBucket(index)) == 0 {
			prefixes = append(prefixes, s.table.getBucketPrefix(index))
		}
	}
	s.refresh.hasSeededBuckets = s.refresh.hasSeededBuckets || len(prefixes) == 0
	return prefixes
}

// isUnseeded reports whether a server has had an empty bucket ever since a view listed it.
func (r *Router) isUnseeded(s *space) bool {
	return r.hasNeighbors(s) && !s.refresh.hasSeededBuckets && len(r.listEmptyBuckets(s)) > 0
}

// seedEmptyBuckets requests seeds for one empty bucket, or for all while they delay readiness.
// fill may never find their members, because its sources are neighbors with the same empty
// bucket, and every walk to that prefix which reaches these neighbors ends there.
func (r *Router) seedEmptyBuckets(s *space) {
	if !r.hasNeighbors(s) || !s.refresh.hasFinished { // the first refresh fills most buckets
		return
	}
	prefixes := r.listEmptyBuckets(s)
	if s.refresh.hasSeededBuckets && len(prefixes) > 0 {
		prefixes = []keyspace.Prefix{prefixes[r.Random().IntN(len(prefixes))]}
	}
	for _, prefix := range prefixes {
		r.requestSeeds(&wire.GetSeeds{Keyspace: s.version, Prefix: prefix}, func(seeds []identity.Endpoint, _ error) {
			r.offerSample(seeds, s.version, maxSeedCount)
		})
	}
}

// requestSeeds passes the servers that a coordinator returns for request to done.
// It returns false, and does not run done, if tryRequestSeeds forbids the request.
func (r *Router) requestSeeds(request *wire.GetSeeds, done func([]identity.Endpoint, error)) bool {
	s := r.getSpace(request.Keyspace)
	isStuck := r.replyTime < s.refresh.seedRequestTime && r.Uptime()-r.replyTime >= 2*r.Network.RequestTimeout
	if !r.tryRequestSeeds(s) {
		return false
	}
	if isStuck && !r.isServer() { // the last seeds may have come from an outdated roster
		s.refresh.switchCount++
		r.config.Client.SwitchCoordinator(s.refresh.switchCount)
	}
	membership.CallCoordinator(r.config.Client, request, r.Network.RequestTimeout, func(seeds *wire.Seeds, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		r.recordSeeds(seeds.Servers)
		done(seeds.Servers, nil)
	})
	return true
}

// offerSample offers up to count random endpoints as servers of version.
func (r *Router) offerSample(endpoints []identity.Endpoint, version keyspace.Version, count int) {
	for _, index := range r.Random().Perm(len(endpoints))[:min(len(endpoints), count)] {
		r.Offer(identity.Contact{Endpoint: endpoints[index], Versions: keyspace.NewVersions(version)})
	}
}
