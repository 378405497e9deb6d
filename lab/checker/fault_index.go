package checker

import (
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// fault is one injected fault, united over the machines that reported it.
type fault struct {
	interval
	id     int
	kind   history.FaultKind
	effect interval // the fault and its recovery allowance
	// sides maps each affected peer to its side, from 1. A fault that is not a
	// partition has one side.
	sides map[history.Peer]int
}

// faultIndex answers what was wrong with the network when.
type faultIndex struct {
	faults      []*fault    // sorted by start
	disturbance intervalSet // the effects of all faults
	holds       intervalSet
	splits      intervalSet // the effects of partitions
}

func buildFaultIndex(events []history.Event, header history.Header, report *Report) *faultIndex {
	index := &faultIndex{holds: listHolds(events, header, report)}
	faults := map[int]*fault{}
	for i := range events {
		switch event := &events[i]; {
		case event.FaultStart != nil:
			start := event.FaultStart
			if faults[start.ID] == nil {
				faults[start.ID] = &fault{interval: interval{event.Time, farFuture}, id: start.ID,
					kind: start.Kind, sides: map[history.Peer]int{}}
				index.faults = append(index.faults, faults[start.ID])
			}
			faults[start.ID].addPeers(start)
		case event.FaultEnd != nil:
			if ended := faults[event.FaultEnd.ID]; ended != nil {
				ended.end = event.Time
			} else {
				report.addProblem("fault %d ends at %v without a start", event.FaultEnd.ID, event.Time)
			}
		}
	}
	var disturbance, splits []interval
	for _, f := range index.faults {
		f.effect = interval{f.start, f.end + header.RecoveryAllowance}
		disturbance = append(disturbance, f.effect)
		if f.kind == history.FaultPartition {
			splits = append(splits, f.effect)
		}
	}
	index.disturbance, index.splits = newIntervalSet(disturbance), newIntervalSet(splits)
	return index
}

func (f *fault) addPeers(start *history.FaultStart) {
	for _, peer := range start.Peers {
		f.sides[peer] = 1
	}
	for i, side := range start.Sides {
		for _, peer := range side {
			f.sides[peer] = i + 1
		}
	}
}

// hasClockSkew reports whether peer's clock was outside the tolerance during span.
func (x *faultIndex) hasClockSkew(peer history.Peer, span interval) bool {
	for _, f := range x.faults {
		if f.kind == history.FaultClockSkew && f.effect.overlaps(span) && f.sides[peer] != 0 {
			return true
		}
	}
	return false
}

// findCutoff returns the start of the earliest fault that made holder useless
// to reader during span.
func (c *checker) findCutoff(holder, reader history.Peer, span interval) (history.Time, bool) {
	for _, f := range c.faults.faults {
		if !f.effect.overlaps(span) || f.sides[holder] == 0 {
			continue
		}
		switch f.kind {
		case history.FaultPause, history.FaultMute, history.FaultBadReplies:
			return f.start, true
		case history.FaultPartition:
			if c.isHiddenByPartition(f, holder, reader, span) {
				return f.start, true
			}
		}
	}
	return 0, false
}

// isHiddenByPartition reports whether f separates holder from reader, or has cost holder
// its membership while reader can reach the members. No quorum includes an unlisted holder.
func (c *checker) isHiddenByPartition(f *fault, holder, reader history.Peer, span interval) bool {
	lease, split := c.header.MembershipLease, topology{peers: c.peers, faults: []*fault{f}}
	if !split.isConnected(holder, reader) {
		return true
	}
	isUnlisted := !split.reachesMajorityOf(holder, c.peers.coordinators) && min(f.end, span.end)-f.start >= lease && span.start <= f.end+lease
	return isUnlisted && (span.end >= f.end || f.sides[reader] == 0 || c.hasRelay(f, span))
}

// hasRelay reports whether a server on no side of the partition f runs during span.
func (c *checker) hasRelay(f *fault, span interval) bool {
	return slices.ContainsFunc(c.peers.servers, func(s server) bool {
		return f.sides[s.peer] == 0 && slices.ContainsFunc(c.peers.sessions[s.peer], func(run session) bool { return run.overlaps(span) })
	})
}
