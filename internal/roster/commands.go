package roster

import (
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// recentCommandsExtension is the codec.Extension of snapshots that has the recentCommands.
	recentCommandsExtension = 54
	// declarationExtension is the one that has the declarationEpoch.
	declarationExtension = 46
	// maxRecentCommandCount covers the retries of one call, since an epoch takes at most one command.
	maxRecentCommandCount = 64
)

// recentCommands is the signatures of the last committed commands, oldest first.
type recentCommands []identity.Signature

func (list *recentCommands) Code(c *codec.Codec) {
	codec.SliceFunc(c, (*[]identity.Signature)(list), maxRecentCommandCount, func(signature *identity.Signature) { c.Fixed(signature[:]) })
}

func (r *Roster) codeRecentCommands(c *codec.Codec) {
	var present *recentCommands
	if len(r.recentCommands) > 0 {
		present = &r.recentCommands
	}
	if codec.Extension(c, recentCommandsExtension, &present); present != nil {
		r.recentCommands = *present
	}
}

// declarationEpoch is the epoch of the last policy.CommandDeclareCrashed for all keys, or 0.
type declarationEpoch view.Epoch

func (epoch *declarationEpoch) Code(c *codec.Codec) { codec.Uint(c, epoch) }

func (r *Roster) codeDeclaration(c *codec.Codec) {
	var present *declarationEpoch
	if r.declarationEpoch > 0 {
		present = &r.declarationEpoch
	}
	if codec.Extension(c, declarationExtension, &present); present != nil {
		r.declarationEpoch = *present
	}
}

// GetDeclarationEpoch returns the epoch of the last policy.CommandDeclareCrashed for all keys, or 0.
func (r *Roster) GetDeclarationEpoch() view.Epoch { return view.Epoch(r.declarationEpoch) }

// HasCommand reports whether command, which must be verified, is among the last committed ones.
func (r *Roster) HasCommand(command *policy.Command) bool {
	return slices.Contains(r.recentCommands, command.Signature)
}

// CheckCommand returns an error unless command has the next sequence number.
func (r *Roster) CheckCommand(command *policy.Command) error {
	if command.Sequence != r.commandSequence+1 {
		return fmt.Errorf("command has sequence %d, expected %d; another command may have been committed first", command.Sequence, r.commandSequence+1)
	}
	return nil
}

func (r *Roster) applyCommand(command *policy.Command) {
	r.commandSequence = command.Sequence
	r.recentCommands = append(r.recentCommands[max(0, len(r.recentCommands)+1-maxRecentCommandCount):], command.Signature)
	switch command.Kind {
	case policy.CommandDeclareCrashed:
		for _, membership := range r.memberships {
			membership.declareCrashed(command.Prefix, r.epoch)
		}
		if command.Prefix.Len() == 0 {
			r.declarationEpoch = declarationEpoch(r.epoch)
		}
	case policy.CommandDeclareServersCrashed, policy.CommandWaiveServers:
		r.applySelectedLoss(command)
	case policy.CommandRevoke:
		r.admissions.applyRevocation(command.Revocation)
	case policy.CommandWaive:
		r.waivers = append(r.waivers, policy.Waiver{Prefix: command.Prefix, Epoch: r.epoch})
	}
}

// GetCommandSequence returns the sequence number of the last accepted command.
func (r *Roster) GetCommandSequence() uint64 { return r.commandSequence }
