// Package rebalance keeps records on enough of the right servers: periodic repair, the
// spread after a removal, the handoff of foreign keys, and the pushes of a server that
// leaves. It adds no coverage, and deletes a record only after others have it.
package rebalance

import (
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
)

// Recovery is the server's own copies, to which rebalancing yields.
type Recovery interface {
	IsCaughtUp() bool
	IsCopying() bool
	IsVerifying() bool
	GetPendingKeys() keyspace.Set
	GetDeferredKeys() keyspace.Set
	GetEarlyDelay() time.Duration
	SelectHoldsBeyondView(keys keyspace.Set) keyspace.Set
	// These two follow the end of the server's coverage of some keys.
	NoteDroppedKeys(keys keyspace.Set, previousGeneration uint64)
	ScheduleCatchUp()
}

// FilterCopier is the copies of the key filter, whose sources a departure must not take away.
type FilterCopier interface {
	WaitForFilterSuccessors(keys keyspace.Set, timeout time.Duration, done func())
}

// Rebalancer runs the repair, spread, handoff and departure of one keyspace.
type Rebalancer struct {
	*replica.Replica
	reconciler *reconcile.Reconciler
	recovery   Recovery
	filter     FilterCopier
	repair     repair
	spread     spread
	handoff    handoff
	// departure is the latest one, or nil if there is none or it was reversed.
	departure *departure
	// unlistedPush is the push that has begun since the last grant, or nil.
	unlistedPush *unlistedPush
	// hasFetchedView means that the server has asked its neighbors for their view since the last grant.
	hasFetchedView bool
}

// New returns the rebalancer of local, and schedules its first repair.
func New(local *replica.Replica, reconciler *reconcile.Reconciler, recovery Recovery, filter FilterCopier) *Rebalancer {
	rb := &Rebalancer{Replica: local, reconciler: reconciler, recovery: recovery, filter: filter}
	rb.repair = repair{timer: host.NewTimer(rb.Router, rb.startRepair), startTime: rb.Router.Uptime(), sessions: map[identity.PeerID]*reconcile.Session{}}
	rb.repair.timer.Schedule(host.Jitter(rb.Router, rb.Router.Network.MembershipLease*4/3)) // after the first lease, or its failure
	rb.spread.view = rb.Member.GetView()
	rb.handoff = handoff{timer: host.NewTimer(rb.Router, rb.startHandoff), progress: map[identity.PeerID]replicaProgress{}}
	rb.Router.AfterFunc(0, func() { rb.checkListingAfterRestart(0) })
	return rb
}
