package runner

import (
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/lab/world"
)

// conditionFault is a fault of some nodes. Faults overlap; the later one wins.
type conditionFault struct {
	apply   func(*world.Conditions)
	isPause bool
}

// endPauses removes the faults that do not outlast a restart.
func (n *node) endPauses() {
	n.faults = slices.DeleteFunc(n.faults, func(fault *conditionFault) bool { return fault.isPause })
	n.updateConditions()
}

func (n *node) updateConditions() {
	n.conditions = n.baseConditions
	for _, fault := range n.faults {
		fault.apply(&n.conditions)
	}
	n.maxClockOffset = max(n.maxClockOffset, n.conditions.ClockOffset)
}

// setFault adds fault to n, or removes it.
func (r *runner) setFault(n *node, fault *conditionFault, isActive bool, done func()) {
	n.enqueue(func(finish func()) {
		setMembership(&n.faults, fault, isActive)
		if n.updateConditions(); !n.isRunning {
			finish()
			return
		}
		r.world.SetConditions(n.id, n.conditions, func(err error) {
			r.failOnError(fmt.Sprintf("set the conditions of %s %d", n.role, n.id), err)
			finish()
		})
	}, done)
}
