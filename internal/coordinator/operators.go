package coordinator

import (
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
)

// isOperator reports whether the network files of a majority of the coordinators list id,
// so that one outdated file neither restores a revoked key nor locks out the present one.
// A leader knows the files of those that follow it.
func (c *Coordinator) isOperator(id identity.PeerID) bool {
	count := 0
	for index, coordinator := range c.network.Coordinators {
		operators := c.network.Operators // also stands for an earlier release, which reports none
		switch f := &c.fellows[index]; {
		case index == c.index:
		case f.endpoint.ID != coordinator.ID:
			continue
		case f.process.id != 0:
			operators = f.process.operators
		}
		if slices.Contains(operators, id) {
			count++
		}
	}
	return count >= identity.GetMajority(len(c.network.Coordinators))
}
