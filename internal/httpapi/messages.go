// Package httpapi is the HTTP interface of a running process, and a client for
// it: Delegated Routing V1, Prometheus metrics, and /api/v1 for the command line.
package httpapi

import (
	"encoding/json"
	"net/netip"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/view"
)

// The paths under /api/v1.
const (
	statusPath           = "/api/v1/status"
	findPath             = "/api/v1/find/"
	providePath          = "/api/v1/provide"
	withdrawPath         = "/api/v1/withdraw"
	stopPath             = "/api/v1/stop"
	prepareDowngradePath = "/api/v1/prepare-downgrade"
	networkPath          = "/api/v1/network"
	commandPath          = "/api/v1/network/command"
)

// MaxCIDCount is the highest number of CIDs in one request.
const MaxCIDCount = announce.MaxCallSize

// Status describes a process.
type Status struct {
	Role config.Role `json:"role"`
	// Version is the highest keyspace version of the software.
	Version   keyspace.Version   `json:"version"`
	PeerID    identity.PeerID    `json:"peer_id"`
	NetworkID identity.NetworkID `json:"network_id"`
	// Address is the UDP address of the protocol.
	Address netip.AddrPort `json:"address"`
	PID     int            `json:"pid"`
	// IsReady is peer.Status.IsReady. A coordinator is ready if it votes and
	// knows a leader.
	IsReady bool `json:"is_ready"`
	// UnreadyReasons is empty if IsReady is set.
	UnreadyReasons []string `json:"unready_reasons,omitempty"`
	// Warnings has the faults that leave the process ready.
	Warnings []string `json:"warnings,omitempty"`
	// UpgradeWarning is the one of Warnings that asks for an upgrade of this peer, or empty.
	UpgradeWarning string `json:"upgrade_warning,omitempty"`
	// IsLeader is set on the coordinator that leads.
	IsLeader bool `json:"is_leader,omitempty"`
	// IsReplaced is set on a coordinator whose key a revision has replaced or removed.
	IsReplaced    bool                           `json:"is_replaced,omitempty"`
	Configuration membership.ConfigurationStatus `json:"configuration"`
	// Policy is the latest one that a server or client has seen.
	Policy        *Policy               `json:"policy,omitempty"`
	ProvidedCount int                   `json:"provided_count"`
	Provider      announce.Status       `json:"provider"`
	Keyspaces     []peer.KeyspaceStatus `json:"keyspaces"`
}

// Policy is a policy.Policy without its certificate.
type Policy struct {
	Sequence       uint64           `json:"sequence"`
	MinReadVersion keyspace.Version `json:"min_read_version"`
	Required       []int            `json:"required"`
	// Unenforced is the keyspaces that Required omits because they do not hold for every provider.
	Unenforced []int `json:"unenforced,omitempty"`
	Complete   []int `json:"complete"`
	// Extension is the name of the phase, or empty for the first phase.
	Extension string `json:"extension"`
}

// NetworkStatus is the leading coordinator's summary of the network.
type NetworkStatus struct {
	Epoch view.Epoch `json:"epoch"`
	// InstalledPolicy is the latest policy that every leased server has.
	InstalledPolicy Policy `json:"installed_policy"`
	// CommandSequence is that of the last accepted operator command.
	CommandSequence uint64            `json:"command_sequence"`
	Keyspaces       []NetworkKeyspace `json:"keyspaces"`
	// Governor is a migration.Status, or empty if the leader runs the old software.
	Governor json.RawMessage `json:"governor,omitempty"`
	// Remedy is that of wire.NetworkStatus.
	Remedy string `json:"remedy,omitempty"`
}

// NetworkKeyspace counts the servers of one keyspace.
type NetworkKeyspace struct {
	Keyspace     keyspace.Version `json:"keyspace"`
	MemberCount  int              `json:"member_count"`
	SuspectCount int              `json:"suspect_count"`
}

// FindResponse is the end of a lookup.
type FindResponse struct {
	CID     string         `json:"cid"`
	Outcome lookup.Outcome `json:"outcome"`
	// Providers is never nil.
	Providers []Provider `json:"providers"`
	// IsPartial is as in lookup.Result.
	IsPartial bool `json:"partial,omitempty"`
	// Reason explains the outcomes "unavailable" and "version_refused".
	Reason string `json:"reason,omitempty"`
	// Trace is set for the query parameter trace=true.
	Trace *lookup.Trace `json:"trace,omitempty"`
}

// Provider is a peer with a verified, unexpired record.
type Provider struct {
	ID identity.PeerID `json:"id"`
	// Addresses holds multiaddrs, and is never nil.
	Addresses []string  `json:"addrs"`
	ExpiresAt time.Time `json:"expires_at"`
}

// ProvideResponse is the end of an announce.
type ProvideResponse struct {
	Stored      int `json:"stored"`
	Unconfirmed int `json:"unconfirmed"`
	// Results has one entry for each CID of the request, in the same order.
	Results []ProvideResult `json:"results"`
	// Warning is set if the records have no address of a content server.
	Warning string `json:"warning,omitempty"`
}

// ProvideResult is the end of announcing one CID.
type ProvideResult struct {
	CID      string `json:"cid"`
	IsStored bool   `json:"is_stored"`
	// HolderCounts has the keyspaces in which a server holds the record.
	HolderCounts map[keyspace.Version]int `json:"holder_counts"`
	ExpiresAt    time.Time                `json:"expires_at,omitzero"`
}

type cidsRequest struct {
	CIDs []string `json:"cids"`
}

type withdrawResponse struct {
	Withdrawn int `json:"withdrawn"`
}

type stopRequest struct {
	Handoff bool `json:"handoff"`
}

type stopResponse struct {
	HandoffError string `json:"handoff_error,omitempty"`
}

type commandRequest struct {
	// Command is the wire encoding of a signed policy.Command.
	Command []byte `json:"command"`
}

// Error is a response with a status other than 200.
type Error struct {
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
}

func (e *Error) Error() string { return e.Message }
