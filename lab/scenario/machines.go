package scenario

import (
	"cmp"
	"time"

	"github.com/wayfern/wayfern/lab/world"
)

const (
	defaultPeersPerMachine = 20
	// defaultPacketTime is that of the lab's sockets on loopback.
	defaultPacketTime = Duration(25 * time.Microsecond)
)

// Machines gives the peers of a simulation limited CPU time and links. A zero
// value takes its default. The other fields are those of world.Machines.
type Machines struct {
	// PeerCount is the peers of the warm-up on each machine.
	PeerCount      int      `json:"peers,omitempty"`
	CoreCount      int      `json:"cores,omitempty"`
	Speed          float64  `json:"speed,omitempty"`
	SlowShare      float64  `json:"slow_share,omitempty"`
	SlowFactor     float64  `json:"slow_factor,omitempty"`
	PacketTime     Duration `json:"packet_time,omitempty"`
	QueueLength    int      `json:"queue_length,omitempty"`
	BytesPerSecond float64  `json:"bytes_per_second,omitempty"`
}

// GetMachineCount returns the machines among which a run of one engine divides its peers.
func (s *Scenario) GetMachineCount() int {
	return max(s.GetPeerCount()/cmp.Or(cmp.Or(s.Machines, &Machines{}).PeerCount, defaultPeersPerMachine), 1)
}

// GetModel returns nil if m is nil.
func (m *Machines) GetModel() *world.Machines {
	if m == nil {
		return nil
	}
	return &world.Machines{
		CoreCount: cmp.Or(m.CoreCount, 1), Speed: cmp.Or(m.Speed, 1), PacketTime: cmp.Or(m.PacketTime, defaultPacketTime).Get(),
		SlowShare: m.SlowShare, SlowFactor: cmp.Or(m.SlowFactor, 1), QueueLength: m.QueueLength, BytesPerSecond: m.BytesPerSecond,
	}
}

func (v validator) checkMachines() {
	if m := v.Machines; m != nil {
		requireRange(v, "peers", m.PeerCount, 0, maxCount)
		requireRange(v, "cores", m.CoreCount, 0, 1024)
		requireRange(v, "speed", cmp.Or(m.Speed, 1), 0.0001, 1000)
		requireRange(v, "slow_share", m.SlowShare, 0, 1)
		requireRange(v, "slow_factor", cmp.Or(m.SlowFactor, 1), 0.0001, 1)
		requireRange(v, "packet_time", m.PacketTime, 0, Duration(time.Second))
		requireRange(v, "queue_length", m.QueueLength, 0, maxCount)
		requireRange(v, "bytes_per_second", cmp.Or(m.BytesPerSecond, 1), 1, 1e12)
	}
}
