package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/record"
)

// maxDuration keeps sums of parameters far from overflow.
const maxDuration = 10 * 365 * 24 * time.Hour

// MaxOperatorCount bounds the list that coordinators report.
const MaxOperatorCount = 256

// checker collects defects, so that a user sees all of them at once.
type checker struct{ defects []error }

func (c *checker) require(condition bool, format string, arguments ...any) {
	if !condition {
		c.defects = append(c.defects, fmt.Errorf(format, arguments...))
	}
}

func (c *checker) requireReachable(name string, address netip.AddrPort) {
	ip := address.Addr().Unmap()
	c.require(ip.IsValid() && !ip.IsUnspecified() && !ip.IsMulticast() && address.Port() != 0,
		"%s has address %s, expected a unicast IP address and a port other than 0", name, address)
}

func isHostAndPort(address string) bool {
	_, port, splitErr := net.SplitHostPort(address)
	_, portErr := strconv.ParseUint(port, 10, 16)
	return splitErr == nil && portErr == nil
}

// requireAddress returns the HOST:PORT of named.
func (c *checker) requireAddress(role string, named NamedEndpoint) string {
	id, address, _ := strings.Cut(named.String(), "@")
	if named.HostName.Name == "" {
		c.requireReachable(role+" "+id, named.Endpoint.Address)
	}
	return address
}

// Validate reports every impossible value or combination, by its key in the file.
func (n *Network) Validate() error {
	var c checker
	c.require(n.ID != identity.NetworkID{}, "id is missing or zero, expected 32 random hexadecimal digits")
	c.require(len(n.Coordinators) >= 1 && len(n.Coordinators) <= identity.MaxCommitteeSize,
		"coordinators has %d entries, expected 1 to %d", len(n.Coordinators), identity.MaxCommitteeSize)
	c.require(len(n.Operators) <= MaxOperatorCount, "operators has %d entries, expected at most %d", len(n.Operators), MaxOperatorCount)
	seenIDs, seenAddresses := map[identity.PeerID]bool{}, map[string]bool{}
	for _, named := range n.NameEndpoints(n.Coordinators) {
		endpoint, address := named.Endpoint, c.requireAddress("coordinator", named)
		c.require(!seenIDs[endpoint.ID], "coordinators repeats peer id %s", endpoint.ID)
		c.require(!seenAddresses[address], "coordinators repeats address %s", address)
		seenIDs[endpoint.ID], seenAddresses[address] = true, true
	}
	for _, named := range n.NameEndpoints(n.Bootstrap) {
		c.requireAddress("bootstrap server", named)
		c.require(!seenIDs[named.Endpoint.ID], "bootstrap lists coordinator %s, expected only servers", named.Endpoint.ID)
	}
	n.checkParameters(&c)
	return errors.Join(c.defects...)
}

func (p *Parameters) checkParameters(c *checker) {
	for _, parameter := range []struct {
		name           string
		value, minimum time.Duration
	}{
		{"membership_lease", p.MembershipLease, time.Millisecond},
		{"renew_interval", p.RenewInterval, time.Millisecond},
		{"epoch_interval", p.EpochInterval, time.Millisecond},
		{"write_grace", p.WriteGrace, 0},
		{"clock_tolerance", p.ClockTolerance, time.Millisecond},
		{"record_lifetime", p.RecordLifetime, time.Millisecond},
		{"reannounce_interval", p.ReannounceInterval, time.Millisecond},
		{"repair_interval", p.RepairInterval, time.Millisecond},
		{"refresh_interval", p.RefreshInterval, time.Millisecond},
		{"probe_interval", p.ProbeInterval, time.Millisecond},
		{"request_timeout", p.RequestTimeout, time.Millisecond},
		{"heartbeat_interval", p.HeartbeatInterval, time.Millisecond},
		{"dwell", p.Dwell, 0},
		{"client_retention", p.ClientRetention, 0},
		{"reading_interval", p.ReadingInterval, time.Millisecond},
	} {
		c.require(parameter.value >= parameter.minimum && parameter.value <= maxDuration,
			"%s is %s, expected %s to 10 years", parameter.name, parameter.value, parameter.minimum)
	}
	c.require(p.RenewInterval < p.MembershipLease,
		"renew_interval (%s) must be less than membership_lease (%s), or leases expire between renewals", p.RenewInterval, p.MembershipLease)
	c.require(p.EpochInterval < p.MembershipLease,
		"epoch_interval (%s) must be less than membership_lease (%s), or a first lease expires before it is granted", p.EpochInterval, p.MembershipLease)
	c.require(p.ReannounceInterval < p.RecordLifetime,
		"reannounce_interval (%s) must be less than record_lifetime (%s), or records expire between renewals", p.ReannounceInterval, p.RecordLifetime)
	c.require(p.ClockTolerance < p.RecordLifetime,
		"clock_tolerance (%s) must be less than record_lifetime (%s), or a new record can look expired", p.ClockTolerance, p.RecordLifetime)
	c.require(p.FaultCount >= 0 && p.FaultCount <= quorum.MaxFaultCount, "fault_count is %d, expected 0 to %d", p.FaultCount, quorum.MaxFaultCount)
	c.require(p.ChurnRate >= 0 && p.ChurnRate <= 3600, "churn_rate is %g, expected a share of servers per hour from 0 to 3600", p.ChurnRate)
	c.require(p.ShardThreshold >= 0, "shard_threshold is %d, expected 0 or more", p.ShardThreshold)
	c.require(p.MaxServersPerSubnet >= 0, "max_servers_per_subnet is %d, expected 0 (no cap) or more", p.MaxServersPerSubnet)
	c.require(p.MaxServersPerOwner >= 0, "max_servers_per_owner is %d, expected 0 (no cap) or more", p.MaxServersPerOwner)
	c.require(p.MaxPeerRequestRate >= 0, "max_peer_request_rate is %d, expected 0 (no cap) or more", p.MaxPeerRequestRate)
	c.require(p.MaxSubnetRequestRate >= 0, "max_subnet_request_rate is %d, expected 0 (no cap) or more", p.MaxSubnetRequestRate)
	c.require(p.MaxClientsPerSubnet >= 0, "max_clients_per_subnet is %d, expected 0 (no cap) or more", p.MaxClientsPerSubnet)
	c.require(p.PreferNewGate > 0 && p.PreferNewGate <= 1, "prefer_new_gate is %g, expected a share above 0 and at most 1", p.PreferNewGate)
	c.require(p.NewOnlyGate > 0 && p.NewOnlyGate <= 1, "new_only_gate is %g, expected a share above 0 and at most 1", p.NewOnlyGate)
	c.require(p.PreferNewGate <= p.NewOnlyGate, "prefer_new_gate (%g) must not exceed new_only_gate (%g)", p.PreferNewGate, p.NewOnlyGate)
}

