package runner

import (
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// isColdCut reports whether event cuts links before the first node starts.
func isColdCut(event *scenario.Event) bool {
	return event.Action == scenario.ActionCutLinks && event.At == 0
}

// scheduleCut records no fault: the targets hold while links are cut.
func (r *runner) scheduleCut(event *scenario.Event) {
	setCut := func(isActive bool) {
		r.reportProgress("%s: share %g, active %t", event.Action, event.Share, isActive)
		setMembership(&r.links.cuts, event, isActive)
		r.links.isChanged = true
		r.endIsolations()
		r.applyLinks(func() {})
	}
	if !isColdCut(event) {
		r.runAt(event.At.Get(), func() { setCut(true) })
	}
	if event.Duration > 0 {
		r.runAt((event.At + event.Duration).Get(), func() { setCut(false) })
	}
}

// isCutFromCoordinators reports whether cuts drop every exchange of n with a coordinator.
func (r *runner) isCutFromCoordinators(n *node) bool {
	links := world.Links{Cuts: r.listCuts()}
	for id := range world.NodeID(r.scenario.GetCoordinatorCount()) {
		if !links.IsBlocked(world.Packet{From: n.id, To: id}) && !links.IsBlocked(world.Packet{From: id, To: n.id}) {
			return false
		}
	}
	return true
}

// endIsolations adds the isolated clients that have a link again to the adoption.
func (r *runner) endIsolations() {
	for _, n := range r.population.nodes {
		if n.isIsolated && !r.isCutFromCoordinators(n) {
			if n.isIsolated = false; n.isRunning {
				r.setRunning(n, true)
			}
		}
	}
}

// listCuts returns the active cuts. Their pairs depend only on the scenario.
func (r *runner) listCuts() (cuts []world.Cut) {
	for _, event := range r.links.cuts {
		cut := world.Cut{Seed: r.scenario.Seed + uint64(event.At), Share: event.Share, IsOneWay: event.IsOneWay}
		if event.IsPerMachine {
			for _, n := range r.population.nodes {
				cut.Machines = append(cut.Machines, int32(1+r.getMachine(n)))
			}
		}
		cuts = append(cuts, cut)
	}
	return cuts
}

// getMachine gives each coordinator of a run on one machine a machine of its own.
func (r *runner) getMachine(n *node) int {
	if n.slot != nil {
		return n.slot.machine
	}
	if share := r.options.Share; share != nil {
		return share.GetCoordinatorMachine(int(n.id))
	}
	_, count := r.getPeerMachines()
	return count + int(n.id)
}
