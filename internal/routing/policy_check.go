package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// graceReply is an acknowledgement by a server without a lease.
type graceReply struct {
	server   identity.PeerID
	sendTime time.Duration
}

// RecordPolicyCheck notes that a leased server had no newer policy than this peer
// when it answered a request that was sent at the uptime sendTime.
func (r *Router) RecordPolicyCheck(sendTime time.Duration) {
	if !r.hasCheckedPolicy || sendTime > r.policyCheckTime {
		r.policyCheckTime, r.hasCheckedPolicy = sendTime, true
		r.maxPolicyAge, r.maxDisclosureAge = r.Network.GetMaxPolicyAge(), r.Network.GetMaxDisclosureAge()
	}
	r.wakePolicyWaiters()
}

// recordPolicyReply counts a reply towards the policy check.
func (r *Router) recordPolicyReply(reply *Reply) {
	if !reply.IsCountable {
		return
	}
	r.policyWait.sendTime = max(r.policyWait.sendTime, reply.SendTime)
	if r.policyWait.replyTime = r.Uptime(); reply.IsLeased {
		r.RecordPolicyCheck(reply.SendTime)
	}
}

// probeWriteGrace sends an empty Store to an unleased server that has named viewEpoch.
// Announces must outlast the coordinators, so as many acknowledgements as can confirm
// a write stand in for a lease.
func (r *Router) probeWriteGrace(server identity.Endpoint, viewEpoch view.Epoch, done func()) {
	request, sendTime := &wire.Store{Context: r.Directory.NewContext(keyspace.BaseVersion, nil, nil), Purpose: wire.PurposeAnnounce}, r.Uptime()
	request.Context.ViewEpoch = viewEpoch
	host.Call(r, server, request, r.Network.RequestTimeout, func(reply *wire.StoreReply, err error) {
		if err == nil && r.Directory.Absorb(&reply.Context) && reply.Receipt.IsAcknowledged {
			replies := append(slices.DeleteFunc(r.graceReplies, func(earlier graceReply) bool { return earlier.server == server.ID }), graceReply{server.ID, sendTime})
			slices.SortStableFunc(replies, func(a, b graceReply) int { return cmp.Compare(b.sendTime, a.sendTime) })
			if r.graceReplies = replies[:min(len(replies), quorum.MinHolderCount)]; len(replies) >= quorum.MinHolderCount {
				r.RecordPolicyCheck(replies[quorum.MinHolderCount-1].sendTime)
			}
		}
		done()
	})
}

// IsPolicyChecked reports whether a request may now send multihashes under the known
// policy. Coordinators rely on this rule when they report that no provider writes the
// base keyspace any more.
func (r *Router) IsPolicyChecked() bool {
	return r.hasCheckedPolicy && r.Uptime()-r.policyCheckTime <= min(r.maxPolicyAge, r.Network.GetMaxPolicyAge())
}

// GetMaxDisclosureTimeout returns the longest timeout of such a request, since the
// transport and relays repeat it until then.
func (r *Router) GetMaxDisclosureTimeout() time.Duration {
	return r.policyCheckTime + min(r.maxDisclosureAge, r.Network.GetMaxDisclosureAge()) - r.Uptime()
}

// CheckPolicy walks toward position until IsPolicyChecked holds. done learns whether it does.
func (r *Router) CheckPolicy(position keyspace.Position, done func(isChecked bool)) {
	var walk *Walk
	runningCount, isDone := 1, false // the walk and the probes
	advance := func() {
		if !isDone && (r.IsPolicyChecked() || runningCount == 0) {
			isDone = true
			walk.Stop()
			done(r.IsPolicyChecked())
		}
	}
	finishOne := func() {
		runningCount--
		advance()
	}
	handleReply := func(server identity.Endpoint, reply *Reply) {
		if advance(); !isDone && reply != nil && reply.IsCountable && reply.Context.ViewEpoch != 0 {
			runningCount++
			r.probeWriteGrace(server, reply.Context.ViewEpoch, finishOne)
		}
	}
	walk = r.StartWalk(WalkOptions{
		Version: keyspace.BaseVersion,
		Target:  position,
		OnReply: func(server identity.Endpoint, _ *wire.Query, reply *Reply, _ error) { handleReply(server, reply) },
		OnDone: func(result WalkResult) {
			if len(result.Closest) == 0 {
				r.Reseed(keyspace.BaseVersion)
			}
			finishOne()
		},
	})
	if self := r.config.Self.Endpoint; r.isServer() { // which a walk skips
		runningCount++
		r.SendQuery(self, r.newProbeQuery(), func(reply *Reply, _ error) {
			handleReply(self, reply)
			finishOne()
		})
	}
}
