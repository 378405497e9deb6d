package routing

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxProbeCount bounds the probes in flight.
	maxProbeCount = 128
	// idleProbeTickCount is the probe intervals for which a reply proves liveness.
	idleProbeTickCount = 6
	// refreshGrowthFactor multiplies the interval after each refresh.
	refreshGrowthFactor = 3
	// maxSeedCount bounds the configured and saved servers asked at once.
	maxSeedCount = 8
	// routineSeedCount is enough to notice the other side of a healed partition.
	routineSeedCount = 2
	// maxWalkedServerCount is the size up to which a walk meets most servers, and so fills a table.
	maxWalkedServerCount = 2 * keyspace.ReplicaCount
)

type refresh struct {
	timer *host.Timer
	// interval grows up to RefreshInterval, so that a table built while the
	// network was starting is soon completed.
	interval         time.Duration
	isRunning        bool
	isWaitingForSeed bool
	hasJoined        bool
	// needsSeeds makes the next refresh seed and walk, however complete the table seems.
	needsSeeds bool
	// isOutgrown makes a client's next refresh build its table again.
	isOutgrown bool
	// joinServerCount is the highest size of the base keyspace at any join.
	joinServerCount int
	// seedRequestTime is when the coordinators were last asked for seeds.
	seedRequestTime time.Duration
	// segments is unused on a server.
	segments [segmentCount]segment
	// settledCounts has, for each bucket of a server whose last fill gained nothing,
	// the number of servers then. It is cleared once per RefreshInterval.
	settledCounts map[int]int
}

// getActiveVersions returns the keyspaces whose tables are kept full: those
// spoken here, and those that the policy makes this peer delegate to.
func (r *Router) getActiveVersions() keyspace.Versions {
	own, policy := r.config.Self.Versions, r.Directory.GetPolicy()
	return own | policy.GetReadKeyspaces(own.Max()) | policy.GetWriteKeyspaces(own.Max())
}

// IsReady reports whether the peer has walked the base keyspace and still has
// live contacts there.
func (r *Router) IsReady() bool {
	s := r.getSpace(keyspace.BaseVersion)
	return s.refresh.hasJoined && s.table.getLiveCount() > 0
}

// IsConnected reports whether a server has answered a query, and so brought the
// policy up to date, within the time that probes of an idle table take.
func (r *Router) IsConnected() bool {
	return r.replyTime > 0 && r.Uptime()-r.replyTime < 2*idleProbeTickCount*r.Network.ProbeInterval
}

// maintain runs once per ProbeInterval.
func (r *Router) maintain() {
	r.AfterFunc(host.Jitter(r, r.Network.ProbeInterval), r.maintain)
	for _, version := range r.getActiveVersions().List() {
		if s := r.getSpace(version); s.refresh.interval == 0 || s.table.getLiveCount() == 0 && !s.refresh.isWaitingForSeed {
			s.refresh.interval = r.Network.ProbeInterval
			r.startRefresh(s)
		}
	}
	for _, s := range r.spaces {
		s.table.trim()
	}
	if r.tickCount++; r.isServer() {
		r.probeLeastRecent((*entry).isAnswered)
		for _, version := range r.config.Self.Versions.List() {
			r.seedEmptyBucket(r.getSpace(version))
		}
	} else {
		r.maintainClient()
	}
}

// maintainClient renews one segment of one table in every idle period. Referrals
// replace most liveness probes, since the servers that name them make those.
func (r *Router) maintainClient() {
	versions := r.getActiveVersions().List()
	if r.tickCount%idleProbeTickCount == 0 {
		turn := r.tickCount / idleProbeTickCount
		r.getSpace(versions[turn%len(versions)]).refresh.segments[turn/len(versions)%segmentCount].sourceCost = 0
		r.probeLeastRecent((*entry).isDead)
	} else if r.Uptime()-r.replyTime > idleProbeTickCount*r.Network.ProbeInterval {
		r.probeLeastRecent((*entry).isAnswered)
	}
	// Heartbeats keep this view current.
	v := r.Directory.FindView(keyspace.BaseVersion, r.position)
	for _, version := range versions {
		switch s := r.getSpace(version); {
		case !s.refresh.hasJoined || s.refresh.isRunning:
		case v != nil && v.EstimateServerCount() > 2*max(s.refresh.joinServerCount, keyspace.ReplicaCount):
			// The table comes from a much smaller network, which may have had no near server.
			s.refresh.isOutgrown, s.refresh.segments = true, [segmentCount]segment{}
			r.startRefresh(s)
			s.refresh.joinServerCount = v.EstimateServerCount()
		default:
			r.fill(s, 1, func() {})
		}
	}
}

