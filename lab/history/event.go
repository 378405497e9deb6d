package history

import "time"

// FormatVersion is the version of the file format that this package reads and writes.
const FormatVersion = 1

// Time is an instant, as the duration since the origin of the run.
type Time = time.Duration

// Peer is the runner's number for one peer id.
type Peer int32

// UnknownPeer stands for a peer id that the runner never created.
const UnknownPeer Peer = -1

// Content is the runner's number for one content id.
type Content uint32

// Version is a key scheme. It identifies both a peer's software and a keyspace.
type Version uint8

// The key schemes.
const (
	V1 Version = 1
	V2 Version = 2
)

// Event is one line of a history. Exactly one payload is non-nil.
type Event struct {
	// Time is when the event happened. For a Lookup it is the end of the call.
	Time Time `json:"t"`

	Header           *Header           `json:"header,omitempty"`
	PeerStart        *PeerStart        `json:"peer_start,omitempty"`
	PeerStop         *PeerStop         `json:"peer_stop,omitempty"`
	PeerProgress     *PeerProgress     `json:"peer_progress,omitempty"`
	AnnounceStart    *AnnounceStart    `json:"announce_start,omitempty"`
	AnnounceEnd      *AnnounceEnd      `json:"announce_end,omitempty"`
	BulkAnnounce     *BulkAnnounce     `json:"bulk_announce,omitempty"`
	BulkBacklog      *BulkBacklog      `json:"bulk_backlog,omitempty"`
	Withdrawal       *Withdrawal       `json:"withdrawal,omitempty"`
	WithdrawalStatus *WithdrawalStatus `json:"withdrawal_status,omitempty"`
	LeaseSigned      *LeaseSigned      `json:"lease_signed,omitempty"`
	LeaseConfirmed   *LeaseConfirmed   `json:"lease_confirmed,omitempty"`
	Lookup           *Lookup           `json:"lookup,omitempty"`
	PolicyIssued     *PolicyIssued     `json:"policy_issued,omitempty"`
	PolicyInstalled  *PolicyInstalled  `json:"policy_installed,omitempty"`
	NewOnlyReported  *NewOnlyReported  `json:"new_only_reported,omitempty"`
	Adoption         *Adoption         `json:"adoption,omitempty"`
	Operator         *Operator         `json:"operator,omitempty"`
	FaultStart       *FaultStart       `json:"fault_start,omitempty"`
	FaultEnd         *FaultEnd         `json:"fault_end,omitempty"`
	HoldStart        *Hold             `json:"hold_start,omitempty"`
	HoldEnd          *Hold             `json:"hold_end,omitempty"`
	Holders          *Holders          `json:"holders,omitempty"`
	PrivacyProbe     *PrivacyProbe     `json:"privacy_probe,omitempty"`
	Traffic          *Traffic          `json:"traffic,omitempty"`
	Preload          *Preload          `json:"preload,omitempty"`
	Window           *Window           `json:"window,omitempty"`
	Targets          *Targets          `json:"targets,omitempty"`
	Members          *Members          `json:"members,omitempty"`
	Usage            *Usage            `json:"usage,omitempty"`
}

// Header holds the settings of a run. Emit it once per file, first, at time 0.
// All files of a run have equal headers, except for RecorderUncertainty.
type Header struct {
	// FormatVersion must equal the constant FormatVersion.
	FormatVersion int    `json:"format_version"`
	Scenario      string `json:"scenario,omitempty"`
	Seed          uint64 `json:"seed,omitempty"`
	// MachineCount is the number of machines that each end their history with a
	// Usage. It is 0 in a run with one engine.
	MachineCount int `json:"machine_count,omitempty"`
	// RecorderUncertainty bounds the difference between the clocks of any two
	// recorders of the run. It is 0 on one machine and in the simulator.
	RecorderUncertainty time.Duration `json:"recorder_uncertainty,omitempty"`

	// RecordLifetime is the longest validity of a record lease.
	RecordLifetime time.Duration `json:"record_lifetime"`
	// ClockTolerance is ε, the permitted disagreement between peers' clocks.
	ClockTolerance time.Duration `json:"clock_tolerance,omitempty"`
	// MembershipLease is L.
	MembershipLease time.Duration `json:"membership_lease,omitempty"`
	// RepairWindow is the time in which repair must restore a replica set.
	RepairWindow time.Duration `json:"repair_window,omitempty"`
	// RecoveryAllowance is how long after a fault's end its effects still
	// count as inside the fault.
	RecoveryAllowance time.Duration `json:"recovery_allowance,omitempty"`
	// RenewalDelay bounds the time in which a provider outside faults renews records that
	// are overdue or have other addresses. If it is zero, only confirmed renewals are owed.
	RenewalDelay time.Duration `json:"renewal_delay,omitempty"`
	// WithdrawalDelay bounds the time in which a provider outside faults hides the records that it has
	// withdrawn. If it is zero, they may be returned until their expiry.
	WithdrawalDelay time.Duration `json:"withdrawal_delay,omitempty"`

	// PreferNewGate and NewOnlyGate are adoption shares in [0, 1].
	PreferNewGate float64 `json:"prefer_new_gate,omitempty"`
	NewOnlyGate   float64 `json:"new_only_gate,omitempty"`
	// GateDwell is how long a gate must be met before a forward step.
	GateDwell time.Duration `json:"gate_dwell,omitempty"`
	// WriteGrace is G. The census stops counting a peer that is cut off for L + G.
	// If it is zero, no step is excused for that reason.
	WriteGrace time.Duration `json:"write_grace,omitempty"`
	// ReadingInterval is the time between two census readings.
	ReadingInterval time.Duration `json:"reading_interval,omitempty"`
	// CensusDelay bounds how far the measured adoption trails the true one.
	CensusDelay time.Duration `json:"census_delay,omitempty"`
	// MinMemberCount is F+3, the servers that v2 needs to confirm a write.
	MinMemberCount int `json:"min_member_count,omitempty"`
	// PolicyDelay bounds the time in which a running peer learns a policy while
	// it can reach a server that has the policy or can renew its lease.
	PolicyDelay time.Duration `json:"policy_delay,omitempty"`

	// Pacing holds the limits that Traffic samples are judged against.
	Pacing PacingLimits `json:"pacing,omitzero"`
	// SignedLeasesRecorded declares that every lease has a LeaseSigned event.
	// Without it, expiries and addresses are checked against bounds only.
	SignedLeasesRecorded bool `json:"signed_leases_recorded,omitempty"`
}

// PacingLimits bounds one provider's announce traffic. A zero limit is not checked.
type PacingLimits struct {
	BytesPerSecond    float64 `json:"bytes_per_second,omitempty"`
	RequestsPerSecond float64 `json:"requests_per_second,omitempty"`
	// DestinationsPerBin bounds the distinct destinations in one Traffic sample.
	DestinationsPerBin int `json:"destinations_per_bin,omitempty"`
}
