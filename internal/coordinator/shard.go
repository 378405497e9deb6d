package coordinator

import (
	"encoding/binary"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// minShardCount keeps one follower from carrying more than the leader alone would.
const minShardCount = 2

// isSharded reports whether the followers take the servers' renewals.
func (c *Coordinator) isSharded() bool {
	return c.roster.GetMembership(keyspace.BaseVersion).GetMemberCount() > c.network.ShardThreshold
}

// updateShards divides the keyspace among the followers that answer. The servers
// of one that has fallen silent need a timeout to move, so nothing expires meanwhile.
func (l *leader) updateShards() {
	var shards []int
	for index := range l.network.Coordinators {
		if l.isSharded() && index != l.index && l.node.IsResponsive(index) {
			shards = append(shards, index)
		}
	}
	if len(shards) < minShardCount {
		shards = append(shards, l.index)
	}
	if slices.ContainsFunc(l.shards, func(index int) bool { return index != l.index && !slices.Contains(shards, index) && l.isSharded() }) {
		l.holdExpiries()
	}
	l.shards = shards
}

// findShard returns the coordinator that takes the renewals of the server at position.
func (l *leader) findShard(position keyspace.Position) int {
	return l.shards[int(binary.BigEndian.Uint16(position[:]))*len(l.shards)>>16]
}
