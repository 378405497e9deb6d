package coordinator

import (
	"maps"
	"net/netip"
	"slices"
	"time"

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
	// witnessIntervalCount is the renewal intervals within which a running server calls. If
	// all coordinators have answered, they wait no longer.
	witnessIntervalCount = 3
)

// witnesses has the epochs that servers know. A server that knows none has 1.
type witnesses struct {
	// others counts only while members is empty, as when the roster predates every running server.
	members, others map[identity.PeerID]view.Epoch
	// addresses has the advertised ones of up to maxSurveyedCount of them.
	addresses map[identity.PeerID]netip.AddrPort
	// viewSources has the latest caller in each part of the keyspace, by getViewSourceIndex.
	viewSources map[uint16]identity.Endpoint
	// startTime is that of this process.
	startTime time.Duration
}

// needsWitnesses reports whether this or another coordinator may be about to vote after a restart.
func (c *Coordinator) needsWitnesses() bool {
	_, hasLeader := c.node.FindLeader()
	return !hasLeader || !c.node.HasFollowedLeader()
}

// recordWitness takes any renewal that a server sends to this process.
func (c *Coordinator) recordWitness(id identity.PeerID, request *wire.Renew) {
	if !c.needsWitnesses() {
		return
	}
	epochs := c.witnesses.others
	if c.roster.GetMembership(keyspace.BaseVersion).FindServer(id).IsMember() {
		epochs = c.witnesses.members
	}
	if _, isKnown := epochs[id]; isKnown || len(epochs) < maxWitnessCount {
		epochs[id] = max(epochs[id], request.GetKnownEpoch(), 1)
	}
	if checkRenew(request) != nil {
		return
	}
	c.witnesses.viewSources[getViewSourceIndex(id)] = getListedEndpoint(id, request)
	if _, isKnown := c.witnesses.addresses[id]; isKnown || len(c.witnesses.addresses) < maxSurveyedCount {
		c.witnesses.addresses[id] = getListedEndpoint(id, request).Address
	}
}

// forgetWitnesses keeps the epochs of one election from vouching for a log in a later one.
func (c *Coordinator) forgetWitnesses() {
	if !c.needsWitnesses() {
		clear(c.witnesses.members)
		clear(c.witnesses.others)
		clear(c.witnesses.viewSources)
		if c.roster.GetMembership(keyspace.BaseVersion).GetMemberCount() > 0 { // a repeated rebuild needs some servers to ask
			clear(c.witnesses.addresses)
		}
	}
}

// getWitnessedEpoch returns the latest epoch that minCount witnesses know, or most of them. It is 0 without any.
func (c *Coordinator) getWitnessedEpoch(minCount int) view.Epoch {
	epochs := c.witnesses.members
	if len(epochs) == 0 {
		epochs = c.witnesses.others
	}
	if len(epochs) == 0 || !c.needsWitnesses() {
		return 0
	}
	return slices.Sorted(maps.Values(epochs))[len(epochs)-min(minCount, identity.GetMajority(len(epochs)))]
}

// isLogWitnessed implements consensus.Config.IsLogWitnessed.
func (c *Coordinator) isLogWitnessed(index int, haveAllReplied bool) bool {
	minCount := minObjectionCount
	if haveAllReplied {
		minCount = maxWitnessCount
	}
	witnessedEpoch := c.getWitnessedEpoch(minCount)
	if witnessedEpoch == 0 { // the servers may reach only other coordinators
		for _, f := range c.fellows {
			witnessedEpoch = max(witnessedEpoch, f.witnessedEpoch)
		}
	}
	switch {
	case witnessedEpoch == 0:
		hasWaited := c.host.Uptime()-c.witnesses.startTime >= witnessIntervalCount*c.network.RenewInterval
		return haveAllReplied && hasWaited || c.roster.GetMembership(keyspace.BaseVersion).GetMemberCount() == 0
	case witnessedEpoch == 1: // only new servers have called
		return true
	case index == c.index:
		return c.getLogEpoch() >= witnessedEpoch
	}
	return c.fellows[index].epoch >= witnessedEpoch
}

// getLogEpoch returns wire.Sender.Epoch.
func (c *Coordinator) getLogEpoch() view.Epoch {
	var entry roster.Entry
	if _, hasLeader := c.node.FindLeader(); hasLeader || codec.Decode(c.node.FindLastProposal(), &entry) != nil {
		return c.roster.GetEpoch()
	}
	return entry.Epoch
}
