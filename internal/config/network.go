// Package config defines the network file and a peer's configuration.
package config

import (
	"maps"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/quorum"
)

// Network is the network file, or what a Revision makes of it.
type Network struct {
	ID identity.NetworkID
	// Revision is the sequence of the revision that this is, or 0 for a new network's file.
	Revision     uint64
	Coordinators identity.Committee
	// Operators is that of the file. Each may sign commands, unless Roles says otherwise.
	Operators []identity.PeerID
	// Roles is that of the Revision. No file has it.
	Roles RoleAssignments
	// Bootstrap lists servers to ask first. Coordinators are the fallback.
	Bootstrap []identity.Endpoint
	// HostNames has the coordinators and bootstrap servers that are given by name.
	// Their addresses are invalid until they are resolved.
	HostNames map[identity.PeerID]HostName
	// RetainedExpiry is Retention.Expiry.
	RetainedExpiry int64
	// RebuildEpoch is that of the Revision. No file has it.
	RebuildEpoch uint64
	Parameters
}

// Clone returns a copy that shares nothing that can change.
func (n *Network) Clone() *Network {
	clone := *n
	clone.Coordinators, clone.Bootstrap, clone.HostNames = slices.Clone(n.Coordinators), slices.Clone(n.Bootstrap), maps.Clone(n.HostNames)
	return &clone
}

// GetMaxExpiry returns the latest expiry that a server accepts now. That includes
// the records of a longer lifetime that a revision has ended.
func (n *Network) GetMaxExpiry(now time.Time) time.Time {
	return time.UnixMilli(max(now.Add(n.RecordLifetime+n.ClockTolerance).UnixMilli(), n.RetainedExpiry))
}

// Parameters holds every timer, gate and size of the protocol.
type Parameters struct {
	// FaultCount is F: the members of a replica set that a confirmed write may miss.
	FaultCount int
	// MembershipLease is L: how long a renewal lets a server prove absence.
	MembershipLease time.Duration
	// RenewInterval is the time between membership renewals.
	RenewInterval time.Duration
	// EpochInterval is the shortest time between membership lists.
	EpochInterval time.Duration
	// WriteGrace is G: how long after its lease a server acknowledges writes.
	WriteGrace time.Duration
	// ClockTolerance is ε: the largest difference between two clocks.
	ClockTolerance time.Duration
	// ChurnRate is the share of servers expected to crash in an hour. Coordinators
	// follow a measured rate of up to four times that; far more is a suspected split.
	ChurnRate float64
	// ShardThreshold is the number of servers above which the followers among the
	// coordinators share their renewals.
	ShardThreshold int
	// MaxServersPerSubnet caps the members in one /24 or /48. 0 is no cap.
	MaxServersPerSubnet int
	// MixedAddressFamilies admits servers of both IP versions, which every peer must then have.
	MixedAddressFamilies bool
	// RequireCertificates admits a server with a routable address only with an operator's certificate.
	RequireCertificates bool
	// MaxServersPerOwner caps the certified servers of one owner among the replicas of a key. 0 is no cap.
	MaxServersPerOwner int

	// RecordLifetime is the duration of a record lease.
	RecordLifetime time.Duration
	// ReannounceInterval is the time between a provider's renewals.
	ReannounceInterval time.Duration
	// RepairInterval is the longest time between a server's repair rounds.
	RepairInterval time.Duration
	// RefreshInterval is the time between routing table refreshes.
	RefreshInterval time.Duration
	// ProbeInterval is the time between liveness probes of a routing table.
	ProbeInterval time.Duration
	// RequestTimeout bounds a small request, retransmissions included.
	RequestTimeout time.Duration

	// HeartbeatInterval is the time between a client's census heartbeats.
	HeartbeatInterval time.Duration
	// MaxClientsPerSubnet caps what one /24 or /48 weighs at one server. 0 is no cap.
	MaxClientsPerSubnet int
	// MaxPeerRequestRate and MaxSubnetRequestRate cap the requests per second
	// that one server takes from one address, and from one /24 or /48. Every 256
	// bytes count as one more request. 0 is no cap.
	MaxPeerRequestRate   int
	MaxSubnetRequestRate int
	// RequireForwardSecrecy has no effect. Stored files and revisions have its key.
	RequireForwardSecrecy bool
	// PreferNewGate and NewOnlyGate are the adoption that each phase needs.
	PreferNewGate float64
	NewOnlyGate   float64
	// Dwell is how long adoption must stay beyond a gate before a step.
	Dwell time.Duration
	// ClientRetention is how long a missing client counts against a forward step. 0 means Dwell.
	ClientRetention time.Duration
	// ReadingInterval is the time between adoption readings.
	ReadingInterval time.Duration
	// AwaitComplete delays new-only until v2 is complete.
	AwaitComplete bool
	// SkipV1Reads keeps new readers out of v1 once v2 is complete, so that they send no v1 prefix, and
	// an absent lookup reads one keyspace. Stored records are found as before. It is off because an
	// unconfirmed record that has reached only v1 is then NOT_FOUND until the next pass converts it. Set it
	// if readers' privacy matters more than such records. See journal/proven-completeness.md.
	SkipV1Reads bool
	// StartHeld starts the network as if an operator had held the phase.
	StartHeld bool
	// StartNewOnly starts a new network in new-only. It has no effect on an existing one.
	StartNewOnly bool
	// StartSmallQuorum lets 12 key filters prove absence instead of 18. An absent lookup then takes about a third
	// fewer requests, and answers before lost servers are removed. It is off because 12 faulty servers could deny
	// a record, and a provider that invents a deadline could hide its own. Set it only for a new network whose
	// servers and providers are all trusted. See journal/key-filter.md.
	StartSmallQuorum bool
}

