package census

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// MaxReleaseLength holds a Go pseudo-version with a suffix.
	MaxReleaseLength = 64
	// MaxListLength bounds each list of an OldPeers. It is 8 times the clients that a server expects.
	MaxListLength = 256
	// maxProvidedCount keeps the sum over all providers of a network within 64 bits.
	maxProvidedCount = 1 << 36
	// UnknownRelease replaces a release name that is empty or has unexpected characters.
	UnknownRelease = "unknown"
)

// Profile is what a peer of the base version says about itself, so that operators can ask for its upgrade.
type Profile struct {
	Release       string
	ProvidedCount int
}

// Code implements codec.Value.
func (p *Profile) Code(c *codec.Codec) {
	c.String(&p.Release, MaxReleaseLength)
	codec.Uint(c, &p.ProvidedCount)
}

// Sanitize returns a profile that can be encoded, summed and printed on a terminal.
func (p Profile) Sanitize() Profile {
	if p.Release == "" || len(p.Release) > MaxReleaseLength || strings.ContainsFunc(p.Release, func(r rune) bool { return r <= ' ' || r > '~' }) {
		p.Release = UnknownRelease
	}
	p.ProvidedCount = int(min(int64(p.ProvidedCount), maxProvidedCount))
	return p
}

// Origin is where clients run, and which release. It names no client.
type Origin struct {
	// Subnet is the first address of a GetSubnet, and unspecified for relayed clients.
	Subnet  netip.Addr
	Release string
}

// Code implements codec.Value.
func (o *Origin) Code(c *codec.Codec) {
	address := netip.AddrPortFrom(o.Subnet, 0)
	if identity.CodeAddress(c, &address); c.IsDecoding() {
		o.Subnet = address.Addr()
	}
	c.String(&o.Release, MaxReleaseLength)
}

// Compare orders by subnet and then by release.
func (o Origin) Compare(other Origin) int {
	return cmp.Or(o.Subnet.Compare(other.Subnet), cmp.Compare(o.Release, other.Release))
}

// ClientGroup counts the old clients of one origin.
type ClientGroup struct {
	Origin      Origin
	ClientCount uint32
}

// Code implements codec.Value.
func (g *ClientGroup) Code(c *codec.Codec) {
	g.Origin.Code(c)
	codec.Uint(c, &g.ClientCount)
}

// OldProvider is an old client that provides content. Its records already publish its id.
type OldProvider struct {
	ID            identity.PeerID
	Origin        Origin
	ProvidedCount int
}

// Code implements codec.Value.
func (p *OldProvider) Code(c *codec.Codec) {
	p.ID.Code(c)
	p.Origin.Code(c)
	codec.Uint(c, &p.ProvidedCount)
}

// OldPeers is the online clients of the base version that one server knows.
type OldPeers struct {
	// Groups and Providers have the MaxListLength largest, in descending order.
	Groups    []ClientGroup
	Providers []OldProvider
	// IsTruncated means that one of them omits some.
	IsTruncated bool
}

// Code implements codec.Value.
func (p *OldPeers) Code(c *codec.Codec) {
	codec.Slice(c, &p.Groups, MaxListLength)
	codec.Slice(c, &p.Providers, MaxListLength)
	c.Flags(&p.IsTruncated)
}

// RecordProfile adds to the heartbeat that Record has just counted.
func (c *Counter) RecordProfile(client identity.PeerID, profile Profile) {
	if s := c.sessions[client]; s != nil {
		s.profile = profile
	}
}

// ListOldPeers describes the clients of the base version whose last heartbeat is at most two intervals old.
func (c *Counter) ListOldPeers(now time.Duration) (peers OldPeers) {
	c.removeExpiredSessions(now)
	counts := map[Origin]uint32{}
	for id, s := range c.sessions {
		if s.version != keyspace.BaseVersion {
			continue
		}
		profile := s.profile.Sanitize()
		origin := Origin{s.subnet.Addr(), profile.Release}
		if counts[origin]++; profile.ProvidedCount > 0 {
			peers.Providers = append(peers.Providers, OldProvider{id, origin, profile.ProvidedCount})
		}
	}
	for class, clientCount := range c.overflow.estimateClientCounts(now, c.parameters.HeartbeatInterval) {
		if class.version == keyspace.BaseVersion { // their profiles are not kept, so providers may be missing
			counts[Origin{class.subnet.Addr(), UnknownRelease}] += uint32(min(clientCount, math.MaxInt32))
			peers.IsTruncated = true
		}
	}
	origins := slices.SortedFunc(maps.Keys(counts), func(a, b Origin) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), a.Compare(b)) })
	for _, origin := range origins[:min(len(origins), MaxListLength)] {
		peers.Groups = append(peers.Groups, ClientGroup{origin, counts[origin]})
	}
	slices.SortFunc(peers.Providers, func(a, b OldProvider) int {
		return cmp.Or(cmp.Compare(b.ProvidedCount, a.ProvidedCount), a.ID.Compare(b.ID))
	})
	peers.IsTruncated = peers.IsTruncated || max(len(origins), len(peers.Providers)) > MaxListLength
	peers.Providers = peers.Providers[:min(len(peers.Providers), MaxListLength)]
	return peers
}
