package simulation_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

func TestSuggestedPrefixMatchesSeveralKeysOfMirroredContent(t *testing.T) {
	const keyCount, providerCount, expectedLength = 512, 8, 6
	n := newNetwork(t, 8, 0)
	contents := n.newContents(keyCount)
	for range providerCount {
		if _, err := n.AddPeer(config.RoleClient, oldVersion).Provide(contents...); err != nil {
			t.Fatal(err)
		}
	}
	n.Run(2 * n.Config.RenewInterval)
	query := &wire.Query{Context: wire.Context{Keyspace: oldVersion}, Prefix: keyspace.Prefix{}.Child(0), NeedsView: true}
	for _, server := range n.getServers() {
		reply := simulation.Await(n.Cluster, func(done func(wire.Message)) { server.Peer.HandleRequest(host.Caller{}, query, done) })
		if length := reply.(*wire.QueryReply).PrefixLength; length != expectedLength {
			t.Errorf("%s suggests %d bits for %d keys, expected %d", server.Name, length, keyCount, expectedLength)
		}
	}
}
