package virtual

import (
	"crypto/sha256"
	"fmt"
	"net/netip"

	"github.com/wayfern/wayfern/internal/identity"
)

// NewKey returns the key that is derived from index. Anyone can derive it.
func NewKey(index int) identity.Key {
	return identity.NewKey(sha256.Sum256(fmt.Appendf(nil, "virtual host %d", index)))
}

// NewEndpoint returns an endpoint in 10.0.0.0/8. Indexes below 2^24 have
// distinct addresses, and indexes below 2^16 distinct /24 subnets.
func NewEndpoint(key identity.Key, index int) identity.Endpoint {
	address := netip.AddrFrom4([4]byte{10, byte(index >> 8), byte(index), byte(index>>16 + 1)})
	return identity.Endpoint{ID: key.ID(), Address: netip.AddrPortFrom(address, 4100)}
}
