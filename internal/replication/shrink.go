package replication

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// shrink protects thinly held records in a keyspace that is smaller than a
// replica set. Nobody replaces a removed member there and copies its keys, so a
// record on 3 holders could be left on the 2 that an absence quorum may omit.
type shrink struct {
	// checkedView is the newest view whose removals have been made up for.
	checkedView *view.View
	// startedView is that of the latest check. A grant reports its view twice.
	startedView *view.View
}

// checkShrink withholds authority under v until the server has pulled from
// enough members to include a holder of any record that had 3.
func (h *Holder) checkShrink(v *view.View) {
	if h.shrink.startedView == v {
		return
	}
	h.shrink.startedView = v
	removedCount := 0
	if previous := h.shrink.checkedView; previous != nil && len(v.Members) < keyspace.ReplicaCount {
		removedCount = len(listRemoved(previous, v))
	}
	missingCount := quorum.GetSurvivorQuorum(len(v.Members), removedCount) - 1 // this server is one
	check := func() {
		if h.Member.SuspendAuthority(missingCount > 0); missingCount <= 0 {
			h.shrink.checkedView = v
		}
	}
	if removedCount == 0 || h.Member.GetKeys().IsEmpty() {
		missingCount = 0
	}
	var pull func(member *view.Member)
	pull = func(member *view.Member) {
		if h.Member.GetView() != v || missingCount <= 0 {
			return
		}
		session := h.newPullSession(wire.PurposeCatchUp, member.Endpoint, keyspace.FullSet())
		session.isObsolete = func() bool { return h.Member.GetView() != v } // the next view starts its own sessions
		session.start(func(result outcome) {
			if result.err != nil {
				h.Router.AfterFunc(h.Router.Network.RenewInterval, func() { pull(member) })
			} else if missingCount--; h.Member.GetView() == v {
				check()
			}
		})
	}
	check()
	for i := range v.Members {
		if v.Members[i].Endpoint.ID != h.self {
			pull(&v.Members[i])
		}
	}
}
