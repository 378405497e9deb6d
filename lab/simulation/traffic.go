package simulation

import (
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

// traffic is what the nodes of a shard have sent. The zero value is ready.
type traffic struct {
	probe                  world.Probe
	packetCount, byteCount int64
	shares                 history.UsageShares
}

// countPackets counts the datagrams that sent lacks.
func (t *traffic) countPackets(sent *transfer) {
	byteCount := int64(sent.missingCount * sent.packet.Size)
	t.packetCount += int64(sent.missingCount)
	t.byteCount += byteCount
	if sent.sender.node.Role == config.RoleCoordinator {
		t.shares.CoordinatorBytes += byteCount
	}
	if sent.class == wire.ClassWrite {
		t.shares.WriteBytes += byteCount
	} else if sent.caller.node.Role == config.RoleClient {
		t.shares.ClientCallBytes += byteCount
	}
}

// DrainProbes implements world.World.
func (w *World) DrainProbes(done func(world.ProbeReport, error)) {
	w.AfterFunc(0, func() {
		var report world.ProbeReport
		for _, s := range w.scheduler.shards {
			report.Merge(s.probe.Drain())
		}
		done(report, nil)
	})
}

// GetCost implements world.World.
func (w *World) GetCost(done func(world.Cost, error)) {
	var cost world.Cost
	for _, s := range w.scheduler.shards {
		cost.PacketCount += s.packetCount
		cost.ByteCount += s.byteCount
		cost.AddShares(s.shares)
		cost.Calls = cost.Calls.Add(s.Calls.GetTotals())
	}
	w.AfterFunc(0, func() { done(cost, nil) })
}
