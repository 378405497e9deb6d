// Package wayfern is a Kademlia DHT that announces and finds the providers of
// content ids, across old and new peers, while its network migrates from plain
// multihash keys to private, double-hashed ones.
//
// [Start] runs a peer inside the calling program. Only the multihash of a CID
// counts, so CIDv0 and CIDv1 of one block are the same content. A lookup
// distinguishes content that provably has no provider ([NotFound]) from a
// network that could not answer ([Unavailable]).
package wayfern

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/node"
	software "github.com/wayfern/wayfern/internal/software/v2"
)

// Errors to test for with [errors.Is].
var (
	// ErrClosed is returned by calls that are made or unfinished after [Peer.Close].
	ErrClosed = node.ErrClosed
	// ErrInvalidCID marks an undefined CID, or one whose multihash has an empty
	// digest or more than 160 bytes.
	ErrInvalidCID = contentid.ErrInvalid
	// ErrQueueFull refuses a call beyond [MaxPendingFinds] or [MaxWaitingIDs]. The call
	// has changed nothing, and may be repeated later.
	ErrQueueFull = flow.ErrQueueFull
)

// The limits of a peer's queues.
const (
	// MaxPendingFinds bounds the calls of [Peer.Find] that run or wait.
	MaxPendingFinds = node.MaxPendingLookupCount
	// MaxWaitingIDs bounds the ids of the calls of [Peer.Provide] that wait.
	MaxWaitingIDs = announce.MaxWaitingIDCount
)

// PeerID is a libp2p Ed25519 peer id in base58 ("12D3KooW...").
type PeerID string

// Config configures a peer. A client needs only NetworkFile.
type Config struct {
	// NetworkFile is the path of the network file, which "wayfern init network"
	// writes. The default is network.toml in DataDirectory.
	NetworkFile string
	// DataDirectory keeps the identity, the provided content and a server's
	// records across restarts. Without one, a client keeps everything in memory.
	DataDirectory string
	// PrivateKey is the identity. The default is identity.key in DataDirectory,
	// which is created if needed, or a random key without a DataDirectory.
	PrivateKey ed25519.PrivateKey
	// IsServer makes the peer route and hold records for others. A server needs
	// a DataDirectory, and a reachable address in Listen or Advertise.
	IsServer bool
	// Listen is the UDP address to bind. The default is a free port on all interfaces.
	Listen netip.AddrPort
	// Advertise is where others reach the peer, if that differs from Listen.
	Advertise netip.AddrPort
	// ProviderAddresses tell readers where to fetch the provided content. The
	// default is those of [Peer.SetProviderAddresses], or the peer's UDP address.
	ProviderAddresses []multiaddr.Multiaddr
	// Logger must not block, and never receives a CID or multihash. If it is nil, nothing is logged.
	Logger *slog.Logger
}

// Peer is a running client or server. It is safe for concurrent use.
type Peer struct{ node *node.Node }

// Start starts a peer, which joins the network in the background.
func Start(c Config) (*Peer, error) {
	nodeConfig, err := c.load()
	if err != nil {
		return nil, err
	}
	n, err := node.Start(nodeConfig)
	if err != nil {
		return nil, err
	}
	return &Peer{n}, nil
}

func (c *Config) load() (node.Config, error) {
	if c.NetworkFile == "" {
		if c.DataDirectory == "" {
			return node.Config{}, errors.New("wayfern: Config has neither NetworkFile nor DataDirectory")
		}
		c.NetworkFile = filepath.Join(c.DataDirectory, config.NetworkFileName)
	}
	network, err := config.LoadNetwork(c.NetworkFile)
	if err != nil {
		return node.Config{}, err
	}
	key, err := c.loadKey()
	return node.Config{Network: network, Settings: c.newSettings(), Key: key, DataDirectory: c.DataDirectory, Software: software.NewSoftware(), Logger: c.Logger}, err
}

func (c *Config) newSettings() config.Peer {
	settings := config.NewPeer(config.RoleClient)
	if c.IsServer {
		settings.Role = config.RoleServer
	}
	settings.Listen, settings.Advertise = c.Listen, c.Advertise
	if !c.Listen.IsValid() {
		settings.Listen = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
	}
	for _, address := range c.ProviderAddresses {
		settings.ProviderAddresses = append(settings.ProviderAddresses, address.String())
	}
	return settings
}

func (c *Config) loadKey() (identity.Key, error) {
	switch {
	case len(c.PrivateKey) == ed25519.PrivateKeySize:
		return identity.NewKey([ed25519.SeedSize]byte(c.PrivateKey.Seed())), nil
	case c.PrivateKey != nil:
		return identity.Key{}, fmt.Errorf("wayfern: PrivateKey has %d bytes, expected %d", len(c.PrivateKey), ed25519.PrivateKeySize)
	case c.DataDirectory == "":
		return identity.GenerateKey(), nil
	}
	path := filepath.Join(c.DataDirectory, config.KeyFileName)
	key, err := config.LoadKey(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if err := os.MkdirAll(c.DataDirectory, 0o700); err != nil {
		return key, err
	}
	key = identity.GenerateKey()
	return key, config.SaveKey(path, key)
}

// ID returns the id that this peer's records carry.
func (p *Peer) ID() PeerID { return PeerID(p.node.Endpoint().ID.String()) }

// SetProviderAddresses replaces the addresses in all of this peer's records, and
// keeps them across restarts. Of more than 16 it prefers the public ones. It does
// nothing if they are unchanged, if none can be dialed, or if
// Config.ProviderAddresses is set.
func (p *Peer) SetProviderAddresses(ctx context.Context, addresses []multiaddr.Multiaddr) error {
	return p.node.SetProviderAddresses(ctx, addresses)
}

// FollowProviderAddresses passes the result of getAddresses, such as the Addrs
// method of a libp2p host, to [Peer.SetProviderAddresses] every 10 seconds by
// default. It calls getAddresses on another goroutine, until [Peer.Close].
//
// From then on, an address that is lost without a replacement stays in the records
// while the host is offline and for 2 minutes more, since its link may return.
func (p *Peer) FollowProviderAddresses(getAddresses func() []multiaddr.Multiaddr) {
	p.node.FollowProviderAddresses(getAddresses)
}

// IsReady reports whether WaitUntilReady would return nil at once.
func (p *Peer) IsReady(ctx context.Context) bool {
	status, err := p.node.GetStatus(ctx)
	return err == nil && status.IsReady
}

// WaitUntilReady returns once the peer has joined the network and, if it is a
// server, has caught up. Earlier calls of Find and Provide are safe, but joining
// uses part of their timeout.
func (p *Peer) WaitUntilReady(ctx context.Context) error { return p.node.WaitUntilReady(ctx) }

// Metrics returns the Prometheus metrics of this peer.
func (p *Peer) Metrics() prometheus.Gatherer { return p.node.Registry() }

// Leave makes a server give up its membership and waits, at most for timeout,
// until enough other servers have its records. Call Close afterwards. On a client it
// does nothing.
func (p *Peer) Leave(ctx context.Context, timeout time.Duration) error {
	return p.node.Leave(ctx, timeout)
}

// Close stops the peer at once. Its records stay findable until they expire. A
// server that has not called Leave counts as crashed.
func (p *Peer) Close() error { return p.node.Close() }
