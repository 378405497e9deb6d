package checker

import "github.com/wayfern/wayfern/lab/history"

// judgeMachines reports a history of several machines that lacks the end of one,
// or whose machines did not follow one timeline.
func (c *checker) judgeMachines(events []history.Event) {
	digests := map[int]uint64{}
	for i := range events {
		if usage := events[i].Usage; usage != nil && usage.IsLast {
			digests[usage.Machine] = usage.PlanDigest
		}
	}
	for machine := range c.header.MachineCount {
		if digest, isComplete := digests[machine]; !isComplete {
			c.report.addProblem("the history of machine %d of %d is missing or ends early", machine, c.header.MachineCount)
		} else if expected, isKnown := digests[0]; isKnown && digest != expected {
			c.report.addProblem("machine %d followed another timeline than machine 0", machine)
		}
	}
}
