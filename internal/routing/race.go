package routing

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
)

// RaceWidth is the requests that race, so that one lost packet or dead server costs no time.
const RaceWidth = 2

// Race is the outstanding requests of which only the first reply matters.
type Race struct{ entrants []entrant }

type entrant struct {
	server identity.Endpoint
	// finishTime is when it should lead to a result, and overdueTime when it stops counting.
	finishTime, overdueTime time.Duration
}

// add enters a request to server, sent now, that should lead to a result after cost.
func (race *Race) add(r *Router, server identity.Endpoint, cost, overdueDelay time.Duration) {
	now := r.Uptime()
	race.entrants = append(race.entrants, entrant{server, now + cost, now + overdueDelay})
}

// getOverdueDelay doubles with each overdue request but the first, since so much
// silence is more likely a queue than as many dead servers.
func (race *Race) getOverdueDelay(r *Router, server identity.Endpoint) time.Duration {
	return flow.GetBackoff(r.GetOverdueDelay(server), r.Network.RequestTimeout/2, race.CountOverdue(r)-1)
}

// CountOverdue returns how many requests are overdue.
func (race *Race) CountOverdue(r *Router) (count int) {
	now := r.Uptime()
	for _, e := range race.entrants {
		if now >= e.overdueTime {
			count++
		}
	}
	return count
}

// AddDirect enters a request to server, sent now, whose reply is the result.
func (race *Race) AddDirect(r *Router, server identity.Endpoint) {
	roundTrip, _ := r.EstimateRoundTrip(server)
	race.add(r, server, roundTrip, race.getOverdueDelay(r, server))
}

// Remove takes out the requests to server.
func (race *Race) Remove(server identity.Endpoint) {
	race.RemoveFunc(func(other identity.Endpoint) bool { return other == server })
}

// RemoveFunc takes out the requests to the servers that match.
func (race *Race) RemoveFunc(matches func(identity.Endpoint) bool) {
	race.entrants = slices.DeleteFunc(race.entrants, func(e entrant) bool { return matches(e.server) })
}

// CountRivals returns how many requests are not overdue, and should finish about
// as early as one that is sent now and takes cost.
func (race *Race) CountRivals(r *Router, cost time.Duration) (count int) {
	now := r.Uptime()
	for _, e := range race.entrants {
		if now < e.overdueTime && !isFaster(cost, e.finishTime-now) {
			count++
		}
	}
	return count
}

// GetNextOverdueDelay returns the time until another request is overdue, or false.
func (race *Race) GetNextOverdueDelay(r *Router) (delay time.Duration, exists bool) {
	now := r.Uptime()
	for _, e := range race.entrants {
		if remaining := e.overdueTime - now; remaining > 0 && (!exists || remaining < delay) {
			delay, exists = remaining, true
		}
	}
	return delay, exists
}
