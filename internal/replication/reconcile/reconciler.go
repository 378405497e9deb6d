// Package reconcile compares the records of two servers and moves the differences. It
// has both sides: the Session that a server starts, and its answers to those of others.
// Callers decide with whom to compare, and what an Outcome proves.
package reconcile

import (
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

// Recovery is the state of the server's copies that travels with a comparison.
type Recovery interface {
	// A session passes on what a source's first reply says about other holders.
	InheritSuspects(suspects wire.SuspectList) error
	InheritDependencies(inherited wire.PossibleHolders) error

	// The others serve the sessions of other servers.
	DescribeOtherHolders(caller identity.PeerID, request *wire.Reconcile, reply *wire.ReconcileReply)
	RecordDeparture(caller host.Caller, request *wire.Reconcile)
	ExpediteCopies(keys keyspace.Set)
	GetPendingKeys() keyspace.Set
}

// Reconciler has what the sessions of one store share, and answers those of other servers.
type Reconciler struct {
	*replica.Replica
	recovery Recovery
	// Recovery has its own downloads, so that it waits for no session whose steps yield to bulk writes.
	recoveryDownloads, upkeepDownloads downloads
	// pageLimits applies to pushes too.
	pageLimits  pageLimits
	traffic     Traffic
	streams     streams
	streamTimer *host.Timer
	// siblings are the server's reconcilers of other keyspaces.
	siblings []*Reconciler
	// reconcileLoad is the requests of other servers that wait for the store.
	reconcileLoad int
}

// New returns the reconciler of local. SetRecovery must precede its first use.
func New(local *replica.Replica) *Reconciler {
	rc := &Reconciler{Replica: local}
	rc.streamTimer = host.NewTimer(rc.Router, rc.releaseStreams)
	rc.recoveryDownloads.setLimits()
	rc.upkeepDownloads.setLimits()
	return rc
}

// ShareLeases lets rc and other, which are of one server, use one dictionary. A provider writes the same leases in all keyspaces.
func (rc *Reconciler) ShareLeases(other *Reconciler) {
	rc.siblings, other.siblings = append(rc.siblings, other), append(other.siblings, rc)
}

// SetRecovery is separate from New because recovery itself starts sessions.
func (rc *Reconciler) SetRecovery(recovery Recovery) { rc.recovery = recovery }
