package coordinator

import (
	"errors"
	"slices"

	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/wire"
)

type pendingCommand struct {
	command *policy.Command
	reply   func(wire.Message)
	// result is the reply once the entry that uses its sequence has been applied.
	result wire.Message
}

// commandQueue holds verified commands. An epoch takes at most one.
type commandQueue struct {
	queued   []pendingCommand
	proposed *pendingCommand
}

func (q *commandQueue) finishProposed() {
	if q.proposed != nil {
		q.proposed.reply(q.proposed.result)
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
	return kind != policy.CommandDeclareCrashed && kind != policy.CommandWaive && kind != policy.CommandConfigure && kind != policy.CommandRevoke && !kind.HasSelection()
}

func (c *Coordinator) checkCommand(command *policy.Command) *wire.Failure {
	if c.leader == nil { // a follower's file and software do not count
		return nil
	}
	failure := c.checkSigner(command)
	if failure == nil && !command.Verify(c.network.ID) {
		return wire.NewFailure(wire.FailureInvalid, "the command has no valid signature of operator %s for network %s", command.Operator, c.network.ID)
	}
	return failure
}

func (l *leader) queueCommand(command *policy.Command, reply func(wire.Message)) {
	l.commands.queued = append(l.commands.queued, pendingCommand{command, reply, &wire.Empty{}})
}

// takeCommand returns the first queued command that has the next sequence, or nil, and the governor's
// state after it. It answers the commands before that one. In place of a refused command it returns
// a policy.CommandRefused, so that a replay cannot run that command under other conditions.
func (l *leader) takeCommand(entry *roster.Entry) (*policy.Command, []byte) {
	for q := &l.commands; len(q.queued) > 0; {
		pending := q.queued[0]
		q.queued = q.queued[1:]
		if l.roster.HasCommand(pending.command) { // a retry after a lost reply or a change of leader
			pending.reply(pending.result)
			continue
		}
		if failure := l.checkSigner(pending.command); failure != nil { // its key has been removed since it was queued
			pending.reply(l.refuseCommand(pending.command, failure))
			continue
		}
		if err := l.roster.CheckCommand(pending.command); err != nil {
			pending.reply(l.refuseCommand(pending.command, err))
			continue
		}
		q.proposed = &pending
		state, err := l.evaluateCommand(pending.command, entry)
		if err == nil {
			return pending.command, state
		}
		pending.result = l.refuseCommand(pending.command, err)
		return &policy.Command{Kind: policy.CommandRefused, Sequence: pending.command.Sequence}, l.roster.GetGovernorState()
	}
	return nil, l.roster.GetGovernorState()
}

// evaluateCommand returns the governor's state after command, and adds to entry the revision that it proposes.
func (l *leader) evaluateCommand(command *policy.Command, entry *roster.Entry) (state []byte, err error) {
	state = l.roster.GetGovernorState()
	switch {
	case command.Kind == policy.CommandConfigure:
		if err = checkAssignments(command); err == nil {
			entry.Reconfiguration, err = l.proposeChange(command.Change)
		}
	case command.Kind == policy.CommandRevoke:
		err = l.checkOperatorTime(command.Revocation.Time)
	case command.Kind.HasSelection():
		err = l.checkSelection(command.Selection)
	case !isGovernorCommand(command.Kind):
	case l.governor == nil:
		err = wire.NewFailure(wire.FailureUnsupported, "command %s needs a governor of the phases, and this coordinator's software has none", command.Kind)
	default:
		state, err = l.governor.Execute(slices.Clone(state), l.observe(), command)
	}
	return state, err
}

func (l *leader) refuseCommand(command *policy.Command, err error) *wire.Failure {
	l.logger.Warn("refused an operator's command", append(describeCommand(command), "error", err)...)
	if failure, isFailure := errors.AsType[*wire.Failure](err); isFailure {
		return failure
	}
	return wire.NewFailure(wire.FailureRefused, "%v", err)
}
