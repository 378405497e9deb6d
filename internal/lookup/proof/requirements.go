package proof

import (
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
)

// addRequirements adds to a server's witness the other servers that its reply asks the
// reader to read. If those exceed its share, the server counts for nothing.
func (t *Tracker) addRequirements(server *Server) {
	e, witness := &server.evidence, &server.witness
	if e.requirements == nil {
		return
	}
	isWithinLimit := len(e.requirements.Gaps) == len(e.standing.Gaps)
	listWitnesses := func(holders wire.PossibleHolders) (witnesses []*quorum.Witness) {
		for _, holder := range holders {
			endpoint, serverCount := holder.Endpoint, len(t.servers)
			if !isWithinLimit || !holder.Keys.Contains(t.Position) {
				continue
			}
			if listed := t.view.FindMember(endpoint.ID); listed != nil {
				endpoint = listed.Endpoint
			} else if t.view.Prefix.Contains(endpoint.ID.Position()) {
				continue
			}
			if isWithinLimit = max(server.namedCount, len(witnesses)) < maxNamedCount && serverCount < maxServerCount; isWithinLimit {
				witnesses = append(witnesses, &t.getServer(endpoint).witness)
				server.namedCount += len(t.servers) - serverCount
			}
		}
		return witnesses
	}
	witness.Dependencies = listWitnesses(e.requirements.Dependencies)
	for i := range witness.Spans {
		if span := &witness.Spans[i]; span.Sources != nil && isWithinLimit {
			displacement := e.requirements.Gaps[t.findGap(e, span.First)]
			span.Displaced, span.IsDisplacedOutdated = listWitnesses(displacement.Displaced), !quorum.IsRemovalCurrent(displacement.CurrentEpoch, t.view.Epoch)
		}
	}
	if !isWithinLimit {
		*witness = quorum.Witness{}
	}
}
