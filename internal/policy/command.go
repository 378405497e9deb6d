package policy

import (
	"cmp"
	"strconv"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// CommandKind selects what an operator's command does.
type CommandKind uint8

// Coordinators run the membership commands and pass the others to the Governor.
const (
	// CommandDeclareCrashed ends the suspected-split holds under Prefix.
	CommandDeclareCrashed CommandKind = iota + 1
	// CommandWaive gives up the writes of all past epochs under Prefix that
	// no longer have enough sources.
	CommandWaive
	// CommandHold stops automatic phase steps.
	CommandHold
	// CommandResume ends CommandHold.
	CommandResume
	// CommandStepBack returns to the previous phase.
	CommandStepBack
	// CommandResumeOldWrites lets providers write the base keyspace again after a
	// step back, which discloses every multihash that they provide.
	CommandResumeOldWrites
	// CommandWaiveProvider lets a keyspace become complete without the records of Provider.
	CommandWaiveProvider
)

// CommandRefused only uses up the sequence of a command that the leader has refused. It has no signature.
const CommandRefused CommandKind = 0

// CommandConfigure proposes a revision of the network's configuration.
const CommandConfigure CommandKind = 16

// CommandRevoke expels servers, and revokes their certificates.
const CommandRevoke CommandKind = 17

// These are CommandDeclareCrashed and CommandWaive for the removed servers of a Selection. The second includes the first.
const (
	CommandDeclareServersCrashed CommandKind = 18
	CommandWaiveServers          CommandKind = 19
)

// HasSelection reports whether commands of kind have a Selection.
func (kind CommandKind) HasSelection() bool {
	return kind == CommandDeclareServersCrashed || kind == CommandWaiveServers
}

var commandNames = map[CommandKind]string{
	CommandDeclareCrashed: "declare-crashed", CommandWaive: "waive", CommandHold: "hold", CommandResume: "resume", CommandStepBack: "step-back",
	CommandResumeOldWrites: "resume-v1-writes", CommandWaiveProvider: "waive-provider", CommandConfigure: "configure", CommandRevoke: "revoke",
	CommandDeclareServersCrashed: "declare-crashed", CommandWaiveServers: "waive",
}

// String returns the name that operators know the command by.
func (kind CommandKind) String() string {
	return cmp.Or(commandNames[kind], "kind "+strconv.Itoa(int(kind)))
}

// MaxWaiverCount is the highest number of waivers in a grant.
const MaxWaiverCount = 64

// Waiver is a committed CommandWaive: the writes under Prefix through Epoch no
// longer matter.
type Waiver struct {
	Prefix keyspace.Prefix
	Epoch  view.Epoch
}

// Code implements codec.Value.
func (waiver *Waiver) Code(c *codec.Codec) {
	waiver.Prefix.Code(c)
	codec.Uint(c, &waiver.Epoch)
}

// Command is an instruction signed with an operator key.
type Command struct {
	Kind   CommandKind
	Prefix keyspace.Prefix
	// Provider is encoded only with CommandWaiveProvider.
	Provider identity.PeerID
	// Sequence must be one above that of the last accepted command, so that a
	// command cannot be replayed.
	Sequence  uint64
	Operator  identity.PeerID
	Signature identity.Signature
	// Change is set only, and always, with CommandConfigure.
	Change *config.Change
	// Revocation is set only, and always, with CommandRevoke.
	Revocation *admission.Revocation
	// Selection is set only, and always, with a kind that has one.
	Selection *Selection
}

func (command *Command) codeSignedFields(c *codec.Codec) {
	codec.Uint(c, &command.Kind)
	command.Prefix.Code(c)
	if command.Kind == CommandWaiveProvider {
		command.Provider.Code(c)
	}
	codec.Uint(c, &command.Sequence)
	command.Operator.Code(c)
	if command.Kind == CommandConfigure {
		if !c.IsEncoding() {
			command.Change = &config.Change{}
		}
		command.Change.Code(c)
	}
	if command.Kind == CommandRevoke {
		if !c.IsEncoding() {
			command.Revocation = &admission.Revocation{}
		}
		command.Revocation.Code(c)
	}
	if command.Kind.HasSelection() {
		if !c.IsEncoding() {
			command.Selection = &Selection{}
		}
		command.Selection.Code(c)
	}
}

// Code implements codec.Value.
func (command *Command) Code(c *codec.Codec) {
	command.codeSignedFields(c)
	c.Fixed(command.Signature[:])
}

// Sign sets Operator and Signature.
func (command *Command) Sign(network identity.NetworkID, key identity.Key) {
	command.Operator = key.ID()
	command.Signature = key.Sign(network.NewPreimage("command", codec.Func(command.codeSignedFields)))
}

// Verify reports whether Operator signed the command.
func (command *Command) Verify(network identity.NetworkID) bool {
	return command.Operator.Verify(network.NewPreimage("command", codec.Func(command.codeSignedFields)), command.Signature)
}
