package routing

import (
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// Query is a wire.Query, and how its sender wants it sent.
type Query struct {
	wire.Query
	// CanSend, if not nil, runs just before the query is sent. If it returns false, the
	// query is dropped without a result.
	CanSend func() bool
	// Timeout, if not 0, replaces the request timeout, and means that the reply may be
	// late because of its size.
	Timeout time.Duration
	// Demand is as in host.CallOptions.
	Demand *flow.Demand

	// setupTime is host.CallOptions.SetupTime.
	setupTime atomic.Int64
}

// IsAwaited reports whether the sender still waits for the reply.
func (q *Query) IsAwaited() bool { return q.Demand.IsAwaited() }

func (r *Router) newCallOptions(to identity.Endpoint, query *Query, s *space) host.CallOptions {
	options := host.CallOptions{
		Timeout: max(query.Timeout, r.Network.RequestTimeout), Demand: query.Demand, HasLargeReply: query.Timeout != 0,
		ExpectedGroupsSize: s.groupsSize, RetransmissionDelay: r.getRetransmissionDelay(query),
		Prekey: r.preparePrekeys(to.ID, query), SetupTime: &query.setupTime,
	}
	if e, isKnown := r.latencies.get(to); isKnown && e.getRoundTrip() < r.Network.RequestTimeout {
		if options.ExpectedRoundTrip = e.getRoundTrip(); !e.isMeasured {
			options.ExpectedRoundTrip += options.ExpectedRoundTrip / 2
		}
		options.ExpectedRoundTrip += options.RetransmissionDelay
	}
	return options
}
