package scenario

import (
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/faulty"
)

// Action is what an event of the timeline does.
type Action string

// The actions on selected nodes.
const (
	ActionCrash      Action = "crash"
	ActionPowerLoss  Action = "power_loss"
	ActionStop       Action = "stop"
	ActionPause      Action = "pause"
	ActionMute       Action = "mute"
	ActionPingOnly   Action = "ping_only"
	ActionBadReplies Action = "bad_replies"
	ActionFullDisk   Action = "full_disk"
	ActionSlowDisk   Action = "slow_disk"
	ActionClockSkew  Action = "clock_skew"
	ActionSlowLink   Action = "slow_link"
	ActionUpgrade    Action = "upgrade"
	ActionDowngrade  Action = "downgrade"
)

// The actions on the network.
const (
	ActionPartition Action = "partition"
	ActionCutLinks  Action = "cut_links"
	ActionJoin      Action = "join"
)

// The operator's commands.
const (
	ActionHold           Action = "hold"
	ActionResume         Action = "resume"
	ActionStepBack       Action = "step_back"
	ActionResumeV1Writes Action = "resume_v1_writes"
	ActionDeclareCrashed Action = "declare_crashed"
	ActionWaive          Action = "waive"
)

// Direction is the packets that a partition drops.
type Direction string

// The directions. Outbound is from a side to the later ones and to the rest.
const (
	DropBoth     Direction = "both"
	DropOutbound Direction = "outbound"
	DropInbound  Direction = "inbound"
)

// Event is one entry of the timeline. actionKeys lists the fields of each action.
type Event struct {
	At     Duration `json:"at"`
	Action Action   `json:"action"`
	// Select is the affected nodes.
	Select Selection `json:"select,omitempty"`
	// Duration is the time until the action is undone. Zero is never.
	Duration Duration `json:"duration,omitempty"`
	// Over spreads the action evenly over its nodes.
	Over Duration `json:"over,omitempty"`

	// Return is how stopped nodes come back. Empty is ReturnKept.
	Return ReturnMode `json:"return,omitempty"`
	// SnapshotAge is how long before At the nodes of ReturnStale are selected and copied.
	SnapshotAge   Duration `json:"snapshot_age,omitempty"`
	HasNewAddress bool     `json:"new_address,omitempty"`

	// Behavior narrows ActionBadReplies to one kind of reply.
	Behavior faulty.Behavior `json:"behavior,omitempty"`
	// Offset is added to the clocks by ActionClockSkew.
	Offset Duration `json:"offset,omitempty"`
	// FsyncDelay is added to every fsync by ActionSlowDisk.
	FsyncDelay Duration `json:"fsync_delay,omitempty"`
	// Link replaces the nodes' own during ActionSlowLink.
	Link *Link `json:"link,omitempty"`

	// Sides are cut off from each other and from the rest. A node joins the first side that selects it.
	Sides []Selection `json:"sides,omitempty"`
	// Drop is DropBoth if empty.
	Drop Direction `json:"drop,omitempty"`
	// FlapInterval is the time between cuts and heals during Duration.
	FlapInterval Duration `json:"flap_interval,omitempty"`

	// Share is the pairs of nodes that ActionCutLinks cuts, or of machines if IsPerMachine.
	Share        float64 `json:"share,omitempty"`
	IsPerMachine bool    `json:"machines,omitempty"`
	// IsOneWay cuts one direction of each pair.
	IsOneWay bool `json:"one_way,omitempty"`

	// Cohort gains Count peers by ActionJoin.
	Cohort string `json:"cohort,omitempty"`
	Count  int    `json:"count,omitempty"`
}

// eventKeys is the keys that an action needs, and those that it accepts too.
type eventKeys struct{ required, optional []string }

var (
	stopKeys      = eventKeys{[]string{"select"}, []string{"duration", "over", "return", "snapshot_age", "new_address"}}
	conditionKeys = eventKeys{[]string{"select"}, []string{"duration"}}
	versionKeys   = eventKeys{[]string{"select"}, []string{"over"}}
	actionKeys    = map[Action]eventKeys{
		ActionCrash: stopKeys, ActionPowerLoss: stopKeys, ActionStop: stopKeys,
		ActionPause: conditionKeys, ActionMute: conditionKeys, ActionPingOnly: conditionKeys, ActionFullDisk: conditionKeys,
		ActionBadReplies: {[]string{"select"}, []string{"duration", "behavior"}},
		ActionClockSkew:  {[]string{"select", "offset"}, []string{"duration"}},
		ActionSlowDisk:   {[]string{"select", "fsync_delay"}, []string{"duration"}},
		ActionSlowLink:   {[]string{"select", "link"}, []string{"duration"}},
		ActionUpgrade:    versionKeys, ActionDowngrade: versionKeys,
		ActionPartition: {[]string{"sides"}, []string{"duration", "drop", "flap_interval"}},
		ActionCutLinks:  {[]string{"share"}, []string{"duration", "machines", "one_way"}},
		ActionJoin:      {[]string{"cohort", "count"}, []string{"over"}},
		ActionHold:      {}, ActionResume: {}, ActionStepBack: {}, ActionResumeV1Writes: {}, ActionDeclareCrashed: {}, ActionWaive: {},
	}
)

// Selection is the union of what its selectors select.
type Selection []Selector

// Selector selects the running nodes that match all its filters, or a random
// Share or Count of them. Coordinators match only if Role names them.
type Selector struct {
	Role     config.Role      `json:"role,omitempty"`
	Cohort   string           `json:"cohort,omitempty"`
	Region   string           `json:"region,omitempty"`
	Version  keyspace.Version `json:"version,omitempty"`
	IDPrefix string           `json:"id_prefix,omitempty"`
	// MachineShare matches the peers on a random share of the machines.
	MachineShare float64 `json:"machine_share,omitempty"`
	// IsLeader matches the leading coordinator. Only the simulator knows it.
	IsLeader bool `json:"leader,omitempty"`
	// ClosestTo names a record group, and takes the Count servers closest to its
	// first id instead of random ones.
	ClosestTo string `json:"closest_to,omitempty"`
	// HoldersOf names a record group, and matches the holders of its first id.
	HoldersOf string `json:"holders_of,omitempty"`
	// Keyspace is that of ClosestTo or HoldersOf. Zero is the lowest required one.
	Keyspace keyspace.Version `json:"keyspace,omitempty"`

	Share float64 `json:"share,omitempty"`
	Count int     `json:"count,omitempty"`
}
