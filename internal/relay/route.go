package relay

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxRecheckInterval bounds how long a used route outlasts the repair of its link.
	maxRecheckInterval = 5 * time.Minute
	// costJitter spreads the load over relays that are about equally near.
	costJitter = 20 * time.Millisecond
	// SharedHostCost is added for an IP address that is known to have a broken link.
	SharedHostCost = time.Second
	// turnCost outweighs all that selectRelay adds for earlier failures, which may have been repaired long ago.
	turnCost = -5 * SharedHostCost
)

// direct is the relay of a call that uses none.
var direct identity.Endpoint

// route is what is known about a target that has not answered directly.
type route struct {
	// relay has carried the latest reply, or is direct if none is known to work.
	relay identity.Endpoint
	// recheckTime is when the next use of relay also pings the target directly.
	recheckTime  time.Duration
	recheckCount int
	// No new relay is tried before retryTime, after failureCount calls that no relay helped.
	retryTime    time.Duration
	failureCount int
	// triedRelays is the latest attempts since the last reply, so that the next call tries others.
	triedRelays []identity.PeerID
	// attemptTime is that of the latest attempt through a new relay.
	attemptTime time.Duration
	// This peer forwards nothing to the target before forwardTime, after forwardFailureCount timeouts in a row.
	forwardTime         time.Duration
	forwardFailureCount int
}

// appendRecent appends value, and keeps the last maxCount elements.
func appendRecent[T any](list []T, value T, maxCount int) []T {
	return append(list[max(len(list)+1-maxCount, 0):], value)
}

func (r *route) recordAttempt(relay identity.PeerID) {
	r.triedRelays = appendRecent(r.triedRelays, relay, 3*maxRelayCount)
}

func (h *Host) getRoute(target identity.Endpoint) *route {
	r, exists := h.routes.Get(target)
	if !exists {
		r = &route{}
		h.routes.Add(target, r)
	}
	return r
}

// getRelay returns the remembered relay of target, or direct.
func (h *Host) getRelay(target identity.Endpoint) identity.Endpoint {
	if r, exists := h.routes.Get(target); exists {
		return r.relay
	}
	return direct
}

// IsRelayed reports whether the latest reply of target came through a relay.
func (h *Host) IsRelayed(target identity.Endpoint) bool { return h.getRelay(target) != direct }

// recordReply notes that target has answered through relay.
func (h *Host) recordReply(target, relay identity.Endpoint) {
	if h.isCoordinator(target.ID) {
		h.controlBudget.all = streak{} // only an outage of all coordinators slows their attempts
		h.lastCoordinator = target
		h.needsServerRelay = relay != direct && !h.isCoordinator(relay.ID) && h.routes.Contains(target)
	}
	if h.getBudget(target).recordAnswer(h.Uptime()); relay == direct {
		h.routes.Remove(target)
	} else if r, exists := h.routes.Get(target); exists { // else it has just answered directly too
		r.relay, r.retryTime, r.failureCount, r.triedRelays = relay, 0, 0, nil
	}
}

// recordFailedHost notes that a prompt reply through relay, which may be direct, has not come.
func (h *Host) recordFailedHost(relay identity.Endpoint) {
	if relay == h.lastCoordinator {
		h.lastCoordinator = direct
	}
	if relay != direct && !slices.Contains(h.failedHosts, relay.Address.Addr()) {
		h.failedHosts = appendRecent(h.failedHosts, relay.Address.Addr(), maxRelayCount)
	}
}

func (h *Host) forgetRelay(target, relay identity.Endpoint) {
	if r, exists := h.routes.Peek(target); exists && r.relay == relay {
		r.relay = direct
		r.recordAttempt(relay.ID)
	}
}

// recordSilence notes that target has answered through no relay, so it is probably down or overloaded.
func (h *Host) recordSilence(target identity.Endpoint) {
	if r, now := h.getRoute(target), h.Uptime(); r.relay == direct && now >= r.retryTime {
		r.retryTime = now + flow.GetBackoff(h.network.RenewInterval/4, 2*h.network.RenewInterval, r.failureCount)
		r.failureCount++
	}
}

// recordForwardTimeout keeps the callers of a slow target from adding to its load through this relay.
func (h *Host) recordForwardTimeout(target identity.Endpoint) {
	if r, now := h.getRoute(target), h.Uptime(); now >= r.forwardTime {
		r.forwardTime = now + flow.GetBackoff(h.network.RequestTimeout/4, h.network.RequestTimeout, r.forwardFailureCount)
		r.forwardFailureCount++
	}
}

