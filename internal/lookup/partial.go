package lookup

import (
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// isPartial reports whether a stored record or address change may be missing. Fewer
// answers than an absence quorum can miss 3 holders, or the writes of a newer view.
func (l *lookup) isPartial() bool {
	return len(l.collector.records) >= l.options.Limit || !l.isProven(proofExhaustive)
}

// isPaging reports whether some replica is still sending its pages.
func (l *lookup) isPaging() bool {
	for _, s := range l.searches {
		if direct, isDirect := s.(*directSearch); isDirect && slices.ContainsFunc(direct.replicas, func(state *server) bool { return state.isPaging }) {
			return true
		}
	}
	return false
}

// hasEveryConfirmedRecord reports whether the answers include every record and
// address change that was confirmed under their views before the lookup began.
// Unlike proofAdequate, it counts only answers with authority.
func (l *lookup) hasEveryConfirmedRecord() bool {
	var proven keyspace.Versions
	for version, s := range l.searches {
		isProven := s != nil && s.getProof() == proofExhaustive
		if direct, isDirect := s.(*directSearch); isDirect && s.getProof() == proofAdequate {
			_, answerCount := direct.countReplicas()
			isProven = answerCount >= l.Router.Network.GetQuorums().GetSourceQuorum()
		}
		if isProven {
			proven |= keyspace.NewVersions(keyspace.Version(version))
		}
	}
	return len(l.collector.records) < l.options.Limit && l.getPolicy().ProvesAbsence(proven)
}
