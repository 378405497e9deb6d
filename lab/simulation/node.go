package simulation

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/world"
)

// The software versions.
const (
	OldVersion = world.OldVersion
	NewVersion = world.NewVersion
)

// GetScheme returns the scheme of a keyspace.
func GetScheme(version keyspace.Version) record.Scheme { return world.GetScheme(version) }

// Node is a peer or a coordinator, running or not. Version, Endpoint.Address
// and Disk may be changed while it is not running.
type Node struct {
	Name     string
	Role     config.Role
	Version  keyspace.Version
	Key      identity.Key
	Endpoint identity.Endpoint
	Disk     Disk
	// MaxAnnounceRate is that of peer.Config, from the next start on.
	MaxAnnounceRate int
	// MaxEntriesPerWriter, unless it is zero, is that quota of the stores that a server creates.
	MaxEntriesPerWriter int
	// AdvertisedAddress, if valid, replaces that of Endpoint in a server's configuration.
	AdvertisedAddress netip.AddrPort
	// NetworkFile, if not nil, replaces the cluster's from the next start on.
	NetworkFile *config.Network
	// Faults of a peer outlast its restarts.
	Faults *faulty.Injector

	// Host, and Peer or Coordinator, are nil while the node is not running.
	Host        *virtual.Host
	Peer        *peer.Peer
	Coordinator *coordinator.Coordinator

	cluster *Cluster
	// certificate is nil until Cluster.Certify.
	certificate *admission.Certificate
	// isFoundingForbidden means that the coordinator has known a revision, and so has lost config.FoundingFileName.
	isFoundingForbidden bool
	volatileWatermarks  [keyspace.MaxVersion + 1]volatileWatermark
}

// WipeDisk gives a node that is not running an empty disk.
func (n *Node) WipeDisk() {
	n.Disk = Disk{Stores: map[keyspace.Version]*memory.Records{}, Catalog: memory.NewCatalog(), State: memory.NewState()}
	if n.Role == config.RoleCoordinator {
		n.Disk.Raft = coordinator.NewMemoryStorage()
	}
}

// GetProviderAddress returns the multiaddr in the node's records.
func (n *Node) GetProviderAddress() []byte {
	protocol := "ip4"
	if n.Endpoint.Address.Addr().Is6() {
		protocol = "ip6"
	}
	return multiaddr.StringCast(fmt.Sprintf("/%s/%s/udp/%d", protocol, n.Endpoint.Address.Addr(), n.Endpoint.Address.Port())).Bytes()
}

// Start runs the node on its disk.
func (n *Node) Start() {
	n.Host = n.cluster.AddHost(n.Endpoint)
	n.Host.SetHandler(n.startOnHost(n.Host, n.cluster.Logger))
}

// startOnHost starts the state machines. logger may be nil.
func (n *Node) startOnHost(h host.Host, logger *slog.Logger) (handler host.Handler) {
	network := cmp.Or(n.NetworkFile, n.cluster.Config).Clone()
	logger = cmp.Or(logger, slog.New(slog.DiscardHandler)).With("node", n.Name)
	if n.cluster.LookupHost != nil {
		h = n.cluster.newResolver(h, network, logger)
	}
	var err error
	if n.Role == config.RoleCoordinator {
		governor := migration.NewGovernor(&network.Parameters)
		if n.Version == OldVersion {
			governor = nil
		}
		n.Coordinator, err = coordinator.New(h, coordinator.Config{
			Network: network, Key: n.Key, Storage: n.Disk.Raft, State: n.Disk.State, Governor: governor, Logger: logger,
			IsFoundingForbidden: n.isFoundingForbidden, OnRevision: func() { n.isFoundingForbidden = true },
		})
		handler = n.Coordinator
	} else {
		n.Peer, err = peer.New(n.Faults.WrapHost(h), n.newPeerConfig(network, logger))
		handler = n.Faults.WrapHandler(n.Peer)
	}
	if err != nil {
		panic(fmt.Errorf("simulation: %s cannot load what it saved: %w", n.Name, err))
	}
	return handler
}

