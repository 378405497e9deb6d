package checker

import (
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// isStalePolicyCase reports whether peer acted during span under an earlier
// policy that isPermitted accepts, because it could not have learned the
// successor. The caller has established that no policy in force is permitted.
func (c *checker) isStalePolicyCase(peer history.Peer, span interval, isPermitted func(*policy) bool) bool {
	policies := c.migration.policies
	for i := len(policies) - 2; i >= 0; i-- {
		if stale, successor := &policies[i], &policies[i+1]; isPermitted(stale) && stale.inForce.start <= span.end {
			if successor.unaware == nil {
				// Installation takes at least one membership lease.
				successor.unaware = c.findUnawarePeers(min(successor.issued.end, stale.inForce.end-c.header.MembershipLease))
			}
			return successor.unaware[peer].overlaps(span)
		}
	}
	return false
}

// propagation is one peer's progress toward learning one policy.
type propagation struct {
	session *session
	// deadline is when the peer must have the policy, if its access to a source
	// lasts until then. It is farFuture while the peer has no access.
	deadline history.Time
	unaware  []interval
}

// findUnawarePeers returns when each peer may lack a policy that the
// coordinators had at issued: while it runs without access to a source, and for
// PolicyDelay afterwards. A source is a responsive server that can renew its
// lease or must have the policy. After PolicyDelay of uninterrupted access, a
// peer must have the policy until it loses its disk.
func (c *checker) findUnawarePeers(issued history.Time) map[history.Peer]intervalSet {
	states := map[history.Peer]*propagation{}
	for peer := range c.peers.sessions {
		states[peer] = &propagation{deadline: farFuture}
	}
	for _, t := range c.listTopologies(interval{issued, farFuture}) {
		for peer, state := range states {
			running := c.peers.findSession(peer, t.start)
			if running != state.session && (state.deadline > t.start || running != nil && running.lostDisk) {
				state.deadline = farFuture
			}
			state.session = running
		}
		var sources []history.Peer
		for _, s := range c.peers.servers {
			isResponsive := t.isActive(s.peer) && !t.hasFault(s.peer, history.FaultMute, history.FaultBadReplies)
			if isResponsive && (states[s.peer].deadline <= t.start || t.canRenew(s.peer)) {
				sources = append(sources, s.peer)
			}
		}
		for peer, state := range states {
			switch {
			case state.session == nil || state.deadline <= t.start:
			case t.isActive(peer) && slices.ContainsFunc(sources, func(source history.Peer) bool { return t.isConnected(peer, source) }):
				state.deadline = min(state.deadline, t.start+c.header.PolicyDelay)
			default:
				state.deadline = farFuture
				state.unaware = append(state.unaware, interval{t.start, t.end + c.header.PolicyDelay})
			}
		}
	}
	unaware := map[history.Peer]intervalSet{}
	for peer, state := range states {
		unaware[peer] = newIntervalSet(state.unaware)
	}
	return unaware
}
