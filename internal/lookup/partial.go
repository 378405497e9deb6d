package lookup

import (
	"slices"

	"github.com/wayfern/wayfern/internal/lookup/proof"
)

// isPartial reports whether a stored record or address change may be missing. Fewer
// answers than an absence quorum can miss 3 holders, or the writes of a newer view.
// An unsettled claim may have been withdrawn.
func (l *lookup) isPartial() bool {
	return len(l.collector.records) >= l.options.Limit || !l.isProven(proof.Exhaustive) || len(l.listUnsettledClaims()) > 0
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
