package routing

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// hopCost is the time that one more hop through a near server is expected to take.
	hopCost = 60 * time.Millisecond
	// A server with an expected rank up to certainRank is nearly always a replica,
	// and one beyond impossibleRank nearly never.
	certainRank    = 12
	likelyRank     = 18
	impossibleRank = 28
	// regionRank bounds the ranks of nearly all members of the target's region.
	regionRank = 64
	// bitsPerHop is the progress of a hop through a bucket of 20 contacts.
	bitsPerHop = 4
	// approachCandidateCount is the entries of a table among which the best hops are chosen.
	approachCandidateCount = 48
	// maxApproachRequestCount bounds what false hints or dead contacts can waste.
	maxApproachRequestCount = 16
	// maxApproachBackoff lets a walk try many dead contacts within a request timeout.
	maxApproachBackoff = 250 * time.Millisecond
	// maxFruitlessCount is the replies of likely replicas after which others are not tried.
	maxFruitlessCount = 4
)

// estimateRank returns how many of serverCount uniformly spread servers are
// closer to target than position is.
func estimateRank(target, position *keyspace.Position, serverCount int) float64 {
	distance := binary.BigEndian.Uint64(target[:]) ^ binary.BigEndian.Uint64(position[:])
	return math.Ldexp(float64(distance), -64) * float64(serverCount)
}

// estimateCost returns the time to a replica's reply by way of a server.
func estimateCost(roundTrip time.Duration, rank float64) time.Duration {
	hopCount := min(max(rank-certainRank, 0)/(impossibleRank-certainRank), 1)
	if rank > regionRank {
		hopCount += math.Log2(rank/regionRank) / bitsPerHop
	}
	return roundTrip + time.Duration(hopCount*float64(hopCost))
}

// approach is the state of a walk that looks for any replica in the least time,
// instead of for all the closest servers.
type approach struct {
	serverCount int
	// all has every request, and replicas those to likely replicas.
	all, replicas Race
	// closest is the closest candidate that has replied, or nil.
	closest        *candidate
	fruitlessCount int
}

// getOverdueDelay backs off only until the first reply, after which silence means dead referrals.
func (a *approach) getOverdueDelay(r *Router, server identity.Endpoint) time.Duration {
	if a.closest == nil {
		return min(a.all.getOverdueDelay(r, server), max(r.GetOverdueDelay(server), maxApproachBackoff))
	}
	return r.GetOverdueDelay(server)
}

func (w *Walk) getRank(c *candidate) float64 {
	return estimateRank(&w.options.Target, &c.position, w.approach.serverCount)
}

// IsApproaching reports whether the walk has not become exact yet.
func (w *Walk) IsApproaching() bool { return w.approach != nil }

// MayBeInRegion reports whether a server that the walk asks may have the view or
// the records of the target.
func (w *Walk) MayBeInRegion(server identity.Endpoint) bool {
	return w.approach == nil || w.getRank(w.known[server]) <= regionRank
}

// findCheapest returns the unasked candidate of the least cost, up to maxRank, that
// is progress: closer than all that replied, or a likely replica.
func (w *Walk) findCheapest(maxRank float64) (cheapest *candidate, minCost time.Duration) {
	a := w.approach
	// Several silent candidates may be inventions of one faulty server, so those that have answered before come first.
	unprovenCost := time.Duration(max(a.all.CountOverdue(w.router)-RaceWidth+1, 0)) * hopCost
	for _, c := range w.candidates {
		rank := w.getRank(c)
		if rank > maxRank || a.closest != nil && rank >= w.getRank(a.closest) && (rank > likelyRank || a.fruitlessCount >= maxFruitlessCount) {
			break
		}
		if c.state != stateNew {
			continue
		}
		roundTrip, _ := w.router.EstimateRoundTrip(c.endpoint)
		if unprovenCost > 0 && !w.router.HasContact(w.options.Version, c.endpoint.ID) {
			roundTrip += unprovenCost
		}
		if cost := estimateCost(roundTrip, rank); cheapest == nil || cost < minCost {
			cheapest, minCost = c, cost
		}
	}
	return cheapest, minCost
}

// getExtraWidth widens a race of dear candidates. Those set the p99 of lookups, and
// one that turns out to be no replica costs another long round trip.
func getExtraWidth(cost time.Duration) int {
	if cost > 2*hopCost {
		return 1
	}
	return 0
}

// advanceApproach keeps the RaceWidth cheapest candidates in flight. A near server
// may know no better one, so it adds the cheapest likely replica, or else the
// closest candidate, unless that is two hops dearer. It returns false when there
// is nothing to wait for.
func (w *Walk) advanceApproach() bool {
	a, r := w.approach, w.router
	replicaRank := float64(likelyRank)
	if len(w.candidates) > 0 {
		replicaRank = max(replicaRank, w.getRank(w.candidates[0]))
	}
	isSerial := w.options.IsSerial || r.Limiter.HasSaturatedServers() || a.closest == nil && a.all.CountOverdue(r) >= RaceWidth
	for w.requestCount < maxApproachRequestCount && (!isSerial || w.waitingCount == 0) {
		c, cost := w.findCheapest(math.Inf(1))
		if c != nil && a.all.CountRivals(r, cost) >= RaceWidth+getExtraWidth(cost) {
			if c, cost = w.findCheapest(replicaRank); a.replicas.CountRivals(r, cost) > getExtraWidth(cost) || a.all.CountRivals(r, cost-2*hopCost) > 0 {
				break
			}
		}
		if c == nil {
			break
		}
		overdueDelay := a.getOverdueDelay(r, c.endpoint)
		if a.all.add(r, c.endpoint, cost, overdueDelay); w.getRank(c) <= replicaRank {
			a.replicas.add(r, c.endpoint, cost, overdueDelay)
		}
		w.send(c)
	}
	return w.waitingCount > 0
}

func (w *Walk) recordApproachReply(c *candidate, hasReplied bool) {
	a := w.approach
	a.all.Remove(c.endpoint)
	a.replicas.Remove(c.endpoint)
	if !hasReplied {
		return
	}
	a.serverCount = w.router.getServerCount(w.router.getSpace(w.options.Version))
	if a.closest == nil || w.getRank(c) < w.getRank(a.closest) {
		a.closest = c
	}
	if w.getRank(c) <= likelyRank {
		a.fruitlessCount++
	}
}

// endApproach makes the walk exact. Those that replied are asked again, for their
// closest contacts.
func (w *Walk) endApproach() {
	w.approach = nil
	for _, c := range w.candidates {
		if c.state == stateReplied {
			c.state = stateNew
		}
	}
	w.addEntries(w.options.Version, keyspace.ReplicaCount, (*entry).isLive)
}
