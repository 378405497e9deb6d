package routing

import (
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxProbeCount bounds the probes in flight.
	maxProbeCount = 128
	// idleProbeTickCount is the probe intervals for which a reply proves liveness.
	idleProbeTickCount = 6
)

// getActiveVersions returns the keyspaces whose tables are kept full: those
// spoken here, those that the policy makes this peer delegate to, and those of Activate.
func (r *Router) getActiveVersions() keyspace.Versions {
	own, policy := r.config.Self.Versions, r.Directory.GetPolicy()
	versions := own | policy.GetReadKeyspaces(own.Max()) | policy.GetWriteKeyspaces(own.Max())
	for _, s := range r.spaces {
		if r.Uptime() < s.refresh.activeUntil {
			versions |= keyspace.NewVersions(s.version)
		}
	}
	return versions
}

// Activate keeps the table of version full for a refresh interval, even if the policy does not name that keyspace.
func (r *Router) Activate(version keyspace.Version) {
	r.getSpace(version).refresh.activeUntil = r.Uptime() + r.Network.RefreshInterval
}

// IsReady reports whether the peer has walked the base keyspace and still has
// live contacts there. A server must also have had a contact in every bucket outside its regions.
func (r *Router) IsReady() bool {
	s := r.getSpace(keyspace.BaseVersion)
	return s.refresh.hasJoined && s.table.getLiveCount() > 0 && !slices.ContainsFunc(r.spaces, r.isUnseeded)
}

// IsConnected reports whether a server has answered a query, and so brought the
// policy up to date, within the time that probes of an idle table take.
func (r *Router) IsConnected() bool {
	return r.replyTime > 0 && r.Uptime()-r.replyTime < 2*idleProbeTickCount*r.Network.ProbeInterval
}

// FollowIntervals shortens the waits that began under longer intervals.
func (r *Router) FollowIntervals() {
	r.maintenanceTimer.LimitDelay(host.Jitter(r, r.Network.ProbeInterval))
	for _, s := range r.spaces {
		s.refresh.timer.LimitDelay(host.Jitter(r, r.Network.RefreshInterval))
	}
}

// maintain runs once per ProbeInterval.
func (r *Router) maintain() {
	r.maintenanceTimer.Schedule(host.Jitter(r, r.Network.ProbeInterval))
	r.startDueRefreshes()
	for _, s := range r.spaces {
		s.table.trim()
	}
	if r.tickCount++; r.isServer() {
		r.probeLeastRecent((*entry).isAnswered)
		for _, version := range r.config.Self.Versions.List() {
			r.seedEmptyBuckets(r.getSpace(version))
		}
	} else {
		r.maintainClient()
	}
}

// maintainClient renews one segment of one table in every idle period, and checks one of each table in every
// tick. Referrals replace most liveness probes, since the servers that name them make those.
func (r *Router) maintainClient() {
	versions, segmentIndex := r.getActiveVersions().List(), r.tickCount%segmentCount
	if r.tickCount%idleProbeTickCount == 0 {
		turn := r.tickCount / idleProbeTickCount
		segmentIndex = turn / len(versions) % segmentCount
		r.getSpace(versions[turn%len(versions)]).refresh.segments[segmentIndex].sourceCost = 0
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
			r.fillSegment(s, segmentIndex, func(bool) {})
		}
	}
}

// probeLeastRecent probes a matching entry of any table that hasUpgraded, or else the one
// that has gone unchecked the longest, if that is more than an idle period.
func (r *Router) probeLeastRecent(matches func(*entry) bool) {
	var oldest *entry
	for _, s := range r.spaces {
		for e := range s.table.listEntries() {
			if matches(e) && e.hasUpgraded {
				e.hasUpgraded = false
				r.probe(e.contact.Endpoint)
				return
			}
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
func (r *Router) newProbeQuery() *Query {
	return &Query{Query: wire.Query{Context: r.Directory.NewContext(keyspace.BaseVersion, nil, nil)}}
}

func (r *Router) sendProbe(endpoint identity.Endpoint) {
	query := r.newProbeQuery()
	// After a timeout only a real query counts, or a server that answers nothing
	// but probes would stay live forever.
	if e := r.findEntry(endpoint); e != nil && e.failureCount > 0 {
		query.NeedsContacts, query.Prefix = true, keyspace.NewPrefix(e.position, maxSuggestedPrefixLength)
	}
	r.SendQuery(endpoint, query, func(reply *Reply, _ error) {
		if delete(r.probing, endpoint); len(r.probing) == 0 {
			r.probing = map[identity.Endpoint]bool{} // a map keeps the memory of its largest size
		}
		// Under overload no timeout counts, so the probes would never end, and take every turn of a silent peer.
		if e := r.findEntry(endpoint); reply == nil && e != nil && e.failureCount == 1 && !r.HasOverloadSigns() {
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
			e.hasUpgraded = e.hasUpgraded || !e.contact.Versions.ContainsAll(contact.Versions)
			return !e.isLive() || e.contact.Endpoint != contact.Endpoint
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
