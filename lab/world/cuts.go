package world

import "math/rand/v2"

// Cut drops the packets between a fixed pseudorandom share of all pairs of nodes,
// including those created later.
type Cut struct {
	Seed  uint64
	Share float64
	// IsOneWay drops only one direction of a cut pair.
	IsOneWay bool
	// Machines, if not nil, is indexed by NodeID, and makes the pairs those of
	// machines. A node with machine 0, or beyond it, reaches all.
	Machines []int32
}

func (c *Cut) isBlocked(packet Packet) bool {
	from, to := int32(packet.From), int32(packet.To)
	if c.Machines != nil {
		if from, to = getElement(c.Machines, packet.From), getElement(c.Machines, packet.To); from == 0 || to == 0 {
			return false
		}
	}
	if from == to || from < 0 || to < 0 {
		return false
	}
	hash := rand.NewPCG(c.Seed, uint64(min(from, to))<<32|uint64(max(from, to))).Uint64()
	return float64(hash>>11)/(1<<53) < c.Share && (!c.IsOneWay || (hash&1 == 0) == (from < to))
}
