package writepath

import (
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
)

// listingCheck limits which servers become holders of a provider's records. Readers ask only
// listed servers, and a server that falls silent alone is presumed crashed. So a server takes new
// records only while a recent grant, or a majority of its replicas, shows that it is listed and not
// cut off alone. It renews the records that it holds for WriteGrace longer, unless the check shows
// its removal, or fewer replicas of its view than start a hold. Any other renewal could outlast or
// lack the hold of a split, which it cannot tell from an outage.
//
// A server that has restarted without a grant counts only for renewals. Its disk may be a backup
// from before a leave or a removal, and then no hold counts it.
type listingCheck struct {
	// waiters is the writes that wait for the running check.
	waiters   []func(isConfirmed bool)
	isRunning bool
	// expiryTime is when the latest passed check lapses, and retryTime the earliest start of the next.
	expiryTime, retryTime time.Duration
	// renewalExpiryTime is expiryTime for the checks that also count unvalidated servers.
	renewalExpiryTime time.Duration
	// hasFellowReplicas means that the latest check has reached enough replicas to start a hold, this server included.
	hasFellowReplicas bool
}

// getMaxListingAge returns the silence after which coordinators consider a member overdue.
func (h *WriteHandler) getMaxListingAge() time.Duration {
	return h.Router.Network.RenewInterval * 11 / 10
}

func (h *WriteHandler) isListingConfirmed() bool {
	return h.Member.MayBeListed() && (h.Member.IsGrantedWithin(h.getMaxListingAge()) || h.Router.Uptime() < h.listingCheck.expiryTime)
}

func (h *WriteHandler) mayRenewRecords() bool {
	expiryTime := h.listingCheck.renewalExpiryTime
	return h.Member.IsListedInNewestView() && h.listingCheck.hasFellowReplicas &&
		(h.Member.IsWithinWriteGrace() || expiryTime > 0 && h.Router.Uptime() < expiryTime+h.Router.Network.WriteGrace)
}

func (h *WriteHandler) newListingFailure() *wire.Failure {
	return wire.NewFailure(wire.FailureRefused, "the server is not listed in keyspace %d, or reaches neither the coordinators nor a majority of its replicas", h.Version)
}

// checkListing runs write if the server may take new records, and renew if it may only renew
// the records that it holds. Otherwise it sends a refusal.
func (h *WriteHandler) checkListing(send func(wire.Message), write, renew func()) {
	decide := func(isConfirmed bool) {
		switch {
		case isConfirmed:
			write()
		case h.mayRenewRecords():
			renew()
		default:
			send(h.newListingFailure())
		}
	}
	switch c := &h.listingCheck; {
	case h.isListingConfirmed():
		decide(true)
	case h.Member.IsUnvalidatedAfterLeave(): // it is no suspect, and others that left with it would pass its check
		send(h.newListingFailure())
	case !h.Member.IsListedInNewestView() || !c.isRunning && h.Router.Uptime() < c.retryTime:
		decide(false)
	default:
		if c.waiters = append(c.waiters, decide); !c.isRunning {
			h.startListingCheck()
		}
	}
}

// startListingCheck asks the other replicas for their views. It passes once a listing quorum of some key has no newer one.
// A newer view starts it again, since the hold of those servers assumes the quorum of that view.
func (h *WriteHandler) startListingCheck() {
	c, v, network, startTime := &h.listingCheck, h.Member.GetNewestView(), h.Router.Network, h.Router.Uptime()
	c.isRunning, c.retryTime = true, startTime+network.RenewInterval/2
	keys, minCount := v.GetKeys(v.FindMember(h.Self)), network.GetQuorums().GetListingQuorum(v.GetReplicaCount())
	hasQuorum := func(sets []keyspace.Set, minCount int) bool {
		return len(sets) >= minCount && !keyspace.SelectAtLeast(minCount, sets).IsEmpty()
	}
	replicas := h.ListReplicas(v, keys)
	remainingCount, isDone := len(replicas), false
	var confirmed, validated []keyspace.Set
	addConfirmation := func(keys keyspace.Set, isValidated bool) {
		if confirmed = append(confirmed, keys); isValidated {
			validated = append(validated, keys)
		}
	}
	evaluate := func() {
		if isDone {
			return
		}
		isOutdated := h.Member.GetNewestView() == nil || h.Member.GetNewestView().Epoch != v.Epoch
		if !isOutdated && hasQuorum(confirmed, minCount) {
			c.renewalExpiryTime = startTime + h.getMaxListingAge()
		}
		hasPassed := !isOutdated && hasQuorum(validated, minCount)
		if hasPassed {
			c.expiryTime = startTime + h.getMaxListingAge()
		}
		switch isDone = hasPassed || isOutdated || remainingCount == 0; {
		case isOutdated && h.Member.IsListedInNewestView():
			h.startListingCheck()
		case isDone:
			c.isRunning, c.hasFellowReplicas = false, hasQuorum(confirmed, min(minCount, quorum.MinHolderCount))
			h.resumeWrites(hasPassed && h.Member.MayBeListed())
		}
	}
	addConfirmation(keys, h.Member.IsValidated())
	for _, replica := range replicas {
		query := &wire.Query{Context: h.Router.Directory.NewContext(h.Version, v, nil), Prefix: v.Prefix, NeedsView: true}
		host.Call(h.Router, replica.Endpoint, query, network.RequestTimeout/2, func(reply *wire.QueryReply, err error) {
			if err == nil && h.Router.Directory.Absorb(&reply.Context) && reply.Context.ViewEpoch != 0 && reply.Context.ViewEpoch <= v.Epoch {
				addConfirmation(replica.Keys, reply.Unvalidated == nil)
			}
			remainingCount--
			evaluate()
		})
	}
	evaluate()
}

func (h *WriteHandler) resumeWrites(isConfirmed bool) {
	waiters := h.listingCheck.waiters
	h.listingCheck.waiters = nil
	for _, resume := range waiters {
		resume(isConfirmed)
	}
}

// ResumeWritesIfListed ends the wait for a listing check that a grant has made needless.
func (h *WriteHandler) ResumeWritesIfListed() {
	if len(h.listingCheck.waiters) > 0 && h.isListingConfirmed() {
		h.resumeWrites(true)
	}
}
