package roster

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
)

// depletion caches the result of findDepletion. It is derived, and not in a snapshot.
type depletion struct {
	// rootEpoch is that of the last view of the whole keyspace when epoch was computed.
	rootEpoch, epoch view.Epoch
}

// IsRedundant reports whether no lookup depends on a keyspace: under both the latest and the installed
// policy, the base keyspace has every record, and this one proves no absence alone.
func (r *Roster) IsRedundant(version keyspace.Version) bool {
	latest, installed := r.GetPolicy().Complete, r.GetInstalledPolicy().Complete
	return (latest & installed).Contains(keyspace.BaseVersion) && !(latest | installed).Contains(version)
}

// GetKeyspaceWaivers is GetWaivers for a member of one keyspace.
//
// A rollback may leave a later keyspace with fewer than F+3 servers, which may be too few
// sources for the epochs before. Those are waived while it is redundant. It is complete only
// after a whole horizon with F+3 members, by when their writes have expired.
func (r *Roster) GetKeyspaceWaivers(version keyspace.Version, region keyspace.Prefix) []policy.Waiver {
	waivers := r.GetWaivers(region)
	if !r.IsRedundant(version) {
		return waivers
	}
	if epoch := r.GetMembership(version).findDepletion(r.parameters.GetQuorums().GetMinMemberCount()); epoch > r.floor {
		waivers = append(waivers[:min(len(waivers), policy.MaxWaiverCount-1)], policy.Waiver{Epoch: epoch - 1})
	}
	return waivers
}

// findDepletion returns the last epoch in which the members and suspects fell below
// minCount, or 0. So few are in one region, so only a new view of the root changes it.
func (m *Membership) findDepletion(minCount int) view.Epoch {
	spans := m.spans[keyspace.Prefix{}]
	if len(spans) == 0 {
		return 0
	}
	if rootEpoch := spans[len(spans)-1].first; rootEpoch != m.depletion.rootEpoch {
		m.depletion = depletion{rootEpoch: rootEpoch}
		differences, count := m.sumCountChanges(rootEpoch), 0
		for _, epoch := range slices.Sorted(maps.Keys(differences)) {
			if count >= minCount && count+differences[epoch] < minCount {
				m.depletion.epoch = epoch
			}
			count += differences[epoch]
		}
	}
	return m.depletion.epoch
}

// sumCountChanges returns by how much each epoch up to last changed the number of members and suspects.
func (m *Membership) sumCountChanges(last view.Epoch) map[view.Epoch]int {
	differences := map[view.Epoch]int{}
	for _, server := range m.byID {
		wasCounted := false
		for _, change := range server.changes {
			isCounted := change.status.isMember || change.status.isSuspect
			if change.epoch <= last && isCounted && !wasCounted {
				differences[change.epoch]++
			} else if change.epoch <= last && wasCounted && !isCounted {
				differences[change.epoch]--
			}
			wasCounted = isCounted
		}
	}
	return differences
}
