package lookup

import (
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
)

// addRequirements adds to a server's witness the other servers that its reply asks the
// reader to read. If those exceed its share, the server counts for nothing.
func (s *directSearch) addRequirements(state *server) {
	e, witness := &state.evidence, &state.witness
	if e.requirements == nil {
		return
	}
	isWithinLimit := len(e.requirements.Gaps) == len(e.standing.Gaps)
	listWitnesses := func(holders wire.PossibleHolders) (witnesses []*quorum.Witness) {
		for _, holder := range holders {
			endpoint, serverCount := holder.Endpoint, len(s.servers)
			if !isWithinLimit || !holder.Keys.Contains(s.position) {
				continue
			}
			if listed := s.view.FindMember(endpoint.ID); listed != nil {
				endpoint = listed.Endpoint
			} else if s.view.Prefix.Contains(endpoint.ID.Position()) {
				continue
			}
			if isWithinLimit = max(state.namedCount, len(witnesses)) < maxNamedCount && serverCount < maxServerCount; isWithinLimit {
				witnesses = append(witnesses, &s.getServer(endpoint).witness)
				state.namedCount += len(s.servers) - serverCount
			}
		}
		return witnesses
	}
	witness.Dependencies = listWitnesses(e.requirements.Dependencies)
	for i := range witness.Spans {
		if span := &witness.Spans[i]; span.Sources != nil && isWithinLimit {
			displacement := e.requirements.Gaps[s.findGap(e, span.First)]
			span.Displaced, span.IsDisplacedOutdated = listWitnesses(displacement.Displaced), !quorum.IsRemovalCurrent(displacement.CurrentEpoch, s.view.Epoch)
		}
	}
	if !isWithinLimit {
		*witness = quorum.Witness{}
	}
}
