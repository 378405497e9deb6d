package fleet

import (
	"errors"
	"net/netip"
	"os"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/world"
)

// World implements world.World with a Fleet on this machine.
type World struct {
	scheduler
	fleet     *Fleet
	options   Options
	directory string
	// nodes has the latest start of each node.
	nodes map[world.NodeID]*Node
	// leaderEpochs has the coordinators that consider themselves the leader.
	leaderEpochs map[*Node]view.Epoch
}

var _ world.World = (*World)(nil)

// Options are the settings of a World that a scenario does not determine.
type Options struct {
	// ParentDirectory gets a temporary directory for the disks. The default is os.TempDir.
	ParentDirectory string
	// ProcessCount and IsVerbose are those of Config.
	ProcessCount int
	IsVerbose    bool
	// OmitsProbes saves the CPU time of the probes, and leaves DrainProbes empty.
	OmitsProbes bool
	// IsolatesLateClients applies Fleet.IsolateLateClient to every start.
	IsolatesLateClients bool
	// Placement is nil for a network on loopback.
	Placement *Placement
}

// Placement is the addresses of a world that has only this machine's share of a network.
type Placement struct {
	// FirstAddress is that of the first peer. The others use the next ports.
	FirstAddress netip.AddrPort
	Coordinators []netip.AddrPort
}

// NewWorld returns a world without a running node. The executable must call ServeIfWorker.
func NewWorld(worldConfig world.Config, options Options) (*World, error) {
	directory, err := os.MkdirTemp(options.ParentDirectory, "wayfern-fleet-")
	if err != nil {
		return nil, err
	}
	w := &World{scheduler: newScheduler(), options: options, directory: directory, nodes: map[world.NodeID]*Node{}, leaderEpochs: map[*Node]view.Epoch{}}
	machine, err := NewLocalMachine(directory)
	fleetConfig := Config{Config: worldConfig, ProcessCount: options.ProcessCount, HasProbes: !options.OmitsProbes, IsVerbose: options.IsVerbose}
	if placement := options.Placement; placement != nil {
		machine.Addresses = AddressRange{First: placement.FirstAddress, SubnetCount: 1}
		fleetConfig.CoordinatorAddresses, fleetConfig.OperatorIP = placement.Coordinators, placement.FirstAddress.Addr()
	}
	if fleetConfig.Machines = []Machine{machine}; err == nil {
		w.fleet, err = New(fleetConfig)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(directory))
	}
	return w, nil
}

// Run implements world.World.
func (w *World) Run(isDone func() bool) error { return w.run(w.fleet.failure, isDone) }

// Close implements world.World.
func (w *World) Close() error { return errors.Join(w.fleet.Close(), removeDisks(w.directory)) }

// Now implements world.World.
func (*World) Now() time.Time { return time.Now().Round(0) } // without the monotonic reading, like the times from workers

// runAction is runAsync for work without a result.
func (w *World) runAction(work func() error, done func(error)) {
	runAsync(&w.scheduler, func() (struct{}, error) { return struct{}{}, work() }, func(_ struct{}, err error) { done(err) })
}

// runOnNode is runAsync on the present start of a node.
func runOnNode[T any](w *World, id world.NodeID, work func(*Node) (T, error), done func(T, error)) {
	node := w.nodes[id]
	runAsync(&w.scheduler, func() (result T, err error) {
		if node == nil {
			return result, world.ErrStopped
		}
		return work(node)
	}, done)
}

// runActionOnNode is runOnNode for work without a result.
func (w *World) runActionOnNode(id world.NodeID, work func(*Node) error, done func(error)) {
	runOnNode(w, id, func(node *Node) (struct{}, error) { return struct{}{}, work(node) }, func(_ struct{}, err error) { done(err) })
}

// Start implements world.World.
func (w *World) Start(spec world.NodeSpec, done func(world.Started, error)) {
	if w.options.IsolatesLateClients {
		w.fleet.IsolateLateClient(spec)
	}
	runAsync(&w.scheduler, func() (*Node, error) { return w.fleet.Start(spec) }, func(node *Node, err error) {
		if err != nil {
			done(world.Started{}, err)
			return
		}
		if w.nodes[spec.ID] = node; spec.Role == config.RoleCoordinator {
			w.pollCoordinator(node)
		}
		done(node.Started, nil)
	})
}

// Stop implements world.World.
func (w *World) Stop(id world.NodeID, mode world.StopMode, done func(error)) {
	w.runActionOnNode(id, func(node *Node) error { return node.Stop(mode) }, done)
}

// SaveSnapshot implements world.World.
func (w *World) SaveSnapshot(id world.NodeID, done func(error)) {
	w.runAction(func() error { return w.fleet.SaveSnapshot(id) }, done)
}

// SetConditions implements world.World.
func (w *World) SetConditions(id world.NodeID, conditions world.Conditions, done func(error)) {
	w.runActionOnNode(id, func(node *Node) error { return node.SetConditions(conditions) }, done)
}

// SetLinks implements world.World.
func (w *World) SetLinks(links *world.Links, done func(error)) {
	update := w.fleet.recordLinks(links) // now, so that the latest call wins
	w.runAction(func() error { return w.fleet.notifyWorkers("SetLinks", update) }, done)
}

// Find implements world.World.
func (w *World) Find(id world.NodeID, content world.Content, options world.FindOptions, done func(world.FindResult, error)) {
	runOnNode(w, id, func(node *Node) (world.FindResult, error) { return node.Find(content, options) }, done)
}

// Provide implements world.World.
func (w *World) Provide(id world.NodeID, contents []world.Content, timeout time.Duration, done func([]announce.Result, error)) {
	runOnNode(w, id, func(node *Node) ([]announce.Result, error) { return node.Provide(contents, timeout) }, done)
}

// Withdraw implements world.World.
func (w *World) Withdraw(id world.NodeID, contents []world.Content, done func(int, error)) {
	runOnNode(w, id, func(node *Node) (int, error) { return node.Withdraw(contents) }, done)
}

// WithdrawAtExpiry implements world.World.
func (w *World) WithdrawAtExpiry(id world.NodeID, contents []world.Content, done func(int, error)) {
	runOnNode(w, id, func(node *Node) (int, error) { return node.WithdrawAtExpiry(contents) }, done)
}

// GetPeerStatus implements world.World.
func (w *World) GetPeerStatus(id world.NodeID, done func(peer.Status, error)) {
	runOnNode(w, id, (*Node).GetStatus, done)
}

// GetNetworkStatus implements world.World.
func (w *World) GetNetworkStatus(done func(*wire.NetworkStatus, error)) {
	runAsync(&w.scheduler, w.fleet.Operator.GetNetworkStatus, done)
}

// Execute implements world.World.
func (w *World) Execute(kind policy.CommandKind, done func(error)) {
	w.runAction(func() error { return w.fleet.Operator.Execute(kind) }, done)
}

// GetCopies implements world.World.
func (w *World) GetCopies(queries []world.CopyQuery, done func([][]world.Copy, error)) {
	runAsync(&w.scheduler, func() ([][]world.Copy, error) { return w.fleet.GetCopies(queries) }, done)
}

// Plant implements world.World.
func (w *World) Plant(planting world.Planting, done func(error)) {
	w.runAction(func() error { return w.fleet.Plant(planting) }, done)
}

// DrainProbes implements world.World.
func (w *World) DrainProbes(done func(world.ProbeReport, error)) {
	runAsync(&w.scheduler, w.fleet.DrainProbes, done)
}

// GetCost implements world.World.
func (w *World) GetCost(done func(world.Cost, error)) { runAsync(&w.scheduler, w.fleet.GetCost, done) }
