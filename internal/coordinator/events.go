package coordinator

import (
	"cmp"
	"fmt"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/roster"
)

// logEntry logs an applied entry's command and policy. A coordinator that replays
// its own log at the start has no leader yet, and repeats nothing.
func (c *Coordinator) logEntry(entry *roster.Entry) {
	if _, hasLeader := c.node.FindLeader(); !hasLeader {
		return
	}
	if entry.Command != nil && entry.Command.Kind != policy.CommandRefused {
		c.logger.Info("committed an operator's command", describeCommand(entry.Command)...)
	}
	if p := entry.Policy; p != nil {
		previous, _ := c.roster.FindPolicy(p.Sequence - 1)
		message := "committed a policy"
		if string(previous.Extension) != string(p.Extension) && (previous.Sequence > 0 || p.Required != previous.Required) {
			message = "the phase is changing"
		}
		c.logger.Info(message, "phase", string(p.Extension), "previous_phase", cmp.Or(string(previous.Extension), "initial"), "sequence", p.Sequence,
			"min_read_version", p.MinReadVersion, "required", formatVersions(p.Required), "complete", formatVersions(p.Complete))
	}
}

func describeCommand(command *policy.Command) []any {
	attributes := []any{"command", command.Kind.String(), "sequence", command.Sequence, "operator", command.Operator}
	switch command.Kind {
	case policy.CommandDeclareCrashed, policy.CommandWaive:
		return append(attributes, "prefix", command.Prefix.String())
	case policy.CommandDeclareServersCrashed, policy.CommandWaiveServers:
		return append(attributes, "selection", command.Selection.String())
	case policy.CommandWaiveProvider:
		return append(attributes, "provider", command.Provider)
	case policy.CommandConfigure:
		return append(attributes, "change", command.Change.String())
	case policy.CommandRevoke:
		return append(attributes, "servers", fmt.Sprint(command.Revocation.Servers), "owner", command.Revocation.Owner)
	default:
		return attributes
	}
}

func formatVersions(versions keyspace.Versions) string { return fmt.Sprintf("%d", versions.List()) }
