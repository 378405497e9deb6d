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
	// samplesPerQuery is small so that a bucket's contacts come from several
	// random targets and spread over its range.
	samplesPerQuery = 4
	// maxFillPassCount is enough passes to fill an empty bucket.
	maxFillPassCount = 8
	fillConcurrency  = 4
	// clientFillCount is the buckets that a client fills in one refresh. Most
	// sessions are short, and each contact costs both ends a key agreement, so a
	// client's table grows with its uptime and its lookups.
	clientFillCount = 4
	// maxSeedCount bounds the configured and saved servers asked at once.
	maxSeedCount = 8
)

type refresh struct {
	timer *host.Timer
	// interval doubles up to RefreshInterval, so that a table built while the
	// network was starting is soon completed.
	interval         time.Duration
	isRunning        bool
	isWaitingForSeed bool
	hasWalked        bool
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
	return s.refresh.hasWalked && s.table.getLiveCount() > 0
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
		if e := s.table.findLeastRecent(); e != nil && r.Uptime()-e.checkTime > idleProbeTickCount*r.Network.ProbeInterval {
			e.checkTime = r.Uptime()
			r.probe(e.contact.Endpoint)
		}
	}
}

// probe adds or revives a server if it answers. Only a reply puts a server in a
// table, so that mute and outbound-only peers stay out.
func (r *Router) probe(endpoint identity.Endpoint) bool {
	if r.probing[endpoint] || len(r.probing) >= maxProbeCount || endpoint.ID == r.config.Self.Endpoint.ID {
		return false
	}
	r.probing[endpoint] = true
	query := &wire.Query{Context: r.Directory.NewContext(keyspace.BaseVersion, nil, nil)}
	// After a timeout only a real query counts, or a server that answers nothing
	// but probes would stay live forever.
	if e := r.findEntry(endpoint); e != nil && e.failureCount > 0 {
		query.NeedsContacts, query.Prefix = true, keyspace.NewPrefix(e.position, maxSuggestedPrefixLength)
	}
	r.SendQuery(endpoint, query, func(reply *Reply) {
		delete(r.probing, endpoint)
		if e := r.findEntry(endpoint); reply == nil && e != nil && e.failureCount == 1 {
			r.probe(endpoint)
		}
	})
	return true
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
	r.getSpace(version).refresh.timer.Schedule(r.Network.ProbeInterval / 4)
}

// seed probes configured and saved servers, and some that a coordinator names.
func (r *Router) seed(version keyspace.Version) {
	offer := func(endpoints []identity.Endpoint, versions keyspace.Versions) {
		for _, index := range r.Random().Perm(len(endpoints))[:min(len(endpoints), maxSeedCount)] {
			r.Offer(identity.Contact{Endpoint: endpoints[index], Versions: versions})
		}
	}
	offer(r.Network.Bootstrap, keyspace.NewVersions(keyspace.BaseVersion))
	if r.getSpace(keyspace.BaseVersion).table.getLiveCount() == 0 {
		offer(r.config.SavedContacts, keyspace.NewVersions(keyspace.BaseVersion))
	}
	membership.CallCoordinator(r.config.Client, &wire.GetSeeds{Keyspace: version}, r.Network.RequestTimeout, func(seeds *wire.Seeds, err error) {
		if err == nil {
			offer(seeds.Servers, keyspace.NewVersions(version))
		}
	})
}

// startRefresh walks to the peer's own position, then fills sparse buckets. A
// client has no neighbourhood, so it walks only until it has enough contacts.
func (r *Router) startRefresh(s *space) {
	if s.refresh.isRunning {
		return
	}
	if !r.getActiveVersions().Contains(s.version) {
		s.refresh.interval, s.refresh.isWaitingForSeed = 0, false
		return
	}
	s.refresh.isRunning = true
	r.seed(s.version)
	finish := func() {
		s.refresh.isRunning, s.refresh.isWaitingForSeed = false, s.table.getLiveCount() == 0
		maxInterval := r.Network.RefreshInterval
		if s.refresh.isWaitingForSeed && r.getSpace(keyspace.BaseVersion).table.getLiveCount() == 0 {
			maxInterval = r.Network.ProbeInterval // cut off, as opposed to an unpopulated keyspace
		}
		s.refresh.interval = min(2*max(s.refresh.interval, r.Network.ProbeInterval), maxInterval)
		s.refresh.timer.Schedule(host.Jitter(r, s.refresh.interval))
		r.OnRefresh()
	}
	if !r.isServer() && s.refresh.hasWalked && s.table.getLiveCount() >= keyspace.ReplicaCount {
		r.fillBuckets(s, maxFillPassCount, finish)
		return
	}
	r.StartWalk(WalkOptions{Version: s.version, Target: r.position, OnDone: func(result WalkResult) {
		if len(result.Closest) == 0 && s.table.getLiveCount() > 0 {
			s.refresh.timer.Schedule(r.GetHedgeDelay()) // a seed answered during the walk
		}
		s.refresh.hasWalked = s.refresh.hasWalked || len(result.Closest) > 0
		if len(result.Closest) < keyspace.ReplicaCount {
			finish() // the walk has asked everyone
			return
		}
		r.fillBuckets(s, maxFillPassCount, finish)
	}})
}

// fillBuckets asks for contacts at a random target in each sparse bucket, and
// repeats while that yields new ones. A client asks once, for its emptiest buckets.
func (r *Router) fillBuckets(s *space, passCount int, done func()) {
	prefixes, hasProgress := s.table.getSparseBuckets(r.Random()), false
	if !r.isServer() {
		prefixes, passCount = prefixes[:min(len(prefixes), clientFillCount)], 1
	}
	host.ForEach(len(prefixes), fillConcurrency, func(index int, finish func()) {
		target := keyspace.NewRandomPosition(r.Random(), prefixes[index])
		closest := s.table.findClosest(target, 1, true)
		if len(closest) == 0 {
			finish()
			return
		}
		query := r.NewQuery(s.version, target)
		query.Prefix, query.NeedsContacts = keyspace.NewPrefix(target, maxSuggestedPrefixLength), true
		r.SendQuery(closest[0].contact.Endpoint, query, func(reply *Reply) {
			defer finish()
			if reply == nil {
				return
			}
			sampleCount := 0
			for _, i := range r.Random().Perm(len(reply.Contacts)) {
				if sampleCount < samplesPerQuery && r.Offer(reply.Contacts[i]) {
					sampleCount++
					hasProgress = true
				}
			}
		})
	}, func() {
		if !hasProgress || passCount == 1 {
			done()
			return
		}
		r.AfterFunc(r.GetHedgeDelay(), func() { r.fillBuckets(s, passCount-1, done) })
	})
}
