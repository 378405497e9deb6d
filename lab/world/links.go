package world

import (
	"math/rand/v2"
	"time"
)

// Links is the link model of a network, as plain data.
type Links struct {
	// RTT is the square matrix of round-trip times between regions. If it is
	// empty, the base delay is zero.
	RTT [][]time.Duration
	// Jitter is the mean of an exponential delay that is added to each packet.
	Jitter time.Duration
	// Loss is the share of packets that are dropped.
	Loss float64
	// MaxPacketSize drops packets with a larger UDP payload. Zero is no limit.
	MaxPacketSize int
	// Nodes is indexed by NodeID. A node beyond it has the zero NodeLink.
	Nodes []NodeLink
	// Partitions all apply at once.
	Partitions []Partition
	Cuts       []Cut
}

// NodeLink is the access link of one node. It applies in both directions.
type NodeLink struct {
	// Region is an index in Links.RTT.
	Region int
	Delay  time.Duration
	Loss   float64
	// BytesPerSecond delays a packet by its serialization time. Zero is no limit.
	BytesPerSecond float64
	// IsOutboundOnly drops the unsolicited packets to the node, as a NAT does.
	IsOutboundOnly bool
}

// Partition drops the packets between nodes on different sides.
type Partition struct {
	// Sides is indexed by NodeID. A node with side 0, or beyond it, reaches all.
	Sides []uint8
	// IsOneWay drops only the packets from a lower side to a higher one.
	IsOneWay bool
}

// Packet is the input of the link model.
type Packet struct {
	From, To NodeID
	Size     int
	// IsSolicited means that To has recently sent to the address of From.
	IsSolicited bool
}

// Evaluate returns the one-way delay of packet, or false if it is dropped. Its
// only effect is to draw from random.
func (l *Links) Evaluate(packet Packet, random *rand.Rand) (delay time.Duration, isDelivered bool) {
	if packet.From == Operator || packet.To == Operator || packet.From == packet.To {
		return 0, true
	}
	if l.IsBlocked(packet) {
		return 0, false
	}
	from, to := getElement(l.Nodes, packet.From), getElement(l.Nodes, packet.To)
	if delivery := (1 - l.Loss) * (1 - from.Loss) * (1 - to.Loss); delivery < 1 && random.Float64() >= delivery {
		return 0, false
	}
	delay = l.GetBaseDelay(packet)
	if l.Jitter > 0 {
		delay += time.Duration(random.ExpFloat64() * float64(l.Jitter))
	}
	return delay, true
}

// IsBlocked reports whether every packet like this one is dropped.
func (l *Links) IsBlocked(packet Packet) bool {
	if l.MaxPacketSize > 0 && packet.Size > l.MaxPacketSize || !packet.IsSolicited && getElement(l.Nodes, packet.To).IsOutboundOnly {
		return true
	}
	for i := range l.Cuts {
		if l.Cuts[i].isBlocked(packet) {
			return true
		}
	}
	for _, partition := range l.Partitions {
		from, to := getElement(partition.Sides, packet.From), getElement(partition.Sides, packet.To)
		if from != 0 && to != 0 && (from < to || from > to && !partition.IsOneWay) {
			return true
		}
	}
	return false
}

// GetBaseDelay returns the one-way delay of packet without jitter.
func (l *Links) GetBaseDelay(packet Packet) time.Duration {
	from, to := getElement(l.Nodes, packet.From), getElement(l.Nodes, packet.To)
	delay := from.Delay + to.Delay + l.GetSerializationTime(packet)
	if len(l.RTT) > 0 {
		delay += l.RTT[from.Region][to.Region] / 2
	}
	return delay
}

// GetSerializationTime returns the part of the delay of packet that follows from its size.
func (l *Links) GetSerializationTime(packet Packet) time.Duration {
	return getElement(l.Nodes, packet.From).getSerializationTime(packet.Size) + getElement(l.Nodes, packet.To).getSerializationTime(packet.Size)
}

func (link NodeLink) getSerializationTime(size int) time.Duration {
	if link.BytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(size) / link.BytesPerSecond * float64(time.Second))
}

// getElement returns the zero value for a node outside elements.
func getElement[T any](elements []T, node NodeID) (element T) {
	if node >= 0 && int(node) < len(elements) {
		return elements[node]
	}
	return element
}
