package simulation

import (
	"reflect"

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
	messages               map[reflect.Type]*world.MessageCost
}

func (t *traffic) observe(observation world.Observation) {
	messageType := reflect.TypeOf(observation.Message)
	total := t.messages[messageType]
	if total == nil {
		if t.messages == nil {
			t.messages = map[reflect.Type]*world.MessageCost{}
		}
		total = &world.MessageCost{}
		t.messages[messageType] = total
	}
	total.Count++
	total.ByteCount += int64(len(observation.Encoded))
	t.probe.Observe(observation)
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
	cost := world.Cost{Messages: map[string]world.MessageCost{}}
	for _, s := range w.scheduler.shards {
		cost.PacketCount += s.packetCount
		cost.ByteCount += s.byteCount
		cost.AddShares(s.shares)
		for messageType, added := range s.messages {
			total := cost.Messages[messageType.Elem().Name()]
			cost.Messages[messageType.Elem().Name()] = world.MessageCost{Count: total.Count + added.Count, ByteCount: total.ByteCount + added.ByteCount}
		}
	}
	w.AfterFunc(0, func() { done(cost, nil) })
}
