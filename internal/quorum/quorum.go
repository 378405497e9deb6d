// Package quorum is the arithmetic of the rules that prove STORED and NOT_FOUND.
// It does no I/O. Each size states the intersection that it gives.
package quorum

import "github.com/wayfern/wayfern/internal/keyspace"

const (
	// MinHolderCount is the number of holders at which a record counts as stored.
	MinHolderCount = 3
	// SpareCount is the replicas that a reader or a copier may omit, and still
	// include a holder of every stored record.
	SpareCount = MinHolderCount - 1
	// MaxFaultCount is the highest Rules.FaultCount at which a full replica set confirms writes.
	MaxFaultCount = keyspace.ReplicaCount - MinHolderCount
)

// Rules gives the quorum sizes of a network.
type Rules struct {
	// FaultCount is F: the members of a replica set that a confirmed write may miss.
	FaultCount int
	// HasSmallFilterQuorum lowers R to smallFilterQuorum.
	HasSmallFilterQuorum bool
}

// GetMinMemberCount returns F+3, the smallest replica set whose write quorum has
// MinHolderCount servers. A keyspace with fewer members confirms nothing.
func (r Rules) GetMinMemberCount() int { return r.FaultCount + MinHolderCount }

// GetMinMemberCountWithSuspects is GetMinMemberCount for a keyspace with suspectCount
// suspects, which the write quorum counts as replicas.
func (r Rules) GetMinMemberCountWithSuspects(suspectCount int) int {
	if suspectCount <= r.FaultCount {
		return r.GetMinMemberCount()
	}
	return max(r.GetMinMemberCount(), r.GetWriteQuorum(keyspace.ReplicaCount))
}

// GetWriteQuorum returns the acknowledgements that a write needs from replicaCount replicas.
func (r Rules) GetWriteQuorum(replicaCount int) int { return replicaCount - r.FaultCount }

// IsConfirmed reports whether the acknowledgements of one view confirm a write.
// Three must be from settled servers, because any absence quorum under an older
// view, whose leases may still run, then includes one of them.
func (r Rules) IsConfirmed(replicaCount, acknowledgedCount, settledCount int) bool {
	return replicaCount >= r.GetMinMemberCount() && acknowledgedCount >= r.GetWriteQuorum(replicaCount) && settledCount >= MinHolderCount
}

// GetListingQuorum returns the replicas of one key that take new records together without
// coordinators: a majority, or a write quorum if that is smaller, but at least MinHolderCount.
func (r Rules) GetListingQuorum(replicaCount int) int {
	return max(min(replicaCount/2+1, r.GetWriteQuorum(replicaCount)), min(replicaCount, MinHolderCount))
}

// GetSourceQuorum returns F+1. So many servers that cover an epoch have, together,
// every write that was confirmed in it.
func (r Rules) GetSourceQuorum() int { return r.FaultCount + 1 }

// GetAbsenceQuorum returns the authoritative answers that prove absence from
// replicaCount replicas. They intersect every write quorum, and any MinHolderCount replicas.
func (r Rules) GetAbsenceQuorum(replicaCount int) int {
	return max(r.GetSourceQuorum(), replicaCount-SpareCount)
}

// GetStrayQuorum returns the replicas that must have a record before a server
// that never covered its key deletes it.
func (r Rules) GetStrayQuorum() int { return max(r.GetSourceQuorum(), MinHolderCount) }
