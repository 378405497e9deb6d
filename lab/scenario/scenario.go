// Package scenario defines the JSON file that describes one lab run.
// docs/lab.md is its reference.
//
// Times in a scenario count from the end of the warm-up, when every peer is
// ready and the starting phase is installed.
package scenario

import (
	"cmp"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/history"
)

// Scenario is one run: a population, a load, faults and targets.
type Scenario struct {
	Name        string `json:"name"`
	Description string `json:"description,omitempty"`
	Seed        uint64 `json:"seed,omitempty"`
	// Duration is the length of the load and the timeline.
	Duration Duration `json:"duration"`
	// JoinDuration spreads the first start of the peers.
	JoinDuration Duration `json:"join_duration,omitempty"`
	// ReadyTimeout bounds the rest of the warm-up. Zero is 40 membership leases.
	ReadyTimeout Duration `json:"ready_timeout,omitempty"`
	// CoordinatorCount is 3 if zero.
	CoordinatorCount int `json:"coordinators,omitempty"`
	// Defaults is "development" (also if empty) or "production".
	Defaults string `json:"defaults,omitempty"`
	// Parameters overrides Defaults.
	Parameters Parameters `json:"parameters,omitempty"`
	// PowerLossShare of the crashes of servers, in churn and in the timeline, are power losses, after which
	// a server verifies its stores. It is DefaultPowerLossShare if nil.
	PowerLossShare *float64 `json:"power_loss_share,omitempty"`
	// StartPhase is reached through the gates during the warm-up.
	StartPhase history.Phase `json:"start_phase,omitempty"`

	Network  Network       `json:"network,omitzero"`
	Machines *Machines     `json:"machines,omitempty"`
	Cohorts  []Cohort      `json:"cohorts"`
	Preload  Preload       `json:"preload,omitzero"`
	Records  []RecordGroup `json:"records,omitempty"`
	Lookups  []LookupLoad  `json:"lookups,omitempty"`
	Timeline []Event       `json:"timeline,omitempty"`
	Checks   Checks        `json:"checks,omitzero"`
	Targets  []Target      `json:"targets,omitempty"`
	// Windows are the periods that the report summarizes.
	Windows []Window `json:"windows,omitempty"`
	// Stages replace the load and the timeline in wayfern-lab compare.
	Stages []Stage `json:"stages,omitempty"`
	// ExpectedPhases, if not empty, is the exact sequence of installed phases.
	ExpectedPhases []history.Phase `json:"expected_phases,omitempty"`
}

// DefaultPowerLossShare exercises the restart with a verification as often as the one without.
const DefaultPowerLossShare = 0.5

// GetPowerLossShare returns PowerLossShare or its default.
func (s *Scenario) GetPowerLossShare() float64 {
	return *cmp.Or(s.PowerLossShare, new(DefaultPowerLossShare))
}

// Network describes the links.
type Network struct {
	// Regions may be "worldwide" in a file, for six regions with round trips of 20 to 320 ms.
	Regions []Region `json:"regions,omitempty"`
	// Jitter is the mean of an exponential delay of each packet.
	Jitter Duration `json:"jitter,omitempty"`
	Loss   float64  `json:"loss,omitempty"`
	// MaxPacketSize is the largest UDP payload that is delivered. Zero is no limit.
	MaxPacketSize int `json:"max_packet_size,omitempty"`
}

// Region is a location. Coordinators are assigned to the regions in turn.
type Region struct {
	Name string `json:"name"`
	// Weight is proportional to the region's share of peers.
	Weight float64 `json:"weight"`
	// RTTMilliseconds is the region's row of the symmetric RTT matrix.
	RTTMilliseconds []float64 `json:"rtt_ms"`
}

// Cohort is a number of similar peers.
type Cohort struct {
	Name  string      `json:"name"`
	Role  config.Role `json:"role"`
	Count int         `json:"count"`
	// Regions limits the cohort to these regions.
	Regions []string `json:"regions,omitempty"`
	// HasEvenRegions assigns all regions in turn, whatever their weights.
	HasEvenRegions bool `json:"even_regions,omitempty"`
	// Upgraded is the share on the new software over time. Empty is 0.
	Upgraded Curve `json:"upgraded,omitempty"`
	Link     Link  `json:"link,omitzero"`
	// IDPrefix clusters the node ids under a prefix of binary digits.
	IDPrefix string `json:"id_prefix,omitempty"`
	// MaxClockOffset and MaxClockDrift bound each peer's uniform clock error.
	MaxClockOffset Duration `json:"max_clock_offset,omitempty"`
	MaxClockDrift  float64  `json:"max_clock_drift,omitempty"`
	Churn          *Churn   `json:"churn,omitempty"`
	// MaxEntriesPerWriter is that quota of a server. Zero is the product's default.
	MaxEntriesPerWriter int `json:"max_entries_per_writer,omitempty"`
}