func (n *Node) newPeerConfig(network *config.Network, logger *slog.Logger) peer.Config {
	peerConfig := peer.Config{
		Network: network, Software: world.GetSoftware(n.Version), Key: n.Key, Catalog: n.Disk.Catalog, State: n.Disk.State,
		ProviderAddresses: [][]byte{n.GetProviderAddress()}, MaxAnnounceRate: n.MaxAnnounceRate, Logger: logger,
	}
	if n.Role == config.RoleServer {
		peerConfig.GetCertificate = func() *admission.Certificate { return n.certificate }
		peerConfig.Address, peerConfig.Stores = cmp.Or(n.AdvertisedAddress, n.Endpoint.Address), map[keyspace.Version]store.Records{}
		for version := OldVersion; version <= n.Version; version++ {
			if n.Disk.Stores[version] == nil {
				quota := config.NewPeer(n.Role).GetQuota()
				quota.MaxEntriesPerWriter = cmp.Or(n.MaxEntriesPerWriter, quota.MaxEntriesPerWriter)
				n.Disk.Stores[version] = memory.NewRecords(quota)
			}
			if peerConfig.Stores[version] = n.Disk.Stores[version]; n.consumeVolatileWatermark(version) {
				peerConfig.IntactStores |= keyspace.NewVersions(version)
			}
		}
	}
	n.Faults.WrapStores(&peerConfig)
	return peerConfig
}

// Crash stops the node at once, if it is running, as a loss of power does.
func (n *Node) Crash() {
	if n.Host != nil {
		n.Host.Crash()
	}
	n.Host, n.Peer, n.Coordinator = nil, nil, nil
	clear(n.volatileWatermarks[:])
}

// Stop hands a peer's records off, stops it, and runs done.
func (n *Node) Stop(done func(error)) {
	n.Peer.Leave(world.HandoffTimeout, func(err error) {
		n.Crash()
		done(err)
	})
}

// Upgrade restarts the node with the new software.
func (n *Node) Upgrade() {
	n.Crash()
	n.Version = NewVersion
	n.Start()
}

// Downgrade restarts the node with the old software, unless that is refused.
func (n *Node) Downgrade(done func(error)) {
	n.Peer.PrepareDowngrade(world.HandoffTimeout, func(err error) {
		if err == nil {
			n.Crash()
			n.Version = OldVersion
			n.Start()
		}
		done(err)
	})
}

// Find runs the network until the peer's lookup ends.
func (n *Node) Find(multihash []byte) lookup.Result {
	return Await(n.cluster, func(done func(lookup.Result)) { n.Peer.Find(multihash, lookup.Options{}, done) })
}

// Provide runs the network until the peer's announce ends.
func (n *Node) Provide(multihashes ...[]byte) (results []announce.Result, err error) {
	err = Await(n.cluster, func(done func(error)) {
		n.Peer.Provide(multihashes, 0, func(announced []announce.Result, err error) {
			results = announced
			done(err)
		})
	})
	return results, err
}

// GetRecords returns the records of multihash on the node's disk that are not
// expired in true time.
func (n *Node) GetRecords(version keyspace.Version, multihash []byte) (records []record.Record) {
	if stored := n.Disk.Stores[version]; stored != nil {
		bounds := record.NewPrefixRange(keyspace.NewPrefix(GetScheme(version).Locate(multihash), keyspace.BitCount))
		_ = stored.Scan(bounds, n.cluster.Now().UnixMilli(), func(r *record.Record) bool { // memory never fails
			records = append(records, *r)
			return true
		})
	}
	return records
}

// GetHolders returns the running servers that hold a record of multihash, closest first.
func (c *Cluster) GetHolders(version keyspace.Version, multihash []byte) []*Node {
	servers := c.GetClosest(version, GetScheme(version).Locate(multihash))
	return slices.DeleteFunc(servers, func(node *Node) bool { return len(node.GetRecords(version, multihash)) == 0 })
}