// probeLeastRecent probes the matching entry of any table that has gone unchecked
// the longest, if that is more than an idle period.
func (r *Router) probeLeastRecent(matches func(*entry) bool) {
	var oldest *entry
	for _, s := range r.spaces {
		for e := range s.table.listEntries() {
			if matches(e) && (oldest == nil || e.checkTime < oldest.checkTime) {
				oldest = e
			}
		}
	}
	if oldest != nil && r.Uptime()-oldest.checkTime > idleProbeTickCount*r.Network.ProbeInterval {
		oldest.checkTime = r.Uptime()
		r.probe(oldest.contact.Endpoint)
	}
}

// probe adds or revives a server if it answers. Only a reply puts a server in a
// table, so that mute and outbound-only peers stay out.
func (r *Router) probe(endpoint identity.Endpoint) bool {
	if r.probing[endpoint] || len(r.probing) >= maxProbeCount || endpoint.ID == r.config.Self.Endpoint.ID {
		return false
	}
	r.probing[endpoint] = true
	r.submitUpkeep(func() { r.sendProbe(endpoint) })
	return true
}

// newProbeQuery returns a query that asks for nothing but a reply.
func (r *Router) newProbeQuery() *wire.Query {
	return &wire.Query{Context: r.Directory.NewContext(keyspace.BaseVersion, nil, nil)}
}

func (r *Router) sendProbe(endpoint identity.Endpoint) {
	query := r.newProbeQuery()
	// After a timeout only a real query counts, or a server that answers nothing
	// but probes would stay live forever.
	if e := r.findEntry(endpoint); e != nil && e.failureCount > 0 {
		query.NeedsContacts, query.Prefix = true, keyspace.NewPrefix(e.position, maxSuggestedPrefixLength)
	}
	r.SendQuery(endpoint, query, func(reply *Reply, _ error) {
		delete(r.probing, endpoint)
		if e := r.findEntry(endpoint); reply == nil && e != nil && e.failureCount == 1 {
			r.probe(endpoint)
		}
	})
}

func (r *Router) findEntry(endpoint identity.Endpoint) *entry {
	for _, s := range r.spaces {
		if e := s.table.entries[endpoint.ID]; e != nil && e.contact.Endpoint == endpoint {
			return e
		}
	}
	return nil
}

// Offer probes a server if some table would gain from it, and reports whether it did.
func (r *Router) Offer(contact identity.Contact) bool {
	position := contact.Endpoint.ID.Position()
	return slices.ContainsFunc(contact.Versions.List(), func(version keyspace.Version) bool {
		t := r.getSpace(version).table
		if e := t.entries[contact.Endpoint.ID]; e != nil {
			return !e.isLive() || e.contact.Endpoint != contact.Endpoint || !e.contact.Versions.ContainsAll(contact.Versions)
		}
		return t.hasRoom(position)
	}) && r.probe(contact.Endpoint)
}

// SyncNeighbors probes the members of a server's region that its table lacks,
// and the table's contacts there that are no longer members.
func (r *Router) SyncNeighbors(version keyspace.Version, prefix keyspace.Prefix, members []identity.Endpoint) {
	for _, member := range members {
		r.Offer(identity.Contact{Endpoint: member, Versions: keyspace.NewVersions(version)})
	}
	for _, endpoint := range r.GetLiveContacts(version, prefix) {
		if !slices.Contains(members, endpoint) {
			r.probe(endpoint)
		}
	}
}

// Reseed starts a refresh soon, because a walk found nobody.
func (r *Router) Reseed(version keyspace.Version) {
	s := r.getSpace(version)
	s.refresh.needsSeeds = s.refresh.needsSeeds || !s.refresh.isWaitingForSeed
	s.refresh.timer.Schedule(r.Network.ProbeInterval / 4)
}

// seed probes up to count each of configured servers, saved ones, and those that a coordinator names.
func (r *Router) seed(version keyspace.Version, count int, onNoCoordinator func()) {
	r.offerSample(r.Network.Bootstrap, keyspace.BaseVersion, count)
	if r.getSpace(keyspace.BaseVersion).table.getLiveCount() == 0 {
		r.offerSample(r.config.SavedContacts, keyspace.BaseVersion, count)
	}
	r.requestSeeds(&wire.GetSeeds{Keyspace: version}, count, onNoCoordinator)
}

// seedEmptyBucket requests seeds for one of a server's buckets outside its region that
// have no live contact. The view proves that each of their prefixes has members. fill
// may never find them, because its sources are neighbors with the same empty bucket,
// and every walk to that prefix which reaches these neighbors ends there.
func (r *Router) seedEmptyBucket(s *space) {
	v := r.findOwnView(s.version)
	if v == nil {
		return
	}
	var prefixes []keyspace.Prefix
	for index := range v.Prefix.Len() {
		if countLive(s.table.getBucket(index)) == 0 {
			prefixes = append(prefixes, s.table.getBucketPrefix(index))
		}
	}
	if len(prefixes) > 0 {
		r.requestSeeds(&wire.GetSeeds{Keyspace: s.version, Prefix: prefixes[r.Random().IntN(len(prefixes))]}, maxSeedCount, func() {})
	}
}

