package checker

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

// availability is the state of a record's holders, from best to worst.
type availability int

const (
	holdersAvailable availability = iota
	holdersSuspected              // holdersCutOff, and coordinators must hold the key
	holdersCutOff                 // partitioned, silent, or down with a disk that returns
	holdersDestroyed              // no disk returns
)

// getRepairDeadline returns the time to detect a lost holder and replace it.
func (c *checker) getRepairDeadline() time.Duration {
	return c.header.MembershipLease + c.header.RepairWindow
}

// classifyLoss returns the worst state of the record's holders in any keyspace
// in which it is stored, as reader saw them during span. Without evidence of a
// loss, the holders count as available.
func (c *checker) classifyLoss(stored *record, reader history.Peer, span interval) availability {
	if stored.holders == nil {
		// Without holder lists, only an operator's waiver is evidence.
		if c.migration.findLastCommand(history.CommandWaiveLoss, span.end) > stored.confirmationStart {
			return holdersDestroyed
		}
		return holdersAvailable
	}
	worst := holdersAvailable
	for _, keyspace := range keyspaces {
		if stored.storedIn.contains(keyspace) && stored.holders[keyspace] != nil {
			worst = max(worst, c.classifyKeyspaceLoss(stored, keyspace, reader, span))
		}
	}
	return worst
}

func (c *checker) classifyKeyspaceLoss(stored *record, keyspace history.Version, reader history.Peer, span interval) availability {
	known := stored.holders[keyspace].known
	if len(known) < storedThreshold {
		return holdersAvailable
	}
	best := holdersDestroyed
	// firstLossTimes differs from lossTimes for a holder that restarts while it is cut off.
	lossTimes, firstLossTimes := make([]history.Time, len(known)), make([]history.Time, len(known))
	for i, seen := range known {
		state, lostAt := c.classifyHolder(seen, keyspace, span)
		cutAt, isCut := c.findCutoff(seen.peer, reader, span)
		if isCut && state == holdersAvailable {
			state, lostAt = holdersCutOff, cutAt
		}
		if state == holdersAvailable {
			return holdersAvailable
		}
		best, lossTimes[i], firstLossTimes[i] = min(best, state), lostAt, lostAt
		if isCut {
			firstLossTimes[i] = min(lostAt, cutAt)
		}
	}
	slices.Sort(lossTimes)
	slices.Sort(firstLossTimes)
	lastLosses := interval{lossTimes[len(known)-storedThreshold], lossTimes[len(known)-1]}
	// A later confirmation proves that there are other holders. If the last
	// three were lost slowly, repair had the time to replace them.
	if stored.confirmationStart > lastLosses.end || c.faults.disturbance.measureOutside(lastLosses) > c.getRepairDeadline() {
		return holdersAvailable
	}
	isDeclared := c.migration.findLastCommand(history.CommandDeclareCrash, span.end) >= firstLossTimes[len(known)-storedThreshold]
	if best == holdersCutOff && !isDeclared && c.isHoldOwed(stored, lastLosses, span) {
		return holdersSuspected
	}
	return best
}

// isLostOnlyToDowngrades reports whether, in each keyspace with destroyed holders, fewer than 3 of
// them were lost otherwise than by a downgrade. That is no crash, so it excuses no NOT_FOUND.
func (c *checker) isLostOnlyToDowngrades(stored *record, reader history.Peer, span interval) bool {
	if stored.holders == nil {
		return false
	}
	for _, keyspace := range keyspaces {
		if !stored.storedIn.contains(keyspace) || stored.holders[keyspace] == nil || c.classifyKeyspaceLoss(stored, keyspace, reader, span) != holdersDestroyed {
			continue
		}
		crashed := slices.DeleteFunc(slices.Clone(stored.holders[keyspace].known), func(seen sighting) bool {
			runs := c.peers.getSessionsFrom(seen.peer, seen.at)
			return len(runs) > 1 && runs[1].version < keyspace && !runs[1].lostDisk
		})
		if len(crashed) >= storedThreshold {
			return false
		}
	}
	return true
}

// classifyHolder returns the state of one holder's process and disk during span,
// and when it was lost.
func (c *checker) classifyHolder(seen sighting, keyspace history.Version, span interval) (availability, history.Time) {
	if stopTime, isRejoining := c.findRecentOutage(seen, span); isRejoining {
		return holdersCutOff, stopTime
	}
	var lostAt history.Time
	for i, run := range c.peers.getSessionsFrom(seen.peer, seen.at) {
		if i > 0 {
			switch {
			case run.lostDisk:
				return holdersDestroyed, lostAt
			case run.version < keyspace:
				continue
			case run.start+c.getRepairDeadline() >= span.start: // down, or still rejoining
				return holdersCutOff, lostAt
			}
		}
		if run.end > span.end {
			return holdersAvailable, 0
		}
		lostAt = run.end
	}
	return holdersDestroyed, lostAt
}

// findRecentOutage returns the start of an outage that cost a holder its membership, if that
// ended before the sighting and at most a lease before span. A holder list shows a disk, not a listing.
func (c *checker) findRecentOutage(seen sighting, span interval) (history.Time, bool) {
	sessions, lease := c.peers.sessions[seen.peer], c.header.MembershipLease
	index := len(sessions) - len(c.peers.getSessionsFrom(seen.peer, seen.at))
	if index == 0 || index == len(sessions) {
		return 0, false
	}
	outage := interval{sessions[index-1].end, sessions[index].start}
	return outage.start, outage.end-outage.start >= lease && span.start <= outage.end+lease
}

func (c *checker) reportUncoveredLoss(lost *record, at history.Time) {
	if !lost.lossReported {
		lost.lossReported = true
		c.report.UncoveredLosses.addExample("content %d of provider %d has no holder left at %v", lost.content.id, lost.provider.peer, at)
	}
}
