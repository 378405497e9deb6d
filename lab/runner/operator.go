package runner

import (
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

var commands = map[scenario.Action]struct {
	kind policy.CommandKind
	name history.Command
}{
	scenario.ActionHold:           {policy.CommandHold, history.CommandHoldPhase},
	scenario.ActionResume:         {policy.CommandResume, history.CommandReleasePhase},
	scenario.ActionStepBack:       {policy.CommandStepBack, history.CommandStepBack},
	scenario.ActionResumeV1Writes: {policy.CommandResumeOldWrites, history.CommandResumeV1Writes},
	scenario.ActionDeclareCrashed: {policy.CommandDeclareCrashed, history.CommandDeclareCrash},
	scenario.ActionWaive:          {policy.CommandWaive, history.CommandWaiveLoss},
}

// execute sends an operator's command after the earlier ones. It sends it once,
// because a command that timed out may have been committed.
func (r *runner) execute(action scenario.Action, done func()) {
	if !r.isObserver() {
		return
	}
	command := commands[action]
	r.commandCount++
	event := history.Event{Operator: &history.Operator{Command: command.name, ID: r.commandCount}}
	r.commands.enqueue(func(finish func()) {
		if action != scenario.ActionHold {
			r.record(event)
		}
		r.world.Execute(command.kind, func(err error) {
			if err != nil {
				r.addWarning("the command %s failed: %v", action, err)
			}
			// A step back applies to the phase in which it commits, which may have begun meanwhile.
			if err == nil && (action == scenario.ActionHold || action == scenario.ActionStepBack) {
				r.record(event)
			}
			finish()
		})
	}, done)
}

// resumeV1Writes sends that command once the network has stepped back from new-only
// with v1 writes stopped, which may never happen.
func (r *runner) resumeV1Writes() {
	m := &r.monitor
	isDue := func() bool {
		return m.isOldStopped() && m.getPhase() != history.NewOnly && m.pendingPhase != history.NewOnly
	}
	r.waitUntil(r.scenario.Duration.Get(), isDue, func(isMet bool) {
		if isMet {
			r.execute(scenario.ActionResumeV1Writes, func() {})
		}
	})
}
