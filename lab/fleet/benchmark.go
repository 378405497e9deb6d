package fleet

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/fleet/worker"
	"github.com/wayfern/wayfern/lab/world"
)

// WithLocalFleet runs use on a fleet of this machine, and then removes the fleet
// and its disks. A nil workerCommand is the running executable.
func WithLocalFleet(fleetConfig Config, options Options, workerCommand []string, use func(*Fleet) error) (err error) {
	directory, err := os.MkdirTemp(options.ParentDirectory, "wayfern-fleet-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, removeDisks(directory)) }()
	machine, err := NewLocalMachine(directory)
	if err != nil {
		return err
	}
	if workerCommand != nil {
		machine.WorkerCommand = workerCommand
	}
	fleetConfig.Machines, fleetConfig.ProcessCount, fleetConfig.IsVerbose = []Machine{machine}, options.ProcessCount, options.IsVerbose
	f, err := New(fleetConfig)
	if err != nil {
		return err
	}
	return errors.Join(use(f), f.Close())
}

// ForEach runs operation on each element, concurrency at a time. It starts no
// more after an error or the end of ctx.
func ForEach[T any](ctx context.Context, elements []T, concurrency int, operation func(T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(concurrency, 1))
	for _, element := range elements {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return operation(element)
		})
	}
	return group.Wait()
}

// Isolate gives node a process of its own. It must precede the node's first start.
func (f *Fleet) Isolate(node world.NodeID) { f.isolated.Store(node, true) }

// IsolateLateClient is Isolate if spec is a client beyond the first peers, so
// that the start of a cold client includes that of its process.
func (f *Fleet) IsolateLateClient(spec world.NodeSpec) {
	if spec.Role == config.RoleClient && int(spec.ID) >= len(f.config.Coordinators)+f.config.PeerCount {
		f.Isolate(spec.ID)
	}
}

// GetTraffic returns the UDP payload bytes that nodes have sent and received in the running workers.
func (f *Fleet) GetTraffic(nodes []world.NodeID) (byteCount int64, err error) {
	f.retirementMutex.RLock()
	defer f.retirementMutex.RUnlock()
	err = broadcast(f, "GetTraffic", nodes, func(part int64) { byteCount += part })
	return byteCount, err
}

// GetProcessCost returns the totals of the node's process.
func (n *Node) GetProcessCost() (world.Cost, error) {
	return call[world.Cost](n.process, "GetCost", worker.None{})
}

// SetThreadCount sets GOMAXPROCS of the node's process.
func (n *Node) SetThreadCount(count int) error {
	_, err := call[worker.None](n.process, "SetThreadCount", count)
	return err
}

// ProvideAll announces any number of contents on the bulk path, and returns how many are unconfirmed.
func (n *Node) ProvideAll(contents []world.Content) (int, error) {
	return callNode[int](n, "ProvideAll", contents)
}

// Renew returns once the node has announced its whole catalog again.
func (n *Node) Renew() error { return notifyNode(n, "Renew", worker.None{}) }

// SendQueries sends single reads from the node's process to one server.
func (n *Node) SendQueries(load worker.QueryLoad) (worker.QueryCounts, error) {
	return callNode[worker.QueryCounts](n, "SendQueries", load)
}
