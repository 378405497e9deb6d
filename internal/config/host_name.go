package config

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"github.com/wayfern/wayfern/internal/identity"
)

// hostNamePattern needs a letter in the last label, so that a mistyped IPv4 address is no name.
var hostNamePattern = regexp.MustCompile(`^([a-z0-9_-]+\.)*[a-z0-9_-]*[a-z][a-z0-9_-]*\.?$`)

// maxHostNameLength is that of DNS.
const maxHostNameLength = 254

// HostName is a DNS name and a UDP port.
type HostName struct {
	Name string
	Port uint16
}

// NamedEndpoint is "PEER_ID@HOST:PORT". It has either an address or a host name.
type NamedEndpoint struct {
	Endpoint identity.Endpoint
	HostName HostName
}

// ParseNamedEndpoint parses "PEER_ID@HOST:PORT", where HOST is an IP address or a name.
func ParseNamedEndpoint(text string) (parsed NamedEndpoint, err error) {
	id, address, hasSeparator := strings.Cut(strings.TrimSpace(text), "@")
	if !hasSeparator {
		return parsed, fmt.Errorf("endpoint %q must have the form PEER_ID@HOST:PORT", text)
	}
	if parsed.Endpoint.ID, err = identity.ParsePeerID(id); err != nil {
		return parsed, err
	}
	if parsed.Endpoint.Address, err = netip.ParseAddrPort(address); err == nil {
		return parsed, nil
	}
	name, portText, _ := net.SplitHostPort(strings.ToLower(address))
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 || len(name) > maxHostNameLength || !hostNamePattern.MatchString(name) {
		return parsed, fmt.Errorf("address %q must have the form HOST:PORT, with an IP address or a host name and a port from 1 to 65535", address)
	}
	parsed.HostName = HostName{name, uint16(port)}
	return parsed, nil
}

func (e NamedEndpoint) String() string {
	if e.HostName.Name == "" {
		return e.Endpoint.String()
	}
	return fmt.Sprintf("%s@%s:%d", e.Endpoint.ID, e.HostName.Name, e.HostName.Port)
}

// MarshalText implements encoding.TextMarshaler.
func (e NamedEndpoint) MarshalText() ([]byte, error) { return []byte(e.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (e *NamedEndpoint) UnmarshalText(text []byte) (err error) {
	*e, err = ParseNamedEndpoint(string(text))
	return err
}

// AddHostNames records the host names among named, and returns the endpoints.
func (n *Network) AddHostNames(named []NamedEndpoint) (endpoints []identity.Endpoint) {
	for _, entry := range named {
		endpoints = append(endpoints, entry.Endpoint)
		if entry.HostName.Name == "" {
			continue
		}
		if n.HostNames == nil {
			n.HostNames = map[identity.PeerID]HostName{}
		}
		n.HostNames[entry.Endpoint.ID] = entry.HostName
	}
	return endpoints
}

// NameEndpoints reverses AddHostNames.
func (n *Network) NameEndpoints(endpoints []identity.Endpoint) []NamedEndpoint {
	named := make([]NamedEndpoint, len(endpoints))
	for i, endpoint := range endpoints {
		name, hasName := n.HostNames[endpoint.ID]
		if hasName {
			endpoint.Address = netip.AddrPort{}
		}
		named[i] = NamedEndpoint{endpoint, name}
	}
	return named
}
