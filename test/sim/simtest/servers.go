package simtest

import (
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/simulation"
)

// GetServers returns the running servers.
func (n *Network) GetServers() []*simulation.Node { return n.GetRunning(config.RoleServer) }

// GetReplicas returns the running servers that should hold content, closest first.
func (n *Network) GetReplicas(version keyspace.Version, content []byte) []*simulation.Node {
	closest := n.GetClosest(version, simulation.GetScheme(version).Locate(content))
	return closest[:min(len(closest), keyspace.ReplicaCount)]
}

// Stop stops nodes gracefully, all at once.
func (n *Network) Stop(nodes ...*simulation.Node) {
	n.T.Helper()
	n.RunAll(nodes, (*simulation.Node).Stop)
}

// RunAll starts operation on all nodes, and expects each to succeed within a minute.
func (n *Network) RunAll(nodes []*simulation.Node, operation func(*simulation.Node, func(error))) {
	n.T.Helper()
	remainingCount := len(nodes)
	for _, node := range nodes {
		operation(node, func(err error) {
			if remainingCount--; err != nil {
				n.T.Errorf("%s: %v", node.Name, err)
			}
		})
	}
	if !n.RunUntil(time.Minute, func() bool { return remainingCount == 0 }) || n.T.Failed() {
		n.T.Fatalf("%d operations did not end", remainingCount)
	}
}

// Crash stops nodes without a handoff.
func Crash(nodes ...*simulation.Node) {
	for _, node := range nodes {
		node.Crash()
	}
}

// Start runs nodes on their disks.
func Start(nodes ...*simulation.Node) {
	for _, node := range nodes {
		node.Start()
	}
}

// SelectServers returns count random running servers.
func (n *Network) SelectServers(count int) []*simulation.Node {
	servers := n.GetServers()
	n.Random().Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return servers[:count]
}

// AddClosestServers adds servers until they are the count closest to content.
func (n *Network) AddClosestServers(content []byte, count int) (added []*simulation.Node) {
	position := simulation.GetScheme(OldVersion).Locate(content)
	closest := n.GetClosest(OldVersion, position)[0].Key.ID().Position()
	for seed := uint64(0); len(added) < count; seed++ {
		key := identity.NewKey([32]byte{0: byte(seed), 1: byte(seed >> 8), 2: byte(seed >> 16), 3: byte(len(n.Peers))})
		if position.CompareDistance(new(key.ID().Position()), &closest) < 0 {
			added = append(added, n.AddPeerWithKey(config.RoleServer, OldVersion, key))
		}
	}
	return added
}

// AddServersInHalf adds count upgraded servers whose positions start with bit.
func (n *Network) AddServersInHalf(bit, count int) (servers []*simulation.Node) {
	half := keyspace.Prefix{}.Child(bit)
	for index := 1000 * len(n.Peers); len(servers) < count; index++ {
		if key := virtual.NewKey(index); half.Contains(key.ID().Position()) {
			servers = append(servers, n.AddPeerWithKey(config.RoleServer, NewVersion, key))
		}
	}
	return servers
}

// PrepareDowngrade returns once server has handed off v2, or has failed to.
func (n *Network) PrepareDowngrade(server *simulation.Node, timeout time.Duration) error {
	return simulation.Await(n.Cluster, func(done func(error)) { server.Peer.PrepareDowngrade(timeout, done) })
}

// FillPrefix adds servers until count run under prefix, and returns the last one.
func (n *Network) FillPrefix(prefix keyspace.Prefix, count int) (last *simulation.Node) {
	for _, server := range n.GetServers() {
		if prefix.Contains(server.Key.ID().Position()) {
			count--
		}
	}
	for seed := 0; count > 0; seed++ {
		if key := identity.NewKey([32]byte{0: byte(seed), 1: byte(len(n.Peers)), 31: 1}); prefix.Contains(key.ID().Position()) {
			last, count = n.AddPeerWithKey(config.RoleServer, OldVersion, key), count-1
		}
	}
	return last
}

// GetIncarnation returns the incarnation that the server's own v1 view lists for it.
func GetIncarnation(server *simulation.Node) uint64 {
	return server.Peer.GetHolder(OldVersion).Member.GetView().FindMember(server.Key.ID()).Incarnation
}

// AddServerUnder starts an old server whose node id has prefix.
func (n *Network) AddServerUnder(prefix keyspace.Prefix) {
	server := n.AddPeer(config.RoleServer, OldVersion)
	server.Crash()
	for !prefix.Contains(server.Key.ID().Position()) {
		server.Key = virtual.NewKey(n.Random().IntN(1 << 40))
	}
	server.Endpoint.ID = server.Key.ID()
	server.Start()
}
