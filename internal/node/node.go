package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/disk"
	"github.com/wayfern/wayfern/internal/store/memory"
)

// readyPollInterval is the resolution of WaitUntilReady.
const readyPollInterval = 20 * time.Millisecond

// Config is what a Node is made of.
type Config struct {
	Network  *config.Network
	Settings config.Peer
	Key      identity.Key
	// DataDirectory is created if needed. If it is empty, which only a client
	// allows, the provided content is kept in memory.
	DataDirectory string
	Software      peer.Software
	// Logger may be nil.
	Logger *slog.Logger
	// Conn and OutboundConn are as in eventloop.Config, and replace Settings.Listen.
	// The node closes them, also if Start fails.
	Conn, OutboundConn net.PacketConn
	// WrapHandler, if set, intercepts the requests that the node serves.
	WrapHandler func(host.Handler) host.Handler
	Hooks       Hooks
	// MaxReaderCount bounds the event loops that run lookups. The default is half of the cores.
	MaxReaderCount int
}

// Node is a running server or client.
type Node struct {
	process
	// peer is used only on the loop.
	peer *peer.Peer
	// catalog is that of peer. Only the loop adds and removes its ids.
	catalog  store.Catalog
	versions keyspace.Versions
	metrics  *peerMetrics

	readers           *readerPool
	reportedAddresses reportedAddresses
	addressWatcher    addressWatcher
	// sourceIP belongs to Start, and then to the address watcher.
	sourceIP     sourceIP
	replacements replacementLocks
	// additions is read-locked while a stream writes to the catalog.
	additions sync.RWMutex
	inputs    inputBuffers
	// largeStreamCount is the running calls of FindStream that have batches of lookup.MaxBulkSize.
	largeStreamCount atomic.Int64
	// addressWithdrawalCount is as in GetAddressWithdrawalCount.
	addressWithdrawalCount atomic.Uint64
	damage                 damageSignal
}

// Start opens the data directory and the socket, and begins to join the network.
// It does not wait until the node is ready.
func Start(c Config) (*Node, error) {
	n := &Node{process: process{hooks: c.Hooks}}
	n.damage.channel = make(chan struct{})
	if err := n.start(c); err != nil {
		return nil, n.abortStart(err, c.Conn, c.OutboundConn)
	}
	return n, nil
}

func (n *Node) start(c Config) (err error) {
	if err := validateConfig(c.Network, c.Settings, c.Key); err != nil {
		return err
	}
	switch {
	case c.Settings.Role == config.RoleCoordinator:
		return errors.New(`role is "coordinator", expected "server" or "client"`)
	case c.Settings.Role == config.RoleServer && c.DataDirectory == "":
		return errors.New("a server needs a data directory")
	case len(c.Software.Schemes) == 0:
		return errors.New("the field Software has no scheme")
	}
	if err := n.open(c.Network, c.Settings, c.DataDirectory, eventloop.Config{Key: c.Key, Conn: c.Conn, OutboundConn: c.OutboundConn, Calls: c.Hooks.Calls, Logger: c.Logger}); err != nil {
		return err
	}
	if n.endpoint.Address, err = c.Settings.GetAdvertisedAddress(n.loop.Address()); err != nil {
		return err
	}
	for _, scheme := range c.Software.Schemes {
		n.versions |= keyspace.NewVersions(scheme.Version())
	}
	peerConfig := peer.Config{Network: n.live, OnRevision: n.applyRevision, Software: c.Software, Key: c.Key, MaxAnnounceRate: c.Settings.MaxAnnounceRate, Logger: n.logger}
	if c.Settings.Role == config.RoleServer {
		peerConfig.Address, peerConfig.GetCertificate = n.endpoint.Address, n.startCertificateWatcher(c)
	}
	if err := n.openStores(c, &peerConfig); err != nil {
		return err
	}
	if peerConfig.ProviderAddresses, err = n.loadProviderAddresses(c); err != nil {
		return err
	}
	if c.Hooks.WrapStores != nil {
		c.Hooks.WrapStores(&peerConfig)
	}
	n.catalog = peerConfig.Catalog
	n.peer, err = evaluate(context.Background(), &n.process, func() (*peer.Peer, error) {
		started, err := peer.New(n.host, peerConfig)
		if err == nil {
			n.useRouterForRelays(started.Router)
		}
		return started, err
	})
	if err != nil {
		return err
	}
	n.configuration = n.peer.Router.Directory.Configuration
	n.readers = newReaderPool(n, c)
	n.resources, n.getAddedStatistics = append(n.resources, n.readers), n.readers.getAddedStatistics
	n.metrics = newPeerMetrics(n)
	n.startAddressWatcher(c.Settings, c.Network.ProbeInterval, peerConfig.ProviderAddresses)
	var handler host.Handler = n.peer
	if c.WrapHandler != nil {
		handler = c.WrapHandler(handler)
	}
	n.loop.SetHandler(handler)
	return nil
}

