package consensus

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

// The Raft group follows the committed number of coordinators one member at a time.
// An added coordinator joins as a wiped disk does. The counters never shrink, so one
// that takes the index of a removed coordinator starts a later generation.

// ApplyRevision replaces Config.Count and Config.ElectionTimeout with committed values.
// It discards a log that does not belong to the history that began in rebuildEpoch.
func (n *Node) ApplyRevision(count int, electionTimeout time.Duration, rebuildEpoch uint64) {
	n.config.Count, n.config.ElectionTimeout, n.isCountCommitted = count, electionTimeout, true
	n.recovery.hasHistory = true // only a founded network has revisions
	n.extendCounters(count)
	clear(n.peers[count:])
	n.followHistory(history(rebuildEpoch))
}

func (n *Node) extendCounters(count int) {
	for len(n.recovery.counters) < count {
		n.recovery.counters = append(n.recovery.counters, 0)
	}
}

// isCountPlausible reports whether counters has the length of the network file, or
// a revision overrides that file.
func (n *Node) isCountPlausible(counters []uint64) bool {
	return n.isCountCommitted || len(counters) == n.config.Count
}

// LimitGroup makes a leader remove the members from index count on, itself included,
// before a revision does. It adds them again once the limit has been raised.
func (n *Node) LimitGroup(count int) { n.groupLimit = count }

// RetireMember is LimitGroup for the member with index alone, or for none if index is -1.
func (n *Node) RetireMember(index int) { n.retiredIndex = index }

func (n *Node) getGroupSize() int { return min(n.config.Count, n.groupLimit) }

// HasRemovedMember reports whether the Raft group has yet to shrink.
func (n *Node) HasRemovedMember() bool {
	_, exists := n.findRemovedMember()
	return exists
}

func (n *Node) findRemovedMember() (id uint64, exists bool) {
	for _, id := range slices.Concat(n.membership.GetVoters(), n.membership.GetLearners()) {
		if index := getCoordinatorIndex(id); n.isCountCommitted && (index >= n.getGroupSize() || index == n.retiredIndex) {
			return id, true
		}
	}
	return 0, false
}

// CountResponsiveVoters counts, on the leader, the voters with a selected index that
// answer from their listed disk. quorum is a majority of all voters.
func (n *Node) CountResponsiveVoters(isSelected func(index int) bool) (count, quorum int) {
	voters := n.membership.GetVoters()
	for _, id := range voters {
		if index := getCoordinatorIndex(id); isSelected(index) && n.getPeerID(index) == id && (index == n.config.Index || n.IsResponsive(index)) {
			count++
		}
	}
	return count, identity.GetMajority(len(voters))
}
