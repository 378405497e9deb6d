package replication

import (
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// listingCheck limits which servers become holders of a provider's records. Readers ask only
// listed servers, and a server that falls silent alone is presumed crashed. So a server takes
// such a write only while a recent grant, or a write quorum of its view, shows that it is listed
// and not cut off alone. The quorum lets announces outlast the coordinators.
type listingCheck struct {
	// waiters is the writes that wait for the running check.
	waiters   []func(isListed bool)
	isRunning bool
	// expiryTime is when the latest passed check lapses, and retryTime the earliest start of the next.
	expiryTime, retryTime time.Duration
	// hasFetchedView means that the server has asked its neighbors for their view since the last grant.
	hasFetchedView bool
}

// getMaxListingAge returns the silence after which coordinators consider a member overdue.
func (h *Holder) getMaxListingAge() time.Duration { return h.Router.Network.RenewInterval * 11 / 10 }

func (h *Holder) isListingConfirmed() bool {
	return h.Member.MayBeListed() && (h.Member.IsGrantedWithin(h.getMaxListingAge()) || h.Router.Uptime() < h.listingCheck.expiryTime)
}

// checkListing runs write if the server may take a provider's records, and otherwise sends a refusal.
func (h *Holder) checkListing(send func(wire.Message), write func()) {
	decide := func(isListed bool) {
		if isListed {
			write()
		} else {
			send(wire.NewFailure(wire.FailureRefused, "the server is not listed in keyspace %d, or reaches neither the coordinators nor a write quorum", h.version))
		}
	}
	switch c := &h.listingCheck; {
	case h.isListingConfirmed():
		decide(true)
	case !h.Member.MayBeListed() || !c.isRunning && h.Router.Uptime() < c.retryTime:
		decide(false)
	default:
		if c.waiters = append(c.waiters, decide); !c.isRunning {
			h.startListingCheck()
		}
	}
}

// startListingCheck asks the other replicas for their views. It passes once a write quorum of some key has no newer one.
func (h *Holder) startListingCheck() {
	c, v, network, startTime := &h.listingCheck, h.Member.GetView(), h.Router.Network, h.Router.Uptime()
	c.isRunning, c.retryTime = true, startTime+network.RenewInterval/2
	replicas, confirmed := h.listReplicas(v, h.Member.GetKeys()), []keyspace.Set{h.Member.GetKeys()}
	// In a keyspace that confirms no write, a write quorum is too small to rule out a split.
	minCount := max(network.GetQuorums().GetWriteQuorum(v.GetReplicaCount()), min(v.GetReplicaCount(), quorum.MinHolderCount))
	remainingCount, isDone := len(replicas), false
	evaluate := func() {
		if isDone {
			return
		}
		hasPassed := len(confirmed) >= minCount && !keyspace.SelectAtLeast(minCount, confirmed).IsEmpty()
		if hasPassed {
			c.expiryTime = startTime + h.getMaxListingAge()
		}
		if isDone = hasPassed || remainingCount == 0; isDone {
			c.isRunning = false
			h.resumeWrites(hasPassed && h.Member.MayBeListed())
		}
	}
	for _, replica := range replicas {
		query := &wire.Query{Context: h.Router.Directory.NewContext(h.version, v, nil), Prefix: v.Prefix, NeedsView: true}
		host.Call(h.Router, replica.endpoint, query, network.RequestTimeout/2, func(reply *wire.QueryReply, err error) {
			// The reply carries a newer view, and MayBeListed then judges that.
			if err == nil && h.Router.Directory.Absorb(&reply.Context) && reply.Context.ViewEpoch != 0 && reply.Context.ViewEpoch <= h.Member.GetNewestViewEpoch() {
				confirmed = append(confirmed, replica.keys)
			}
			remainingCount--
			evaluate()
		})
	}
	evaluate()
}

func (h *Holder) resumeWrites(isListed bool) {
	waiters := h.listingCheck.waiters
	h.listingCheck.waiters = nil
	for _, resume := range waiters {
		resume(isListed)
	}
}

// handleRenewal runs after each attempt to renew the lease.
func (h *Holder) handleRenewal() {
	if len(h.listingCheck.waiters) > 0 && h.isListingConfirmed() {
		h.resumeWrites(true)
	}
	switch c := &h.listingCheck; {
	case h.Member.GetRenewalError() == nil:
		h.unlistedPush, c.hasFetchedView = nil, false
	case !h.Member.IsLeased() && h.Member.MayBeListed() && !c.hasFetchedView: // the removal may precede this process
		c.hasFetchedView = true
		h.Router.Revalidate(h.version, h.self.Position(), func(*view.View, []identity.Endpoint) { h.pushIfUnlisted() })
	default:
		h.pushIfUnlisted()
	}
}

// pushIfUnlisted passes on the records of a server that has learned of its removal, and has failed to rejoin.
func (h *Holder) pushIfUnlisted() {
	if h.Member.GetRenewalError() != nil && !h.Member.MayBeListed() && !h.Member.HasLeft() && h.Member.GetView() != nil {
		h.pushOwnKeys()
	}
}
