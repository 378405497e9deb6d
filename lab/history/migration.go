package history

import "time"

// Phase is a stage of the migration.
type Phase string

// The phases, in forward order.
const (
	ServeBoth Phase = "serve-both"
	PreferNew Phase = "prefer-new"
	NewOnly   Phase = "new-only"
)

// PolicyIssued is emitted for every policy, when the coordinators decide it.
// The first policy is emitted at time 0. A runner that polls must not skip a
// phase. Repeats of a Sequence, from other machines, are ignored.
type PolicyIssued struct {
	Sequence uint64 `json:"sequence"`
	// Phase is NewOnly for every policy that refuses old readers.
	Phase      Phase `json:"phase"`
	V2Complete bool  `json:"v2_complete,omitempty"`
	V1Complete bool  `json:"v1_complete,omitempty"`
	// V1Stopped means that v2 is the only required keyspace, whatever the phase.
	V1Stopped bool `json:"v1_stopped,omitempty"`
	// ObservationDelay bounds how long before Event.Time a peer could have had
	// the policy: the time since the start of the previous poll, or 0.
	ObservationDelay time.Duration `json:"observation_delay,omitempty"`
}

// PolicyInstalled is emitted when the coordinators report a policy installed,
// or later. It implies that no earlier policy is in force. The first policy
// needs none.
type PolicyInstalled struct {
	Sequence uint64 `json:"sequence"`
}

// NewOnlyReported is emitted when a status begins to say new-only, or later.
type NewOnlyReported struct{}

// Adoption is the true share of running peers on the new software, from the
// runner's own knowledge of the whole network. Emit it once the network has
// started and then whenever a share changes, or at least every
// Header.CensusDelay. A sample holds until the next. A population with no
// running peers has the share 1.
type Adoption struct {
	ServerShare float64 `json:"server_share"`
	ClientShare float64 `json:"client_share"`
}

// Command is an operator's request to the coordinators.
type Command string

// The operator commands. CommandDeclareCrash and CommandWaiveLoss cover the whole keyspace: the lab sends no prefix.
const (
	CommandHoldPhase      Command = "hold_phase"
	CommandReleasePhase   Command = "release_phase"
	CommandStepBack       Command = "step_back"
	CommandResumeV1Writes Command = "resume_v1_writes"
	CommandDeclareCrash   Command = "declare_crash"
	CommandWaiveLoss      Command = "waive_loss"
)

// Operator is emitted just before a command is sent, except CommandHoldPhase,
// which is emitted just after it is acknowledged. CommandStepBack is emitted at
// both times.
type Operator struct {
	Command Command `json:"command"`
	// ID is the same in both events of a command. With 0 there is only one.
	ID int `json:"id,omitempty"`
}
