package config

import (
	"fmt"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/wayfern/wayfern/internal/identity"
)

// networkFile is the TOML form of a Network. Its pointers point into one.
type networkFile struct {
	FormatVersion int                 `toml:"format_version"`
	ID            *identity.NetworkID `toml:"id" comment:"Separates the signatures of this network from all others."`
	Revision      uint64              `toml:"revision,omitempty" comment:"The revision of a running network that this file was written from."`
	Coordinators  []NamedEndpoint     `toml:"coordinators,multiline" comment:"PEER_ID@HOST:PORT, in the same order on every peer."`
	Operators     *[]identity.PeerID  `toml:"operators,multiline" comment:"Peer ids that may sign commands."`
	Bootstrap     []NamedEndpoint     `toml:"bootstrap,multiline" comment:"Servers to ask first. Coordinators are the fallback."`
	Parameters    parametersTable     `toml:"parameters"`
}

type parametersTable struct {
	FaultCount           *int      `toml:"fault_count"`
	MembershipLease      *duration `toml:"membership_lease"`
	RenewInterval        *duration `toml:"renew_interval"`
	EpochInterval        *duration `toml:"epoch_interval"`
	WriteGrace           *duration `toml:"write_grace"`
	ClockTolerance       *duration `toml:"clock_tolerance"`
	ChurnRate            *float64  `toml:"churn_rate"`
	RecordLifetime       *duration `toml:"record_lifetime" comment:"Unless set, reannounce_interval is 22/48 of record_lifetime."`
	ReannounceInterval   *duration `toml:"reannounce_interval,omitempty"`
	RepairInterval       *duration `toml:"repair_interval"`
	RefreshInterval      *duration `toml:"refresh_interval"`
	ProbeInterval        *duration `toml:"probe_interval"`
	RequestTimeout       *duration `toml:"request_timeout"`
	HeartbeatInterval    *duration `toml:"heartbeat_interval"`
	ShardThreshold       *int      `toml:"shard_threshold"`
	MaxServersPerSubnet  *int      `toml:"max_servers_per_subnet"`
	RequireCertificates  *bool     `toml:"require_certificates" comment:"Servers with routable addresses need the output of \"certificate issue\". False if omitted."`
	MaxServersPerOwner   *int      `toml:"max_servers_per_owner"`
	MaxClientsPerSubnet  *int      `toml:"max_clients_per_subnet"`
	MaxPeerRequestRate   *int      `toml:"max_peer_request_rate"`
	MaxSubnetRequestRate *int      `toml:"max_subnet_request_rate"`
	PreferNewGate        *float64  `toml:"prefer_new_gate"`
	NewOnlyGate          *float64  `toml:"new_only_gate"`
	Dwell                *duration `toml:"dwell"`
	ClientRetention      *duration `toml:"client_retention" comment:"How long a silent client counts against a forward step. 0s means dwell."`
	ReadingInterval      *duration `toml:"reading_interval"`
	AwaitComplete        *bool     `toml:"await_complete"`
	MixedAddressFamilies *bool     `toml:"mixed_address_families"`
	SkipV1Reads          *bool     `toml:"skip_v1_reads"`
	StartHeld            *bool     `toml:"start_held"`
	StartNewOnly         *bool     `toml:"start_new_only"`
	StartSmallQuorum     *bool     `toml:"start_small_quorum"`

	RequireForwardSecrecy *bool `toml:"require_forward_secrecy,omitempty"`
}

