// Package replication assembles a server's side of one keyspace from its subpackages:
// readpath and writepath serve clients, reconcile moves records between two servers,
// recovery and filtercopy gain coverage, rebalance repairs and hands off, refresh extends deadlines, and
// replica is their shared state.
package replication

import (
	"github.com/wayfern/wayfern/internal/replication/filtercopy"
	"github.com/wayfern/wayfern/internal/replication/readpath"
	"github.com/wayfern/wayfern/internal/replication/rebalance"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/recovery"
	"github.com/wayfern/wayfern/internal/replication/refresh"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/replication/writepath"
)

// Config is what a Holder is made of.
type Config = replica.Config

// Holder is a server's copies in one keyspace. It has no state of its own, and passes
// the events of the membership to its parts.
type Holder struct {
	*replica.Replica
	*readpath.ReadHandler
	*writepath.WriteHandler
	*reconcile.Reconciler
	*filtercopy.Copier
	*recovery.Recoverer
	*rebalance.Rebalancer
	refresher *refresh.Refresher
}

// NewHolder returns a holder and schedules its upkeep.
func NewHolder(config Config) *Holder {
	h := &Holder{Replica: replica.New(config)}
	h.Reconciler = reconcile.New(h.Replica)
	h.Recoverer = recovery.New(h.Replica, h.Reconciler)
	h.Copier = filtercopy.New(h.Replica, h.Recoverer)
	h.SetRecovery(h.Recoverer)
	h.Rebalancer = rebalance.New(h.Replica, h.Reconciler, h.Recoverer, h.Copier)
	h.ReadHandler, h.WriteHandler = readpath.New(h.Replica, h.Recoverer), writepath.New(h.Replica, h.Rebalancer)
	h.refresher = refresh.New(h.Replica)
	h.OnShortDeadline = h.refresher.RequestRefresh
	h.OnCatchUpStep, h.OnDeferralUpdate = h.StartSpread, h.ScheduleFilterCopy
	h.OnFailedWrite = func() { h.ScheduleHandoff(h.Router.Network.ProbeInterval) }
	h.Member.OnChange, h.Member.OnUnhealthy, h.Member.OnRenewal = h.handleViewChange, h.PushOwnKeys, h.handleRenewal
	h.Budget.IsUrgent = h.isDelayingLookups
	return h
}

// isDelayingLookups reports whether a due copy or a verification is pending in a keyspace on which lookups depend.
func (h *Holder) isDelayingLookups() bool {
	return !h.IsRedundant() && !h.Member.HasLeft() && (!h.IsCaughtUp() || !h.Member.GetVerification().Keys.IsEmpty())
}

func (h *Holder) handleViewChange() {
	v := h.Member.GetView()
	if v == nil {
		return
	}
	h.RecordPreviousView()
	h.SyncNeighbors()
	h.DeferCopies(v)
	h.NoteRemovals(v)
	h.ScheduleChecks()
	h.PostponeHandoff()
}

// handleRenewal runs after each attempt to renew the lease.
func (h *Holder) handleRenewal() {
	h.ResumeWritesIfListed()
	h.refresher.CheckRetention()
	if h.Member.GetRenewalError() != nil {
		h.HandleFailedRenewal()
		return
	}
	h.HandleGrant()
	h.ScheduleFilterCopy()
	h.CheckDepartures()
}
