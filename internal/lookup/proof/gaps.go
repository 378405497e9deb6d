package proof

import (
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxServerCount bounds the servers that replies can make a search read as sources.
	maxServerCount = 256
	// maxNamedCount is one server's share of those, so that false gaps leave room for true ones.
	maxNamedCount = maxServerCount / 2
)

// JudgeGaps judges the gaps of the replicas by the replies so far. It returns nil if no
// replica has answered with a gap.
func (t *Tracker) JudgeGaps() *quorum.Evidence {
	if !slices.ContainsFunc(t.replicas, func(server *Server) bool { return server.evidence.standing != nil && t.HasAnswered(server) }) {
		return nil
	}
	for i := 0; i < len(t.servers); i++ { // updateWitness appends the sources
		if t.updateWitness(t.servers[i]) {
			t.gaps = nil
		}
	}
	if t.gaps == nil {
		t.gaps = &quorum.Evidence{Rules: t.Rules, Replicas: make([]*quorum.Witness, len(t.replicas))}
		for i, server := range t.replicas {
			t.gaps.Replicas[i] = &server.witness
		}
		for _, server := range t.replicas {
			t.IsCounted(server, t.gaps) // fills Shortfalls
		}
	}
	return t.gaps
}

// updateWitness derives a server's witness from its evidence and the view, and reports
// whether it may have changed.
func (t *Tracker) updateWitness(server *Server) bool {
	e, epoch := &server.evidence, t.view.Epoch
	if !e.isRead || !t.Freshness.IsCurrent(e.answer) {
		epoch = 0
	}
	if epoch == server.witnessEpoch {
		return false
	}
	server.witness, server.witnessEpoch = quorum.Witness{}, epoch
	switch {
	case epoch == 0:
	case e.standing != nil:
		server.witness.Incarnation = e.standing.Incarnation
		for _, interval := range e.epochs {
			span, serverCount := quorum.Span{First: interval.First, Last: interval.Last}, len(t.servers)
			if server.namedCount < maxNamedCount {
				span.Sources = t.listSources(e, interval.First)
				span.IsFull = len(span.Sources) == keyspace.ReplicaCount
			}
			server.witness.Spans, server.namedCount = append(server.witness.Spans, span), server.namedCount+len(t.servers)-serverCount
		}
		t.addRequirements(server)
	case e.isReplica && e.viewEpoch == epoch:
		if member := t.view.FindMember(server.Endpoint.ID); member != nil {
			server.witness = quorum.Witness{Incarnation: member.Incarnation, Spans: []quorum.Span{{Last: epoch}}}
		}
	}
	server.witness.IsRead = epoch != 0
	return true
}

// findGap returns the index of the gap that e names for the key in the epoch before first, or -1.
func (t *Tracker) findGap(e *Evidence, first view.Epoch) int {
	return slices.IndexFunc(e.standing.Gaps, func(gap wire.Gap) bool { return gap.Epoch+1 == first && gap.Prefix.Contains(t.Position) })
}

// listSources returns the key's replica set in the epoch before first, as e names it, or nil.
func (t *Tracker) listSources(e *Evidence, first view.Epoch) (sources []quorum.Source) {
	index := t.findGap(e, first)
	if first == 0 || index < 0 || len(t.servers) >= maxServerCount {
		return nil
	}
	gap := &e.standing.Gaps[index]
	if len(gap.MemberBits) > 0 && e.viewEpoch != t.view.Epoch {
		return nil
	}
	past := view.View{Members: slices.Clone(gap.Others)}
	for i := range t.view.Members {
		if wire.GetBit(gap.MemberBits, i) {
			past.Members = append(past.Members, t.view.Members[i])
		}
	}
	if t.hasHeldSources(&past) {
		return nil
	}
	var previous identity.PeerID
	for _, index := range past.SelectReplicas(t.Position) {
		member := &past.Members[index]
		if member.Endpoint.ID == previous {
			return nil
		}
		// The view cannot show that a server of another region has been removed, so the gap does.
		isRemoved := index < len(gap.Others) && wire.GetBit(gap.RemovedBits, index) && quorum.IsRemovalCurrent(gap.RemovalEpoch, t.view.Epoch)
		endpoint, isListed := member.Endpoint, !t.view.Prefix.Contains(member.Position()) && !isRemoved
		if listed := t.view.FindMember(endpoint.ID); listed != nil {
			endpoint, isListed = listed.Endpoint, listed.Incarnation == member.Incarnation
		}
		previous = endpoint.ID
		sources = append(sources, quorum.Source{Witness: &t.getServer(endpoint).witness, Incarnation: member.Incarnation, IsListed: isListed})
	}
	return sources
}

// hasHeldSources reports whether 3 of the key's replicas in past are suspects. A server with a gap
// there holds the key, but it may not have the reader's view yet.
func (t *Tracker) hasHeldSources(past *view.View) bool {
	return len(t.view.Suspects) >= quorum.MinHolderCount && len(slices.DeleteFunc(past.SelectReplicas(t.Position), func(index int) bool {
		return !slices.Contains(t.view.Suspects, past.Members[index].Endpoint.ID)
	})) >= quorum.MinHolderCount
}
