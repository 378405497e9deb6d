package coordinator

import (
	"maps"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// enforcingGovernor is a governor that reports some policies only once they are enforced.
type enforcingGovernor interface {
	// GetUnenforcedKeyspaces returns those that observation.Policy requires, but a cut-off provider may still skip.
	GetUnenforcedKeyspaces(state []byte, observation *policy.Observation) (keyspace.Versions, error)
}

// grantee is a server that may still acknowledge writes because of a grant of this term.
type grantee struct {
	grantTime time.Duration
	// minPolicySequence is a lower bound of its policy while it does.
	minPolicySequence uint64
}

// enforcement is what a leader knows of the policies of servers, listed or not.
type enforcement struct {
	grantees map[identity.PeerID]grantee
	// electionEpoch is 0 if no earlier leader has granted a lease.
	electionEpoch view.Epoch
	pruneTime     time.Duration
}

// recordGrantee follows a grant, which carries the latest policy but may be lost.
func (l *leader) recordGrantee(id identity.PeerID, request *wire.Renew) {
	e, now, latest := &l.enforcement, l.host.Uptime(), l.roster.GetPolicy().Sequence
	if graceBound := roster.GetGraceBound(&l.network.Parameters); now-e.pruneTime >= graceBound {
		e.pruneTime = now
		maps.DeleteFunc(e.grantees, func(_ identity.PeerID, g grantee) bool { return now-g.grantTime >= graceBound })
	}
	sequence := latest
	if earlier, isKnown := e.grantees[id]; isKnown {
		sequence = max(earlier.minPolicySequence, min(request.PolicySequence, latest))
	}
	e.grantees[id] = grantee{grantTime: now, minPolicySequence: sequence}
}

// isPolicyEnforced is as in policy.Observation. It takes the write grace unless this
// leader has made every grant that can still count, and has seen the policy arrive.
func (l *leader) isPolicyEnforced() bool {
	now, graceBound, latest := l.host.Uptime(), roster.GetGraceBound(&l.network.Parameters), l.roster.GetPolicy().Sequence
	if latest == 0 || l.roster.GetPolicyAge() >= graceBound {
		return true
	}
	if l.electionEpoch != 0 && now-l.electionTime < graceBound {
		return false
	}
	staleCount := 0
	for _, g := range l.grantees {
		if g.minPolicySequence < latest && now-g.grantTime < graceBound {
			if staleCount++; staleCount == quorum.MinHolderCount {
				return false
			}
		}
	}
	return true
}

// getUnenforcedKeyspaces is as in enforcingGovernor, and must follow describeGovernor.
// Without a governor, the leader does not know what an earlier one has seen enforced.
func (l *leader) getUnenforcedKeyspaces() keyspace.Versions {
	if l.governor == nil && !l.isPolicyEnforced() {
		return l.roster.GetAddedKeyspaces()
	}
	return l.observer.unenforced
}
