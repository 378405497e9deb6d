package checker

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// isLongSplitStep reports whether a step within issued follows the adoption of
// the peers that the census can still count. A peer that has been cut off for
// longer than L + G is indistinguishable from one that has left.
func (c *checker) isLongSplitStep(issued interval, isJustified func(adoption float64) bool) bool {
	if c.header.WriteGrace == 0 {
		return false
	}
	window := interval{issued.start - c.header.GateDwell - c.header.CensusDelay, issued.end}
	return slices.ContainsFunc(c.listTopologies(window), func(t topology) bool {
		// The census trails, so a fault that has just ended still counts at the step.
		t.faults = slices.DeleteFunc(t.faults, func(f *fault) bool {
			return min(f.end+c.header.CensusDelay, issued.end)-f.start < c.header.MembershipLease+c.header.WriteGrace
		})
		adoption, omittedCount := t.measureCountableAdoption()
		return omittedCount > 0 && isJustified(adoption)
	})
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