// requestSeeds probes up to count of the servers that a coordinator returns for request.
func (r *Router) requestSeeds(request *wire.GetSeeds, count int, onNoCoordinator func()) {
	if !r.tryRequestSeeds(r.getSpace(request.Keyspace)) {
		return
	}
	membership.CallCoordinator(r.config.Client, request, r.Network.RequestTimeout, func(seeds *wire.Seeds, err error) {
		if err == nil {
			r.recordSeeds(seeds.Servers)
			r.offerSample(seeds.Servers, request.Keyspace, count)
		} else {
			onNoCoordinator()
		}
	})
}

// offerSample offers up to count random endpoints as servers of version.
func (r *Router) offerSample(endpoints []identity.Endpoint, version keyspace.Version, count int) {
	for _, index := range r.Random().Perm(len(endpoints))[:min(len(endpoints), count)] {
		r.Offer(identity.Contact{Endpoint: endpoints[index], Versions: keyspace.NewVersions(version)})
	}
}

// startRefresh fills the table. It first seeds if the table is small, and walks to
// the peer's own position unless a view names a server's neighbors. Once per
// RefreshInterval it seeds anyway, which joins the sides of a long partition, and a
// server walks if no coordinator answers, since its view may then be stale.
func (r *Router) startRefresh(s *space) {
	if s.refresh.isRunning {
		return
	}
	if !r.getActiveVersions().Contains(s.version) {
		s.refresh.interval, s.refresh.isWaitingForSeed = 0, false
		return
	}
	isSmall := r.isSmall(s)
	hasNeighbors := r.isServer() && r.config.Self.Versions.Contains(s.version)
	mustWalk := r.isServer() || r.getServerCount(s) <= maxWalkedServerCount
	needsWalk := isSmall || s.refresh.needsSeeds || s.refresh.isOutgrown || !s.refresh.hasJoined || hasNeighbors && r.findOwnView(s.version) == nil
	walkWithoutView := func() {
		if hasNeighbors && !needsWalk {
			r.StartWalk(WalkOptions{Version: s.version, Target: r.position, IsUpkeep: true})
		}
	}
	switch {
	case len(r.upkeep.tasks) >= maxSeedCount: // congestion has delayed earlier probes
	case s.refresh.isWaitingForSeed && s.table.getLiveCount() > 0 && !mustWalk: // the other seeds are about to reply
	case isSmall || s.refresh.needsSeeds || r.needsNearServer():
		r.seed(s.version, maxSeedCount, walkWithoutView)
	case s.refresh.interval == r.Network.RefreshInterval:
		r.seed(s.version, routineSeedCount, walkWithoutView)
	}
	if s.refresh.settledCounts == nil || needsWalk || s.refresh.interval == r.Network.RefreshInterval {
		s.refresh.settledCounts = map[int]int{}
	}
	s.refresh.isRunning, s.refresh.needsSeeds, s.refresh.isOutgrown = true, false, false
	finish := func() {
		s.refresh.isRunning, s.refresh.isWaitingForSeed = false, s.table.getLiveCount() == 0
		maxInterval := r.Network.RefreshInterval
		if s.refresh.isWaitingForSeed && r.getSpace(keyspace.BaseVersion).table.getLiveCount() == 0 {
			maxInterval = r.Network.ProbeInterval // cut off, as opposed to an unpopulated keyspace
		}
		s.refresh.interval = min(refreshGrowthFactor*max(s.refresh.interval, r.Network.ProbeInterval), maxInterval)
		s.refresh.timer.Schedule(host.Jitter(r, s.refresh.interval))
		r.OnRefresh()
	}
	switch {
	case !needsWalk:
		r.fill(s, maxFillPassCount, finish)
	case mustWalk:
		r.joinByWalk(s, finish)
	default:
		r.joinByReferrals(s, finish)
	}
}

func (r *Router) isSmall(s *space) bool {
	return len(s.table.findClosest(r.position, keyspace.ReplicaCount, (*entry).isResponsive)) < keyspace.ReplicaCount || s.table.getLiveCount() == 0
}

// needsNearServer reports whether measuring random servers may find a first near one.
// Under congestion every server seems far.
func (r *Router) needsNearServer() bool { return r.latencies.minimum > hopCost && !r.IsCongested() }

func (r *Router) recordJoin(s *space, hasSucceeded bool) {
	s.refresh.joinServerCount = max(s.refresh.joinServerCount, r.getServerCount(r.getSpace(keyspace.BaseVersion)))
	s.refresh.hasJoined = s.refresh.hasJoined || hasSucceeded
}

// joinByReferrals builds the table of a client, which has no use for its own neighbors.
// It spares the key agreements of a walk, unless the table stays small or has no near server.
func (r *Router) joinByReferrals(s *space, done func()) {
	r.fill(s, 1, func() {
		if r.isSmall(s) || r.needsNearServer() {
			r.joinByWalk(s, done)
			return
		}
		r.recordJoin(s, true)
		r.fill(s, maxFillPassCount-1, done)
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
