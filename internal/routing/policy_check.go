package routing

import (
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

// RecordPolicyCheck notes that a leased server had no newer policy than this peer
// when it answered a request that was sent at the uptime sendTime.
func (r *Router) RecordPolicyCheck(sendTime time.Duration) {
	r.policyCheckTime, r.hasCheckedPolicy = max(r.policyCheckTime, sendTime), true
}

// IsPolicyChecked reports whether a write that began at the uptime startTime may now
// send multihashes under the known policy. Coordinators rely on this rule when they
// report that no provider writes the base keyspace any more.
func (r *Router) IsPolicyChecked(startTime time.Duration) bool {
	minCheckTime := r.Uptime() - r.Network.GetMaxPolicyAge()
	// The successor of a policy that refuses the base version's readers is due at once.
	if r.Directory.GetPolicy().MinReadVersion != keyspace.BaseVersion {
		minCheckTime = max(startTime, r.Uptime()-r.Network.RequestTimeout)
	}
	return r.hasCheckedPolicy && r.policyCheckTime >= minCheckTime
}

// CheckPolicy walks toward position until a leased server answers. The data path
// must outlast the coordinators, so without one the servers that did answer stand in
// for it. done learns whether the check succeeded.
func (r *Router) CheckPolicy(position keyspace.Position, done func(isChecked bool)) {
	startTime := r.Uptime()
	var walk *Walk
	walk = r.StartWalk(WalkOptions{
		Version: keyspace.BaseVersion,
		Target:  position,
		OnReply: func(identity.Endpoint, *wire.Query, *Reply, error) {
			if r.hasCheckedPolicy && r.policyCheckTime >= startTime && walk.IsRunning() {
				walk.Stop()
				done(true)
			}
		},
		OnDone: func(result WalkResult) {
			if len(result.Closest) == 0 {
				r.Reseed(keyspace.BaseVersion)
			}
			// In a network that starts in new-only, the genesis policy is never in force.
			isChecked := len(result.Closest) > 0 && (r.Directory.GetPolicy().Sequence > 0 || !r.Network.StartNewOnly)
			if isChecked {
				r.RecordPolicyCheck(startTime)
			}
			done(isChecked)
		},
	})
}
