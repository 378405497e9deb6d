package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// minShardedPeerCount is the size from which a window has enough events to
	// pay for running shards in parallel.
	minShardedPeerCount = 400
	// peerShardCount is a few times the cores of a large machine, to balance them.
	peerShardCount = 96
)

// World implements world.World in virtual time. A power loss equals a crash,
// because the stores in memory have no unsynced writes.
//
// Only the engine changes its fields, and never while shards run.
type World struct {
	cluster   *Cluster
	scheduler *scheduler
	logger    *slog.Logger
	links     *world.Links
	operator  *worldNode
	nodes     map[world.NodeID]*worldNode
	// addresses has every address that a node has ever had.
	addresses map[netip.AddrPort]*worldNode
	// faultyNodes has the nodes whose behavior is not correct.
	faultyNodes map[*worldNode]bool
	// machineModel is nil if CPU time is unlimited.
	machineModel *world.Machines
	machines     map[int]*machine
}

var (
	_ world.World        = (*World)(nil)
	_ world.LeaderFinder = (*World)(nil)
)

// NewWorld returns a world without a running node. logger may be nil; its
// records have the virtual time since the start in the attribute "elapsed".
func NewWorld(worldConfig world.Config, logger *slog.Logger) *World {
	shardCount := 1
	if worldConfig.PeerCount >= minShardedPeerCount {
		shardCount = len(worldConfig.Coordinators) + peerShardCount
	}
	c := newEmptyCluster(worldConfig.Seed, worldConfig.Parameters)
	c.Config.ID = worldConfig.NetworkID
	w := &World{
		cluster: c, scheduler: newScheduler(c.Network, shardCount), logger: logger, links: &world.Links{},
		nodes: map[world.NodeID]*worldNode{}, addresses: map[netip.AddrPort]*worldNode{}, faultyNodes: map[*worldNode]bool{},
		machineModel: worldConfig.Machines, machines: map[int]*machine{},
	}
	for index, seed := range worldConfig.Coordinators {
		w.addNode(world.NodeID(index), c.addCoordinator(seed.NewKey()))
	}
	w.operator = w.addNode(world.Operator, c.operator)
	w.addHost(w.operator)
	c.observer = membership.NewClient(w.operator.linked, &c.Config.Coordinators)
	return w
}

// selectShard gives each coordinator a shard of its own, which starts first in a window.
func (w *World) selectShard(id world.NodeID) *shard {
	shards, coordinatorCount := w.scheduler.shards, len(w.cluster.Coordinators)
	if index := max(int(id), 0); index < coordinatorCount || len(shards) == 1 {
		return shards[index%len(shards)]
	}
	return shards[len(shards)-1-int(id)%peerShardCount]
}

// Run implements world.World. It returns a panic as an error.
func (w *World) Run(isDone func() bool) error {
	var err error
	if failure := runRecovering(func() {
		if !w.cluster.RunUntil(math.MaxInt64-w.cluster.Elapsed(), isDone) {
			err = errors.New("the simulation has no event left")
		}
	}); failure != nil {
		return fmt.Errorf("at %v: %w", w.cluster.Elapsed(), failure)
	}
	return err
}

// Close implements world.World.
func (w *World) Close() error {
	for _, n := range w.nodes {
		n.Crash()
	}
	return nil
}

// Now implements world.World.
func (w *World) Now() time.Time { return w.cluster.Now() }

// AfterFunc implements world.World.
func (w *World) AfterFunc(delay time.Duration, callback func()) {
	w.scheduler.runOnEngine(delay, callback)
}

// finish runs done as a later callback.
func (w *World) finish(done func(error), err error) { w.AfterFunc(0, func() { done(err) }) }

// SetLinks implements world.World.
func (w *World) SetLinks(links *world.Links, done func(error)) {
	if w.links = links; len(links.RTT) > 0 {
		w.scheduler.window = max(slices.Min(slices.Concat(links.RTT...))/2, minWindow)
	}
	w.finish(done, nil)
}

func (w *World) isOutboundOnly(id world.NodeID) bool {
	return id >= 0 && int(id) < len(w.links.Nodes) && w.links.Nodes[id].IsOutboundOnly
}

// report runs callback on the engine. It may be called from the shard of n.
func (w *World) report(n *worldNode, callback func()) { n.shard.post(w.scheduler.engine, 0, callback) }

// GetNetworkStatus implements world.World.
func (w *World) GetNetworkStatus(done func(*wire.NetworkStatus, error)) {
	w.cluster.requestStatus(func(status *wire.NetworkStatus, err error) { w.report(w.operator, func() { done(status, err) }) })
}

// Execute implements world.World.
func (w *World) Execute(kind policy.CommandKind, done func(error)) {
	w.cluster.sendCommand(kind, func(err error) { w.report(w.operator, func() { done(err) }) })
}

// FindLeader implements world.LeaderFinder.
func (w *World) FindLeader() (leader world.NodeID, hasLeader bool) {
	var latest view.Epoch
	for index, node := range w.cluster.Coordinators {
		if node.Coordinator == nil {
			continue
		}
		if status := node.Coordinator.GetStatus(); status.IsLeader && status.Epoch >= latest {
			leader, latest, hasLeader = world.NodeID(index), status.Epoch, true
		}
	}
	return leader, hasLeader
}

// GetCopies implements world.World.
func (w *World) GetCopies(queries []world.CopyQuery, done func([][]world.Copy, error)) {
	w.AfterFunc(0, func() {
		results := make([][]world.Copy, len(queries))
		for i, query := range queries {
			for _, id := range query.Servers {
				if records := w.nodes[id].getOpenStore(query.Keyspace); records != nil {
					copies, _ := query.ReadCopies(id, records, w.Now()) // memory never fails
					results[i] = append(results[i], copies...)
				}
			}
		}
		done(results, nil)
	})
}

// Plant implements world.World.
func (w *World) Plant(planting world.Planting, done func(error)) {
	w.finish(done, planting.SignClaims(w.cluster.Config.ID).Write(w.cluster.Config.ID, func(id world.NodeID, version keyspace.Version) store.Records {
		return w.nodes[id].getOpenStore(version)
	}))
}
