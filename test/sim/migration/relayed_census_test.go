package migration_test

import (
	"net/netip"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestRelayedHeartbeatsWeighAsOneSubnet(t *testing.T) {
	const maxCount, inventedCount = 2, 50
	n := simtest.NewNetwork(t, 3, 3, func(p *config.Parameters) { p.FaultCount, p.MaxClientsPerSubnet = 0, maxCount })
	simtest.Crash(n.OldClient, n.NewClient)
	for range 10 {
		for index := range inventedCount {
			caller := host.Caller{ID: virtual.NewKey(9000 + index).ID(), Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 99, byte(index), 1}), 4100), IsRelayed: true}
			for _, server := range n.GetServers() {
				server.Peer.HandleRequest(caller, &wire.Heartbeat{Context: wire.Context{Keyspace: simtest.OldVersion}, Version: simtest.NewVersion}, func(wire.Message) {})
			}
		}
		n.Run(n.Config.HeartbeatInterval)
	}
	if count := n.GetMigrationStatus().ClientCount; count != maxCount {
		t.Errorf("the census has %v clients, expected %d", count, maxCount)
	}
}