// Validate reports every impossible value or combination, by its key in the file.
func (p Peer) Validate() error {
	var c checker
	c.require(p.Role == RoleServer || p.Role == RoleClient || p.Role == RoleCoordinator,
		"role is %q, expected %q, %q or %q", p.Role, RoleServer, RoleClient, RoleCoordinator)
	c.require(p.Listen.IsValid(), "listen is empty, expected IP:PORT")
	if p.Advertise.IsValid() {
		c.requireReachable("advertise", p.Advertise)
	}
	c.require(isHostAndPort(p.API), `api is %q, expected HOST:PORT, such as "127.0.0.1:4180"`, p.API)
	c.require(p.MetricsListen == "" || isHostAndPort(p.MetricsListen), `metrics_listen is %q, expected HOST:PORT, such as "0.0.0.0:4190"`, p.MetricsListen)
	c.require(p.MaxAnnounceRate >= 0, "max_announce_rate is %d, expected 0 (no limit) or more", p.MaxAnnounceRate)
	c.require(p.MaxEntries >= 0, "max_entries is %d, expected 0 (no limit) or more", p.MaxEntries)
	c.require(p.MaxEntriesPerWriter >= 0, "max_entries_per_writer is %d, expected 0 (no limit) or more", p.MaxEntriesPerWriter)
	c.require(p.MaxEntriesPerKey >= 0, "max_entries_per_key is %d, expected 0 (no limit) or more", p.MaxEntriesPerKey)
	c.require(p.MaxLeaseBytes >= 0, "max_lease_bytes is %d, expected 0 (no limit) or more", p.MaxLeaseBytes)
	c.require(p.MaxLeaseBytesPerProvider >= 0, "max_lease_bytes_per_provider is %d, expected 0 (no limit) or more", p.MaxLeaseBytesPerProvider)
	c.require(time.Duration(p.HandoffTimeout) >= time.Millisecond && time.Duration(p.HandoffTimeout) <= maxDuration,
		`handoff_timeout is %s, expected 1ms or more, as a string with a unit such as "30s"`, p.HandoffTimeout)
	c.require(p.LogFormat == LogFormatText || p.LogFormat == LogFormatJSON, "log_format is %q, expected %q or %q", p.LogFormat, LogFormatText, LogFormatJSON)
	_, err := p.EncodeProviderAddresses()
	_, kuboErr := p.ParseKuboAPI()
	_, upstreamErr := p.ParseUpstreamRouters()
	return errors.Join(append(c.defects, err, kuboErr, upstreamErr)...)
}

// EncodeProviderAddresses returns ProviderAddresses as binary multiaddrs, or an
// error if a record cannot carry them.
func (p Peer) EncodeProviderAddresses() ([][]byte, error) {
	if count := len(p.ProviderAddresses); count > record.MaxAddressCount {
		return nil, fmt.Errorf("provider_addresses has %d entries, expected at most %d", count, record.MaxAddressCount)
	}
	var addresses [][]byte
	for _, text := range p.ProviderAddresses {
		address, err := multiaddr.NewMultiaddr(text)
		if err != nil {
			return nil, fmt.Errorf("provider_addresses: %w", err)
		}
		if ip, err := netip.ParseAddr(address[0].Value()); err == nil && ip.IsUnspecified() {
			return nil, fmt.Errorf("provider_addresses: %s has an unspecified IP address, which nobody can dial", text)
		}
		encoded := address.Bytes()
		if len(encoded) > record.MaxAddressLength {
			return nil, fmt.Errorf("provider_addresses: %s encodes to %d bytes, expected at most %d", text, len(encoded), record.MaxAddressLength)
		}
		addresses = append(addresses, encoded)
	}
	return addresses, nil
}
