// Package simulation runs the production state machines of a whole network in
// virtual time, reproducibly from a seed.
package simulation

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/faulty"
)

// Cluster is a simulated network.
type Cluster struct {
	*virtual.Network
	Config *config.Network
	// Logger, if not nil, gets the logs of nodes started afterwards.
	Logger *slog.Logger
	// LookupHost, if not nil, resolves the host names of nodes started afterwards.
	LookupHost   func(name string) ([]netip.Addr, error)
	Coordinators []*Node
	// Peers is every server and client ever added.
	Peers []*Node

	operator     *Node
	keyOffset    int
	addressCount int
	// observer is the operator's machine, which no fault affects.
	observer *membership.Client
}

// NewCluster starts the coordinators of an empty network.
func NewCluster(seed uint64, parameters config.Parameters, coordinatorCount int) *Cluster {
	c := newEmptyCluster(seed, parameters)
	for range coordinatorCount {
		c.addCoordinator(c.newKey())
	}
	c.observer = membership.NewClient(c.AddHost(c.operator.Endpoint), &c.Config.Coordinators)
	for _, node := range c.Coordinators {
		node.Start()
	}
	return c
}

func newEmptyCluster(seed uint64, parameters config.Parameters) *Cluster {
	isCacheEnabled.Store(true)
	identity.DisableBatching()
	c := &Cluster{Network: virtual.NewNetwork(seed), Config: &config.Network{ID: identity.NetworkID{1}, Parameters: parameters}}
	c.keyOffset = c.Random().IntN(1 << 40)
	c.operator = c.newNode(c.newKey(), config.RoleClient, 0)
	c.Config.Operators = []identity.PeerID{c.operator.Key.ID()}
	return c
}

func (c *Cluster) addCoordinator(key identity.Key) *Node {
	node := c.newNode(key, config.RoleCoordinator, NewVersion)
	c.Coordinators, c.Config.Coordinators = append(c.Coordinators, node), append(c.Config.Coordinators, node.Endpoint)
	return node
}

// newKey returns the key for the next newNode.
func (c *Cluster) newKey() identity.Key { return virtual.NewKey(c.keyOffset + c.addressCount) }

func (c *Cluster) newEndpoint(key identity.Key) identity.Endpoint {
	c.addressCount++
	return virtual.NewEndpoint(key, c.addressCount-1)
}

func (c *Cluster) newNode(key identity.Key, role config.Role, version keyspace.Version) *Node {
	node := &Node{cluster: c, Name: fmt.Sprintf("%s-%d", role, c.addressCount), Role: role, Version: version, Key: key, Faults: faulty.NewInjector(c.Config)}
	node.Endpoint = c.newEndpoint(key)
	node.WipeDisk()
	return node
}

// AddPeer starts a server or a client.
func (c *Cluster) AddPeer(role config.Role, version keyspace.Version) *Node {
	return c.AddPeerWithKey(role, version, c.newKey())
}

// AddPeerWithKey is AddPeer for a chosen node id.
func (c *Cluster) AddPeerWithKey(role config.Role, version keyspace.Version, key identity.Key) *Node {
	node := c.newNode(key, role, version)
	c.Peers = append(c.Peers, node)
	node.Start()
	return node
}

// GetRunning returns the running peers with role.
func (c *Cluster) GetRunning(role config.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Peers), func(node *Node) bool { return node.Role != role || node.Peer == nil })
}

// GetClosest returns the running servers that speak version, closest to position first.
func (c *Cluster) GetClosest(version keyspace.Version, position keyspace.Position) []*Node {
	servers := slices.DeleteFunc(c.GetRunning(config.RoleServer), func(node *Node) bool { return node.Version < version })
	slices.SortFunc(servers, func(a, b *Node) int {
		return position.CompareDistance(new(a.Key.ID().Position()), new(b.Key.ID().Position()))
	})
	return servers
}

// WaitUntil is RunUntil for a costly condition, which it evaluates 20 times a second.
func (c *Cluster) WaitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := c.Elapsed() + timeout; !condition(); c.Run(50 * time.Millisecond) {
		if c.Elapsed() >= deadline {
			return false
		}
	}
	return true
}

// IsReady reports whether every running peer is ready.
func (c *Cluster) IsReady() bool {
	return !slices.ContainsFunc(c.Peers, func(node *Node) bool { return node.Peer != nil && !node.Peer.GetStatus().IsReady })
}

// Partition cuts the links between nodes and everyone else.
func (c *Cluster) Partition(nodes []*Node) {
	isCut := map[identity.PeerID]bool{}
	for _, node := range nodes {
		isCut[node.Key.ID()] = true
	}
	c.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond + time.Duration(c.Random().Int64N(int64(4*time.Millisecond))), isCut[from.ID] == isCut[to.ID]
	}
}

// Heal ends a partition.
func (c *Cluster) Heal() { c.Link = nil }

// Await runs the network until an operation has passed its result to done.
func Await[T any](c *Cluster, start func(done func(T))) (result T) {
	isDone := false
	start(func(value T) { result, isDone = value, true })
	if !c.RunUntil(time.Hour, func() bool { return isDone }) {
		panic("simulation: an operation did not end within an hour of virtual time")
	}
	return result
}

func (c *Cluster) requestStatus(done func(*wire.NetworkStatus, error)) {
	membership.CallCoordinator(c.observer, &wire.GetStatus{}, c.Config.RequestTimeout, done)
}

func (c *Cluster) sendCommand(kind policy.CommandKind, done func(error)) {
	c.signAndSend(policy.Command{Kind: kind}, done)
}

func (c *Cluster) signAndSend(command policy.Command, done func(error)) {
	c.requestStatus(func(status *wire.NetworkStatus, err error) {
		if err != nil {
			done(err)
			return
		}
		command.Sequence = status.CommandSequence + 1
		request := &wire.Execute{Command: command}
		request.Command.Sign(c.Config.ID, c.operator.Key)
		membership.CallCoordinator(c.observer, request, c.Config.RequestTimeout, func(_ *wire.Empty, err error) { done(err) })
	})
}

// GetStatus asks the leader for the network's status.
func (c *Cluster) GetStatus() (status *wire.NetworkStatus, err error) {
	err = Await(c, func(done func(error)) {
		c.requestStatus(func(reply *wire.NetworkStatus, err error) {
			status = reply
			done(err)
		})
	})
	return status, err
}

// Execute runs an operator's command on the whole keyspace.
func (c *Cluster) Execute(kind policy.CommandKind) error {
	return c.ExecuteCommand(policy.Command{Kind: kind})
}

// ExecuteCommand signs and runs an operator's command.
func (c *Cluster) ExecuteCommand(command policy.Command) error {
	return Await(c, func(done func(error)) { c.signAndSend(command, done) })
}

// NewContent returns the multihash that stands for content number index.
func NewContent(index int) []byte {
	hash, _ := multihash.Sum(binary.BigEndian.AppendUint64(nil, uint64(index)), multihash.SHA2_256, -1) // SHA-256 is always registered
	return hash
}
