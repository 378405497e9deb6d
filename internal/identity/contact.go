package identity

import (
	"fmt"
	"net/netip"
	"strings"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// Endpoint is an identity and the UDP address where it listens.
type Endpoint struct {
	ID      PeerID
	Address netip.AddrPort
}

// ParseEndpoint parses "PEER_ID@IP:PORT".
func ParseEndpoint(text string) (endpoint Endpoint, err error) {
	id, address, hasSeparator := strings.Cut(strings.TrimSpace(text), "@")
	if !hasSeparator {
		return endpoint, fmt.Errorf("endpoint %q must have the form PEER_ID@IP:PORT", text)
	}
	if endpoint.ID, err = ParsePeerID(id); err != nil {
		return endpoint, err
	}
	if endpoint.Address, err = netip.ParseAddrPort(address); err != nil {
		return endpoint, fmt.Errorf("address %q must have the form IP:PORT: %w", address, err)
	}
	return endpoint, nil
}

func (e Endpoint) String() string { return e.ID.String() + "@" + e.Address.String() }

// MarshalText implements encoding.TextMarshaler.
func (e Endpoint) MarshalText() ([]byte, error) { return []byte(e.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (e *Endpoint) UnmarshalText(text []byte) (err error) {
	*e, err = ParseEndpoint(string(text))
	return err
}

// Code implements codec.Value.
func (e *Endpoint) Code(c *codec.Codec) {
	e.ID.Code(c)
	CodeAddress(c, &e.Address)
}

// CodeAddress codes a length of 4 or 16, the IP address and the port.
func CodeAddress(c *codec.Codec, address *netip.AddrPort) {
	ipBytes, port := address.Addr().Unmap().AsSlice(), address.Port()
	codec.Bytes(c, &ipBytes, 16)
	codec.Uint(c, &port)
	if c.IsDecoding() {
		ip, isValid := netip.AddrFromSlice(ipBytes)
		if !isValid {
			c.Fail("IP address has %d bytes", len(ipBytes))
		}
		*address = netip.AddrPortFrom(ip.Unmap(), port)
	}
}

// Contact is a server and the keyspaces that it speaks.
type Contact struct {
	Endpoint Endpoint
	Versions keyspace.Versions
}

// Code implements codec.Value.
func (contact *Contact) Code(c *codec.Codec) {
	contact.Endpoint.Code(c)
	contact.Versions.Code(c)
}
