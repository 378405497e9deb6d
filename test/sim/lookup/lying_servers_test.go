package lookup_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// One party starts 20 servers with routable addresses that would be all replicas of a stored key, and denies it.
func TestServersThatJoinAndDenyARecordCannotHideIt(t *testing.T) {
	for name, isCertified := range map[string]bool{"without certificates": false, "with certificates": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 20, 0)
			contents := n.Store(n.OldClient, 1)
			liars, expectedCount := n.AddClosestServers(contents[0], 20), 0
			for index, server := range liars {
				server.Crash()
				server.Endpoint.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index + 1)}), 4100)
				if isCertified {
					n.Certify(server, "liar")
					expectedCount = n.Config.MaxServersPerOwner
				}
				server.Start()
				denyRecords(server)
			}
			for range 20 {
				n.Run(n.Config.RepairInterval)
				n.ExpectFound(contents, n.OldClient)
			}
			leased := slices.DeleteFunc(liars, func(server *simulation.Node) bool { return !server.Peer.GetStatus().Keyspaces[0].IsLeased })
			if len(leased) != expectedCount {
				t.Errorf("%d of the servers have a lease, expected %d", len(leased), expectedCount)
			}
		})
	}
}

func denyRecords(server *simulation.Node) {
	server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
		server.Peer.HandleRequest(caller, request, func(message wire.Message) {
			if reply, isReply := message.(*wire.QueryReply); isReply {
				reply.Groups, reply.Digests, reply.Labels = nil, nil, nil
			}
			send(message)
		})
	}))
}