// Link is the access link of a peer.
type Link struct {
	// Delay is added to each packet, in each direction.
	Delay          Duration `json:"delay,omitempty"`
	Loss           float64  `json:"loss,omitempty"`
	BytesPerSecond float64  `json:"bytes_per_second,omitempty"`
	IsOutboundOnly bool     `json:"outbound_only,omitempty"`
}

// Churn ends the sessions of a cohort's peers, and brings them back.
type Churn struct {
	// RatePerHour is the inverse of the mean session length.
	RatePerHour float64 `json:"rate_per_hour"`
	// SessionShape is the shape, above 1, of Lomax-distributed sessions: the
	// lower, the heavier the tail. Zero gives exponential sessions.
	SessionShape float64 `json:"session_shape,omitempty"`
	// GracefulShare of the sessions end with a handoff, and the rest in a crash.
	GracefulShare float64 `json:"graceful_share,omitempty"`
	// Downtime is the mean of the exponential time offline.
	Downtime Duration `json:"downtime,omitempty"`
	// ReturnWeights is proportional to how often each mode occurs. Empty is ReturnKept.
	ReturnWeights   map[ReturnMode]float64 `json:"return,omitempty"`
	NewAddressShare float64                `json:"new_address_share,omitempty"`
}

// ReturnMode is how a stopped peer comes back.
type ReturnMode string

// The return modes.
const (
	ReturnKept  ReturnMode = "kept"
	ReturnWiped ReturnMode = "wiped"
	// ReturnStale restores an earlier copy of the disk.
	ReturnStale ReturnMode = "stale"
	// ReturnNewID replaces the peer with one that has a new key.
	ReturnNewID ReturnMode = "new_id"
)

// ListReturnModes returns every mode, in a fixed order.
func ListReturnModes() []ReturnMode {
	return []ReturnMode{ReturnKept, ReturnWiped, ReturnStale, ReturnNewID}
}

// Checks sets how a run is sampled and judged. A zero value takes its default.
type Checks struct {
	// HolderInterval is the time between samples of the tracked records' holders.
	// The default is a third of repair_interval.
	HolderInterval Duration `json:"holder_interval,omitempty"`
	// RecoveryAllowance is how long after its end a fault still counts. The
	// default is two membership leases.
	RecoveryAllowance Duration `json:"recovery_allowance,omitempty"`
	// Pacing bounds what one provider sends in each second.
	Pacing history.PacingLimits `json:"pacing,omitzero"`
}

// Metric is a share of successes.
type Metric string

// The metrics.
const (
	// MetricFound is the lookups of stored content, by served readers, that end FOUND.
	MetricFound Metric = "found"
	// MetricNotFound is the lookups of absent content, by served readers, that end NOT_FOUND.
	MetricNotFound Metric = "not_found"
	// MetricStored is the announced content ids that end STORED.
	MetricStored Metric = "stored"
	// MetricReplicated is the samples of tracked records, in required
	// keyspaces, in which each of the 20 closest running servers has a copy.
	MetricReplicated Metric = "replicated"
)

// Target is a lower bound of a metric. It fails if there is no sample.
type Target struct {
	Metric   Metric  `json:"metric"`
	MinShare float64 `json:"min_share"`
	// From and Until select calls by their scheduled start. A zero Until is the
	// end. Without either, the target counts all calls outside faults and holds.
	From  *Duration `json:"from,omitempty"`
	Until Duration  `json:"until,omitempty"`
}

// GetFrom returns From, or 0 if it is not set.
func (t Target) GetFrom() Duration { return *cmp.Or(t.From, new(Duration)) }

// HasWindow reports whether the target selects by time, whatever the faults.
func (t Target) HasWindow() bool { return t.From != nil || t.Until != 0 }

// Window is a named period of the run. A zero Until is the end.
type Window struct {
	Name  string   `json:"name"`
	From  Duration `json:"from,omitempty"`
	Until Duration `json:"until,omitempty"`
}
