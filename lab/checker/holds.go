package checker

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

// suspicionLeaseCount bounds, in membership leases, how far apart a stop and a
// fault can be for coordinators to count the stop as part of the fault.
const suspicionLeaseCount = 3

// listHolds returns the intervals in which coordinators had some suspect.
func listHolds(events []history.Event, header history.Header, report *Report) intervalSet {
	var holds []interval
	indexes := map[int]int{}
	for i := range events {
		switch event := &events[i]; {
		case event.HoldStart != nil:
			if _, isStarted := indexes[event.HoldStart.ID]; !isStarted {
				indexes[event.HoldStart.ID], holds = len(holds), append(holds, interval{event.Time, farFuture})
			}
		case event.HoldEnd != nil:
			if index, isStarted := indexes[event.HoldEnd.ID]; isStarted {
				// Servers learn of the end with their next lease renewal.
				holds[index].end = event.Time + header.MembershipLease
			} else {
				report.addProblem("hold %d ends at %v without a start", event.HoldEnd.ID, event.Time)
			}
		}
	}
	return newIntervalSet(holds)
}

// getHorizon returns H, the duration of a hold.
func (c *checker) getHorizon() time.Duration {
	return c.header.RecordLifetime + c.header.MembershipLease + c.header.WriteGrace + 2*c.header.ClockTolerance
}

// isHoldOwed reports whether the last 3 holders of stored, which were lost within losses, must be
// suspects throughout span unless they are declared crashed.
// They need not if it became stored only between staggered losses or after them.
func (c *checker) isHoldOwed(stored *record, losses, span interval) bool {
	wasStored := stored.storedAt <= losses.start || slices.ContainsFunc(stored.sampledPeriods, func(period interval) bool {
		return period.start <= losses.start && period.end > span.end+2*c.header.ClockTolerance
	})
	return wasStored || losses.start == losses.end
}

// isHeldAfterFault reports whether a hold excuses call: its key, in some keyspace,
// lacks 3 replicas that stopped during an injected fault which preceded that hold.
// A hold is the product's own decision, so it is no evidence of a fault.
func (c *checker) isHeldAfterFault(call lookup) bool {
	if call.Outcome != history.Unavailable {
		return false
	}
	lossTimes := c.listSuspectedLossTimes(call.span)
	for index, text := range call.Positions {
		key, isValid := parsePosition(text)
		if !isValid {
			c.report.addProblem("a lookup of content %d has position %q, expected 64 hex digits", call.Content, text)
		} else if len(lossTimes) > 0 && c.countLostReplicas(key, history.V1+history.Version(index), call.span, lossTimes) >= storedThreshold {
			return true
		}
	}
	return false
}

// listSuspectedLossTimes returns when a server must have stopped to be a suspect
// during span because of an injected fault.
func (c *checker) listSuspectedLossTimes(span interval) intervalSet {
	var lossTimes []interval
	margin := suspicionLeaseCount * c.header.MembershipLease
	for _, hold := range c.faults.holds {
		for _, f := range c.faults.faults {
			window := f.widen(margin)
			isCleared := c.header.WriteGrace > 0 && span.start > window.end+c.getHorizon()
			if hold.overlaps(span) && hold.overlaps(window) && f.start <= span.end && !isCleared {
				lossTimes = append(lossTimes, window)
			}
		}
	}
	return newIntervalSet(lossTimes)
}

// countLostReplicas counts the servers that stopped within lossTimes, and that
// would be replicas of key during span if all such servers were running.
func (c *checker) countLostReplicas(key position, keyspace history.Version, span interval, lossTimes intervalSet) int {
	// A server that started later may not be listed yet.
	listedSince := span.start - suspicionLeaseCount*c.header.MembershipLease
	isListed := func(peer history.Peer) bool {
		return c.peers.isServing(peer, keyspace, max(listedSince, 0)) && c.peers.isServing(peer, keyspace, span.end)
	}
	isLost := func(peer history.Peer) bool {
		for _, run := range slices.Backward(c.peers.sessions[peer]) {
			if run.version >= keyspace && run.end <= span.end && lossTimes.overlaps(newInstant(run.end)) {
				return true
			}
			if run.version >= keyspace && run.start <= listedSince {
				break
			}
		}
		return false
	}
	replicas := c.peers.findClosest(key, func(peer history.Peer) bool { return isLost(peer) || isListed(peer) })
	return len(slices.DeleteFunc(replicas, func(peer history.Peer) bool { return !isLost(peer) }))
}
