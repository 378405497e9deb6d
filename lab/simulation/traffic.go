package simulation

import (
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

// traffic is what the nodes of a shard have sent. The zero value is ready.
type traffic struct {
	probe                  world.Probe
	packetCount, byteCount int64
	// cpuTime is that of the shard's machines.
	cpuTime time.Duration
	shares  history.UsageShares
}

func (t *traffic) countPackets(sent *flight) {
	byteCount := int64(sent.sentCount * sent.packet.Size)
	t.packetCount += int64(sent.sentCount)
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
		cost.CPUTime += s.cpuTime
		cost.AddShares(s.shares)
		cost.Calls = cost.Calls.Add(s.Calls.GetTotals())
	}
	w.AfterFunc(0, func() { done(cost, nil) })
}
