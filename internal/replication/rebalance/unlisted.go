package rebalance

import (
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
)

// unlistedPush is the progress of PushOwnKeys.
type unlistedPush struct{ retryCount int }

// PushOwnKeys follows the loss of the listing, as to a full disk. No reader asks this server
// any more, but it can still pass on the records that few other replicas have. It
// tries until it has, or holds a lease again.
func (rb *Rebalancer) PushOwnKeys() {
	if rb.unlistedPush != nil {
		return
	}
	state := &unlistedPush{}
	rb.unlistedPush = state
	var push func(keys keyspace.Set)
	push = func(keys keyspace.Set) {
		t := &transfer{rebalancer: rb, remaining: keys, sampleCount: quorum.MinHolderCount, isObsolete: func() bool { return rb.unlistedPush != state }}
		t.getQuorum = func(v *view.View) int { return min(v.GetReplicaCount(), quorum.MinHolderCount) }
		t.pushRecords(func(remaining keyspace.Set) {
			rb.Router.AfterFunc(flow.GetBackoff(rb.Router.GetHedgeDelay(), rb.Router.Network.MembershipLease, state.retryCount), func() {
				if state.retryCount++; !remaining.IsEmpty() && rb.unlistedPush == state && !rb.Member.HasLeft() {
					push(remaining)
				}
			})
		})
	}
	push(keyspace.FullSet())
}

// checkListingAfterRestart pushes the records of a removed server without waiting for its first
// renewal, which takes an epoch to list it, or the timeout of a dial-back to fail.
func (rb *Rebalancer) checkListingAfterRestart(retryCount int) {
	switch {
	case !rb.Member.IsUnvalidatedAfterRestart() || rb.Member.GetRenewalError() != nil || rb.Records.GetCount() == 0:
	case !rb.Member.IsListedInNewestView():
		rb.PushOwnKeys()
	default:
		rb.Router.CheckOwnView(rb.Version, func(hasReply bool) {
			if !rb.Member.IsListedInNewestView() {
				rb.checkListingAfterRestart(retryCount)
			} else if !hasReply { // the routing table is still empty
				interval := rb.Router.Network.RenewInterval
				rb.Router.AfterFunc(flow.GetBackoff(interval/16, interval, retryCount), func() { rb.checkListingAfterRestart(retryCount + 1) })
			}
		})
	}
}

// pushIfUnlisted passes on the records of a server that has learned of its removal, and has failed to rejoin.
func (rb *Rebalancer) pushIfUnlisted() {
	if rb.Member.GetRenewalError() != nil && !rb.Member.MayBeListed() && !rb.Member.HasLeft() && rb.Member.GetView() != nil {
		rb.PushOwnKeys()
	}
}

// HandleGrant ends the push of a server that was not listed.
func (rb *Rebalancer) HandleGrant() { rb.unlistedPush, rb.hasFetchedView = nil, false }

// HandleFailedRenewal pushes the server's records if it turns out to be removed.
func (rb *Rebalancer) HandleFailedRenewal() {
	if !rb.Member.IsLeased() && rb.Member.MayBeListed() && !rb.hasFetchedView { // the removal may precede this process
		rb.hasFetchedView = true
		rb.Router.Revalidate(rb.Version, rb.Self.Position(), func(*view.View, []identity.Endpoint) { rb.pushIfUnlisted() })
		return
	}
	rb.pushIfUnlisted()
}
