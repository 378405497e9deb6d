package routing

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policycheck"
)

func (r *Router) newPolicyChecker() *policycheck.Checker {
	return policycheck.New(policycheck.Config{
		Host: r.Host, Network: r.Network, Timestamps: &r.Directory.Timestamps, Clock: r.Clock,
		QueryServers: r.queryOwnRegion,
	})
}

// HasJoined reports whether a walk can find a server, or else would only request seeds again.
func (r *Router) HasJoined() bool { return r.replyTime > 0 || r.isServer() }

// queryOwnRegion is policycheck.Config.QueryServers. A walk to any other position could reveal a prefix of it.
func (r *Router) queryOwnRegion(done func()) (stop func()) {
	runningCount := 1
	finishOne := func() {
		if runningCount--; runningCount == 0 {
			done()
		}
	}
	if r.isServer() { // a walk skips this server
		runningCount++
		r.SendQuery(r.config.Self.Endpoint, r.newProbeQuery(), func(*Reply, error) { finishOne() })
	}
	return r.StartWalk(WalkOptions{
		Version: keyspace.BaseVersion,
		Target:  r.position,
		OnDone: func(result WalkResult) {
			if len(result.Closest) == 0 {
				r.Reseed(keyspace.BaseVersion)
			}
			finishOne()
		},
	}).Stop
}
