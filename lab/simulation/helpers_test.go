package simulation_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
)

const (
	oldVersion     = simulation.OldVersion
	newVersion     = simulation.NewVersion
	recordLifetime = 10 * time.Minute
)

// network is a ready cluster, held in serve-both, with one client of each version.
type network struct {
	*simulation.Cluster
	t                    *testing.T
	oldClient, newClient *simulation.Node
	contentCount         int
}

func newNetwork(t *testing.T, serverCount, upgradedCount int, edits ...func(*config.Parameters)) *network {
	t.Helper()
	t.Parallel()
	return newSerialNetwork(t, serverCount, upgradedCount, edits...)
}

// newSerialNetwork is newNetwork for a test that must run alone.
func newSerialNetwork(t *testing.T, serverCount, upgradedCount int, edits ...func(*config.Parameters)) *network {
	t.Helper()
	return newSeededNetwork(t, 1, serverCount, upgradedCount, edits...)
}

// newSeededNetwork is newSerialNetwork with the random draws of seed.
func newSeededNetwork(t *testing.T, seed uint64, serverCount, upgradedCount int, edits ...func(*config.Parameters)) *network {
	t.Helper()
	parameters := config.NewDevelopmentParameters(recordLifetime)
	parameters.StartHeld = true
	for _, edit := range edits {
		edit(&parameters)
	}
	n := &network{Cluster: simulation.NewCluster(seed, parameters, 3), t: t}
	for i := range serverCount {
		version := oldVersion
		if i < upgradedCount {
			version = newVersion
		}
		n.AddPeer(config.RoleServer, version)
	}
	n.oldClient, n.newClient = n.AddPeer(config.RoleClient, oldVersion), n.AddPeer(config.RoleClient, newVersion)
	n.waitUntilReady()
	return n
}

// runWithSeeds runs test in a parallel subtest for each of seeds.
func runWithSeeds(t *testing.T, seeds []uint64, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for _, seed := range seeds {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func (n *network) waitUntilReady() {
	n.t.Helper()
	if !n.WaitUntil(30*time.Second, n.IsReady) {
		for _, node := range n.Peers {
			if node.Peer != nil && !node.Peer.GetStatus().IsReady {
				n.t.Errorf("%s is not ready: %+v", node.Name, node.Peer.GetStatus())
			}
		}
		n.t.FailNow()
	}
}

func (n *network) getServers() []*simulation.Node { return n.GetRunning(config.RoleServer) }

func (n *network) getReplicas(version keyspace.Version, content []byte) []*simulation.Node {
	closest := n.GetClosest(version, simulation.GetScheme(version).Locate(content))
	return closest[:min(len(closest), keyspace.ReplicaCount)]
}

func (n *network) newContents(count int) (contents [][]byte) {
	for range count {
		n.contentCount++
		contents = append(contents, simulation.NewContent(n.contentCount))
	}
	return contents
}

// store announces count new content ids and expects STORED.
func (n *network) store(provider *simulation.Node, count int) [][]byte {
	n.t.Helper()
	contents := n.newContents(count)
	results, err := provider.Provide(contents...)
	if err != nil {
		n.t.Fatal(err)
	}
	for _, result := range results {
		if !result.IsStored {
			n.t.Fatalf("announce by %s at %v: expected STORED, got %+v", provider.Name, n.Elapsed(), result)
		}
	}
	return contents
}

func (n *network) expectOutcome(reader *simulation.Node, content []byte, expected ...lookup.Outcome) lookup.Result {
	n.t.Helper()
	result := reader.Find(content)
	if !slices.Contains(expected, result.Outcome) {
		n.t.Fatalf("lookup by %s at %v: expected %v, got %s (%s)", reader.Name, n.Elapsed(), expected, result.Outcome, result.Reason)
	}
	return result
}

// expectFound expects each reader, by default both clients, to find exactly provider.
func (n *network) expectFound(contents [][]byte, provider *simulation.Node, readers ...*simulation.Node) {
	n.t.Helper()
	if len(readers) == 0 {
		readers = []*simulation.Node{n.oldClient, n.newClient}
	}
	for _, reader := range readers {
		for _, content := range contents {
			providers := n.expectOutcome(reader, content, lookup.Found).Providers
			if len(providers) != 1 || providers[0].ID != provider.Key.ID() || !bytes.Equal(providers[0].Addresses[0], provider.GetProviderAddress()) {
				n.t.Fatalf("lookup by %s: expected provider %s, got %+v", reader.Name, provider.Key.ID(), providers)
			}
		}
	}
}

func (n *network) expectAbsent(contents [][]byte, readers ...*simulation.Node) {
	n.t.Helper()
	if len(readers) == 0 {
		readers = []*simulation.Node{n.oldClient, n.newClient}
	}
	for _, reader := range readers {
		for _, content := range contents {
			n.expectOutcome(reader, content, lookup.NotFound)
		}
	}
}

// expectHolders expects the records on all their replicas, and handed off by every other holder.
func (n *network) expectHolders(version keyspace.Version, contents [][]byte) {
	n.t.Helper()
	for _, content := range contents {
		holders := slices.DeleteFunc(n.GetHolders(version, content), func(holder *simulation.Node) bool {
			return holder.Peer.GetHolder(version).Member.GetRetainedKeys().Contains(simulation.GetScheme(version).Locate(content))
		})
		if replicas := n.getReplicas(version, content); !slices.Equal(holders, replicas) {
			n.t.Fatalf("keyspace %d at %v: expected the %d closest servers to hold the record, got %d holders", version, n.Elapsed(), len(replicas), len(holders))
		}
	}
}

func (n *network) stop(nodes ...*simulation.Node) {
	n.t.Helper()
	n.runAll(nodes, (*simulation.Node).Stop)
}

func (n *network) runAll(nodes []*simulation.Node, operation func(*simulation.Node, func(error))) {
	n.t.Helper()
	remainingCount := len(nodes)
	for _, node := range nodes {
		operation(node, func(err error) {
			if remainingCount--; err != nil {
				n.t.Errorf("%s: %v", node.Name, err)
			}
		})
	}
	if !n.RunUntil(time.Minute, func() bool { return remainingCount == 0 }) || n.t.Failed() {
		n.t.Fatalf("%d operations did not end", remainingCount)
	}
}

func crash(nodes ...*simulation.Node) {
	for _, node := range nodes {
		node.Crash()
	}
}

func start(nodes ...*simulation.Node) {
	for _, node := range nodes {
		node.Start()
	}
}
