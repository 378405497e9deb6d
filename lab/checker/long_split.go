package checker

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// countableAdoption is adoption among the peers that the census can still count.
// A peer that has been cut off for longer than L + G is indistinguishable from
// one that has left.
type countableAdoption struct {
	interval
	share float64
}

// listCountableAdoption returns the parts of the dwell time before a step within
// issued in which the census may have omitted some peer.
func (c *checker) listCountableAdoption(issued interval) (samples []countableAdoption) {
	if c.header.WriteGrace == 0 {
		return nil
	}
	retention, delay := c.header.MembershipLease+c.header.WriteGrace, c.header.CensusDelay
	// A fault affects the census from the end of the retention until a census delay after its own end.
	trailing := &faultIndex{}
	for _, f := range c.faults.faults {
		if affected := (interval{f.start + retention, f.end + delay}); affected.start < affected.end {
			trailing.faults = append(trailing.faults, &fault{interval: affected, effect: f.effect, kind: f.kind, sides: f.sides})
		}
	}
	shifted := checker{peers: c.peers, faults: trailing}
	for _, t := range shifted.listTopologies(interval{issued.start - c.header.GateDwell - delay, issued.end + 1}) {
		if share, omittedCount := t.measureCountableAdoption(); omittedCount > 0 {
			samples = append(samples, countableAdoption{t.interval, share})
		}
	}
	return samples
}

// isLongSplitStep reports whether countable adoption justifies a step within
// issued that true adoption does not.
func (c *checker) isLongSplitStep(issued interval, gate float64, isForward bool) bool {
	samples := c.listCountableAdoption(issued)
	if !isForward {
		return slices.ContainsFunc(samples, func(s countableAdoption) bool { return s.share < gate+gateTolerance })
	}
	low := c.migration.findAdoptionBelow(gate - gateTolerance)
	for _, sample := range samples {
		if sample.share >= gate-gateTolerance {
			low = low.subtract(sample.interval)
		}
	}
	return !c.hasLowReading(low, issued)
}

// measureCountableAdoption omits the running peers that are paused or cut off
// from the coordinators' majority.
func (t *topology) measureCountableAdoption() (adoption float64, omittedCount int) {
	type count struct{ total, upgraded float64 }
	counts := map[history.Role]count{}
	for peer := range t.peers.sessions {
		switch run := t.peers.findSession(peer, t.start); {
		case run == nil || run.role == history.RoleCoordinator:
		case !t.isActive(peer) || !t.reachesMajorityOf(peer, t.peers.coordinators):
			omittedCount++
		case run.version == history.V2:
			counts[run.role] = count{counts[run.role].total + 1, counts[run.role].upgraded + 1}
		default:
			counts[run.role] = count{counts[run.role].total + 1, counts[run.role].upgraded}
		}
	}
	adoption = 1
	for n := range maps.Values(counts) {
		adoption = min(adoption, n.upgraded/n.total)
	}
	return adoption, omittedCount
}