// recheckLink pings target directly if that is due. The first recheck is at the
// first use of a route, because one lost packet may have caused it.
func (h *Host) recheckLink(target identity.Endpoint) {
	r, now := h.getRoute(target), h.Uptime()
	if now < r.recheckTime {
		return
	}
	r.recheckTime = now + min(flow.GetBackoff(h.network.RequestTimeout, maxRecheckInterval, r.recheckCount), h.getMaxRecheckDelay(target))
	if r.recheckCount++; r.recheckCount > 1 { // the last one has failed
		h.brokenLinkEnd = now + 2*maxRecheckInterval
	}
	h.Host.Call(target, &wire.Ping{}, host.CallOptions{Timeout: h.getAttemptTimeout(target, direct)}, func(_ wire.Message, err error) {
		if isAnswer(err) {
			h.recordReply(target, direct)
		}
	})
}

// getMaxRecheckDelay is short for a coordinator: when an outdated relay fails, finding the
// direct link again takes longer than an election, and a large part of a lease.
func (h *Host) getMaxRecheckDelay(target identity.Endpoint) time.Duration {
	switch {
	case !h.isCoordinator(target.ID):
		return maxRecheckInterval
	case h.isCoordinator(h.self):
		return h.getSilenceDelay(target)
	}
	return h.network.RenewInterval / 2
}

func (h *Host) canRelay(target identity.Endpoint) bool {
	return h.isCoordinator(target.ID) || h.Topology != nil && len(h.Topology.ListRelays(target, false, h.random)) > 0
}

// countTurns returns the coordinators among relays, up to maxTurnCount.
func (h *Host) countTurns(relays []identity.Endpoint) (count int) {
	for _, relay := range relays {
		if h.isCoordinator(relay.ID) {
			count++
		}
	}
	return min(count, maxTurnCount)
}

// canGiveTurn reports whether a call that has used the paths tried may prefer a coordinator as its next relay. A peer
// that needs a server as its relay probably reaches no coordinator, so it spends only one late attempt on them.
func (h *Host) canGiveTurn(tried []identity.Endpoint) bool {
	if h.needsServerRelay {
		return h.countTurns(tried) == 0 && len(tried) >= maxRelayCount
	}
	return h.countTurns(tried) < maxTurnCount
}

// selectRelay returns about the nearest candidate that is not among tried.
func (h *Host) selectRelay(target identity.Endpoint, tried []identity.Endpoint) (best Candidate, isFound bool) {
	var candidates []Candidate
	isCoordinator := h.isCoordinator(target.ID)
	if h.Topology != nil {
		candidates = h.Topology.ListRelays(target, isCoordinator, h.random)
	}
	r, hasRoute := h.routes.Peek(target)
	// A coordinator that has just answered, usually with a redirect to target, reaches both sides.
	if last := h.lastCoordinator; isCoordinator && last != direct && last != target && !h.routes.Contains(last) && !slices.Contains(tried, last) {
		return Candidate{Endpoint: last}, true
	}
	if isCoordinator { // they have little time to spare, but are all that a new network has
		cost := h.network.RenewInterval / 8
		if h.canGiveTurn(tried) && hasRoute && len(r.triedRelays) > 0 && !h.isCoordinator(r.triedRelays[len(r.triedRelays)-1]) {
			cost = turnCost // they take turns with the servers, which the target may be cut off from
		}
		for _, coordinator := range h.network.Coordinators {
			candidates = append(candidates, Candidate{coordinator, cost})
		}
	}
	for _, candidate := range candidates {
		endpoint := candidate.Endpoint
		if endpoint.ID == h.self || endpoint.ID == target.ID || slices.Contains(tried, endpoint) {
			continue
		}
		candidate.Cost += time.Duration(h.random.Int64N(int64(costJitter)))
		hasSameHost := func(other identity.Endpoint) bool { return other.Address.Addr() == endpoint.Address.Addr() }
		if hasSameHost(target) || slices.ContainsFunc(tried, hasSameHost) {
			candidate.Cost += SharedHostCost
		}
		if h.routes.Contains(endpoint) {
			candidate.Cost += 2 * SharedHostCost
		}
		// The nearest relay often shares this peer's broken links.
		if hasRoute && slices.Contains(r.triedRelays, endpoint.ID) || slices.Contains(h.failedHosts, endpoint.Address.Addr()) {
			candidate.Cost += SharedHostCost
		}
		if !isFound || candidate.Cost < best.Cost {
			best, isFound = candidate, true
		}
	}
	return best, isFound
}

// getPathDelay returns the wait after which a prompt reply through relay is overdue.
func (h *Host) getPathDelay(target, relay identity.Endpoint) time.Duration {
	if relay == direct {
		return h.getSilenceDelay(target)
	}
	return h.getSilenceDelay(target) + h.getSilenceDelay(relay)
}

// getAttemptTimeout is short, because each hop retransmits to a dead target until then.
func (h *Host) getAttemptTimeout(target, relay identity.Endpoint) time.Duration {
	return max(2*h.getPathDelay(target, relay), h.network.RequestTimeout/4)
}