// newNetworkFile leaves ReannounceInterval nil, since its default is derived.
func newNetworkFile(n *Network) *networkFile {
	return &networkFile{
		FormatVersion: formatVersion,
		ID:            &n.ID,
		Revision:      n.Revision,
		Coordinators:  n.NameEndpoints(n.Coordinators),
		Operators:     &n.Operators,
		Bootstrap:     n.NameEndpoints(n.Bootstrap),
		Parameters: parametersTable{
			FaultCount:           &n.FaultCount,
			MembershipLease:      &duration{&n.MembershipLease},
			RenewInterval:        &duration{&n.RenewInterval},
			EpochInterval:        &duration{&n.EpochInterval},
			WriteGrace:           &duration{&n.WriteGrace},
			ClockTolerance:       &duration{&n.ClockTolerance},
			ChurnRate:            &n.ChurnRate,
			RecordLifetime:       &duration{&n.RecordLifetime},
			RepairInterval:       &duration{&n.RepairInterval},
			RefreshInterval:      &duration{&n.RefreshInterval},
			ProbeInterval:        &duration{&n.ProbeInterval},
			RequestTimeout:       &duration{&n.RequestTimeout},
			HeartbeatInterval:    &duration{&n.HeartbeatInterval},
			ShardThreshold:       &n.ShardThreshold,
			MaxServersPerSubnet:  &n.MaxServersPerSubnet,
			RequireCertificates:  &n.RequireCertificates,
			MaxServersPerOwner:   &n.MaxServersPerOwner,
			MaxClientsPerSubnet:  &n.MaxClientsPerSubnet,
			MaxPeerRequestRate:   &n.MaxPeerRequestRate,
			MaxSubnetRequestRate: &n.MaxSubnetRequestRate,
			PreferNewGate:        &n.PreferNewGate,
			NewOnlyGate:          &n.NewOnlyGate,
			Dwell:                &duration{&n.Dwell},
			ClientRetention:      &duration{&n.ClientRetention},
			ReadingInterval:      &duration{&n.ReadingInterval},
			AwaitComplete:        &n.AwaitComplete,
			MixedAddressFamilies: &n.MixedAddressFamilies,
			SkipV1Reads:          &n.SkipV1Reads,
			StartHeld:            &n.StartHeld,
			StartNewOnly:         &n.StartNewOnly,
			StartSmallQuorum:     &n.StartSmallQuorum,

			RequireForwardSecrecy: &n.RequireForwardSecrecy,
		},
	}
}

// getDefaultReannounceInterval leaves time for two renewals within a lifetime.
func getDefaultReannounceInterval(recordLifetime time.Duration) time.Duration {
	return recordLifetime / 48 * 22
}

// LoadNetwork reads and validates a network file. Omitted parameters take
// their production defaults, but a file without require_certificates is that
// of a network that was founded without them.
func LoadNetwork(path string) (*Network, error) {
	network := &Network{Parameters: NewProductionParameters()}
	network.RequireForwardSecrecy, network.RequireCertificates = false, false
	file := newNetworkFile(network)
	if err := decodeFile(path, file, `it needs the id and the coordinators: restore it, or copy the output of "network show" on another peer`); err != nil {
		return nil, err
	}
	network.Revision, network.Coordinators, network.Bootstrap = file.Revision, network.AddHostNames(file.Coordinators), network.AddHostNames(file.Bootstrap)
	network.ReannounceInterval = getDefaultReannounceInterval(network.RecordLifetime)
	if interval := file.Parameters.ReannounceInterval; interval != nil {
		network.ReannounceInterval = *interval.target
	}
	if err := network.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return network, nil
}

// SaveNetwork validates network and writes it to path.
func SaveNetwork(path string, network *Network) error { return saveFile(path, EncodeNetwork, network) }

// EncodeNetwork validates network and returns it as TOML.
func EncodeNetwork(network *Network) ([]byte, error) {
	if err := network.Validate(); err != nil {
		return nil, err
	}
	file := newNetworkFile(network)
	if network.ReannounceInterval != getDefaultReannounceInterval(network.RecordLifetime) {
		file.Parameters.ReannounceInterval = &duration{&network.ReannounceInterval}
	}
	if !network.RequireForwardSecrecy {
		file.Parameters.RequireForwardSecrecy = nil
	}
	return toml.Marshal(file)
}
