package lookup

import (
	"slices"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxServerCount bounds the servers that replies can make a search read as sources.
	maxServerCount = 256
	// maxNamedCount is one server's share of those, so that false gaps leave room for true ones.
	maxNamedCount = maxServerCount / 2
)

// evidence is what a server's pages, all together, prove about the searched key.
type evidence struct {
	answer
	// viewEpoch is that of the server's view, or 0 if it is outside the key's region.
	viewEpoch view.Epoch
	// isReplica means that the server has authority under that view, but for any gaps.
	isReplica bool
	// standing is nil if the server has authority, or covers nothing.
	standing *wire.Standing
	// epochs is what standing covers of the key.
	epochs coverage.Epochs
	// requirements is those of standing, or nil.
	requirements *wire.Requirements
	// isRead means that the lookup has all the server's records of the key.
	isRead bool
}

func (e *evidence) isEmpty() bool { return !e.isReplica && e.standing == nil }

func (e *evidence) isAuthoritative() bool { return e.isReplica && e.standing == nil }

// isWithheld reports whether a replica has no gap, but withholds its latest epochs until
// it has pulled from the other replicas. A read of all of them sees what those pulls would.
func (e *evidence) isWithheld() bool {
	return e.isReplica && len(e.epochs) == 1 && e.epochs[0].First == 0 && e.epochs[0].Last < e.viewEpoch
}

// isContinuedBy reports whether the next page was read with all the standing of the earlier ones.
func (e *evidence) isContinuedBy(next *evidence) bool {
	return e.viewEpoch == next.viewEpoch && e.isReplica == next.isReplica && (e.standing == nil) == (next.standing == nil) &&
		(e.standing == nil || e.standing.Incarnation == next.standing.Incarnation) &&
		slices.EqualFunc(e.epochs, next.epochs, func(a, b coverage.Interval) bool { return a.First == b.First && a.Last <= b.Last })
}

// newEvidence judges a reply and the pages before it.
func (s *directSearch) newEvidence(reply *routing.Reply, previous *continuation) evidence {
	e := evidence{answer: answer{sendTime: reply.SendTime, policySequence: reply.Context.PolicySequence, version: s.scheme.Version()}, viewEpoch: reply.Context.ViewEpoch}
	e.isRead = reply.IsCountable && !reply.IsRefused && !s.lookup.isRefused() && reply.Versions.Contains(s.scheme.Version())
	switch {
	case !e.isRead:
	case reply.Authoritative.Contains(s.position):
		e.isReplica = e.viewEpoch != 0
	case reply.Standing != nil:
		if e.epochs = reply.Standing.Coverage.FindEpochs(s.position); len(e.epochs) > 0 {
			e.requirements = reply.Requirements
			e.standing, e.isReplica = reply.Standing, e.viewEpoch != 0 && reply.Standing.Conditional.Contains(s.position)
		}
	}
	switch {
	case previous == nil:
		return e
	case previous.evidence.isContinuedBy(&e):
		return previous.evidence
	}
	return evidence{}
}

// hasAnswered reports whether a server has answered as a replica of the present view,
// with authority or with gaps.
func (s *directSearch) hasAnswered(state *server) bool {
	return state.evidence.isReplica && state.evidence.viewEpoch == s.view.Epoch && s.lookup.isCurrent(state.evidence.answer)
}

// isCounted reports whether a replica's answer counts towards the absence quorum.
// gaps is the latest result of judgeGaps.
func (s *directSearch) isCounted(state *server, gaps *quorum.Evidence) bool {
	if state.evidence.isWithheld() {
		return s.haveAllAnswered() && gaps.HasReadAllListed()
	}
	return s.hasAnswered(state) && (state.evidence.isAuthoritative() || gaps.IsComplete(&state.witness, s.view.Epoch))
}

func (s *directSearch) haveAllAnswered() bool {
	return !slices.ContainsFunc(s.replicas, func(state *server) bool { return !s.hasAnswered(state) })
}

