package routing

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// A reply has this many of the cheapest next hops, and of likely replicas beyond them.
	cheapHopCount   = 4
	replicaHopCount = 2
	// spreadBitCount divides a prefix into the parts that a selection of near contacts covers evenly.
	spreadBitCount = 3
)

// AnswerQuery fills the routing fields of reply, and considers the sender for the tables.
func (r *Router) AnswerQuery(from netip.AddrPort, query *wire.Query, reply *wire.QueryReply) {
	// The address check keeps a query from directing probes at a third party.
	if sender := query.Sender; sender != nil && sender.Endpoint.Address.Addr() == from.Addr().Unmap() {
		r.Offer(*sender)
		r.refreshMemberPrekey(sender.Endpoint, query.SenderPrekeyExpiry)
	}
	if query.NeedsPrekey {
		reply.Prekey = r.GetPrekey()
	}
	s, now := r.getSpace(query.Context.Keyspace), r.Now()
	reply.Versions, reply.Time = r.config.Self.Versions, now.UnixMilli()
	reply.Timestamp = r.Policy.AnswerRequest(query.TimestampRequest)
	if v := r.findOwnView(s.version); v != nil {
		reply.ServerCount = v.EstimateServerCount()
	}
	if !query.NeedsContacts {
		return
	}
	var selected []*entry
	switch query.Selection {
	case wire.SelectNextHops:
		selected = s.table.selectNextHops(query.Prefix.First(), r.getServerCount(s))
	case wire.SelectNearest:
		selected = s.table.selectNearest(query.Prefix, query.MaxRoundTrip.Duration())
	default:
		selected = s.table.selectClosest(query.Prefix)
	}
	reply.Contacts = make([]wire.Referral, len(selected))
	for i, e := range selected {
		reply.Contacts[i] = wire.Referral{Contact: e.contact, RoundTrip: wire.NewRoundTrip(e.roundTrip)}
		if query.NeedsContactPrekeys {
			reply.Contacts[i].Prekey = r.findSharedPrekey(e.contact.Endpoint.ID, now)
		}
	}
}

// GetMemberRoundTrips returns wire.QueryReply.MemberRoundTrips for v.
func (r *Router) GetMemberRoundTrips(v *view.View) []wire.RoundTrip {
	hints := make([]wire.RoundTrip, len(v.Members))
	for i := range v.Members {
		hints[i] = r.latencies.newHint(v.Members[i].Endpoint)
	}
	return hints
}

// selectClosest returns the ReplicaCount live entries closest to prefix, and those
// that prefix is too short to rank against the last of them.
func (t *table) selectClosest(prefix keyspace.Prefix) []*entry {
	closest := t.findClosest(prefix.First(), wire.MaxContactCount, (*entry).isLive)
	for i := keyspace.ReplicaCount; i < len(closest); i++ {
		if closest[i].position.CountCommonBits(&closest[i-1].position) < prefix.Len() {
			return closest[:i]
		}
	}
	return closest
}

// selectNextHops returns the entries through which a reader near this server
// reaches a replica of target soonest. They include likely replicas, or else the closest entry.
func (t *table) selectNextHops(target keyspace.Position, serverCount int) (selected []*entry) {
	type hop struct {
		*entry
		rank float64
		cost time.Duration
	}
	hops, maxRank := make([]hop, 0, approachCandidateCount), max(estimateRank(&target, &t.self, serverCount), likelyRank)
	for _, e := range t.findClosest(target, approachCandidateCount, (*entry).isResponsive) {
		rank := estimateRank(&target, &e.position, serverCount)
		if rank > maxRank {
			break
		}
		hops = append(hops, hop{e, rank, estimateCost(e.roundTrip, rank)})
	}
	replicaRank := float64(likelyRank)
	if len(hops) > 0 {
		replicaRank = max(replicaRank, hops[0].rank)
	}
	slices.SortStableFunc(hops, func(a, b hop) int { return cmp.Compare(a.cost, b.cost) })
	replicaCount := 0
	for i, h := range hops {
		if isReplica := h.rank <= replicaRank; i < cheapHopCount || isReplica && replicaCount < replicaHopCount {
			if selected = append(selected, h.entry); isReplica {
				replicaCount++
			}
		}
	}
	return selected
}

// selectNearest returns the fastest entries under prefix, equally many of each
// part of it. A maxRoundTrip of 0 is no limit.
func (t *table) selectNearest(prefix keyspace.Prefix, maxRoundTrip time.Duration) (selected []*entry) {
	var entries []*entry
	for e := range t.listEntries() {
		if e.isResponsive() && prefix.Contains(e.position) && (maxRoundTrip == 0 || e.roundTrip <= maxRoundTrip) {
			entries = append(entries, e)
		}
	}
	slices.SortStableFunc(entries, func(a, b *entry) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	counts := map[keyspace.Prefix]int{}
	for _, e := range entries {
		part := keyspace.NewPrefix(e.position, min(prefix.Len()+spreadBitCount, keyspace.BitCount))
		if counts[part]++; counts[part] <= wire.NearestContactCount>>spreadBitCount {
			selected = append(selected, e)
		}
	}
	return selected
}
