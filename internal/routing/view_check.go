package routing

import (
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
)

// viewCheckIntervalDivisor gives the share of a request timeout for which a confirmed view is not checked again.
const viewCheckIntervalDivisor = 3

// CheckView fetches a newer view of position, if there is one. It is for a caller whose requests to
// the members of the cached view have failed. They are far more often slow than replaced, so the
// walk ends once a few servers name the same epoch, and all callers of one region share it.
func (r *Router) CheckView(version keyspace.Version, position keyspace.Position) {
	cached := r.Directory.FindView(version, position)
	if cached == nil {
		r.Revalidate(version, position, func(*view.View, []identity.Endpoint) {})
		return
	}
	if r.checkedViews[cached] {
		return
	}
	r.checkedViews[cached] = true
	endCheck := func() { delete(r.checkedViews, cached) }
	r.confirmView(WalkOptions{Version: version, Target: position}, func(hasReply bool) {
		if hasReply && r.Directory.FindView(version, position) == cached {
			r.AfterFunc(r.Network.RequestTimeout/viewCheckIntervalDivisor, endCheck)
		} else {
			endCheck()
		}
	})
}

// CheckOwnView is CheckView for the peer's own position, as upkeep. All peers need it at once
// after an outage. done learns whether any server has replied.
func (r *Router) CheckOwnView(version keyspace.Version, done func(hasReply bool)) {
	r.confirmView(WalkOptions{Version: version, Target: r.position, IsUpkeep: true}, done)
}

// confirmView walks until a server has a newer view than the cached one, or quorum.MinHolderCount servers name that.
func (r *Router) confirmView(options WalkOptions, done func(hasReply bool)) {
	cached, confirmationCount := r.Directory.FindView(options.Version, options.Target), 0
	var walk *Walk
	options.IsSerial = cached != nil
	options.OnReply = func(_ identity.Endpoint, _ *Query, reply *Reply, _ error) {
		if reply == nil || cached == nil || reply.Context.ViewEpoch != cached.Epoch || !walk.IsRunning() {
			return
		}
		if confirmationCount++; confirmationCount == quorum.MinHolderCount {
			walk.Stop()
			done(true)
		}
	}
	walk = r.walkToView(options, func(v *view.View, closest []identity.Endpoint) { done(v != cached || len(closest) > 0) })
}
