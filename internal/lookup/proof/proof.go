// Package proof is the rule for NOT_FOUND. It judges the replies of one lookup, sends
// nothing and has no timer. The caller chooses which servers to ask and when, and that
// can delay a proof but not falsify one.
//
// Invariants:
//
//  1. A replica counts only by a read that has shown all its claims of the key: no
//     truncated reply, no page with a successor, and every page under one standing.
//  2. It counts only under the reader's newest view and policy, and only while no
//     renewal can have arrived unseen since the read began (Freshness).
//  3. A replica with a gap counts only once the servers from which it would copy are
//     read (quorum.Evidence). One server can name at most half of the servers to read.
//  4. A keyspace is Exhaustive only with an absence quorum of such replicas, and while no
//     server has named a first page that the reader lacks, so one holder's record is found.
//  5. It is also Exhaustive, whatever holds exist, if R leased replicas of that view lack the
//     key in their filters, and so do Q servers that cover each epoch (IsAbsentFromFilters).
//  6. A record is absent only if the policy accepts the Exhaustive keyspaces, and they include
//     each earlier one that providers must write (IsAbsent).
package proof

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// Level is how much of a keyspace's stored records a lookup has seen.
type Level uint8

// The levels, in ascending order.
const (
	None Level = iota
	// Adequate ends a lookup that has a provider: as many replies of any kind as
	// an absence quorum, which include one of any 3 replicas.
	Adequate
	// Exhaustive is an absence quorum, which includes every record on 3 holders, or filters that rule out any record.
	Exhaustive
)

// GetEarlierKeyspaces returns those in which a reader of readerVersion needs absence beside its own.
// With skipsOldReads a complete keyspace is enough, since it has every stored record.
func GetEarlierKeyspaces(p *policy.Policy, readerVersion keyspace.Version, skipsOldReads bool) keyspace.Versions {
	if skipsOldReads && p.Complete.Contains(readerVersion) {
		return 0
	}
	return p.GetEarlierRequired(readerVersion)
}

// IsAbsent reports whether a reader that has found no record, and whose proofs are Exhaustive
// in the keyspaces exhaustive, may report NOT_FOUND under p. earlier is from GetEarlierKeyspaces.
func IsAbsent(p *policy.Policy, earlier, exhaustive keyspace.Versions) bool {
	return p.ProvesAbsence(exhaustive) && exhaustive.ContainsAll(earlier)
}

// JudgeBridges returns the level of a keyspace that the reader cannot read itself. answers
// has one element for each bridge that has reported an absence quorum.
func JudgeBridges(answers []Answer, freshness *Freshness) Level {
	if len(answers) >= wire.DelegateCount && freshness.AreCurrent(answers) {
		return Exhaustive
	}
	return None
}
