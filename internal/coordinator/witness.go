package coordinator

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// To the coordinators that missed its last writes, a restored backup looks like a restart.
// But each server knows a committed epoch, and names it in every renewal. So until a
// restarted coordinator has followed a leader, it votes for no log that ends earlier.
const (
	// maxWitnessCount bounds each set of witnesses.
	maxWitnessCount = 1024
	// minObjectionCount keeps one or two faulty servers from preventing an election.
	minObjectionCount = 3
)

// witnesses has the epochs that servers know.
type witnesses struct {
	// others counts only while members is empty, as when the roster predates every running server.
	members, others map[identity.PeerID]view.Epoch
}

// recordWitness takes any renewal that a server sends to this process.
func (c *Coordinator) recordWitness(id identity.PeerID, request *wire.Renew) {
	if c.node.HasFollowedLeader() {
		return
	}
	epochs := c.witnesses.others
	if c.roster.GetMembership(keyspace.BaseVersion).FindServer(id).IsMember() {
		epochs = c.witnesses.members
	}
	if _, isKnown := epochs[id]; isKnown || len(epochs) < maxWitnessCount {
		epochs[id] = max(epochs[id], request.GetKnownEpoch())
	}
}

// isLogWitnessed implements consensus.Config.IsLogWitnessed.
func (c *Coordinator) isLogWitnessed(index int, haveAllReplied bool) bool {
	epochs, logEpoch := c.witnesses.members, c.fellows[index].epoch
	if len(epochs) == 0 {
		epochs = c.witnesses.others
	}
	if len(epochs) == 0 {
		return haveAllReplied || c.roster.GetMembership(keyspace.BaseVersion).GetMemberCount() == 0
	}
	if index == c.index {
		logEpoch = c.getLogEpoch()
	}
	objectionCount, limit := 0, identity.GetMajority(len(epochs))
	for _, epoch := range epochs {
		if epoch > logEpoch {
			objectionCount++
		}
	}
	if !haveAllReplied {
		limit = min(limit, minObjectionCount)
	}
	return objectionCount < limit
}

// getLogEpoch returns wire.Sender.Epoch.
func (c *Coordinator) getLogEpoch() view.Epoch {
	var entry roster.Entry
	if _, hasLeader := c.node.FindLeader(); hasLeader || codec.Decode(c.node.FindLastProposal(), &entry) != nil {
		return c.roster.GetEpoch()
	}
	return entry.Epoch
}
