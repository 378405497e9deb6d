package faulty

import (
	"os"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/fleet/fleettest"
	"github.com/wayfern/wayfern/lab/world"
)

func TestMain(m *testing.M) {
	fleet.ServeIfWorker()
	os.Exit(m.Run())
}

// startServers starts a network in which every server is a replica of every key
// in both keyspaces.
func startServers(t *testing.T, parameters config.Parameters) (*fleettest.Network, []*fleet.Node) {
	t.Helper()
	network := fleettest.NewNetwork(t, parameters, 1, 2)
	servers := network.StartNodes(t, config.RoleServer, keyspace.ReplicaCount, keyspace.ReplicaCount)
	fleettest.WaitUntilReady(t, fleettest.Timeout, servers...)
	return network, servers
}

func getIDs(nodes []*fleet.Node) (ids []world.NodeID) {
	for _, node := range nodes {
		ids = append(ids, node.Spec.ID)
	}
	return ids
}
