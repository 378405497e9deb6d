package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/fleet/crashfs"
	"github.com/wayfern/wayfern/lab/fleet/link"
	"github.com/wayfern/wayfern/lab/world"
)

// volatileSuffix follows the path of a node's data directory, for the directory that stands for its machine's memory.
const volatileSuffix = ".volatile"

// instance is one start of a node.
type instance struct {
	run       Run
	directory string
	// context ends at the instant of the crash.
	context  context.Context
	cancel   context.CancelFunc
	stopOnce sync.Once

	process io.Closer
	// coordinator is nil on a peer.
	coordinator *node.Coordinator
	// peer, stores and providerAddresses are nil on a coordinator.
	peer              *node.Node
	stores            map[keyspace.Version]store.Records
	providerAddresses [][]byte

	// outbound is nil on a client, which serves nothing on conn.
	conn, outbound *link.Conn
	fileSystem     *crashfs.FS
	injector       *faulty.Injector
	loop           *eventloop.Loop
	clock          clockHost
	readers        ReaderPool
	// pauseMutex keeps a pause from following the crash.
	pauseMutex sync.Mutex
}

func (s *Service) startInstance(run Run, start Start) (i *instance, err error) {
	spec, network := start.Spec, s.setup.Network
	if start.Parameters != nil {
		network = new(*network)
		network.Parameters = *start.Parameters
	}
	if err := validateConditions(spec.Conditions); err != nil {
		return nil, err
	}
	i = &instance{run: run, directory: s.getDataDirectory(run.Node), fileSystem: crashfs.New(), injector: faulty.NewInjector(network)}
	i.fileSystem.OnSync = func(path string) { s.syncs.addSync(i.directory, path) }
	if err := os.MkdirAll(i.directory+volatileSuffix, 0o700); err != nil {
		return nil, err
	}
	if i.conn, err = s.Listen(start); err != nil {
		return nil, err
	}
	var outbound net.PacketConn
	if spec.Role != config.RoleClient {
		if i.outbound, err = i.conn.ListenOutbound(); err != nil {
			return nil, errors.Join(err, i.conn.Close())
		}
		outbound = s.SelectSocket(i.outbound)
	}
	i.context, i.cancel = context.WithCancel(context.Background())
	settings, hooks := config.NewPeer(spec.Role), i.newHooks(spec, s.saveSemaphore)
	settings.Listen, hooks.Calls = start.Address, &s.calls
	settings.MaxEntriesPerWriter = cmp.Or(spec.MaxEntriesPerWriter, settings.MaxEntriesPerWriter)
	var logger *slog.Logger
	if s.setup.IsVerbose {
		logger = slog.New(slog.NewTextHandler(os.Stderr, nil)).With("node", run.Node)
	}
	if spec.Role == config.RoleCoordinator {
		i.coordinator, err = node.StartCoordinator(node.CoordinatorConfig{
			Network: network, Settings: settings, Key: spec.Key.NewKey(), DataDirectory: i.directory, IsNewNetwork: true,
			NewGovernor: migration.NewGovernor, Logger: logger, Conn: s.SelectSocket(i.conn), OutboundConn: outbound, Hooks: hooks,
		})
		i.process = i.coordinator
		return i, err
	}
	i.peer, err = node.Start(node.Config{
		Network: network, Settings: settings, Key: spec.Key.NewKey(), DataDirectory: i.directory,
		Software: world.GetSoftware(spec.Version), Logger: logger, Conn: s.SelectSocket(i.conn), OutboundConn: outbound, Hooks: hooks,
		WrapHandler: func(handler host.Handler) host.Handler {
			if handler = i.injector.WrapHandler(handler); s.setup.HasProbe {
				return &probeHandler{service: s, node: run.Node, inner: handler}
			}
			return handler
		},
	})
	i.process = i.peer
	return i, err
}

func (i *instance) newHooks(spec world.NodeSpec, saveSemaphore chan struct{}) node.Hooks {
	return node.Hooks{
		FileSystem: i.fileSystem, VolatileDirectory: i.directory + volatileSuffix,
		WrapHost: func(loop *eventloop.Loop) host.Host {
			i.loop, i.clock.Host = loop, loop
			i.applyFaults(spec.Conditions)
			return i.injector.WrapHost(&i.clock)
		},
		WrapStores: func(peerConfig *peer.Config) {
			i.stores, i.providerAddresses = peerConfig.Stores, peerConfig.ProviderAddresses
			if spec.Role == config.RoleClient {
				peerConfig.State = queuedState{peerConfig.State, i.context, saveSemaphore}
			}
			i.injector.WrapStores(peerConfig)
		},
	}
}

func validateConditions(conditions world.Conditions) error {
	if conditions.ClockDrift <= -1 {
		return fmt.Errorf("clock drift is %g, expected more than -1", conditions.ClockDrift)
	}
	return faulty.Behavior(conditions.Behavior).Validate()
}

// applyFaults applies all conditions but the pause.
func (i *instance) applyFaults(conditions world.Conditions) {
	i.clock.setClock(conditions.ClockOffset, conditions.ClockDrift)
	i.injector.SetDiskFull(conditions.IsDiskFull)
	i.fileSystem.SetSyncDelay(conditions.FsyncDelay)
	i.injector.SetBehavior(faulty.Behavior(conditions.Behavior))
}

func (i *instance) setConditions(conditions world.Conditions) error {
	if err := validateConditions(conditions); err != nil {
		return err
	}
	i.applyFaults(conditions)
	i.pauseMutex.Lock()
	defer i.pauseMutex.Unlock()
	if i.context.Err() == nil {
		if i.conn.Gate.SetPaused(conditions.IsPaused); conditions.IsPaused {
			i.loop.Post(i.conn.Gate.Wait)
		}
	}
	return nil
}

// crash closes the sockets and then copies the data directory. The copy replaces
// the directory afterwards, so nothing that the node does while it closes
// reaches the network or the disk.
func (i *instance) crash(dropsUnsynced bool) error {
	i.pauseMutex.Lock()
	i.cancel()
	err := i.conn.Close()
	if i.outbound != nil {
		err = errors.Join(err, i.outbound.Close())
	}
	i.pauseMutex.Unlock()
	image, volatile := i.directory+".crash", i.directory+volatileSuffix
	if !dropsUnsynced { // before the disk, since the process goes on with its updates in progress
		if copyErr := os.CopyFS(image+volatileSuffix, os.DirFS(volatile)); !errors.Is(copyErr, os.ErrNotExist) { // a start replaces its files
			err = errors.Join(err, copyErr)
		}
	}
	err = errors.Join(err, i.fileSystem.Copy(i.directory, image, dropsUnsynced))
	i.conn.Gate.SetPaused(false)
	if err = errors.Join(err, i.process.Close()); err != nil {
		return err
	}
	if err = os.RemoveAll(volatile); !dropsUnsynced {
		err = errors.Join(err, os.Rename(image+volatileSuffix, volatile))
	}
	return errors.Join(err, os.RemoveAll(i.directory), os.Rename(image, i.directory))
}
