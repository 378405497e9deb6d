package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime/debug"
	"time"

	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/world"
)

// World implements world.World with a Cluster. A power loss equals a crash,
// because the stores in memory have no unsynced writes.
type World struct {
	cluster *Cluster
	nodes   map[world.NodeID]*worldNode
	// faultyNodes has the nodes whose behavior is not correct.
	faultyNodes map[*worldNode]bool
	fabric      *fabric
}

var (
	_ world.World        = (*World)(nil)
	_ world.LeaderFinder = (*World)(nil)
)

// NewWorld returns a world without a running node. logger may be nil; its
// records have the virtual time since the start in the attribute "elapsed".
func NewWorld(worldConfig world.Config, logger *slog.Logger) *World {
	c := newEmptyCluster(worldConfig.Seed, worldConfig.Parameters)
	c.Config.ID = worldConfig.NetworkID
	if logger != nil {
		c.Logger = slog.New(elapsedHandler{logger.Handler(), c.Network})
	}
	w := &World{cluster: c, nodes: map[world.NodeID]*worldNode{}, faultyNodes: map[*worldNode]bool{}, fabric: newFabric(c.Network)}
	for index, seed := range worldConfig.Coordinators {
		w.addNode(world.NodeID(index), c.addCoordinator(seed.NewKey()))
	}
	c.startObserver()
	return w
}

// Run implements world.World. It returns a panic as an error.
func (w *World) Run(isDone func() bool) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic at %v: %v\n%s", w.cluster.Elapsed(), cause, debug.Stack())
		}
	}()
	if !w.cluster.RunUntil(math.MaxInt64-w.cluster.Elapsed(), isDone) {
		return errors.New("the simulation has no event left")
	}
	return nil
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
func (w *World) AfterFunc(delay time.Duration, callback func()) { w.cluster.AfterFunc(delay, callback) }

// finish runs done as a later callback.
func (w *World) finish(done func(error), err error) { w.AfterFunc(0, func() { done(err) }) }

// SetLinks implements world.World.
func (w *World) SetLinks(links *world.Links, done func(error)) {
	w.fabric.links = links
	w.finish(done, nil)
}

// GetNetworkStatus implements world.World.
func (w *World) GetNetworkStatus(done func(*wire.NetworkStatus, error)) {
	w.cluster.requestStatus(done)
}

// Execute implements world.World.
func (w *World) Execute(kind policy.CommandKind, done func(error)) { w.cluster.sendCommand(kind, done) }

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

// DrainProbes implements world.World.
func (w *World) DrainProbes(done func(world.ProbeReport, error)) {
	w.AfterFunc(0, func() { done(w.fabric.probe.Drain(), nil) })
}

// GetCost implements world.World.
func (w *World) GetCost(done func(world.Cost, error)) {
	w.AfterFunc(0, func() { done(w.fabric.getCost(), nil) })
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
	var errs []error
	for _, id := range planting.Servers {
		if records := w.nodes[id].getOpenStore(planting.Keyspace); records != nil {
			errs = append(errs, planting.Write(w.cluster.Config.ID, records))
		}
	}
	w.finish(done, errors.Join(errs...))
}
