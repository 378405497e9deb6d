package lookup

import "github.com/wayfern/wayfern/internal/keyspace"

// hasEveryConfirmedRecord reports whether the answers include every record and
// address change that was confirmed before the lookup began. Unlike proofAdequate,
// it counts only answers with authority.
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
