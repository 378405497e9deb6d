package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"net/url"
	"time"

	"github.com/wayfern/wayfern/internal/store"
)

// ErrNoAddress marks a server that does not know where others reach it.
var ErrNoAddress = errors.New("a server needs a reachable address")

// Role is what a process does in the network.
type Role string

// A server holds records and routes. A client only announces and finds.
const (
	RoleServer      Role = "server"
	RoleClient      Role = "client"
	RoleCoordinator Role = "coordinator"
)

// The values of Peer.LogFormat.
const (
	LogFormatText = "text"
	LogFormatJSON = "json"
)

// Peer is the settings of one process. ListSettings derives a flag and an
// environment variable from each field.
type Peer struct {
	Role Role `toml:"role" comment:"server, client or coordinator."`
	// Listen is the UDP address of the protocol.
	Listen netip.AddrPort `toml:"listen" comment:"The UDP address of the protocol."`
	// Advertise is where others reach a server, if that differs from Listen.
	Advertise netip.AddrPort `toml:"advertise" comment:"Where others reach this peer, if that differs from listen."`
	// API is the TCP address of the local HTTP API.
	API string `toml:"api" comment:"The TCP address of the HTTP API."`
	// IsAPITokenRequired makes programs on this host present the token too.
	IsAPITokenRequired bool `toml:"api_token_required" comment:"Require api.token for changes from this host too."`
	// MetricsListen is empty, or the TCP address of a listener that has no part of the API.
	MetricsListen string `toml:"metrics_listen" comment:"A TCP address for only /metrics, /healthz and /readyz. The default is none."`
	// ProviderAddresses are the multiaddrs in this peer's records. The default
	// is the protocol's own address.
	ProviderAddresses []string `toml:"provider_addresses" flag:"provider-address" comment:"Multiaddrs in the records of this peer. The default is its UDP address."`
	// KuboAPI is empty, or the RPC API of a Kubo node with this peer's identity.
	KuboAPI string `toml:"kubo_api" comment:"URL of the RPC API of a Kubo node, whose repository this peer follows."`
	// UpstreamRouters gives IPFS software one router for Wayfern, other networks and IPNS. It is empty by
	// default, because those routers see every CID. Set it on a public gateway; see journal/upstream-routers.md.
	UpstreamRouters []string `toml:"upstream_routers" flag:"upstream-router" comment:"Base URLs of Delegated Routing servers that /routing/v1 also asks. They see every CID."`
	UpstreamTimeout Duration `toml:"upstream_timeout" comment:"How long an upstream router may take."`
	// MaxAnnounceRate adds a fixed limit to the one that follows the link's delay.
	MaxAnnounceRate int `toml:"max_announce_rate" comment:"Bytes per second for bulk announces, unless records would lapse after a phase step. 0 is what the link and the servers take."`
	// MaxEntries and MaxEntriesPerWriter are the quotas of each keyspace's store.
	MaxEntries          int `toml:"max_entries" comment:"Quota of the store of each keyspace. 0 is no limit."`
	MaxEntriesPerWriter int `toml:"max_entries_per_writer" comment:"Quota of one writer in each keyspace. 0 is no limit."`
	// MaxEntriesPerKey, MaxLeaseBytes and MaxLeaseBytesPerProvider are as in store.Quota.
	MaxEntriesPerKey         int `toml:"max_entries_per_key" comment:"Entries that one provider may write under one key. 0 is no limit."`
	MaxLeaseBytes            int `toml:"max_lease_bytes" comment:"Quota of the record leases of each keyspace. 0 is no limit."`
	MaxLeaseBytesPerProvider int `toml:"max_lease_bytes_per_provider" comment:"Quota of one provider's record leases in each keyspace. 0 is no limit."`
	// HandoffTimeout, LogLevel and LogFormat apply to the serve command.
	HandoffTimeout Duration   `toml:"handoff_timeout" comment:"How long a stopping server may take to pass its records on."`
	LogLevel       slog.Level `toml:"log_level" comment:"Lowest level to log: debug, info, warn or error."`
	LogFormat      string     `toml:"log_format" comment:"text or json."`
}

// NewPeer returns the default settings for role.
func NewPeer(role Role) Peer {
	return Peer{
		Role:                     role,
		Listen:                   netip.AddrPortFrom(netip.IPv4Unspecified(), 4100),
		API:                      "127.0.0.1:4180",
		MaxEntries:               16_000_000,
		MaxEntriesPerWriter:      8_000_000,
		MaxEntriesPerKey:         64,
		MaxLeaseBytes:            1_000_000_000,
		MaxLeaseBytesPerProvider: 64_000_000,
		UpstreamTimeout:          Duration(30 * time.Second),
		HandoffTimeout:           Duration(5 * time.Second),
		LogFormat:                LogFormatText,
	}
}

// GetQuota returns the quota of a server's store in each keyspace.
func (p Peer) GetQuota() store.Quota {
	return store.Quota{
		MaxEntries: p.MaxEntries, MaxEntriesPerWriter: p.MaxEntriesPerWriter, MaxEntriesPerKey: p.MaxEntriesPerKey,
		MaxLeaseBytes: p.MaxLeaseBytes, MaxLeaseBytesPerProvider: p.MaxLeaseBytesPerProvider,
	}
}

// GetAdvertisedAddress returns where others reach a peer whose socket is bound
// to bound. Only for a client can its IP address be unspecified.
func (p Peer) GetAdvertisedAddress(bound netip.AddrPort) (netip.AddrPort, error) {
	if p.Advertise.IsValid() {
		bound = p.Advertise
	}
	ip := bound.Addr().Unmap()
	if p.Role == RoleServer && ip.IsUnspecified() {
		return bound, fmt.Errorf("%w: listen is %s, so set advertise to the IP:PORT where others reach this server", ErrNoAddress, p.Listen)
	}
	return netip.AddrPortFrom(ip, bound.Port()), nil
}

// ParseKuboAPI returns nil if KuboAPI is empty. Its error omits the value, which may have a password.
func (p Peer) ParseKuboAPI() (*url.URL, error) {
	if p.KuboAPI == "" {
		return nil, nil //nolint:nilnil // the key is optional
	}
	parsed, err := url.Parse(p.KuboAPI)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || p.Role == RoleCoordinator {
		return nil, errors.New(`kubo_api is invalid, expected a URL such as "http://127.0.0.1:5001", on a client or a server`)
	}
	return parsed, nil
}
