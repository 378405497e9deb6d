package lookup_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// One operator's servers join until they are all replicas of a stored key, and then deny it.
func TestServersThatJoinAndDenyARecordCannotHideIt(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	contents, honest := n.Store(n.OldClient, 1), n.GetServers()
	for range 20 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.WaitUntilReady()
	for _, server := range n.GetServers()[len(honest):] {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(message wire.Message) {
				if reply, isReply := message.(*wire.QueryReply); isReply {
					reply.Groups, reply.Digests, reply.Labels = nil, nil, nil
				}
				send(message)
			})
		}))
	}
	n.Stop(honest...)
	result := n.OldClient.Find(contents[0])
	knownbug.ExpectFailure(t, 18, func(t testing.TB) {
		if result.Outcome == lookup.NotFound {
			t.Error("a stored record is NOT_FOUND")
		}
	})
}
