package simulation

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/world"
)

// A provider may send a lease only to itself, and the checker must know of it.
func TestProbeSeesACallOfAMachinesPeerToItself(t *testing.T) {
	w := NewWorld(world.Config{Parameters: config.NewProductionParameters(), Coordinators: []world.KeySeed{{1}}, Machines: &world.Machines{CoreCount: 1, Speed: 1}}, nil)
	w.Start(world.NodeSpec{ID: 1, Key: world.KeySeed{2}, Role: config.RoleServer, Version: NewVersion}, func(world.Started, error) {})
	n := w.nodes[1]
	n.linked.getHost().Call(n.Endpoint, &wire.Extend{Context: wire.Context{Keyspace: NewVersion}}, host.CallOptions{Timeout: time.Second}, func(wire.Message, error) {})
	if count := n.shard.probe.Drain().InspectedCount; count != 1 {
		t.Errorf("the probe inspected %d messages, expected 1", count)
	}
}
