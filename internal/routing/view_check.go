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
	var walk *Walk
	confirmationCount := 0
	walk = r.walkToView(WalkOptions{Version: version, Target: position, OnReply: func(_ identity.Endpoint, _ *Query, reply *Reply, _ error) {
		if reply == nil || reply.Context.ViewEpoch != cached.Epoch || !walk.IsRunning() {
			return
		}
		if confirmationCount++; confirmationCount == quorum.MinHolderCount {
			walk.Stop()
			r.AfterFunc(r.Network.RequestTimeout/viewCheckIntervalDivisor, endCheck)
		}
	}, IsSerial: true}, func(*view.View, []identity.Endpoint) { endCheck() })
}