// judgeGaps judges the gaps of the replicas by the replies so far. It returns nil if no
// replica has answered with a gap.
func (s *directSearch) judgeGaps() *quorum.Evidence {
	if !slices.ContainsFunc(s.replicas, func(state *server) bool { return state.evidence.standing != nil && s.hasAnswered(state) }) {
		return nil
	}
	for i := 0; i < len(s.servers); i++ { // updateWitness appends the sources
		if s.updateWitness(s.servers[i]) {
			s.gaps = nil
		}
	}
	if s.gaps == nil {
		s.gaps = &quorum.Evidence{Rules: s.router.Network.GetQuorums(), Replicas: make([]*quorum.Witness, len(s.replicas))}
		for i, state := range s.replicas {
			s.gaps.Replicas[i] = &state.witness
		}
		for _, state := range s.replicas {
			s.isCounted(state, s.gaps) // fills Shortfalls
		}
	}
	return s.gaps
}

// updateWitness derives a server's witness from its evidence and the view, and reports
// whether it may have changed.
func (s *directSearch) updateWitness(state *server) bool {
	e, epoch := &state.evidence, s.view.Epoch
	if !e.isRead || !s.lookup.isCurrent(e.answer) {
		epoch = 0
	}
	if epoch == state.witnessEpoch {
		return false
	}
	state.witness, state.witnessEpoch = quorum.Witness{}, epoch
	switch {
	case epoch == 0:
	case e.standing != nil:
		state.witness.Incarnation = e.standing.Incarnation
		for _, interval := range e.epochs {
			span, serverCount := quorum.Span{First: interval.First, Last: interval.Last}, len(s.servers)
			if state.namedCount < maxNamedCount {
				span.Sources = s.listSources(e, interval.First)
				span.IsFull = len(span.Sources) == keyspace.ReplicaCount
			}
			state.witness.Spans, state.namedCount = append(state.witness.Spans, span), state.namedCount+len(s.servers)-serverCount
		}
		s.addRequirements(state)
	case e.isReplica && e.viewEpoch == epoch:
		if member := s.view.FindMember(state.endpoint.ID); member != nil {
			state.witness = quorum.Witness{Incarnation: member.Incarnation, Spans: []quorum.Span{{Last: epoch}}}
		}
	}
	state.witness.IsRead = epoch != 0
	return true
}

// setEvidence replaces what a server's earlier reads have proven.
func (s *directSearch) setEvidence(state *server, e evidence) {
	state.evidence, state.witness, state.witnessEpoch, s.gaps = e, quorum.Witness{}, 0, nil
}

// findGap returns the index of the gap that e names for the key in the epoch before first, or -1.
func (s *directSearch) findGap(e *evidence, first view.Epoch) int {
	return slices.IndexFunc(e.standing.Gaps, func(gap wire.Gap) bool { return gap.Epoch+1 == first && gap.Prefix.Contains(s.position) })
}

// listSources returns the key's replica set in the epoch before first, as e names it, or nil.
func (s *directSearch) listSources(e *evidence, first view.Epoch) (sources []quorum.Source) {
	index := s.findGap(e, first)
	if first == 0 || index < 0 || len(s.servers) >= maxServerCount {
		return nil
	}
	gap := &e.standing.Gaps[index]
	if len(gap.MemberBits) > 0 && e.viewEpoch != s.view.Epoch {
		return nil
	}
	past := view.View{Members: slices.Clone(gap.Others)}
	for i := range s.view.Members {
		if wire.GetBit(gap.MemberBits, i) {
			past.Members = append(past.Members, s.view.Members[i])
		}
	}
	if s.hasHeldSources(&past) {
		return nil
	}
	var previous identity.PeerID
	for _, index := range past.SelectReplicas(s.position) {
		member := &past.Members[index]
		if member.Endpoint.ID == previous {
			return nil
		}
		// The view cannot show that a server of another region has been removed, so the gap does.
		isRemoved := index < len(gap.Others) && wire.GetBit(gap.RemovedBits, index) && quorum.IsRemovalCurrent(gap.RemovalEpoch, s.view.Epoch)
		endpoint, isListed := member.Endpoint, !s.view.Prefix.Contains(member.Position()) && !isRemoved
		if listed := s.view.FindMember(endpoint.ID); listed != nil {
			endpoint, isListed = listed.Endpoint, listed.Incarnation == member.Incarnation
		}
		previous = endpoint.ID
		sources = append(sources, quorum.Source{Witness: &s.getServer(endpoint).witness, Incarnation: member.Incarnation, IsListed: isListed})
	}
	return sources
}
