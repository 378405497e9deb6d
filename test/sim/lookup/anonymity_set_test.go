package lookup_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestSuggestedPrefixMatchesSeveralKeysOfMirroredContent(t *testing.T) {
	const keyCount, providerCount, expectedLength = 512, 8, 6
	n := simtest.NewNetwork(t, 8, 0)
	contents := n.NewContents(keyCount)
	for range providerCount {
		if _, err := n.AddPeer(config.RoleClient, simtest.OldVersion).Provide(contents...); err != nil {
			t.Fatal(err)
		}
	}
	n.Run(2 * n.Config.RenewInterval)
	query := &wire.Query{Context: wire.Context{Keyspace: simtest.OldVersion}, Prefix: keyspace.Prefix{}.Child(0), NeedsView: true}
	for _, server := range n.GetServers() {
		reply := simulation.Await(n.Cluster, func(done func(wire.Message)) { server.Peer.HandleRequest(host.Caller{}, query, done) })
		if length := reply.(*wire.QueryReply).PrefixLength; length != expectedLength {
			t.Errorf("%s suggests %d bits for %d keys, expected %d", server.Name, length, keyCount, expectedLength)
		}
	}
}
