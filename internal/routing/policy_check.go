package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
)

// graceReply is a reply of a server that has no lease, but still acknowledges writes.
type graceReply struct {
	server   identity.PeerID
	sendTime time.Duration
}

// RecordPolicyCheck notes that a leased server had no newer policy than this peer
// when it answered a request that was sent at the uptime sendTime.
func (r *Router) RecordPolicyCheck(sendTime time.Duration) {
	r.policyCheckTime, r.hasCheckedPolicy = max(r.policyCheckTime, sendTime), true
	r.wakePolicyWaiters()
}

// recordPolicyReply counts a reply towards the policy check. Announces must outlast the
// coordinators, so as many unleased servers as can confirm a write stand in for a leased one.
func (r *Router) recordPolicyReply(server identity.PeerID, reply *Reply) {
	if !reply.IsCountable {
		return
	}
	switch r.policyWait.replyTime = r.Uptime(); {
	case reply.IsLeased:
		r.RecordPolicyCheck(reply.SendTime)
	case reply.WriteGrace != nil:
		replies := append(slices.DeleteFunc(r.graceReplies, func(earlier graceReply) bool { return earlier.server == server }), graceReply{server, reply.SendTime})
		slices.SortStableFunc(replies, func(a, b graceReply) int { return cmp.Compare(b.sendTime, a.sendTime) })
		if r.graceReplies = replies[:min(len(replies), quorum.MinHolderCount)]; len(replies) >= quorum.MinHolderCount {
			r.RecordPolicyCheck(replies[quorum.MinHolderCount-1].sendTime)
		}
	}
}

// IsPolicyChecked reports whether a request may now send multihashes under the known
// policy. Coordinators rely on this rule when they report that no provider writes the
// base keyspace any more.
func (r *Router) IsPolicyChecked() bool {
	return r.hasCheckedPolicy && r.Uptime()-r.policyCheckTime <= r.Network.GetMaxPolicyAge()
}

// GetMaxDisclosureTimeout returns the longest timeout of such a request, since the
// transport and relays repeat it until then.
func (r *Router) GetMaxDisclosureTimeout() time.Duration {
	return r.policyCheckTime + r.Network.GetMaxDisclosureAge() - r.Uptime()
}

// CheckPolicy walks toward position until IsPolicyChecked holds. done learns whether it does.
func (r *Router) CheckPolicy(position keyspace.Position, done func(isChecked bool)) {
	var walk *Walk
	finishIfChecked := func(*Reply, error) {
		if r.IsPolicyChecked() && walk.IsRunning() {
			walk.Stop()
			done(true)
		}
	}
	walk = r.StartWalk(WalkOptions{
		Version: keyspace.BaseVersion,
		Target:  position,
		OnReply: func(_ identity.Endpoint, _ *wire.Query, reply *Reply, err error) { finishIfChecked(reply, err) },
		OnDone: func(result WalkResult) {
			if len(result.Closest) == 0 {
				r.Reseed(keyspace.BaseVersion)
			}
			done(r.IsPolicyChecked())
		},
	})
	if r.isServer() { // which a walk skips
		r.SendQuery(r.config.Self.Endpoint, r.newProbeQuery(), finishIfChecked)
	}
}
