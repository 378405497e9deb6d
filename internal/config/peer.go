package config

import "net/netip"

// Role is what a process does in the network.
type Role string

// A server holds records and routes. A client only announces and finds.
const (
	RoleServer      Role = "server"
	RoleClient      Role = "client"
	RoleCoordinator Role = "coordinator"
)

// Peer is the settings of one process.
type Peer struct {
	Role Role
	// Listen is the UDP address of the protocol.
	Listen netip.AddrPort
	// Advertise is where others reach a server, if that differs from Listen.
	Advertise netip.AddrPort
	// API is the TCP address of the local HTTP API.
	API string
	// ProviderAddresses are the multiaddrs in this peer's records. The default
	// is the protocol's own address.
	ProviderAddresses []string
	// MaxEntries and MaxEntriesPerWriter are the quotas of each keyspace's store.
	MaxEntries          int
	MaxEntriesPerWriter int
}

// NewPeer returns the default settings for role.
func NewPeer(role Role) Peer {
	return Peer{
		Role:                role,
		Listen:              netip.AddrPortFrom(netip.IPv4Unspecified(), 4100),
		API:                 "127.0.0.1:4180",
		MaxEntries:          16_000_000,
		MaxEntriesPerWriter: 8_000_000,
	}
}
