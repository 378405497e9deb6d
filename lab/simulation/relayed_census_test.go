package simulation_test

import (
	"net/netip"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestRelayedHeartbeatsWeighAsOneSubnet(t *testing.T) {
	const maxCount, inventedCount = 2, 50
	n := newNetwork(t, 3, 3, func(p *config.Parameters) { p.FaultCount, p.MaxClientsPerSubnet = 0, maxCount })
	crash(n.oldClient, n.newClient)
	for range 10 {
		for index := range inventedCount {
			caller := host.Caller{ID: virtual.NewKey(9000 + index).ID(), Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 99, byte(index), 1}), 4100), IsRelayed: true}
			for _, server := range n.getServers() {
				server.Peer.HandleRequest(caller, &wire.Heartbeat{Context: wire.Context{Keyspace: oldVersion}, Version: newVersion}, func(wire.Message) {})
			}
		}
		n.Run(n.Config.HeartbeatInterval)
	}
	if count := n.getMigrationStatus().ClientCount; count != maxCount {
		t.Errorf("the census has %v clients, expected %d", count, maxCount)
	}
}
