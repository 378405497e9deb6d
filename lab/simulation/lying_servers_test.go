package simulation_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
)

// One operator's servers join until they are all replicas of a stored key, and then deny it.
func TestServersThatJoinAndDenyARecordCannotHideIt(t *testing.T) {
	n := newNetwork(t, 8, 0)
	contents, honest := n.store(n.oldClient, 1), n.getServers()
	for range 20 {
		n.AddPeer(config.RoleServer, oldVersion)
	}
	n.waitUntilReady()
	for _, server := range n.getServers()[len(honest):] {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(message wire.Message) {
				if reply, isReply := message.(*wire.QueryReply); isReply {
					reply.Groups, reply.Digests, reply.Labels = nil, nil, nil
				}
				send(message)
			})
		}))
	}
	n.stop(honest...)
	result := n.oldClient.Find(contents[0])
	knownbug.ExpectFailure(t, 18, func(t testing.TB) {
		if result.Outcome == lookup.NotFound {
			t.Error("a stored record is NOT_FOUND")
		}
	})
}
