package wire

import (
	"net/netip"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// maxSealedSize is the transport's largest payload.
const maxSealedSize = 1 << 22

// Relay asks a server or a coordinator to forward a sealed request. It is
// anonymous, but needs a validated address.
type Relay struct {
	Target identity.Endpoint
	// Timeout is the milliseconds for which the relay awaits Target.
	Timeout uint32
	Sealed  []byte
	// ExpectedDelay is how long the second hop should take. It is not encoded.
	ExpectedDelay time.Duration
}

// GetTimeout returns Timeout.
func (m *Relay) GetTimeout() time.Duration { return time.Duration(m.Timeout) * time.Millisecond }

// Code implements codec.Value.
func (m *Relay) Code(c *codec.Codec) {
	m.Target.Code(c)
	codec.Uint(c, &m.Timeout)
	codec.Bytes(c, &m.Sealed, maxSealedSize)
}

// Relayed is a Relay on its second hop.
type Relayed struct {
	// Origin is the address of the caller, which the relay has validated.
	Origin netip.AddrPort
	Sealed []byte
}

// Code implements codec.Value.
func (m *Relayed) Code(c *codec.Codec) {
	identity.CodeAddress(c, &m.Origin)
	codec.Bytes(c, &m.Sealed, maxSealedSize)
}

// RelayReply is the target's sealed reply, on both hops.
type RelayReply struct {
	Sealed []byte
}

// Code implements codec.Value.
func (m *RelayReply) Code(c *codec.Codec) { codec.Bytes(c, &m.Sealed, maxSealedSize) }

// Ping tests a route. It gets Empty, without a wait behind reads or writes.
type Ping struct{}

// Code implements codec.Value.
func (*Ping) Code(*codec.Codec) {}

// DialBack is a coordinator's request to send Query directly to Target. It gets
// Empty if Target answers.
type DialBack struct {
	Target identity.Endpoint
	Query  Query
}

// Code implements codec.Value.
func (m *DialBack) Code(c *codec.Codec) {
	m.Target.Code(c)
	m.Query.Code(c)
}

// NeedsValidatedAddress reports whether the handler of request trusts the caller's address.
func NeedsValidatedAddress(request Message) bool {
	_, isRelay := request.(*Relay)
	return isRelay || IsAuthenticated(request) && !IsReplayable(request)
}
