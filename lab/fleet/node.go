package fleet

import (
	"errors"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/lab/fleet/worker"
	"github.com/wayfern/wayfern/lab/world"
)

// Node is one start of a node. Its methods follow those of world.World, and
// fail with world.ErrStopped once it has stopped.
type Node struct {
	world.Started
	Spec     world.NodeSpec
	Endpoint identity.Endpoint

	run     worker.Run
	process *process
	release func()
}

// Start starts a node that is not running, without waiting until it is ready.
func (f *Fleet) Start(spec world.NodeSpec) (*Node, error) { return f.StartWithParameters(spec, nil) }

// StartWithParameters is Start for a node whose own timers differ from the network's, unless parameters is nil.
func (f *Fleet) StartWithParameters(spec world.NodeSpec, parameters *config.Parameters) (*Node, error) {
	p, err := f.acquireProcess(spec.ID)
	if err != nil {
		return nil, err
	}
	n := &Node{Spec: spec, process: p, release: sync.OnceFunc(func() { f.releaseProcess(p) })}
	f.mutex.Lock()
	f.runCount++
	n.run, n.Endpoint.ID = worker.Run{Node: spec.ID, Number: f.runCount}, spec.Key.NewKey().ID()
	f.mutex.Unlock()
	if n.Endpoint.Address, err = f.getAddress(spec.ID, spec.HasNewAddress && spec.Role != config.RoleCoordinator); err == nil {
		n.Started, err = callNode[world.Started](n, "Start", worker.Start{Spec: spec, Address: n.Endpoint.Address, Parameters: parameters})
	}
	if err != nil {
		n.release()
		return nil, err
	}
	return n, nil
}

// SaveSnapshot copies the disk of a node, running or not, for world.DiskSnapshot.
func (f *Fleet) SaveSnapshot(node world.NodeID) error {
	p, err := f.acquireProcess(node)
	if err != nil {
		return err
	}
	defer f.releaseProcess(p)
	_, err = call[worker.None](p, "SaveSnapshot", node)
	return err
}

func callNode[R, T any](n *Node, method string, argument T) (R, error) {
	return call[R](n.process, method, worker.Request[T]{Run: n.run, Argument: argument})
}

func notifyNode[T any](n *Node, method string, argument T) error {
	_, err := callNode[worker.None](n, method, argument)
	return err
}

// Notify runs a method without a result that another kind of worker adds to the
// protocol. The method takes a worker.Request of the type of argument.
func Notify[T any](n *Node, method string, argument T) error { return notifyNode(n, method, argument) }

// Stop stops the node, unless a downgrade fails.
func (n *Node) Stop(mode world.StopMode) error {
	err := notifyNode(n, "Stop", mode)
	// After ErrStopped, the call that did stop the node releases its process.
	if err == nil || mode != world.StopForDowngrade && !errors.Is(err, world.ErrStopped) {
		n.release()
	}
	return err
}

// SetConditions replaces the faults of the node. The behavior may be any faulty.Behavior.
func (n *Node) SetConditions(conditions world.Conditions) error {
	return notifyNode(n, "SetConditions", conditions)
}

// Find looks up content.
func (n *Node) Find(content world.Content, options world.FindOptions) (world.FindResult, error) {
	return callNode[world.FindResult](n, "Find", worker.Find{Content: content, Options: options})
}

// FindClosest walks to target using routing tables alone.
func (n *Node) FindClosest(version keyspace.Version, target keyspace.Position) (routing.WalkResult, error) {
	return callNode[routing.WalkResult](n, "FindClosest", worker.Walk{Keyspace: version, Target: target})
}

// Provide announces contents. A zero timeout is announce.DefaultTimeout.
func (n *Node) Provide(contents []world.Content, timeout time.Duration) ([]announce.Result, error) {
	return callNode[[]announce.Result](n, "Provide", worker.Provide{Contents: contents, Timeout: timeout})
}

// Withdraw removes contents from the catalog, and returns how many were in it.
func (n *Node) Withdraw(contents []world.Content) (int, error) {
	return callNode[int](n, "Withdraw", contents)
}

// WithdrawAtExpiry is Withdraw that leaves the records to lapse.
func (n *Node) WithdrawAtExpiry(contents []world.Content) (int, error) {
	return callNode[int](n, "WithdrawAtExpiry", contents)
}

// GetStatus returns a snapshot of a server or a client.
func (n *Node) GetStatus() (peer.Status, error) {
	return callNode[peer.Status](n, "GetStatus", worker.None{})
}

// AddContents lets a faulty server forge records of contents in both keyspaces.
func (n *Node) AddContents(contents []world.Content) error {
	return notifyNode(n, "AddContents", contents)
}

// GetFalseReplyCount returns the number of replies that the node has withheld or falsified.
func (n *Node) GetFalseReplyCount() (int, error) {
	return callNode[int](n, "GetFalseReplyCount", worker.None{})
}
