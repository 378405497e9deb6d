package coordinator

import (
	"encoding/binary"
	"math"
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
// Such holds are a lease bound apart, or a follower that flaps would prevent every expiry.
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
	isLost := func(index int) bool { return index != l.index && !slices.Contains(shards, index) && l.isSharded() }
	if l.host.Uptime() >= l.nextShardHoldTime && slices.ContainsFunc(l.shards, isLost) {
		l.holdExpiries()
		l.nextShardHoldTime = l.holdEnd + l.network.GetLeaseBound()
	}
	l.shards = shards
}

// findShard returns the coordinator that takes the renewals of the server at
// position. Each has an equal range of the keyspace, and the shards divide the
// ranges of the others, so a change of the shards moves few servers.
func (l *leader) findShard(position keyspace.Position) int {
	scaled := int(binary.BigEndian.Uint16(position[:])) * len(l.network.Coordinators)
	if owner := scaled >> 16; slices.Contains(l.shards, owner) {
		return owner
	}
	return l.shards[(scaled&math.MaxUint16)*len(l.shards)>>16]
}