// NewProductionParameters returns the defaults of a network file.
func NewProductionParameters() Parameters {
	return Parameters{
		FaultCount:           5,
		MembershipLease:      10 * time.Second,
		RenewInterval:        3 * time.Second,
		EpochInterval:        time.Second,
		WriteGrace:           time.Hour,
		ClockTolerance:       5 * time.Minute,
		ChurnRate:            0.3,
		RecordLifetime:       48 * time.Hour,
		ReannounceInterval:   22 * time.Hour,
		RepairInterval:       10 * time.Minute,
		RefreshInterval:      30 * time.Minute,
		ProbeInterval:        10 * time.Second,
		RequestTimeout:       3 * time.Second,
		HeartbeatInterval:    time.Minute,
		MaxClientsPerSubnet:  8,
		ShardThreshold:       2000,
		MaxServersPerSubnet:  16,
		RequireCertificates:  true,
		MaxServersPerOwner:   5,
		MaxPeerRequestRate:   25_000,
		MaxSubnetRequestRate: 50_000,
		PreferNewGate:        0.70,
		NewOnlyGate:          0.95,
		Dwell:                24 * time.Hour,
		ReadingInterval:      time.Minute,
		AwaitComplete:        true,

		RequireForwardSecrecy: true,
	}
}

// NewDevelopmentParameters returns short timers for a network on one machine.
func NewDevelopmentParameters(recordLifetime time.Duration) Parameters {
	p := NewProductionParameters()
	p.MembershipLease = 3 * time.Second
	p.RenewInterval = time.Second
	p.EpochInterval = 250 * time.Millisecond
	p.WriteGrace = 20 * time.Second
	p.ClockTolerance = 2 * time.Second
	p.RecordLifetime = recordLifetime
	p.ReannounceInterval = getDefaultReannounceInterval(recordLifetime)
	p.RepairInterval = 15 * time.Second
	p.RefreshInterval = time.Minute
	p.ProbeInterval = time.Second
	p.RequestTimeout = 2 * time.Second
	p.HeartbeatInterval = time.Second
	p.MaxClientsPerSubnet, p.MaxServersPerSubnet = 0, 0
	p.MaxPeerRequestRate, p.MaxSubnetRequestRate = 0, 0
	p.Dwell = 3 * time.Second
	p.ReadingInterval = time.Second
	p.AwaitComplete = false
	return p
}

// GetHorizon returns H: the age beyond which an epoch has no unexpired write. A
// server acknowledges writes until L + G after its last grant.
func (p *Parameters) GetHorizon() time.Duration {
	return p.RecordLifetime + p.MembershipLease + p.WriteGrace + 2*p.ClockTolerance
}

// GetRetention returns K: the longest time for which an intent makes replicas keep a filter entry.
// Holders refresh a deadline after H/2, so records outlast an outage of about 2H without a refresh.
func (p *Parameters) GetRetention() time.Duration { return p.GetHorizon() * 5 / 2 }

// GetLeaseBound returns a time after which a lease has expired by every clock.
// It allows for 5% of clock-rate drift.
func (p *Parameters) GetLeaseBound() time.Duration { return p.MembershipLease + p.MembershipLease/20 }

// GetProbeTimeout returns how long a server waits for a late member's answer before a requested spread.
func (p *Parameters) GetProbeTimeout() time.Duration { return p.RenewInterval / 6 }

// GetQuorums returns the quorum sizes of the network.
func (p *Parameters) GetQuorums() quorum.Rules {
	return quorum.Rules{FaultCount: p.FaultCount, HasSmallFilterQuorum: p.StartSmallQuorum}
}

// GetMaxPolicyAge returns how long a peer relies on a reply that has named no newer
// policy. Heartbeats get such replies more often.
func (p *Parameters) GetMaxPolicyAge() time.Duration {
	return max(p.MembershipLease, 2*p.HeartbeatInterval)
}

// GetTimestampInterval returns the time between two policy timestamps. It adds a sixtieth to their lifetime.
func (p *Parameters) GetTimestampInterval() time.Duration {
	return max(p.MembershipLease/3, p.WriteGrace/60)
}

// GetTimestampLifetime lets every clock accept the last policy timestamp for as long as servers acknowledge writes.
func (p *Parameters) GetTimestampLifetime() time.Duration {
	return p.GetTimestampInterval() + p.MembershipLease + p.WriteGrace + p.ClockTolerance
}

// GetTimestampBound returns the time after a policy's commit at which the timestamps of
// all earlier ones have expired by every clock. It allows for 5% of clock-rate drift.
func (p *Parameters) GetTimestampBound() time.Duration {
	bound := p.GetTimestampLifetime() + p.ClockTolerance
	return bound + bound/20
}

// GetRetentionCutoff returns the expiry, in Unix milliseconds, at or before
// which holders no longer keep a record.
func (p *Parameters) GetRetentionCutoff(now time.Time) int64 {
	return now.Add(-2 * p.ClockTolerance).UnixMilli()
}
