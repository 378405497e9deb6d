package routing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/relay"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// coordinatorRelayCount is the nearest contacts that may relay to a coordinator.
	coordinatorRelayCount = 16
	// neighborRelayCount is the closest contacts that may relay to a server whose view is unknown.
	neighborRelayCount = 6
	// firstRelayDivisor gives the share of a request timeout by which a client delays its first relay.
	firstRelayDivisor = 12
)

var _ relay.Topology = (*Router)(nil)

func (r *Router) isRelayed(server identity.Endpoint) bool {
	relays, canRelay := r.Host.(*relay.Host)
	return canRelay && relays.IsRelayed(server)
}

// recordRoundTrip returns the new estimate for server. A relayed reply is no measurement: it would
// delay the hedges of all other calls, and those of the peers that get it as a hint.
func (r *Router) recordRoundTrip(server identity.Endpoint, sample time.Duration) time.Duration {
	if r.isRelayed(server) {
		r.latencies.set(server, sample, false)
		r.brokenLinkEnd = r.Uptime() + r.Network.RefreshInterval
		return sample
	}
	return r.latencies.addSample(server, sample)
}

// findListingView returns a current view that lists id, or nil.
func (r *Router) findListingView(id identity.PeerID) *view.View {
	position := id.Position()
	for _, s := range r.spaces {
		if v := r.Directory.FindView(s.version, position); v != nil && v.FindMember(id) != nil {
			return v
		}
	}
	return nil
}

// FindListed implements relay.Topology.
func (r *Router) FindListed(id identity.PeerID) (identity.Endpoint, bool) {
	if v := r.findListingView(id); v != nil {
		return v.FindMember(id).Endpoint, true
	}
	return identity.Endpoint{}, false
}

// ListRelays implements relay.Topology. The members of one view know each other.
func (r *Router) ListRelays(target identity.Endpoint, isCoordinator bool, _ *rand.Rand) (candidates []relay.Candidate) {
	var endpoints []identity.Endpoint
	if isCoordinator {
		for _, e := range r.getSpace(keyspace.BaseVersion).table.findFastest(coordinatorRelayCount) {
			endpoints = append(endpoints, e.contact.Endpoint)
		}
		if len(endpoints) == 0 {
			endpoints = slices.Concat(r.Network.Bootstrap, r.config.SavedContacts)
		}
	} else if v := r.findListingView(target.ID); v != nil {
		endpoints = v.GetEndpoints()
	} else {
		endpoints = r.findNeighbors(target.ID.Position())
	}
	for _, endpoint := range endpoints {
		cost, _ := r.EstimateRoundTrip(endpoint)
		if e, _ := r.latencies.get(endpoint); !e.isMeasured {
			cost += initialRoundTrip // it needs a handshake, and may be unreachable too
		}
		if endpoint.Address.Addr() == r.config.Self.Endpoint.Address.Addr() {
			cost += relay.SharedHostCost
		}
		candidates = append(candidates, relay.Candidate{Endpoint: endpoint, Cost: cost})
	}
	return candidates
}

// findNeighbors returns the contacts that are probably in the region of position, if that is
// next to a server's own. Its sources of catch-up may be there since their region has split.
func (r *Router) findNeighbors(position keyspace.Position) (endpoints []identity.Endpoint) {
	for _, s := range r.spaces {
		if own := r.findOwnView(s.version); own != nil && !own.Prefix.Contains(position) {
			for _, e := range s.table.findClosest(position, neighborRelayCount, (*entry).isResponsive) {
				if e.position.CountCommonBits(&position) >= own.Prefix.Len() {
					endpoints = append(endpoints, e.contact.Endpoint)
				}
			}
		}
	}
	return endpoints
}

// GetSilenceDelay implements relay.Topology. A client may have too few recent samples to
// tell a queue from a broken link, so it waits longer until it has met a broken one.
func (r *Router) GetSilenceDelay(target identity.Endpoint) time.Duration {
	if r.isServer() || r.Uptime() < r.brokenLinkEnd {
		return r.estimateSilenceDelay(target)
	}
	return r.estimateSilenceDelay(target) + r.Network.RequestTimeout/firstRelayDivisor
}

func (r *Router) estimateSilenceDelay(target identity.Endpoint) time.Duration {
	switch e, isKnown := r.latencies.get(target); {
	case !isKnown || e.getRoundTrip() >= r.Network.RequestTimeout:
		return max(r.GetOverdueDelay(target), r.GetHedgeDelay())
	case !e.isMeasured:
		return r.GetOverdueDelay(target) + e.getRoundTrip()/4 + maxHintError/2
	default:
		return r.GetOverdueDelay(target)
	}
}
