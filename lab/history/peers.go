package history

// Role is a peer's function in the network.
type Role string

// The roles.
const (
	RoleServer      Role = "server"
	RoleClient      Role = "client"
	RoleCoordinator Role = "coordinator"
)

// DiskState is the state of a peer's data directory when it starts.
type DiskState string

// The disk states. A first start has DiskWiped.
const (
	DiskKept  DiskState = "kept"
	DiskWiped DiskState = "wiped"
	// DiskStale is a disk restored from an earlier copy.
	DiskStale DiskState = "stale"
)

// PeerStart is emitted just before every start of a peer, including the first.
// An upgrade, a downgrade or an address change is a PeerStop and a PeerStart.
type PeerStart struct {
	Peer    Peer    `json:"peer"`
	Role    Role    `json:"role"`
	Version Version `json:"version,omitempty"`
	// Cohort is the scenario's name for the peer's group, if it has one.
	Cohort string `json:"cohort,omitempty"`
	// Machine is that of Usage in a run on several machines, and 0 otherwise.
	Machine int `json:"machine,omitempty"`
	// Position is the node id as 64 hex digits. Servers must have one.
	Position string    `json:"position,omitempty"`
	Disk     DiskState `json:"disk,omitempty"`
	// Addresses are those that the peer announces as a provider, spelled as
	// lookups return them.
	Addresses []string `json:"addresses,omitempty"`
}

// PeerStop is emitted just before a peer is killed or asked to exit, and when
// one is seen to have died. Churn needs no other event and is not a fault.
type PeerStop struct {
	Peer     Peer `json:"peer"`
	Graceful bool `json:"graceful,omitempty"`
}

// FaultKind classifies an injected fault.
type FaultKind string

// The fault kinds. Any other value is treated like FaultSlowNetwork.
const (
	// FaultPartition separates FaultStart.Sides, in one direction or both.
	FaultPartition FaultKind = "partition"
	// FaultCrash is a mass kill or a power loss. Each peer has a PeerStop too.
	FaultCrash FaultKind = "crash"
	// FaultPause, FaultMute (also ping-only) and FaultBadReplies make the
	// affected peers useless as holders while they last.
	FaultPause      FaultKind = "pause"
	FaultMute       FaultKind = "mute"
	FaultBadReplies FaultKind = "bad_replies"
	FaultFullDisk   FaultKind = "full_disk"
	FaultSlowDisk   FaultKind = "slow_disk"
	// FaultFalseLease makes servers claim a lease. They still serve their records.
	FaultFalseLease FaultKind = "false_lease"
	// FaultClockSkew sets clocks further apart than ClockTolerance. Skew
	// within the tolerance is not a fault and has no event.
	FaultClockSkew FaultKind = "clock_skew"
	// FaultSlowNetwork is added loss, delay or a bandwidth cap.
	FaultSlowNetwork FaultKind = "slow_network"
	// FaultMassRestart is a mass join, upgrade or downgrade.
	FaultMassRestart FaultKind = "mass_restart"
)

// FaultStart is emitted just before a fault is injected. If several machines
// emit the same ID, the fault lasts from the first start to the last end and
// Peers are united; Sides must be equal. Each flap of a link is its own fault.
type FaultStart struct {
	ID   int       `json:"id"`
	Kind FaultKind `json:"kind"`
	// Peers are the affected peers, for every kind but FaultPartition.
	Peers []Peer `json:"peers,omitempty"`
	// Sides lists every side of a partition. A peer on no side reaches all.
	Sides  [][]Peer `json:"sides,omitempty"`
	OneWay bool     `json:"one_way,omitempty"`
}

// FaultEnd is emitted just after a fault is undone, or just after the last
// kill or start of a FaultCrash or FaultMassRestart. A fault without it lasts
// to the end of the history.
type FaultEnd struct {
	ID int `json:"id"`
}

// Hold is a suspected-split hold. Emit Event.HoldStart when the coordinators
// are first seen to declare it, and Event.HoldEnd when it is seen to be over.
type Hold struct {
	ID int `json:"id"`
}
