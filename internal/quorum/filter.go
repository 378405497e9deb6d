package quorum

import "github.com/wayfern/wayfern/internal/keyspace"

// FilterSourceQuorum is Q for a full replica set. So many servers that cover an epoch include one
// with each filter entry that was confirmed in it, whatever the size of its replica set.
const FilterSourceQuorum = keyspace.ReplicaCount - keyspace.ReplicaCount/2

// smallFilterQuorum is the lowest R that lab/filtermodel checks.
const smallFilterQuorum = 12

// GetIntentQuorum returns P, the replicas that must sync an intent: a majority.
func (r Rules) GetIntentQuorum(replicaCount int) int { return replicaCount/2 + 1 }

// GetFilterSourceQuorum returns Q, the fewest of replicaCount replicas that intersect every intent quorum.
func (r Rules) GetFilterSourceQuorum(replicaCount int) int {
	return max(replicaCount-r.GetIntentQuorum(replicaCount)+1, 1)
}

// GetFilterAbsenceQuorum returns R, the leased replicas without a filter entry that prove absence. It is
// never below FilterSourceQuorum, since the survivors of a shrunken replica set can all lack an entry.
func (r Rules) GetFilterAbsenceQuorum(replicaCount int) int {
	if r.HasSmallFilterQuorum {
		replicaCount = min(replicaCount, smallFilterQuorum+SpareCount)
	}
	return max(FilterSourceQuorum, replicaCount-SpareCount)
}

// IsIntentConfirmed reports whether the acknowledgements of one view make an intent's expiry a deadline.
// The settled ones intersect every filter absence quorum under an older view, whose leases may still run.
func (r Rules) IsIntentConfirmed(replicaCount, acknowledgedCount, settledCount int) bool {
	return acknowledgedCount >= r.GetIntentQuorum(replicaCount) && settledCount > replicaCount-r.GetFilterAbsenceQuorum(replicaCount)
}
