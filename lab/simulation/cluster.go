// Package simulation runs the production state machines of a whole network in
// virtual time, reproducibly from a seed.
package simulation

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
)

// Cluster is a simulated network.
type Cluster struct {
	*virtual.Network
	Config *config.Network
	// Logger, if not nil, gets the logs of nodes started afterwards.
	Logger       *slog.Logger
	Coordinators []*Node
	// Peers is every server and client ever added.
	Peers []*Node

	operator  identity.Key
	keyOffset int
	nodeCount int
	// observer is the operator's machine, which no fault affects.
	observer *membership.Client
}

// NewCluster starts the coordinators of an empty network.
func NewCluster(seed uint64, parameters config.Parameters, coordinatorCount int) *Cluster {
	c := &Cluster{Network: virtual.NewNetwork(seed), Config: &config.Network{Parameters: parameters}}
	c.keyOffset = c.Random().IntN(1 << 40)
	operator := c.newNode(config.RoleClient, 0)
	c.operator, c.Config.Operators = operator.Key, []identity.PeerID{operator.Key.ID()}
	for range coordinatorCount {
		node := c.newNode(config.RoleCoordinator, NewVersion)
		c.Coordinators, c.Config.Coordinators = append(c.Coordinators, node), append(c.Config.Coordinators, node.Endpoint)
	}
	c.observer = membership.NewClient(c.AddHost(operator.Endpoint), c.Config.Coordinators)
	for _, node := range c.Coordinators {
		node.Start()
	}
	return c
}

func (c *Cluster) newNode(role config.Role, version keyspace.Version) *Node {
	key := virtual.NewKey(c.keyOffset + c.nodeCount)
	node := &Node{cluster: c, Role: role, Version: version, Key: key, Endpoint: virtual.NewEndpoint(key, c.nodeCount)}
	node.Name = fmt.Sprintf("%s-%d", role, c.nodeCount)
	node.WipeDisk()
	c.nodeCount++
	return node
}

// AddPeer starts a server or a client.
func (c *Cluster) AddPeer(role config.Role, version keyspace.Version) *Node {
	node := c.newNode(role, version)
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

func callLeader[R wire.Message](c *Cluster, request wire.Message) (reply R, err error) {
	err = Await(c, func(done func(error)) {
		membership.CallCoordinator(c.observer, request, c.Config.RequestTimeout, func(message R, err error) {
			reply = message
			done(err)
		})
	})
	return reply, err
}

// GetStatus asks the leader for the network's status.
func (c *Cluster) GetStatus() (*wire.NetworkStatus, error) {
	return callLeader[*wire.NetworkStatus](c, &wire.GetStatus{})
}

// Execute runs an operator's command on the whole keyspace.
func (c *Cluster) Execute(kind policy.CommandKind) error {
	status, err := c.GetStatus()
	if err != nil {
		return err
	}
	request := &wire.Execute{Command: policy.Command{Kind: kind, Sequence: status.CommandSequence + 1}}
	request.Command.Sign(c.Config.ID, c.operator)
	_, err = callLeader[*wire.Empty](c, request)
	return err
}

// NewContent returns the multihash that stands for content number index.
func NewContent(index int) []byte {
	hash, _ := multihash.Sum(binary.BigEndian.AppendUint64(nil, uint64(index)), multihash.SHA2_256, -1) // SHA-256 is always registered
	return hash
}

// Disk is what a node keeps across restarts.
type Disk struct {
	Stores  map[keyspace.Version]*memory.Records
	Catalog *memory.Catalog
	State   *memory.State
	Raft    coordinator.Storage
}
