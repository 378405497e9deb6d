package routing

import (
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

// recordSizes notes what a reply says about the numbers of servers and keys.
func (s *space) recordSizes(reply *Reply, server identity.PeerID) {
	if reply.PrefixLength > 0 {
		s.suggestions.Add(server, min(reply.PrefixLength, maxSuggestedPrefixLength))
	}
	if reply.ServerCount > 0 {
		s.serverCounts.Add(server, min(reply.ServerCount, maxServerCount))
	}
	if read := reply.Query.Read; read != nil && !read.NeedsDigests && reply.Context.ViewEpoch != 0 {
		size := 0
		for _, group := range reply.Groups {
			size += len(group)
		}
		s.groupsSize += (size - s.groupsSize) / 4
	}
}

// recordHints notes the round trips that a responder reports. A client also keeps its contacts.
func (r *Router) recordHints(reply *Reply, responder time.Duration) {
	if v := reply.Context.View; v != nil && len(reply.MemberRoundTrips) == len(v.Members) {
		for i, hint := range reply.MemberRoundTrips {
			r.latencies.addHint(v.Members[i].Endpoint, responder, hint)
		}
	}
	if r.isServer() && reply.Query.Selection != wire.SelectNextHops {
		return // it measures the contacts that it keeps
	}
	for _, referral := range reply.Contacts {
		if roundTrip := r.latencies.addHint(referral.Endpoint, responder, referral.RoundTrip); !r.isServer() && roundTrip < r.Network.RequestTimeout {
			r.addReferral(referral.Contact, roundTrip)
		}
	}
}

// recordUpperBound lowers an estimate to the duration of a call, which includes the server's work.
func (r *Router) recordUpperBound(server identity.Endpoint, duration time.Duration) {
	if e, isKnown := r.latencies.get(server); !isKnown || e.getRoundTrip() <= duration {
		return
	}
	r.latencies.set(server, duration, true)
	for _, s := range r.spaces {
		if e := s.table.entries[server.ID]; e != nil && e.contact.Endpoint == server {
			e.roundTrip = duration
		}
	}
}

func (r *Router) addReferral(contact identity.Contact, roundTrip time.Duration) {
	for _, s := range r.spaces {
		switch e := s.table.entries[contact.Endpoint.ID]; {
		case !contact.Versions.Contains(s.version):
		case e == nil:
			added := &entry{contact: contact, position: contact.Endpoint.ID.Position(), roundTrip: roundTrip, checkTime: r.Uptime(), isReferral: true}
			s.table.addReferral(added, r.Uptime()-r.Network.RefreshInterval)
		case e.isReferral:
			e.contact, e.roundTrip, e.checkTime = contact, min(e.roundTrip, roundTrip), r.Uptime()
		case e.contact.Endpoint == contact.Endpoint:
			e.roundTrip = min(e.roundTrip, roundTrip)
		}
	}
}

func (r *Router) recordSuccess(contact identity.Contact, roundTrip, now time.Duration) {
	id := contact.Endpoint.ID
	r.replyTime = now
	for version := keyspace.BaseVersion; version <= keyspace.MaxVersion; version++ {
		if contact.Versions.Contains(version) {
			r.getSpace(version)
		}
	}
	for _, s := range r.spaces {
		switch e := s.table.entries[id]; {
		case !contact.Versions.Contains(s.version):
			if e != nil {
				s.table.remove(e)
				r.notifyChange(s, e)
			}
		case e != nil:
			wasLive := e.isLive()
			if *e = (entry{contact: contact, position: e.position, roundTrip: roundTrip, checkTime: now}); !wasLive {
				r.notifyChange(s, e)
			}
		default:
			if e = (&entry{contact: contact, position: id.Position(), roundTrip: roundTrip, checkTime: now}); s.table.add(e) {
				r.notifyChange(s, e)
			}
		}
	}
	for _, w := range r.parkedWalks {
		r.AfterFunc(0, w.start)
	}
	r.parkedWalks = nil
}

func (r *Router) recordFailure(endpoint identity.Endpoint, sendTime time.Duration) {
	if r.upkeep.pacer.AddTimeout(sendTime, r.Uptime()); r.HasOverloadSigns() {
		return // a table that is emptied now would be rebuilt under the overload
	}
	for _, s := range r.spaces {
		// Calls that overlap in time count as one failure.
		e := s.table.entries[endpoint.ID]
		if e == nil || e.contact.Endpoint != endpoint || e.checkTime > sendTime && !e.isReferral {
			continue
		}
		e.checkTime = r.Uptime()
		switch e.failureCount++; {
		case e.isReferral:
			s.table.remove(e)
		case e.isLive():
			r.probe(endpoint)
		case e.failureCount == deadFailureCount:
			r.notifyChange(s, e)
		case e.failureCount >= evictionFailureCount && r.replyTime > sendTime:
			s.table.remove(e)
		}
	}
}
