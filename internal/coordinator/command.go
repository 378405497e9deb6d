package coordinator

import (
	"slices"

	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/wire"
)

type pendingCommand struct {
	command *policy.Command
	reply   func(wire.Message)
}

// commandQueue holds verified commands. An epoch takes at most one.
type commandQueue struct {
	queued   []pendingCommand
	proposed *pendingCommand
}

func (q *commandQueue) finishProposed() {
	if q.proposed != nil {
		q.proposed.reply(&wire.Empty{})
		q.proposed = nil
	}
}

func (q *commandQueue) replyToAll(message wire.Message) {
	if q.proposed != nil {
		q.proposed.reply(message)
	}
	for _, pending := range q.queued {
		pending.reply(message)
	}
}

func isGovernorCommand(kind policy.CommandKind) bool {
	return kind != policy.CommandDeclareCrashed && kind != policy.CommandWaive && kind != policy.CommandConfigure
}

func (c *Coordinator) checkCommand(command *policy.Command) *wire.Failure {
	switch {
	case c.leader == nil: // a follower's file and software do not count
	case !c.isOperator(command.Operator):
		return wire.NewFailure(wire.FailureForbidden, "peer id %s is not an operator in the network files of a majority of the coordinators", command.Operator)
	case !command.Verify(c.network.ID):
		return wire.NewFailure(wire.FailureInvalid, "the command has no valid signature of operator %s for network %s", command.Operator, c.network.ID)
	case isGovernorCommand(command.Kind) && c.governor == nil:
		return wire.NewFailure(wire.FailureUnsupported, "command %s needs a governor of the phases, and this coordinator's software has none", command.Kind)
	}
	return nil
}

func (l *leader) queueCommand(command *policy.Command, reply func(wire.Message)) {
	l.commands.queued = append(l.commands.queued, pendingCommand{command, reply})
}

// takeCommand returns the first queued command that is accepted, or nil, and
// the governor's state after it. It answers the commands before that one, and
// adds to entry the revision that the command proposes.
func (l *leader) takeCommand(entry *roster.Entry) (*policy.Command, []byte) {
	for q := &l.commands; len(q.queued) > 0; {
		pending, state := q.queued[0], l.roster.GetGovernorState()
		q.queued = q.queued[1:]
		if l.roster.HasCommand(pending.command) { // a retry after a lost reply or a change of leader
			pending.reply(&wire.Empty{})
			continue
		}
		err := l.roster.CheckCommand(pending.command)
		if err == nil && isGovernorCommand(pending.command.Kind) {
			state, err = l.governor.Execute(slices.Clone(state), l.observe(), pending.command)
		}
		if err == nil && pending.command.Kind == policy.CommandConfigure {
			entry.Reconfiguration, err = l.proposeChange(pending.command.Change)
		}
		if err == nil {
			q.proposed = &pending
			return pending.command, state
		}
		l.logger.Warn("refused an operator's command", append(describeCommand(pending.command), "error", err)...)
		pending.reply(wire.NewFailure(wire.FailureRefused, "%v", err))
	}
	return nil, l.roster.GetGovernorState()
}