// openStores opens only the keyspaces of the software, so the old binary leaves
// the stores of later versions untouched.
func (n *Node) openStores(c Config, peerConfig *peer.Config) error {
	if c.DataDirectory == "" {
		peerConfig.Catalog, peerConfig.State = memory.NewCatalog(), memory.NewState()
		return nil
	}
	fileSystem := c.Hooks.getFileSystem()
	catalog, err := n.openCatalog(fileSystem, filepath.Join(c.DataDirectory, catalogName))
	if err != nil {
		return fmt.Errorf("open the catalog: %w", err)
	}
	n.resources = append(n.resources, catalog)
	peerConfig.Catalog, peerConfig.State = catalog, disk.NewCacheFileOn(fileSystem, filepath.Join(c.DataDirectory, stateName))
	if c.Settings.Role != config.RoleServer {
		return nil
	}
	peerConfig.Stores = map[keyspace.Version]store.Records{}
	quota, volatileDirectory := c.Settings.GetQuota(), c.Hooks.getVolatileDirectory()
	stores, errs := make([]*disk.Records, len(c.Software.Schemes)), make([]error, len(c.Software.Schemes))
	var group sync.WaitGroup // the server is silent until all are open
	for i, scheme := range c.Software.Schemes {
		group.Go(func() {
			stores[i], errs[i] = disk.ResumeRecords(fileSystem, getStoreDirectory(c.DataDirectory, scheme.Version()), volatileDirectory, scheme, quota, func(damage error) {
				n.logger.Error("the store is damaged or restored; rejoining as a new incarnation", "keyspace", scheme.Version(), "error", damage)
			})
		})
	}
	group.Wait()
	for i, scheme := range c.Software.Schemes {
		if errs[i] != nil {
			err = cmp.Or(err, fmt.Errorf("open the store of keyspace %d: %w", scheme.Version(), errs[i]))
			continue
		}
		n.resources = append(n.resources, stores[i])
		go n.watchDamage(stores[i])
		if peerConfig.Stores[scheme.Version()] = stores[i]; stores[i].IsIntact() {
			peerConfig.IntactStores |= keyspace.NewVersions(scheme.Version())
		}
	}
	return err
}

// Close stops the node at once, as a crash would, except that a stream learns the result of
// its write in flight. It releases the socket and the directory, and may be called more than once.
func (n *Node) Close() error {
	n.flushWithdrawals()
	n.additions.Lock()
	defer n.additions.Unlock()
	return n.process.Close()
}

// GetStatus returns a snapshot.
func (n *Node) GetStatus(ctx context.Context) (peer.Status, error) {
	return evaluate(ctx, &n.process, func() (peer.Status, error) { return n.peer.GetStatus(), nil })
}

// WaitUntilReady returns once peer.Status.IsReady is set.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	for {
		if status, err := n.GetStatus(ctx); err != nil || status.IsReady {
			if cause := n.GetIncompatibility(); err != nil && cause != nil {
				return fmt.Errorf("%w: %w", err, cause)
			}
			return err
		}
		time.Sleep(readyPollInterval)
	}
}

// Leave gives up a server's membership and waits, at most for timeout, until its
// successors have its records. Close should follow. On a client it does nothing.
func (n *Node) Leave(ctx context.Context, timeout time.Duration) error {
	return n.handOff(ctx, timeout, n.peer.Leave)
}

// PrepareDowngrade is Leave for the keyspaces that the old software lacks. After
// an error other than that of ctx, the server is a member as before.
func (n *Node) PrepareDowngrade(ctx context.Context, timeout time.Duration) error {
	return n.handOff(ctx, timeout, n.peer.PrepareDowngrade)
}

func (n *Node) handOff(ctx context.Context, timeout time.Duration, start func(time.Duration, func(error))) error {
	_, err := await(ctx, &n.process, func(done func(struct{}, error)) func() {
		start(timeout, func(err error) { done(struct{}{}, err) })
		return nil
	})
	return err
}
